package org.shortfall.model;

import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.Locale;

/**
 * A client's house terms. It replaces any schedule of the same name, whole. An account names its schedule with an {@link AccountChange}.
 *
 * @param minimumEquity the least requirement of an account on this schedule, in USD
 * @param statedAtNs as of when it is right, or zero. A change to a stored schedule needs a later time than that has
 */
public record Schedule(String name, BigDecimal minimumEquity, List<Row> rows, long statedAtNs)
        implements Input.ForEveryShard {
    public static final int MOST_ROWS = 20_000;

    public Schedule {
        if (RiskTerms.nameOrNull(Limits.name("schedule", name)) == null) {
            throw new InvalidInputException(
                    "a schedule can't be named " + name + ", which takes an account off its schedule");
        }
        minimumEquity = Limits.amount("minimum_equity", minimumEquity);
        Limits.scaled("minimum_equity", minimumEquity, 2, 0, Long.MAX_VALUE);
        Limits.whole("the number of a schedule's rows", rows.size(), 0, MOST_ROWS);
        Limits.whole(Stated.COLUMN, statedAtNs, 0, Long.MAX_VALUE);
        rows = List.copyOf(rows);
    }

    /** A schedule with no minimum equity and no time. */
    public Schedule(String name, List<Row> rows) {
        this(name, BigDecimal.ZERO, rows, Stated.UNDATED);
    }

    public Schedule statedAt(Instant time) {
        return new Schedule(name, minimumEquity, rows, Stated.requireTime(Times.toNs(time)));
    }

    /** What a row applies to, from the most specific on. */
    public enum Target {
        INSTRUMENT,
        CLASS,
        LABEL,
        /** Every stock and index. */
        ALL;

        public String label() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /**
     * The terms for some stocks, indexes or bonds, and so for the options on them.
     *
     * @param name the instrument, class or label. It is empty for {@link Target#ALL}
     */
    public record Row(Target target, String name, HouseRates rates) {
        public Row {
            if (target != Target.ALL) {
                Limits.name(target.label(), name);
            } else if (!name.isEmpty()) {
                throw new InvalidInputException("a row for every stock and index has no name");
            }
        }

        public String describe() {
            return target == Target.ALL ? "every stock and index" : target.label() + " " + name;
        }
    }
}
