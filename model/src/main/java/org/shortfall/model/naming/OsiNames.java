package org.shortfall.model.naming;

import java.time.LocalDate;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Instrument;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Stated;
import org.shortfall.model.Times;
import org.shortfall.model.rows.Fields;
import org.shortfall.model.rows.Layout;
import org.shortfall.model.rows.RowKind;

/** Reads an OSI symbol in a file or an HTTP call as a FIX report's is read: padded or not, it finds the option with its terms. */
public final class OsiNames {
    /** Their rows give instruments their names, so each name there is meant exactly as it is written. */
    private static final Set<Layout> NAMING =
            Set.of(RowKind.INSTRUMENTS, RowKind.ALIASES, RowKind.SYMBOL_CHANGES, RowKind.ADJUSTMENTS);

    private OsiNames() {}

    public static boolean areResolvedIn(Layout kind) {
        return !NAMING.contains(kind);
    }

    /**
     * The names as they stood at the time that the shard gives the row's trade or term. It is null unless a column other than {@code time}
     * decides that.
     */
    public static @Nullable Directory ofItsTime(Layout kind, Fields row, Directory directory) {
        if (row.has("fill_time")) {
            return directory.at(row.timeNsOrNow("fill_time"));
        } else if (kind != RowKind.INSTRUMENTS && row.has(Stated.COLUMN)) {
            return directory.at(row.timeNsOrNow(Stated.COLUMN));
        }
        boolean goesByDate = kind == RowKind.EXECUTION_CORRECTIONS || (kind == RowKind.EXECUTIONS && !row.has("time"));
        LocalDate date = goesByDate ? row.dateOrNull("trade_date") : null;
        return date == null ? null : directory.at(row.undatedReportNs(date));
    }

    /**
     * A correction has its trade's date and not its time, so it is refused if a split or an adjustment on that day decides which contract it means.
     *
     * @param read gives the row's instrument by these names
     */
    public static void requireOneMeaning(
            Layout kind, Fields row, Directory directory, Function<Directory, String> read) {
        LocalDate date = kind == RowKind.EXECUTION_CORRECTIONS ? row.dateOrNull("trade_date") : null;
        if (date == null) {
            return;
        }
        long startNs = date.toEpochDay() * Times.NS_PER_DAY;
        String first = read.apply(directory.at(Math.min(startNs, row.nowNs())));
        String last = read.apply(directory.at(startNs + Times.NS_PER_DAY - 1));
        if (!first.replace(" ", "").equals(last.replace(" ", ""))) {
            throw new InvalidInputException(
                    "the contract was %s early on %s and %s late that day: give the name under which it is defined, or leave instrument empty"
                            .formatted(first, date, last));
        }
    }

    /** The usual OSI symbols, padded and not, by which {@link #resolve} finds this option. */
    public static List<String> symbolsOf(Instrument option, Instrument underlying) {
        OsiSymbol own = OsiSymbol.parse(option.instrument());
        LocalDate expiry = option.expiry();
        String padded = expiry == null
                ? null
                : Symbols.osi(
                        own == null ? underlying.instrument() : own.root().strip(),
                        expiry,
                        option.kind(),
                        option.strike());
        Directory both = Directory.of(List.of(option, underlying));
        return padded == null
                ? List.of()
                : Stream.of(padded, padded.replace(" ", ""))
                        .distinct()
                        .filter(symbol -> resolve(symbol, both).equals(option.instrument()))
                        .toList();
    }

    /** The name under which the option is defined. A name that fits no one option is kept, so its trade waits in suspense. */
    public static String resolve(String name, Directory directory) {
        if (directory.find(name) != null) {
            return name;
        }
        try {
            return new Description(name, name, Description.ANY, null, 0).identify(directory);
        } catch (InvalidInputException fitsSeveralOrCannotBeSearched) {
            return name;
        }
    }
}
