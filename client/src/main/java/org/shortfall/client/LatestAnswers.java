package org.shortfall.client;

import java.util.HashMap;
import java.util.Map;
import org.shortfall.model.Answer;

/**
 * Keeps one shard's answers from going back. The token orders a call after all that was seen before it began, but calls
 * in flight together can overtake each other. So an account's latest answer is kept while such a call remains, and is
 * given in place of an older one.
 */
final class LatestAnswers {
    private record Given(Answer answer, long atNs) {}

    /** Fewer than this are not worth a scan. */
    static final int MIN_SCANNED = 4096;

    private Map<String, Given> latest = new HashMap<>();
    private long newestPosition;
    private int scanAtSize = MIN_SCANNED;

    Answer inOrder(Answer answer, long nowNs) {
        newestPosition = Math.max(newestPosition, answer.tag().position());
        Given given = new Given(answer, nowNs);
        Given earlier = latest.put(answer.account(), given);
        if (earlier == null || earlier.answer.tag().position() <= answer.tag().position()) {
            return answer;
        }
        latest.put(answer.account(), earlier);
        return earlier.answer.agedBy(Call.toMs(nowNs - earlier.atNs));
    }

    /** No call in flight can bring an answer older than {@code position}. */
    void forgetUpTo(long position) {
        if (position >= newestPosition && !latest.isEmpty()) {
            // A new map, because one that a stall has grown would stay slow to clear.
            latest = HashMap.newHashMap(Math.min(latest.size(), MIN_SCANNED));
            scanAtSize = MIN_SCANNED;
        } else if (latest.size() >= scanAtSize) {
            latest.values().removeIf(given -> given.answer.tag().position() <= position);
            scanAtSize = Math.max(MIN_SCANNED, 2 * latest.size());
        }
    }

    int size() {
        return latest.size();
    }
}
