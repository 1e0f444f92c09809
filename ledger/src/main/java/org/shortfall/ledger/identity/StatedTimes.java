package org.shortfall.ledger.identity;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.shortfall.ledger.snapshot.ByAccount;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.model.CashMovement;
import org.shortfall.model.Delivery;
import org.shortfall.model.Instrument;
import org.shortfall.model.RuleChange;
import org.shortfall.protocol.Original;

/**
 * Tells the times that senders have stated from those given to rows that had none. A source whose numbers start again may send the
 * same figures under the same number, and then only a stated time or date shows that they are new.
 */
public final class StatedTimes {
    static final int MOST_NUMBERS = 2 * 32;

    /** In place of a date, after the latest time that an earlier version gave. It kept none of those before that. */
    static final long AND_EARLIER = Long.MAX_VALUE;

    private final Predicate<RuleChange> rules;

    /**
     * The latest times that were given to each account's rows, latest first. Each is followed by the start of those rows' date,
     * or by zero if they had none. They are announced before those rows.
     */
    private final ByAccount<List<Long>> given = ByAccount.ofNumbers();

    public StatedTimes(Predicate<RuleChange> rules) {
        this.rules = rules;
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
        if (areExact()) {
            return new StatedTime(timeNs, givenTo(account), exactRule());
        }
        return timeNs == 0 || !rules.test(RuleChange.REPEATS_KEEP_THEIR_TIME)
                ? StatedTime.NONE
                : new StatedTime(timeNs, givenTo(account), StatedTime.Rule.LOOSE);
    }

    public StatedTime of(int account, CashMovement cash) {
        if (cash.timeNs() != 0 || !areExact()) {
            return of(account, cash.timeNs());
        }
        boolean isOpening = !cash.currency().equals(Instrument.BASE_CURRENCY)
                && (cash.purpose() == CashMovement.Purpose.OPENING || !rules.test(RuleChange.REPEATS_STATE_THE_SAME));
        return new StatedTime(Original.NO_TIME, List.of(), isOpening ? StatedTime.Rule.OPENING_BALANCE : exactRule());
    }

    public StatedTime of(int account, Delivery delivery) {
        return areExact() ? of(account, delivery.timeNs()) : StatedTime.NONE;
    }

    /** The time to save with new cash. A movement with none is saved with that of its arrival, unless it opens a balance. */
    public long toSaveNs(int account, CashMovement cash, boolean opensBalance, long nowNs) {
        if (!areExact()) {
            return of(account, cash).toSaveNs();
        } else if (cash.timeNs() != 0) {
            return cash.timeNs();
        } else if (opensBalance) {
            return Original.NO_TIME;
        }
        noteGiven(account, nowNs, 0);
        return nowNs;
    }

    private StatedTime.Rule exactRule() {
        return rules.test(RuleChange.REPEATS_STATE_THE_SAME) ? StatedTime.Rule.SAME : StatedTime.Rule.EXACT;
    }

    private boolean areExact() {
        return rules.test(RuleChange.REPEATS_HAVE_ONE_TIME);
    }

    public Section section() {
        return given;
    }

    private List<Long> givenTo(int account) {
        return Objects.requireNonNullElse(given.get(account), List.of());
    }
}
