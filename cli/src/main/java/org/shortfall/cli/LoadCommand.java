package org.shortfall.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.cli.csv.BadRows;
import org.shortfall.cli.csv.DerivedIds;
import org.shortfall.cli.csv.FileCheck;
import org.shortfall.cli.csv.FileSlice;
import org.shortfall.cli.csv.InputFile;
import org.shortfall.client.Ack;
import org.shortfall.client.Consistency;
import org.shortfall.client.LoadNotices;
import org.shortfall.client.Reconciler;
import org.shortfall.client.ShortfallClient;
import org.shortfall.client.ShortfallPage;
import org.shortfall.commands.Subcommand;
import org.shortfall.model.CutOff;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.InstrumentChange;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Kind;
import org.shortfall.model.LoadNotice;
import org.shortfall.model.OptionAdjustment;
import org.shortfall.model.Outcome;
import org.shortfall.model.Split;
import org.shortfall.model.Stated;
import org.shortfall.model.StatedTerms;
import org.shortfall.model.Times;
import org.shortfall.model.UnknownTime;
import org.shortfall.model.naming.Symbols;
import org.shortfall.model.rows.Fields;
import org.shortfall.model.rows.RowKind;
import org.shortfall.model.rows.ScheduleRows;
import org.shortfall.model.span.SpanReading;
import org.shortfall.protocol.service.Catalogue;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;

@Command(
        name = "load",
        description = "Load a CSV or SPAN file. A bad file loads nothing; loading again doubles nothing.")
final class LoadCommand extends Subcommand {
    /** Reading a file this small once more is quicker than fetching every instrument. */
    private static final long SMALL_FILE_BYTES = 256 << 10;

    /** A node keeps a table of names for each sender. */
    private static final int MOST_SENDERS = 4;

    private static final int MOST_NAMED = 10;

    private static final List<Predicate<Input>> ONE_ROUND = List.of(_ -> true);

    /** Currencies, then underlyings, then options, so that no instrument waits for a later row. */
    private static final List<Predicate<Input>> INSTRUMENT_ROUNDS = List.of(
            input -> kindOf(input) == Kind.FX,
            input -> kindOf(input) != Kind.FX && !kindOf(input).isOption(),
            input -> kindOf(input).isOption());

    @Parameters(
            index = "0",
            paramLabel = "KIND",
            completionCandidates = Kinds.class,
            converter = Kinds.class,
            description = "One of: ${COMPLETION-CANDIDATES}.")
    private String kindName;

    @Parameters(
            index = "1",
            paramLabel = "FILE",
            description = "A UTF-8 CSV file or a SPAN file, or - for standard input.")
    private Path path;

    @Mixin
    private ClientOption client;

    @Mixin
    private CsvOptions csv;

    @Mixin
    private ExpectedTotals expected;

    @Option(
            names = "--as-of",
            paramLabel = "TIME",
            description = "The cut-off of a file of accounts or positions. What is dated up to it is not booked again."
                    + " Default: the file's as_of column, or none.")
    private @Nullable String asOf;

    @Option(
            names = "--stated-at",
            paramLabel = "TIME|now",
            description =
                    "The time as of which a file of instruments, scenarios, accounts, overrides, releases or confirmations"
                            + " is right. A row needs one to change what is stored, and never replaces a later one.")
    private @Nullable String statedAt;

    @Option(
            names = "--complete",
            description = "This file of accounts or positions is the last part of its accounts' openings."
                    + " Until a file says so, they are flagged half_loaded.")
    private boolean complete;

    @Mixin
    private GoodUntilOption goodUntil;

    @Option(
            names = "--legs-share-ids",
            description = "In executions, a spread's legs on one side may have one exec_id.")
    private boolean legsShareIds;

    @Option(
            names = "--rows-are-copies",
            description = "Equal rows of trades or cash that have one id are copies, and count once.")
    private boolean hasCopies;

    @Option(
            names = "--derive-ids",
            description =
                    "In fills or cash with no ids, identify each row by its content and its rank among equal rows."
                            + " Every file must hold whole days.")
    private boolean derivesIds;

    @Option(
            names = "--valid-through",
            paramLabel = "DATE",
            description =
                    "The last day on which a SPAN file is not overdue, such as 2027-01-19. Default: the weekday after its business date.")
    private @Nullable LocalDate validThrough;

    @Option(
            names = "--rate-class",
            paramLabel = "N",
            description = "The rate class of a SPAN file to charge. Default: its maintenance class, if that is clear.")
    private int rateClass = SpanReading.MAINTENANCE;

    private RowKind kind = RowKind.INSTRUMENTS;
    private List<Instrument> defined = List.of();

    /** The kinds of CSV file, and SPAN files. */
    static final class Kinds implements Iterable<String>, ITypeConverter<String> {
        private static final List<String> ALL = Stream.concat(
                        Arrays.stream(RowKind.values()).map(RowKind::toString),
                        Stream.of(ScheduleRows.LAYOUT.toString(), SpanLoad.KIND))
                .toList();

        @Override
        public Iterator<String> iterator() {
            return ALL.iterator();
        }

        @Override
        public String convert(String name) {
            return ALL.stream()
                    .filter(name::equalsIgnoreCase)
                    .findFirst()
                    .orElseThrow(() -> new TypeConversionException("'" + name + "' is not one of " + ALL));
        }
    }

    @Override
    protected void run() throws IOException {
        if (kindName.equals(SpanLoad.KIND)) {
            if (asOf != null || complete || statedAt != null || goodUntil.isGiven()) {
                throw new InvalidInputException(
                        "a SPAN file states its own time, and takes only --valid-through and --rate-class");
            }
            new SpanLoad(path, validThrough, rateClass).run(client, out());
            return;
        } else if (validThrough != null || rateClass != SpanReading.MAINTENANCE) {
            throw new InvalidInputException("--valid-through and --rate-class are only for a SPAN file");
        }
        if (kindName.equals(ScheduleRows.LAYOUT.toString())) {
            loadSchedules();
            return;
        }
        kind = kindNamed(kindName);
        if ((asOf != null || complete) && kind != RowKind.POSITIONS && kind != RowKind.ACCOUNTS) {
            throw new InvalidInputException(
                    (complete ? "--complete" : "--as-of") + " is only for accounts and positions");
        }
        if (statedAt != null && !kind.columns().contains(Stated.COLUMN)) {
            throw new InvalidInputException("a file of " + kind + " has no " + Stated.COLUMN);
        }
        if (goodUntil.isGiven() && !kind.columns().contains(Fields.GOOD_UNTIL)) {
            throw new InvalidInputException("--good-until is only for instruments, prices and overrides");
        }
        if (derivesIds) {
            if (!DerivedIds.suit(kind) || hasCopies) {
                throw new InvalidInputException(
                        "--derive-ids is only for fills and cash, and counts every row, so it can't go with --rows-are-copies");
            }
            csv.set(DerivedIds.COLUMN, "0");
        }
        csv.readNamesAsOf(asOf);
        load(CsvOptions.rereadable(path));
    }

    private static RowKind kindNamed(String name) {
        return Arrays.stream(RowKind.values())
                .filter(kind -> kind.toString().equalsIgnoreCase(name))
                .findFirst()
                .orElseThrow();
    }

    private void loadSchedules() throws IOException {
        if (asOf != null || complete || goodUntil.isGiven()) {
            throw new InvalidInputException("--as-of, --complete and --good-until are not for schedules");
        }
        try (ShortfallClient cluster = client.connect()) {
            setStatedAt(cluster);
            new ScheduleLoad(path, csv.open(CsvOptions.rereadable(path), ScheduleRows.LAYOUT, cluster), expected)
                    .run(cluster, out(), err());
        }
    }

    private void setStatedAt(ShortfallClient cluster) {
        if (statedAt != null) {
            csv.set(
                    Stated.COLUMN,
                    statedAt.equalsIgnoreCase("now")
                            ? Times.toInstant(ClusterTime.nowNs(cluster)).toString()
                            : statedAt);
        }
    }

    private void load(Path source) {
        try (ShortfallClient cluster = client.connect()) {
            setStatedAt(cluster);
            goodUntil
                    .timeNs(() -> ClusterTime.nowNs(cluster), csv.spelling())
                    .ifPresent(timeNs ->
                            csv.set(Fields.GOOD_UNTIL, Times.toInstant(timeNs).toString()));
            InputFile file;
            FileCheck check;
            try (RowProgress progress = new RowProgress("Checking", RowProgress.UNKNOWN_TOTAL)) {
                file = new InputFile(csv.open(source, kind, cluster), kind, legsShareIds, hasCopies, derivesIds);
                defined = instrumentsFor(file, source, cluster);
                check = FileCheck.of(file, defined, progress);
                if (check.badRows().isEmpty()) {
                    expected.check(check.totals());
                    check.requireTimes();
                }
            } catch (InvalidInputException e) {
                throw new InvalidInputException("nothing was loaded from " + path + ": " + e.getMessage());
            }
            requireNone(check.badRows(), "nothing was loaded from " + path + ", which has");
            report(file, check, send(cluster, file, check));
        }
    }

    private List<Instrument> instrumentsFor(InputFile file, Path source, ShortfallClient cluster) {
        if (kind == RowKind.ACCOUNTS) {
            return List.of();
        }
        ClusterInstruments instruments = new ClusterInstruments(cluster);
        // A file of dividends does not name the options that they may adjust, and an OSI symbol need not be its
        // option's name.
        Optional<Catalogue> all = source.toFile().length() <= SMALL_FILE_BYTES
                        && kind != RowKind.DIVIDENDS
                        && !file.table().describesContracts()
                        && file.instrumentsNamed().stream().noneMatch(Symbols::isOsi)
                ? Optional.empty()
                : instruments.all();
        return all.orElseGet(() -> instruments.named(file.instrumentsNamed())).underEveryName();
    }

    private Upload send(ShortfallClient cluster, InputFile file, FileCheck check) {
        BadRows changed = new BadRows();
        try (RowProgress progress = new RowProgress("Loading", check.rows())) {
            Upload upload = new Upload(paceFor(cluster), progress);
            setCutOffs(cluster, file, check);
            cluster.submitAll(check.prefaces()).join();
            sendClaims(cluster, check);
            if (kind == RowKind.POSITIONS) {
                boolean isAtOnce = check.parts().size() == 1 && LoadNotices.fitOneBatch(check.rows());
                LoadNotices notices = new LoadNotices(cluster, isAtOnce ? Set.of() : check.holders());
                notices.begin();
                sendSideBySide(cluster, upload, file, check.parts(), changed);
                if (changed.count() == 0) {
                    notices.end();
                }
            } else {
                for (Predicate<Input> round : kind == RowKind.INSTRUMENTS ? INSTRUMENT_ROUNDS : ONE_ROUND) {
                    if (changed.count() == 0) {
                        upload.send(cluster, sink -> forEachInSendingOrder(file, only(round, sink), changed));
                    }
                }
            }
            requireNone(changed, path + " changed while it was loaded, and now has");
            endOpenings(cluster, check, upload);
            return upload;
        }
    }

    private static void sendClaims(ShortfallClient cluster, FileCheck check) {
        List<StatedTerms> claims = check.statedTerms();
        List<Ack> acks = cluster.submitAll(claims).join();
        cluster.submitAll(IntStream.range(0, claims.size())
                        .filter(i -> acks.get(i).reason().equals(StatedTerms.WITHDRAWN))
                        .boxed()
                        .flatMap(i -> check.othersLike(claims.get(i)).stream())
                        .toList())
                .join();
    }

    /** An account that lacks one of its rows is not complete, whatever the option says. */
    private void endOpenings(ShortfallClient cluster, FileCheck check, Upload upload) {
        Set<String> completed = complete ? check.holders() : check.completed();
        List<LoadNotice> ends = completed.stream()
                .filter(account -> !upload.lacksARowOf(account))
                .map(LoadNotice::endOfOpening)
                .toList();
        cluster.submitAll(ends).join().forEach(Ack::requireNotRefused);
        if (completed.isEmpty() && check.isAnOpening()) {
            err().println("A new account is flagged half_loaded until a file that names it is loaded with --complete.");
        }
    }

    private void setCutOffs(ShortfallClient cluster, InputFile file, FileCheck check) {
        // The date in a file that only changes accounts' terms says nothing of their openings.
        Optional<Instant> cutOff =
                asOf != null || check.isAnOpening() ? csv.cutOff(asOf, List.of(file.table())) : Optional.empty();
        if (cutOff.isPresent()) {
            long timeNs = Times.toNs(cutOff.get());
            new Reconciler(cluster)
                    .cutOff(check.holders().stream()
                            .map(account -> CutOff.ofOpening(account, timeNs, kind))
                            .toList());
            err().println("All that is dated up to " + cutOff.get() + " is taken to be in these accounts.");
        } else if (check.isAnOpening()) {
            if (kind == RowKind.POSITIONS) {
                cluster.submitAll(check.holders().stream()
                                .map(UnknownTime::ofPositions)
                                .toList())
                        .join();
            }
            err().println("No --as-of was given. Until an account has a cut-off, an input dated before now flags it.");
        }
    }

    /** Opening positions may arrive in any order, and one client's thread is as slow as one parser. */
    private void sendSideBySide(
            ShortfallClient first, Upload upload, InputFile file, List<FileSlice> parts, BadRows bad) {
        int senders =
                Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, Math.min(MOST_SENDERS, parts.size()));
        IntStream.range(0, senders).parallel().forEach(sender -> {
            List<FileSlice> share =
                    parts.subList(sender * parts.size() / senders, (sender + 1) * parts.size() / senders);
            try (ShortfallClient own = sender == 0 ? null : client.connect()) {
                upload.send(own == null ? first : own, sink -> share.forEach(part -> file.forEach(part, sink, bad)));
            }
        });
    }

    private static ObjIntConsumer<Input> only(Predicate<Input> wanted, ObjIntConsumer<Input> sink) {
        return (input, line) -> {
            if (wanted.test(input)) {
                sink.accept(input, line);
            }
        };
    }

    /** New terms revalue every holder, which must not hold up a cluster that is giving fresh answers. */
    private Pace paceFor(ShortfallClient cluster) {
        if (defined.isEmpty() || (kind != RowKind.INSTRUMENTS && kind != RowKind.SCENARIOS)) {
            return Pace.full();
        }
        ShortfallPage list =
                cluster.shortfalls(0, 0, Consistency.CONFIRMED).join().value();
        return list.stale() ? Pace.full() : Pace.yielding();
    }

    /** Splits and adjustments go earliest first, as a shard refuses one once a later one has taken effect. */
    private void forEachInSendingOrder(InputFile file, ObjIntConsumer<Input> action, BadRows bad) {
        if (kind != RowKind.SPLITS && kind != RowKind.ADJUSTMENTS) {
            file.forEach(action, bad);
            return;
        }
        Map<Integer, Input> byLine = new TreeMap<>();
        file.forEach((input, line) -> byLine.put(line, input), bad);
        byLine.entrySet().stream()
                .sorted(Map.Entry.comparingByValue(Comparator.comparingLong(row ->
                        row instanceof Split split ? split.effectiveNs() : ((OptionAdjustment) row).effectiveNs())))
                .forEach(row -> action.accept(row.getValue(), row.getKey()));
    }

    private void report(InputFile file, FileCheck check, Upload upload) {
        out().printf(
                        Locale.ROOT,
                        "%s: %,d saved, %,d duplicate, %,d conflict, %,d refused%n",
                        kind,
                        upload.count(Outcome.SAVED),
                        upload.count(Outcome.DUPLICATE),
                        upload.count(Outcome.CONFLICT),
                        upload.count(Outcome.REFUSED));
        err().println(TextTable.printable("Read " + check.totals() + "."));
        file.table().notes().forEach(note -> err().println(TextTable.printable(note)));
        if (check.waitingRows() > 0) {
            err().println("Rows that wait in suspense for an undefined instrument: " + check.waitingRows());
        }
        noteMissingTimesOfExpiry(check.lackingTimesOfExpiry());
        requireNone(upload.unsaved(), path + " was loaded, except for");
    }

    private void noteMissingTimesOfExpiry(List<String> contracts) {
        if (!contracts.isEmpty()) {
            int named = Math.min(MOST_NAMED, contracts.size());
            err().println(TextTable.printable(
                    "These contracts state no expires_at, so their holders will be flagged throughout the last day: "
                            + String.join(", ", contracts.subList(0, named))
                            + (named < contracts.size() ? " and " + (contracts.size() - named) + " more." : ".")));
        }
    }

    static void requireNone(BadRows rows, String introduction) {
        if (!rows.isEmpty()) {
            StringBuilder message = new StringBuilder(introduction + " " + rows.summary() + ":");
            rows.describe().forEach(row -> message.append("\n  ").append(TextTable.printable(row)));
            throw new InvalidInputException(message.toString());
        }
    }

    /** A row with no kind changes what is defined already, so any round will do. */
    private static Kind kindOf(Input input) {
        return Objects.requireNonNullElse(((InstrumentChange) input).kind(), Kind.STOCK);
    }
}
