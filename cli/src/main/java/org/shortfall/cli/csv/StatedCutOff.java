package org.shortfall.cli.csv;

import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Times;
import org.shortfall.model.TradeDays;

/**
 * What a file or an option says of a statement's cut-off.
 *
 * @param by the file or the option
 * @param startNs the earliest that it may mean
 * @param timeNs what it is taken to mean if nothing says more
 */
public record StatedCutOff(String by, String text, Form form, long startNs, long timeNs) {
    /** A day's statement may be cut in the small hours, or in a zone to the west. */
    private static final long OVERNIGHT_NS = Duration.ofHours(12).toNanos();

    /** Those that say most come first. */
    enum Form {
        GIVEN_TIME,
        TIME,
        GIVEN_DATE,
        DATE,
        /** In a column, it may be the start of that day, or a spreadsheet's way to write the day. */
        MIDNIGHT
    }

    /** The value of an option. A date alone is the end of that day. */
    public static StatedCutOff given(String option, String text, Spelling spelling) {
        Dates dates = new Dates(spelling, Times.toNs(Instant.now()));
        return of(option, dates.read(option, text), dates, true);
    }

    static StatedCutOff of(String by, Written written, Dates dates, boolean isGiven) {
        Written cell = isGiven ? written : dates.asLocalMidnight(written);
        if (cell.time() != null && (isGiven || !cell.isMidnight())) {
            long timeNs = Times.toNs(
                    TradeDays.cutOffAt(Times.toInstant(dates.timeNs(cell)).atZone(dates.zoneOfDay(cell))));
            return new StatedCutOff(by, cell.text(), isGiven ? Form.GIVEN_TIME : Form.TIME, timeNs, timeNs);
        }
        Form form = cell.isMidnight() ? Form.MIDNIGHT : isGiven ? Form.GIVEN_DATE : Form.DATE;
        long endNs = Times.toNs(TradeDays.cutOffOf(cell.day(), dates.zoneOfDay(cell)));
        return new StatedCutOff(by, cell.text(), form, dates.startNs(cell), endNs);
    }

    /**
     * The one cut-off that all of these mean.
     *
     * @return empty if there are none, or only columns that give a time still to come, as the end of today is
     */
    public static Optional<Instant> agreed(List<StatedCutOff> all, long nowNs) {
        Optional<StatedCutOff> clearest = all.stream().min(Comparator.comparing(StatedCutOff::form));
        clearest.ifPresent(chosen -> all.forEach(chosen::requireAllowedBy));
        return clearest.filter(it -> it.form == Form.GIVEN_TIME || it.form == Form.GIVEN_DATE || it.timeNs <= nowNs)
                .map(it -> Times.toInstant(it.timeNs));
    }

    private void requireAllowedBy(StatedCutOff other) {
        if (form == Form.MIDNIGHT) {
            throw new InvalidInputException(
                    "%s is as of %s, which could be the start or the end of that day: write the date alone, or give --as-of"
                            .formatted(by, text));
        }
        boolean isAllowed = switch (other.form) {
            case GIVEN_TIME, TIME -> timeNs == other.timeNs;
            case GIVEN_DATE, DATE -> timeNs >= other.startNs && timeNs <= other.timeNs + OVERNIGHT_NS;
            case MIDNIGHT -> timeNs >= other.startNs - 1 && timeNs <= other.timeNs + OVERNIGHT_NS;
        };
        if (!isAllowed) {
            throw new InvalidInputException("%s is as of %s, but %s is as of %s: a statement has one cut-off"
                    .formatted(other.by, other.text, by, text));
        }
    }
}
