package org.shortfall.ledger.identity;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.shortfall.ledger.snapshot.ByAccount;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.protocol.Original;

/**
 * Tells the times that senders have stated from those given to rows that had none. A source whose numbers start again may send the
 * same figures under the same number, and then only a stated time shows that they are new.
 */
public final class StatedTimes {
    /** A program may date each copy of a fill as it sends it, and a spreadsheet drops seconds. */
    private static final long SAME_WITHIN_NS = TimeUnit.HOURS.toNanos(1);

    private static final int MOST_FOR_AN_ACCOUNT = 8;

    private final BooleanSupplier areCompared;

    /** The latest times that were given to each account's rows, newest first. They are announced before those rows. */
    private final ByAccount<List<Long>> given = ByAccount.ofNumbers();

    public StatedTimes(BooleanSupplier areCompared) {
        this.areCompared = areCompared;
    }

    /** Whether two times, either of which may be {@link Original#NO_TIME}, can't be those of one input. */
    public static boolean differ(long oneNs, long otherNs) {
        return oneNs != Original.NO_TIME && otherNs != Original.NO_TIME && Math.abs(oneNs - otherNs) > SAME_WITHIN_NS;
    }

    public void noteGiven(int account, long timeNs) {
        Stream<Long> earlier = givenTo(account).stream().filter(each -> differ(each, timeNs));
        given.put(
                account,
                Stream.concat(Stream.of(timeNs), earlier)
                        .limit(MOST_FOR_AN_ACCOUNT)
                        .toList());
    }

    /** The time itself if it counts as stated, or else {@link Original#NO_TIME}. */
    public long statedNs(int account, long timeNs) {
        if (timeNs == 0 || !areCompared.getAsBoolean()) {
            return Original.NO_TIME;
        }
        for (long givenNs : givenTo(account)) {
            if (!differ(givenNs, timeNs)) {
                return Original.NO_TIME;
            }
        }
        return timeNs;
    }

    public Section section() {
        return given;
    }

    private List<Long> givenTo(int account) {
        return Objects.requireNonNullElse(given.get(account), List.of());
    }
}
