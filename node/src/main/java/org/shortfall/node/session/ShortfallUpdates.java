package org.shortfall.node.session;

import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.shortfall.model.Answer;

/** The shortfalls that one subscriber was last told, by which it is told again. Confined to the stream's encoder. */
final class ShortfallUpdates {
    private static final long ENTRY_BYTES = 80;

    private final BigDecimal share;
    private final Map<String, BigDecimal> told = new HashMap<>();

    ShortfallUpdates(BigDecimal share) {
        this.share = share;
    }

    long sizeBytes() {
        return told.size() * ENTRY_BYTES;
    }

    void noteTold(List<Answer> answers) {
        for (Answer answer : answers) {
            if (answer.margin().inShortfall()) {
                told.put(answer.account(), answer.margin().shortfall());
            } else {
                told.remove(answer.account());
            }
        }
    }

    /** After a resume nobody knows what the subscriber has missed, so each account is due once. */
    List<Answer> due(List<Answer> inShortfall) {
        return inShortfall.stream()
                .filter(answer -> {
                    BigDecimal last = told.get(answer.account());
                    return last == null
                            || answer.margin().shortfall().subtract(last).abs().compareTo(share.multiply(last)) >= 0;
                })
                .toList();
    }
}
