package org.shortfall.ledger.market;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.core.Verdict;
import org.shortfall.ledger.core.Versions;
import org.shortfall.ledger.effects.BookEffect;
import org.shortfall.ledger.effects.Effects;
import org.shortfall.ledger.names.InstrumentNames;
import org.shortfall.ledger.names.Names;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.margin.rules.HouseSchedule;
import org.shortfall.model.HouseRates;
import org.shortfall.model.Input;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Kind;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Schedule;
import org.shortfall.model.Schedule.Row;
import org.shortfall.model.Schedule.Target;
import org.shortfall.model.ScheduleNames;
import org.shortfall.model.Stated;
import org.shortfall.model.Times;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.Smile;

/** The house schedules. A row keeps to the instrument or class that it named when it was loaded, whatever that is called later. */
public final class Schedules implements Section {
    private static final int MOST = 10_000;
    private static final Set<Kind> KINDS_WITH_RATES = Set.of(Kind.STOCK, Kind.INDEX, Kind.BOND);

    /** For each row, {@code ids} has its instrument or class, or {@link Names#UNKNOWN} if it names neither or has ended. */
    private record Stored(Schedule schedule, List<Integer> ids, long statedAtNs) {}

    private final InstrumentTable instruments;
    private final InstrumentNames names;
    private final Versions versions;
    private final Effects effects;
    private final Map<String, Stored> stored = new TreeMap<>();
    private final ScheduleNames spellings = new ScheduleNames();

    /** Other threads share it, so each change makes a new map. */
    private Map<String, HouseSchedule> inForce = Map.of();

    Schedules(InstrumentTable instruments, InstrumentNames names, Versions versions, Effects effects) {
        this.versions = versions;
        this.instruments = instruments;
        this.names = names;
        this.effects = effects;
    }

    public Map<String, HouseSchedule> inForce() {
        return inForce;
    }

    /** Judges a schedule, by the rule for any other change of terms: the latest statement stands. */
    public Verdict take(Schedule schedule, long nowNs, long undatedNs) {
        Stated.requireNotAhead(schedule.statedAtNs(), nowNs);
        requireKnownTargets(schedule);
        Stored old = stored.get(schedule.name());
        if (old == null && versions.has(RuleChange.SCHEDULE_NAMES_DIFFER)) {
            spellings.requireNew(schedule.name());
        }
        Stored sent = new Stored(schedule, idsOf(schedule), schedule.statedAtNs());
        if (old == null) {
            long statedAtNs = sent.statedAtNs == Stated.UNDATED ? undatedNs : sent.statedAtNs;
            return stored.size() == MOST
                    ? Verdict.refused("a cluster can have at most " + MOST + " schedules")
                    : put(new Stored(schedule, sent.ids, statedAtNs));
        } else if (sent.statedAtNs != Stated.UNDATED && sent.statedAtNs > old.statedAtNs) {
            return put(sent);
        } else if (resolve(sent).equals(inForce.get(schedule.name()))) {
            return Verdict.DUPLICATE;
        } else if (sent.statedAtNs == Stated.UNDATED) {
            return Verdict.refused("schedule " + schedule.name() + " has other terms, and a change needs stated_at");
        }
        return Verdict.superseded(
                "schedule %s was stated otherwise at %s".formatted(schedule.name(), Times.toInstant(old.statedAtNs)));
    }

    /** As of when the schedule stands, or zero. */
    public long statedAtNs(String name) {
        Stored old = stored.get(name);
        return old == null ? Stated.UNDATED : old.statedAtNs;
    }

    /** For a schedule that the deciding shard has accepted. */
    public Verdict takeCarried(Schedule schedule) {
        return put(new Stored(schedule, idsOf(schedule), schedule.statedAtNs()));
    }

    /** A row that applies to nothing is most likely misspelt, and would leave its clients undercharged in silence. One that the stored schedule has too has merely ended, as after a merger, and must not block a change. */
    private void requireKnownTargets(Schedule schedule) {
        Set<String> labels = new HashSet<>();
        if (schedule.rows().stream().anyMatch(row -> row.target() == Target.LABEL)) {
            instruments.forEachListed(id -> {
                if (hasRates(id)) {
                    labels.add(Objects.requireNonNullElse(
                            instruments.get(id).terms().risk().label(), ""));
                }
            });
        }
        Set<String> seen = new HashSet<>();
        Set<String> known = Stream.ofNullable(stored.get(schedule.name()))
                .flatMap(old -> old.schedule.rows().stream())
                .map(Row::describe)
                .collect(Collectors.toSet());
        for (Row row : schedule.rows()) {
            int id = idOf(row, schedule, names::id);
            boolean applies = switch (row.target()) {
                case INSTRUMENT -> hasRates(id);
                case CLASS -> id >= 0 && instruments.membersOf(id).stream().anyMatch(this::hasRates);
                case LABEL -> labels.contains(row.name());
                case ALL -> true;
            };
            if (!applies && !known.contains(row.describe())) {
                throw new InvalidInputException(
                        "schedule %s: the row for %s applies to no stock, index or bond that is defined"
                                .formatted(schedule.name(), row.describe()));
            } else if (applies && !seen.add(row.target() + " " + (isById(row) ? id : row.name()))) {
                throw new InvalidInputException(
                        "schedule %s has two rows for %s".formatted(schedule.name(), row.describe()));
            }
        }
    }

    private boolean hasRates(int id) {
        return instruments.isListed(id)
                && !instruments.isOption(id)
                && KINDS_WITH_RATES.contains(instruments.get(id).terms().kind());
    }

    private static boolean isById(Row row) {
        return row.target() == Target.INSTRUMENT || row.target() == Target.CLASS;
    }

    private List<Integer> idsOf(Schedule schedule) {
        return schedule.rows().stream()
                .map(row -> idOf(row, schedule, names::intern))
                .toList();
    }

    /** A schedule uses the names of its own time. */
    private int idOf(Row row, Schedule schedule, ToIntFunction<String> ids) {
        boolean isDated = versions.has(RuleChange.NAMES_KEEP_THEIR_COMPANY);
        long timeNs = isDated && schedule.statedAtNs() > 0 ? schedule.statedAtNs() : Long.MAX_VALUE;
        if (!isById(row)) {
            return Names.UNKNOWN;
        } else if (names.isOfBoughtStock(row.name(), timeNs)) {
            return isDated ? storedId(row, schedule) : Names.UNKNOWN;
        }
        String symbol = names.symbolAt(row.name(), timeNs);
        return ids.applyAsInt(symbol.equals(names.symbol(row.name())) ? row.name() : symbol);
    }

    /** Version 6 booked some renames as mergers, and only the row that followed its stock shows which. */
    private int storedId(Row row, Schedule schedule) {
        Stored old = stored.get(schedule.name());
        int at = old == null
                ? -1
                : old.schedule.rows().stream().map(Row::describe).toList().indexOf(row.describe());
        return old == null || at < 0 ? Names.UNKNOWN : old.ids.get(at);
    }

    private Verdict put(Stored entry) {
        String name = entry.schedule.name();
        stored.put(name, entry);
        spellings.add(name);
        HouseSchedule resolved = resolve(entry);
        if (resolved.equals(inForce.get(name))) {
            return Verdict.DUPLICATE;
        }
        inForce = new HashMap<>(inForce);
        inForce.put(name, resolved);
        effects.toHolders(new BookEffect.NewSchedules(inForce));
        return Verdict.SAVED;
    }

    private HouseSchedule resolve(Stored entry) {
        Map<Integer, HouseRates> byInstrument = new HashMap<>();
        Map<Integer, HouseRates> byClass = new HashMap<>();
        Map<String, HouseRates> byLabel = new HashMap<>();
        HouseRates ofAll = HouseRates.NONE;
        for (int i = 0; i < entry.ids.size(); i++) {
            Row row = entry.schedule.rows().get(i);
            switch (row.target()) {
                case INSTRUMENT -> byInstrument.put(entry.ids.get(i), row.rates());
                case CLASS -> byClass.put(entry.ids.get(i), row.rates());
                case LABEL -> byLabel.put(row.name(), row.rates());
                case ALL -> ofAll = row.rates();
            }
        }
        byInstrument.remove(Names.UNKNOWN);
        byClass.remove(Names.UNKNOWN);
        return new HouseSchedule(
                entry.schedule.minimumEquity().stripTrailingZeros(), byInstrument, byClass, byLabel, ofAll);
    }

    /** Whether any schedule has other rows for one instrument, or its class, than for the other. */
    public boolean differ(int one, int other) {
        return inForce.values().stream()
                .flatMap(schedule -> Stream.of(schedule.byInstrument(), schedule.byClass()))
                .anyMatch(rows -> !Objects.equals(rows.get(one), rows.get(other)));
    }

    /**
     * Moves an instrument's rows, and those of its class, to the instrument that it has been joined with. A row ends instead if that has one of its own.
     *
     * @param to {@link Names#UNKNOWN} for a merger, in which the target's rows do not pass to its buyer
     */
    public void move(int from, int to) {
        move(to, (entry, row) -> entry.ids.get(row) == from);
    }

    /** A ticker has meant another stock since this time, also in the schedules that came before word of that. */
    public void handOver(String name, int to, long timeNs) {
        move(to, (entry, at) -> {
            Row row = entry.schedule.rows().get(at);
            return entry.statedAtNs >= timeNs && isById(row) && row.name().equals(name);
        });
    }

    /** The first schedule that has a row for each of the two, with different rates, or null. */
    public @Nullable String withRivalRows(int one, int other) {
        return stored.values().stream()
                .filter(entry -> {
                    HouseSchedule rates = resolve(entry);
                    return Stream.of(rates.byInstrument(), rates.byClass())
                            .anyMatch(rows -> rows.containsKey(one)
                                    && rows.containsKey(other)
                                    && !Objects.equals(rows.get(one), rows.get(other)));
                })
                .map(entry -> entry.schedule.name())
                .findFirst()
                .orElse(null);
    }

    private void move(int to, BiPredicate<Stored, Integer> moves) {
        for (Stored entry : List.copyOf(stored.values())) {
            if (IntStream.range(0, entry.ids.size()).anyMatch(row -> moves.test(entry, row))) {
                HouseSchedule present = resolve(entry);
                List<Integer> ids = new ArrayList<>(entry.ids);
                for (int i = 0; i < ids.size(); i++) {
                    boolean isOfClass = entry.schedule.rows().get(i).target() == Target.CLASS;
                    if (moves.test(entry, i)) {
                        ids.set(
                                i,
                                (isOfClass ? present.byClass() : present.byInstrument()).containsKey(to)
                                        ? Names.UNKNOWN
                                        : to);
                    }
                }
                put(new Stored(entry.schedule, ids, entry.statedAtNs));
            }
        }
    }

    @Override
    public Items freeze() {
        return Items.of(List.copyOf(stored.values()), (entry, out) -> {
            out.bytes(Smile.encode(entry.schedule)).i64(entry.statedAtNs);
            entry.ids.forEach(out::signed);
        });
    }

    @Override
    public void restore(ByteReader item) {
        Schedule schedule = (Schedule) Smile.decode(item.bytes(), Input.class);
        long statedAtNs = item.i64();
        put(new Stored(
                schedule, schedule.rows().stream().map(_ -> (int) item.signed()).toList(), statedAtNs));
    }
}
