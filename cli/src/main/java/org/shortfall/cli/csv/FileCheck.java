package org.shortfall.cli.csv;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.AccountChange;
import org.shortfall.model.CashMovement;
import org.shortfall.model.Delivery;
import org.shortfall.model.Fill;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.InstrumentChange;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.StatedTerms;
import org.shortfall.model.rows.Fields;
import org.shortfall.model.rows.RowKind;

/** All that can be found wrong with a file before any of it is sent. */
public final class FileCheck {
    /** Keys are compared in one pass for each so many bytes of file, so that their hashes fit the heap. */
    private static final long BYTES_PER_KEY_PASS = Runtime.getRuntime().maxMemory() / 4;

    /** A collection packs the parsers that survive it into shared cache lines, so each must be done before that. */
    private static final long PART_BYTES = 1 << 20;

    private static final int ROWS_PER_REPORT = 4096;

    private final InputFile file;
    private final References references;
    private final LongConsumer progress;
    private final int keyPasses;
    private final Set<String> holders = ConcurrentHashMap.newKeySet();
    private final Set<String> completed = ConcurrentHashMap.newKeySet();
    private final Set<Input> prefaces = ConcurrentHashMap.newKeySet();

    /** Those that make one claim for one account and instrument are kept together, by their trades. */
    private final Map<List<String>, NavigableSet<StatedTerms>> statedTerms = new ConcurrentHashMap<>();

    private List<Reading> readings = List.of();

    private FileCheck(InputFile file, Collection<Instrument> defined, LongConsumer progress, int keyPasses) {
        this.file = file;
        this.references = new References(defined);
        this.progress = progress;
        this.keyPasses = keyPasses;
    }

    /**
     * Reads the whole file.
     *
     * @param defined the cluster's instruments
     * @param progress hears, on any thread, how many more rows have been checked
     */
    public static FileCheck of(InputFile file, Collection<Instrument> defined, LongConsumer progress) {
        long bytes = file.path().toFile().length();
        // The checks of instruments depend on the other rows, and so does a derived id.
        boolean inOrder = file.kind() == RowKind.INSTRUMENTS || file.derivesIds();
        int parts = inOrder ? 1 : (int) (1 + bytes / PART_BYTES);
        return of(file, defined, progress, (int) (1 + bytes / BYTES_PER_KEY_PASS), parts);
    }

    static FileCheck of(
            InputFile file, Collection<Instrument> defined, LongConsumer progress, int keyPasses, int parts) {
        FileCheck check = new FileCheck(file, defined, progress, keyPasses);
        if (parts == 1 || !check.readsCleanIn(FileSlice.of(file.path(), parts))) {
            file.table().forgetSpelling();
            check.readWhole();
            if (file.table().needsAnotherReading()) {
                check = new FileCheck(file, defined, progress, keyPasses);
                check.readWhole();
            }
        }
        check.compareKeys();
        check.totals().checkTrailers(check.badRows());
        return check;
    }

    public BadRows badRows() {
        return readings.getFirst().badRows;
    }

    public long rows() {
        return readings.stream().mapToLong(reading -> reading.rows).sum();
    }

    public ControlTotals totals() {
        ControlTotals totals = file.table().newTotals();
        int lines = 0;
        for (Reading reading : readings) {
            totals.addPart(reading.totals, lines);
            lines += reading.lines;
        }
        return totals;
    }

    /** The accounts that have opening positions, or that a file of accounts names. */
    public Set<String> holders() {
        return holders;
    }

    /** The accounts whose rows say that this file completes their openings. */
    public Set<String> completed() {
        return completed;
    }

    /** Refuses a file that has numbered fills, deliveries or cash with neither a time nor a date. */
    public void requireTimes() {
        long undated =
                readings.stream().mapToLong(reading -> reading.undatedRows).sum();
        if (undated > 0) {
            throw new InvalidInputException(
                    "%d of its %d rows have no time or date, which tells a new row from an earlier one with its number: add a time or date column, or give --set date=YYYY-MM-DD"
                            .formatted(undated, rows()));
        }
    }

    /** What to send ahead of the file's rows that have no time. */
    public List<Input> prefaces() {
        return List.copyOf(prefaces);
    }

    /** What to send ahead of the rows that state a kind, a currency, a multiplier or a value for an instrument that is not defined yet. */
    public List<StatedTerms> statedTerms() {
        return statedTerms.values().stream().map(NavigableSet::first).toList();
    }

    /** One claim stands for all that are alike. These must take its place if its own trade turns out to be withdrawn. */
    public List<StatedTerms> othersLike(StatedTerms claim) {
        return statedTerms
                .getOrDefault(
                        List.of(claim.account(), claim.instrument(), claim.terms()), Collections.emptyNavigableSet())
                .stream()
                .filter(other -> !other.equals(claim))
                .toList();
    }

    /** Whether any row gives an account a position or cash to open with. */
    public boolean isAnOpening() {
        return file.kind() == RowKind.POSITIONS || readings.stream().anyMatch(reading -> reading.opensCash);
    }

    /** How many rows name an instrument or a currency that is not defined yet. */
    public long waitingRows() {
        return readings.stream().mapToLong(reading -> reading.waitingRows).sum();
    }

    /** The file's contracts that have an expiry date, and neither a stated nor a default time for it. */
    public List<String> lackingTimesOfExpiry() {
        return readings.stream()
                .flatMap(reading -> reading.lackingTimesOfExpiry.stream())
                .toList();
    }

    /** Parts that hold whole rows and know their lines, in the file's order. */
    public List<FileSlice> parts() {
        List<FileSlice> parts = new ArrayList<>();
        int lines = 0;
        for (Reading reading : readings) {
            parts.add(reading.part.after(lines));
            lines += reading.lines;
        }
        return parts;
    }

    /**
     * A cut inside a quoted cell leaves the part before it with a broken quote. So if every part is clean, every cut is
     * between rows. Otherwise only a reading from the top can say which lines are at fault.
     */
    private boolean readsCleanIn(List<FileSlice> parts) {
        readings = parts.parallelStream()
                .map(this::readIfClean)
                .filter(Objects::nonNull)
                .toList();
        return readings.size() == parts.size()
                && !file.table().hasBadColumns()
                && !file.table().needsAnotherReading();
    }

    private @Nullable Reading readIfClean(FileSlice part) {
        Reading reading = new Reading(part);
        try {
            reading.read();
            return reading.badRows.isEmpty() ? reading : null;
        } catch (InvalidInputException e) {
            return null;
        }
    }

    private void readWhole() {
        if (file.kind() == RowKind.INSTRUMENTS) {
            file.forEach((input, _) -> references.define((InstrumentChange) input), new BadRows());
        }
        readings = List.of(new Reading(FileSlice.WHOLE));
        readings.getFirst().read();
    }

    private void compareKeys() {
        RepeatedKeys.report(readings.stream().map(reading -> reading.keys).toList(), file, badRows());
        for (int share = 1; share < keyPasses; share++) {
            RepeatedKeys keys = new RepeatedKeys(share, keyPasses);
            file.forEach((input, _) -> keys.add(file.keyOf(input)), new BadRows());
            RepeatedKeys.report(List.of(keys), file, badRows());
        }
    }

    /** One thread's pass over one part. */
    private final class Reading {
        final FileSlice part;
        final BadRows badRows = new BadRows();
        final RepeatedKeys keys = new RepeatedKeys(0, keyPasses);
        final ControlTotals totals = file.table().newTotals();
        final List<String> lackingTimesOfExpiry = new ArrayList<>();
        long rows;
        long waitingRows;
        long undatedRows;
        boolean opensCash;
        int lines;

        Reading(FileSlice part) {
            this.part = part;
        }

        void read() {
            Function<Fields, Input> reader = file.newReader();
            lines = file.table().forEach(part, (row, _) -> check(row, reader.apply(row)), badRows, totals);
        }

        private void check(Fields row, Input input) {
            if (++rows % ROWS_PER_REPORT == 0) {
                progress.accept(ROWS_PER_REPORT);
            }
            keys.add(file.keyOf(input));
            references.check(input);
            if (input instanceof InstrumentChange change
                    && row instanceof QualifiedRow qualified
                    && qualified.marksACurrency()) {
                references.requireNoOptionOnPence(change);
            }
            if (input instanceof InstrumentChange change && references.lacksTimeOfExpiry(change)) {
                lackingTimesOfExpiry.add(change.instrument());
            }
            waitingRows += references.waits(input) ? 1 : 0;
            if (input instanceof OpeningPosition position && !holders.contains(position.account())) {
                holders.add(position.account());
            }
            undatedRows += lacksANeededTime(row, input) ? 1 : 0;
            if (input instanceof Input.ForAccount own && row.completesOpening()) {
                completed.add(own.account());
            }
            row.prefaces(input).forEach(prefaces::add);
            for (StatedTerms stated :
                    row instanceof QualifiedRow qualified ? qualified.statedTerms(input) : List.<StatedTerms>of()) {
                statedTerms
                        .computeIfAbsent(
                                List.of(stated.account(), stated.instrument(), stated.terms()),
                                _ -> new ConcurrentSkipListSet<>(Comparator.comparing(StatedTerms::id)))
                        .add(stated);
            }
            if (input instanceof AccountChange account) {
                requireAnAccount(account);
                holders.add(account.account());
                opensCash |= account.cash() != null && account.cash().signum() != 0;
            }
        }

        /**
         * A source's numbers may start again, and then only a time tells its new rows from a file that is loaded twice. A foreign
         * opening balance has no time, and occurs only once.
         */
        private static boolean lacksANeededTime(Fields row, Input input) {
            boolean needsOne = input instanceof Fill
                    || input instanceof Delivery
                    || (input instanceof CashMovement cash && cash.currency().equals(Instrument.BASE_CURRENCY));
            return needsOne && !row.has("time") && row.earliestNs() == 0;
        }

        /** In any other kind of file, a fence lacks some required cell. */
        private void requireAnAccount(AccountChange account) {
            if (account.account().startsWith("```")) {
                throw new InvalidInputException("'" + account.account() + "' is a Markdown fence: remove it");
            }
        }
    }
}
