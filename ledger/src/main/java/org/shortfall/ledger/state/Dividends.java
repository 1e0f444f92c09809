package org.shortfall.ledger.state;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.agrona.collections.Int2IntCounterMap;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.actions.DividendTotals;
import org.shortfall.ledger.actions.PaidDividends;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.model.Dividend;
import org.shortfall.model.NumberedId;
import org.shortfall.model.RuleChange;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.Smile;

/** Every dividend that the shard has taken: those still to come, and those that its accounts have been paid. */
public final class Dividends implements Section {
    /** @param instrument its id, as the name that the dividend gives may come to mean another */
    record Entry(int instrument, Dividend dividend) {}

    private static final Comparator<Entry> BY_EX_TIME = Comparator.comparing(
            Entry::dividend,
            Comparator.comparingLong(Dividend::exTimeNs)
                    .thenComparing(Dividend::source)
                    .thenComparingLong(Dividend::sequence));

    private final Sections state;
    private final Map<NumberedId, Entry> byId = new HashMap<>();
    private final NavigableSet<Entry> toCome = new TreeSet<>(BY_EX_TIME);
    private final NavigableSet<Entry> paid = new TreeSet<>(BY_EX_TIME);
    private final Map<Integer, List<Dividend>> paidByInstrument = new HashMap<>();
    /** Worked out when first asked for, and dropped when the instrument pays again. */
    private final Map<Integer, DividendTotals> totals = new HashMap<>();

    private final Int2IntCounterMap countByInstrument = new Int2IntCounterMap(0);
    private long latestPaidNs = Long.MIN_VALUE;

    Dividends(Sections state) {
        this.state = state;
    }

    @Nullable
    Entry find(NumberedId id) {
        return byId.get(id);
    }

    boolean anyOf(int instrument) {
        return countByInstrument.get(instrument) > 0;
    }

    boolean anyToComeOf(int instrument) {
        return toCome.stream().anyMatch(entry -> entry.instrument == instrument);
    }

    void add(Entry entry) {
        keep(entry);
        toCome.add(entry);
        announceNext();
    }

    private void keep(Entry entry) {
        byId.put(entry.dividend.id(), entry);
        countByInstrument.incrementAndGet(entry.instrument);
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
        paid.add(entry);
        paidByInstrument
                .computeIfAbsent(entry.instrument, _ -> new ArrayList<>())
                .add(entry.dividend);
        totals.remove(entry.instrument);
        latestPaidNs = Math.max(latestPaidNs, entry.dividend.exTimeNs());
    }

    /** For one that was due and can't be paid. */
    void forget(Entry entry) {
        byId.remove(entry.dividend.id());
        countByInstrument.decrementAndGet(entry.instrument);
    }

    /** Whether a trade of this time may be owed a dividend. A live fill stops here. */
    boolean anyPaidAfter(long timeNs) {
        return timeNs < latestPaidNs;
    }

    /** Whether a price of this time must be lowered. A live tick stops at the first comparison. */
    boolean anyPaidAfter(int instrument, long timeNs) {
        return anyPaidAfter(timeNs)
                && timeNs < latestPaidNs(instrument)
                && state.versions.has(RuleChange.LATE_PRICES_GO_EX);
    }

    /** The latest ex time of those that the instrument has paid, or zero. */
    long latestPaidNs(int instrument) {
        return totalsOf(instrument).latestNs();
    }

    /** It holds only until the next is paid. */
    List<Dividend> paid(int instrument) {
        return paidByInstrument.getOrDefault(instrument, List.of());
    }

    private DividendTotals totalsOf(int instrument) {
        return paidByInstrument.containsKey(instrument)
                ? totals.computeIfAbsent(instrument, _ -> new DividendTotals(paid(instrument)))
                : DividendTotals.NONE;
    }

    PaidDividends paidOn(int instrument) {
        return valued(instrument, totalsOf(instrument));
    }

    /** These dividends, under the instrument's present terms. */
    PaidDividends valued(int instrument, DividendTotals amounts) {
        return new PaidDividends(
                amounts,
                state.instruments.get(instrument).terms().multiplier(),
                state.adjustments.of(instrument).splits());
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
        List<Entry> all = Stream.concat(paid.stream(), toCome.stream()).toList();
        int paidCount = paid.size();
        return new Items(
                all.size(),
                (out, index) -> out.bool(index < paidCount)
                        .varint(all.get(index).instrument)
                        .bytes(Smile.encode(all.get(index).dividend)));
    }

    @Override
    public void restore(ByteReader item) {
        boolean isPaid = item.bool();
        Entry entry = new Entry((int) item.varint(), Smile.decode(item.bytes(), Dividend.class));
        if (isPaid) {
            keep(entry);
            markPaid(entry);
        } else {
            add(entry);
        }
    }
}
