package org.shortfall.ledger.identity;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.shortfall.ledger.snapshot.ByAccount;
import org.shortfall.ledger.snapshot.Section;

/**
 * Tells the times that senders have stated from those given to rows that had none. A source whose numbers start again may send the
 * same figures under the same number, and then only a stated time or date shows that they are new.
 */
public final class StatedTimes {
    static final int MOST_NUMBERS = 2 * 32;

    /** In place of a date, after the latest time that an earlier version gave. It kept none of those before that. */
    static final long AND_EARLIER = Long.MAX_VALUE;

    private final BooleanSupplier areCompared;

    /**
     * The latest times that were given to each account's rows, latest first. Each is followed by the start of those rows' date,
     * or by zero if they had none. They are announced before those rows.
     */
    private final ByAccount<List<Long>> given = ByAccount.ofNumbers();

    public StatedTimes(BooleanSupplier areCompared) {
        this.areCompared = areCompared;
    }

    public void noteGiven(int account, long timeNs, long dateNs) {
        List<Long> numbers = new ArrayList<>(givenTo(account));
        int at = 0;
        for (; at < numbers.size() && numbers.get(at) >= timeNs; at += 2) {
            if (numbers.get(at) == timeNs && numbers.get(at + 1) == dateNs) {
                return;
            }
        }
        numbers.addAll(at, List.of(timeNs, dateNs));
        given.put(account, List.copyOf(numbers.subList(0, Math.min(numbers.size(), MOST_NUMBERS))));
    }

    public void noteGivenBeforeUpgrade(int account, long latestNs) {
        noteGiven(account, latestNs, AND_EARLIER);
    }

    public StatedTime of(int account, long timeNs) {
        return timeNs == 0 || !areCompared.getAsBoolean() ? StatedTime.NONE : new StatedTime(timeNs, givenTo(account));
    }

    public Section section() {
        return given;
    }

    private List<Long> givenTo(int account) {
        return Objects.requireNonNullElse(given.get(account), List.of());
    }
}
