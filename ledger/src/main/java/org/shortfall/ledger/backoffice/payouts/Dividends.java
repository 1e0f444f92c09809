package org.shortfall.ledger.backoffice.payouts;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.actions.DividendTotals;
import org.shortfall.ledger.actions.PaidDividends;
import org.shortfall.ledger.actions.PayDates;
import org.shortfall.ledger.effects.AccountEffect;
import org.shortfall.ledger.legacy.NearestTakeBacks;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.ledger.state.Sections;
import org.shortfall.margin.accounts.Invariants;
import org.shortfall.model.Accrual;
import org.shortfall.model.Dividend;
import org.shortfall.model.NumberedId;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Times;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.Smile;

/** Every dividend that the shard has taken: those still to come, and those that its accounts have been paid. */
public final class Dividends implements Section {
    /** @param instrument its id, as the name that the dividend gives may come to mean another */
    record Entry(int instrument, Dividend dividend) {}

    private static final Comparator<Dividend> STORED_ORDER = Comparator.comparingLong(Dividend::exTimeNs)
            .thenComparing(Dividend::source)
            .thenComparingLong(Dividend::sequence);
    private static final Comparator<Entry> BY_EX_TIME = Comparator.comparing(Entry::dividend, STORED_ORDER);

    /** The day on which clocks go forward. */
    static final long SHORTEST_DAY_NS = Duration.ofHours(23).toNanos();
    /** Before version 6, a late trade accrued only so many of its instrument's latest dividends. */
    private static final int MOST_UNPAID = 8;

    // What a stored item is.
    private static final int TO_COME = 0;
    private static final int PAID = 1;
    private static final int COPY = 2;

    private final Sections state;
    private final Map<NumberedId, Entry> byId = new HashMap<>();

    /** By the identity of a negative amount, that of the dividend which it takes back. */
    private final Map<NumberedId, NumberedId> takenBack = new HashMap<>();

    /** Those that a join or a recovery has shown to be copies. They pay nothing, and are kept to know their repeats. */
    private final NavigableSet<Entry> copies = new TreeSet<>(BY_EX_TIME);

    private final NavigableSet<Entry> toCome = new TreeSet<>(BY_EX_TIME);
    private final NavigableSet<Entry> paid = new TreeSet<>(BY_EX_TIME);
    private final Map<Integer, List<Dividend>> paidByInstrument = new HashMap<>();
    /** Worked out when first asked for, and dropped when the instrument pays again. */
    private final Map<Integer, DividendTotals> totals = new HashMap<>();

    private final Map<Integer, NavigableSet<Entry>> byInstrument = new HashMap<>();
    private long latestPaidNs = Long.MIN_VALUE;

    /** Worked out when first asked for, and dropped when any instrument pays again. */
    private @Nullable Map<Integer, String> payers;

    /** Copies of {@code paidByInstrument} for other threads. They are made when first asked for, and dropped when they change. */
    private final Map<Integer, List<Dividend>> frozenByInstrument = new HashMap<>();

    private @Nullable PayDates payDates;

    private record Payable(Accrual accrual, long paidNs) {}

    /** Each cash break of a statement asks for it. It is dropped with {@code payDates}. */
    private @Nullable List<Payable> byPayTime;

    /** The longest time from an ex time that has passed to its pay time. */
    private long longestWaitNs;

    public Dividends(Sections state) {
        this.state = state;
        state.versions.onActivation(
                RuleChange.STATE_IN_ONE_ORDER, () -> paidByInstrument.values().forEach(all -> all.sort(STORED_ORDER)));
    }

    @Nullable
    Entry find(NumberedId id) {
        return byId.get(id);
    }

    public boolean anyOf(int instrument) {
        return byInstrument.containsKey(instrument);
    }

    /** Sources give one action different times of day, and in different zones, so the times need not share a date in UTC. */
    public static boolean areOfOneDay(long oneNs, long otherNs) {
        return oneNs / Times.NS_PER_DAY == otherNs / Times.NS_PER_DAY || Math.abs(oneNs - otherNs) < SHORTEST_DAY_NS;
    }

    /** An earlier dividend with this one's amount and ex date, or null if there is none or it has been taken back. */
    @Nullable
    Dividend twinOf(int instrument, Dividend dividend) {
        long exTimeNs = dividend.exTimeNs();
        List<Dividend> ofTheDay = byInstrument.getOrDefault(instrument, Collections.emptyNavigableSet()).stream()
                .map(Entry::dividend)
                .filter(other -> areOfOneDay(other.exTimeNs(), exTimeNs))
                .toList();
        List<Dividend> twins = ofTheDay.stream()
                .filter(other -> other.amount() == dividend.amount())
                .toList();
        long opposites = ofTheDay.stream()
                .filter(other -> other.amount() == -dividend.amount())
                .count();
        boolean isDue = dividend.amount() > 0 ? twins.size() <= opposites : twins.size() < opposites;
        return twins.isEmpty() || isDue ? null : twins.getLast();
    }

    /** What the instrument's dividends of each ex time come to, less what was taken back, within this time of another. */
    SortedMap<Long, Long> netNear(int instrument, long exTimeNs, long withinNs) {
        return near(instrument, exTimeNs, withinNs)
                .collect(Collectors.toMap(Dividend::exTimeNs, Dividend::amount, Long::sum, TreeMap::new));
    }

    public Stream<Dividend> near(int instrument, long exTimeNs, long withinNs) {
        return byInstrument.getOrDefault(instrument, Collections.emptyNavigableSet()).stream()
                .map(Entry::dividend)
                .filter(other -> Math.abs(other.exTimeNs() - exTimeNs) <= withinNs);
    }

    /** Whether it has been sent more often than it has been taken back. */
    public boolean stands(int instrument, Dividend dividend) {
        return near(instrument, dividend.exTimeNs(), 0)
                        .mapToLong(Dividend::amount)
                        .filter(amount -> Math.abs(amount) == Math.abs(dividend.amount()))
                        .sum()
                > 0;
    }

    /** Its amount, less what the rows that are matched to it have taken back. */
    long left(int instrument, Dividend dividend) {
        return dividend.amount()
                + near(instrument, dividend.exTimeNs(), 0)
                        .filter(row -> dividend.id().equals(takenBackBy(row)))
                        .mapToLong(Dividend::amount)
                        .sum();
    }

    boolean isLeft(int instrument, Dividend dividend) {
        return left(instrument, dividend) > 0;
    }

    /** Those that have gone ex, and whose cash was credited by this cut-off although it is before their ex times. */
    public Stream<Accrual> creditedBeforeExTime(long cutOffNs) {
        return latestPaidNs <= cutOffNs
                ? Stream.empty()
                : paid.descendingSet().stream()
                        .takeWhile(entry -> entry.dividend.exTimeNs() > cutOffNs)
                        .filter(entry -> entry.dividend.isCreditedBeforeExTime(cutOffNs))
                        .map(entry -> new Accrual(entry.dividend.exTimeNs(), entry.instrument));
    }

    /** Notes a late trade's or an opening's share of the instrument's latest dividends, or is null if it has none. */
    public AccountEffect.@Nullable Accrued accrualOf(int instrument, long millionths, long timeNs) {
        if (!anyPaidAfter(timeNs)
                || timeNs >= latestPaidNs(instrument)
                || !state.versions.has(RuleChange.ACCRUED_DIVIDENDS)) {
            return null;
        }
        List<Dividend> all = paid(instrument);
        int first = state.versions.has(RuleChange.PAY_DATES) ? 0 : Math.max(0, all.size() - MOST_UNPAID);
        List<Dividend> owed = all.subList(first, all.size()).stream()
                .filter(dividend -> dividend.exTimeNs() > timeNs)
                .toList();
        return new AccountEffect.Accrued(
                instrument, owed, paidOn(instrument), millionths, timeNs, state.history.isKept());
    }

    /** Whether the instrument has a dividend from this time on that was sent under this name. */
    public boolean anyStandsAs(int instrument, String name, long fromNs) {
        return of(instrument).stream()
                .map(Entry::dividend)
                .anyMatch(it -> it.instrument().equals(name) && it.exTimeNs() >= fromNs && stands(instrument, it));
    }

    public boolean anyToComeOf(int instrument) {
        return toCome.stream().anyMatch(entry -> entry.instrument == instrument);
    }

    void keepCopy(Entry entry) {
        copies.add(entry);
    }

    boolean isKeptCopy(Entry sent) {
        return copies.subSet(sent, true, sent, true).stream()
                .anyMatch(copy -> copy.dividend.amount() == sent.dividend.amount()
                        && state.names.instruments().survivor(copy.instrument) == sent.instrument);
    }

    void match(Dividend takeBack, Dividend target) {
        takenBack.put(takeBack.id(), target.id());
    }

    @Nullable
    NumberedId takenBackBy(Dividend row) {
        return takenBack.get(row.id());
    }

    /** Zero if it is not known. A row that takes a dividend back has that dividend's. */
    public long payTimeOf(int instrument, Dividend row) {
        if (row.amount() >= 0) {
            return row.payTimeNs();
        }
        Entry target = byId.get(takenBackBy(row));
        return target != null ? target.dividend.payTimeNs() : NearestTakeBacks.payTimeOf(row, paid(instrument));
    }

    private List<Dividend> withPayTimes(int instrument) {
        return paid(instrument).stream()
                .map(row -> row.amount() < 0 ? row.payableAt(payTimeOf(instrument, row)) : row)
                .toList();
    }

    void add(Entry entry) {
        keep(entry);
        toCome.add(entry);
        announceNext();
    }

    private void keep(Entry entry) {
        byId.put(entry.dividend.id(), entry);
        byInstrument
                .computeIfAbsent(entry.instrument, _ -> new TreeSet<>(BY_EX_TIME))
                .add(entry);
    }

    /** Takes out those that have gone ex by this time, earliest first. */
    List<Entry> takeDue(long timeNs) {
        if (toCome.isEmpty() || toCome.first().dividend.exTimeNs() > timeNs) {
            return List.of();
        }
        List<Entry> due = toCome.stream()
                .takeWhile(entry -> entry.dividend.exTimeNs() <= timeNs)
                .toList();
        due.forEach(toCome::remove);
        announceNext();
        return due;
    }

    void markPaid(Entry entry) {
        Invariants.check(paid.add(entry), "a dividend is paid once");
        List<Dividend> all = paidByInstrument.computeIfAbsent(entry.instrument, _ -> new ArrayList<>());
        // A late fill accrues the last few, so a replica that has restarted must find the same ones there.
        int place = state.versions.has(RuleChange.STATE_IN_ONE_ORDER)
                ? -Collections.binarySearch(all, entry.dividend, STORED_ORDER) - 1
                : all.size();
        all.add(place, entry.dividend);
        totals.remove(entry.instrument);
        payers = null;
        paidChanged(entry);
        latestPaidNs = Math.max(latestPaidNs, entry.dividend.exTimeNs());
    }

    private void paidChanged(Entry entry) {
        frozenByInstrument.remove(entry.instrument);
        payDates = null;
        byPayTime = null;
        longestWaitNs = Math.max(longestWaitNs, entry.dividend.payTimeNs() - entry.dividend.exTimeNs());
    }

    /** Any thread may read it. */
    public PayDates payDates() {
        if (!state.versions.has(RuleChange.PAY_DATES)) {
            return PayDates.NOT_KEPT;
        } else if (payDates == null) {
            paidByInstrument.keySet().forEach(id -> frozenByInstrument.computeIfAbsent(id, this::withPayTimes));
            payDates = new PayDates(Map.copyOf(frozenByInstrument));
        }
        return payDates;
    }

    /** The same for one instrument, which costs less while dividends are being paid. */
    public PayDates payDatesOf(int instrument) {
        return state.versions.has(RuleChange.PAY_DATES)
                ? new PayDates(Map.of(instrument, withPayTimes(instrument)))
                : PayDates.NOT_KEPT;
    }

    /** For how long after an ex time any dividend's payment may still come. */
    public long keptNs() {
        return Accrual.LONGEST_NS + longestWaitNs;
    }

    /** Only its type and its pay time may differ. Says whether it has been paid. */
    boolean replace(Entry old, Dividend dividend) {
        Entry entry = new Entry(old.instrument, dividend);
        boolean isPaid = paid.remove(old);
        toCome.remove(old);
        unfile(old);
        keep(entry);
        (isPaid ? paid : toCome).add(entry);
        if (isPaid) {
            paid(old.instrument).replaceAll(each -> each.equals(old.dividend) ? dividend : each);
            paidChanged(entry);
        }
        return isPaid;
    }

    /** Earliest first. */
    List<Entry> of(int instrument) {
        return List.copyOf(byInstrument.getOrDefault(instrument, Collections.emptyNavigableSet()));
    }

    /** For each dividend of an instrument that has turned out to be another. */
    void remove(Entry entry) {
        forget(entry);
        toCome.remove(entry);
        announceNext();
        if (paid.remove(entry)) {
            paidByInstrument.remove(entry.instrument);
            totals.remove(entry.instrument);
            payers = null;
            paidChanged(entry);
            // A restored replica works this out from those that are left.
            longestWaitNs = paid.stream()
                    .mapToLong(each -> each.dividend.payTimeNs() - each.dividend.exTimeNs())
                    .reduce(0, Math::max);
        }
    }

    /** For one that was due and can't be paid. */
    void forget(Entry entry) {
        takenBack.remove(entry.dividend.id());
        unfile(entry);
    }

    private void unfile(Entry entry) {
        byId.remove(entry.dividend.id());
        byInstrument.computeIfPresent(entry.instrument, (_, all) -> all.remove(entry) && all.isEmpty() ? null : all);
    }

    /** Whether a trade of this time may be owed a dividend. A live fill stops here. */
    public boolean anyPaidAfter(long timeNs) {
        return timeNs < latestPaidNs;
    }

    /** Whether a trade of this time is paid dividends. Before version 7, another stock's dividend paid it an amount of zero. */
    public boolean mayOwe(int instrument, long timeNs) {
        return anyPaidAfter(timeNs)
                && (timeNs < latestPaidNs(instrument)
                        || !state.versions.has(RuleChange.DIVIDENDS_REACH_ONLY_THEIR_TRADES));
    }

    /** Whether a price of this time must be lowered. A live tick stops at the first comparison. */
    public boolean anyPaidAfter(int instrument, long timeNs) {
        return anyPaidAfter(timeNs)
                && timeNs < latestPaidNs(instrument)
                && state.versions.has(RuleChange.LATE_PRICES_GO_EX);
    }

    /** The latest ex time of any that has been paid. */
    public long latestPaidNs() {
        return latestPaidNs;
    }

    /** The latest ex time of those that the instrument has paid, or zero. */
    public long latestPaidNs(int instrument) {
        return totalsOf(instrument).latestNs();
    }

    /** Those that went ex after the first time, and by the second. */
    public Stream<Accrual> wentExBetween(long afterNs, long untilNs) {
        return paid.descendingSet().stream()
                .map(entry -> new Accrual(entry.dividend.exTimeNs(), entry.instrument))
                .takeWhile(each -> each.exTimeNs() > afterNs)
                .filter(each -> each.exTimeNs() <= untilNs);
    }

    /** Those that went ex after the first time and may be unpaid at the second. The last to be paid comes first. */
    public Stream<Accrual> unpaid(long afterNs, long cutOffNs) {
        if (byPayTime == null) {
            PayDates dates = payDates();
            byPayTime = paid.descendingSet().stream()
                    .map(entry -> new Accrual(entry.dividend.exTimeNs(), entry.instrument))
                    .map(accrual -> new Payable(accrual, dates.paidNs(accrual)))
                    .sorted(Comparator.comparingLong(Payable::paidNs).reversed())
                    .toList();
        }
        return byPayTime.stream()
                .takeWhile(each -> each.paidNs > cutOffNs)
                .map(Payable::accrual)
                .filter(each -> each.exTimeNs() > afterNs && each.exTimeNs() <= cutOffNs);
    }

    /** It holds only until the next is paid. */
    public List<Dividend> paid(int instrument) {
        return paidByInstrument.getOrDefault(instrument, List.of());
    }

    private DividendTotals totalsOf(int instrument) {
        return paidByInstrument.containsKey(instrument)
                ? totals.computeIfAbsent(instrument, _ -> new DividendTotals(paid(instrument)))
                : DividendTotals.NONE;
    }

    public PaidDividends paidOn(int instrument) {
        return valued(instrument, totalsOf(instrument));
    }

    /** These dividends, under the instrument's present terms. */
    PaidDividends valued(int instrument, DividendTotals amounts) {
        return new PaidDividends(
                amounts,
                state.instruments.get(instrument).terms().multiplier(),
                state.adjustments.of(instrument).splits(),
                keptNs());
    }

    /** The name under which each instrument paid its latest. Any thread may read it. */
    public Map<Integer, String> payers() {
        if (payers == null) {
            payers = paidByInstrument.keySet().stream()
                    .collect(Collectors.toUnmodifiableMap(
                            id -> id, id -> paid(id).getLast().instrument()));
        }
        return payers;
    }

    /** By instrument, for each that has paid any. */
    public Map<Integer, PaidDividends> allPaid() {
        return paidByInstrument.keySet().stream().collect(Collectors.toMap(instrument -> instrument, this::paidOn));
    }

    List<Dividend> toCome() {
        return toCome.stream().map(Entry::dividend).toList();
    }

    List<Dividend> paid() {
        return paid.stream().map(Entry::dividend).toList();
    }

    private void announceNext() {
        state.calendar.dividendAt(
                toCome.isEmpty() ? Long.MAX_VALUE : toCome.first().dividend.exTimeNs());
    }

    @Override
    public Items freeze() {
        List<Entry> all =
                Stream.of(paid, toCome, copies).flatMap(NavigableSet::stream).toList();
        int paidCount = paid.size();
        int ownCount = paidCount + toCome.size();
        Map<NumberedId, NumberedId> targets = Map.copyOf(takenBack);
        return new Items(all.size(), (out, index) -> {
            Entry entry = all.get(index);
            out.u8(index < paidCount ? PAID : index < ownCount ? TO_COME : COPY)
                    .varint(entry.instrument)
                    .bytes(Smile.encode(entry.dividend));
            NumberedId target = targets.get(entry.dividend.id());
            if (target != null) {
                out.string(target.source()).varint(target.sequence());
            }
        });
    }

    @Override
    public void restore(ByteReader item) {
        int kind = item.u8();
        Entry entry = new Entry((int) item.varint(), Smile.decode(item.bytes(), Dividend.class));
        if (item.remaining() > 0) {
            takenBack.put(entry.dividend.id(), new NumberedId(item.string(), item.varint()));
        }
        if (kind == COPY) {
            keepCopy(entry);
        } else if (kind == PAID) {
            keep(entry);
            markPaid(entry);
        } else {
            add(entry);
        }
    }
}
