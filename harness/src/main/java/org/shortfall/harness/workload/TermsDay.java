package org.shortfall.harness.workload;

import java.time.LocalDate;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.shortfall.model.AccountChange;
import org.shortfall.model.Decimals;
import org.shortfall.model.Expiry;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.InstrumentChange;
import org.shortfall.model.Kind;
import org.shortfall.model.Rates;
import org.shortfall.model.RatesChange;
import org.shortfall.model.Reason;
import org.shortfall.model.RiskTerms;
import org.shortfall.model.Split;
import org.shortfall.model.SymbolChange;
import org.shortfall.model.Times;

/**
 * What {@link Day#TERMS} changes in the middle of its run, and the book that results. The changes are small beside a
 * probe's step, so the probes go on crossing.
 */
public final class TermsDay {
    // At scale 1.
    private static final int SPLITS = 200;
    private static final int NEW_SYMBOLS = 1_000;
    private static final int EXPIRIES = 10_000;

    private static final int NEW_SHARES = 2;
    private static final long GROUP_OFFSET = Decimals.ONE / 10;
    private static final long RATE_RISE = Decimals.ONE / 100;
    private static final long HOUSE_MULTIPLIER = Decimals.ONE * 11 / 10;

    private record Series(int underlying, Kind kind, long strike) {}

    private final Workload workload;
    private final WorkloadInstruments instruments;
    private final long eventNs;
    private final BitSet split = new BitSet();
    private final BitSet renamed = new BitSet();

    /** The options that expire. They are the least popular, as most of a day's expiries are. */
    private final BitSet expiring = new BitSet();

    private final Set<String> mayBeInTheMoney = new HashSet<>();
    private final long[] settlementsCents;
    private final Map<Integer, Long> fixingsCents = new HashMap<>();

    /** A day on which nothing changes. */
    TermsDay(Workload workload) {
        this(workload, Long.MAX_VALUE);
    }

    private TermsDay(Workload workload, long eventNs) {
        this.workload = workload;
        this.eventNs = eventNs;
        instruments = workload.instruments();
        settlementsCents = new long[changesTerms() ? instruments.count() : 0];
    }

    /** Nothing changes unless the schedule is for such a day. */
    public static TermsDay of(Workload workload, Schedule schedule) {
        if (schedule.day() != Day.TERMS) {
            return new TermsDay(workload);
        }
        TermsDay day = new TermsDay(workload, schedule.eventS() * Schedule.NS_PER_S);
        day.choose(workload.prices(schedule), schedule.endNs());
        return day;
    }

    private void choose(PricePaths prices, long endNs) {
        spreadOverStocks(SPLITS, stock -> instruments.leader(stock) == stock).forEach(split::set);
        spreadOverStocks(NEW_SYMBOLS, stock -> !split.get(stock)).forEach(renamed::set);
        // They all get one expiry date, so two that differ only in their dates would become one series under two names.
        Set<Series> taken = new HashSet<>();
        IntStream.iterate(instruments.options.end() - 1, instruments.options::holds, option -> option - 1)
                .filter(option -> !split.get(instruments.underlying(option)))
                .filter(option -> taken.add(seriesOf(option)))
                .limit(scaled(EXPIRIES))
                .forEach(expiring::set);
        Map<Integer, LongSummaryStatistics> ranges = new HashMap<>();
        expiring.stream().forEach(option -> {
            Instrument terms = instruments.definition(option);
            fixingsCents.put(option, prices.cents(instruments.underlying(option), eventNs));
            long aboveStrike =
                    prices.cents(instruments.underlying(option), eventNs) - terms.strike() / WorkloadInstruments.CENT;
            settlementsCents[option] = Math.max(0, terms.kind() == Kind.CALL ? aboveStrike : -aboveStrike);
            LongSummaryStatistics range =
                    ranges.computeIfAbsent(instruments.underlying(option), stock -> rangeOf(prices, stock, endNs));
            long strike = terms.strike() / WorkloadInstruments.CENT;
            // The price bounces by a cent, and wanders a little between two looks.
            long slack = 2 + strike / 1000;
            if (terms.kind() == Kind.CALL ? range.getMax() + slack > strike : range.getMin() - slack < strike) {
                mayBeInTheMoney.add(instruments.name(option));
            }
        });
    }

    private Series seriesOf(int option) {
        Instrument terms = instruments.definition(option);
        return new Series(instruments.underlying(option), terms.kind(), terms.strike());
    }

    /** From a second before the event, as a mark is a little old, to the end of the run. */
    private LongSummaryStatistics rangeOf(PricePaths prices, int stock, long endNs) {
        return LongStream.iterate(eventNs - Schedule.NS_PER_S, ns -> ns <= endNs, ns -> ns + Schedule.NS_PER_S / 4)
                .map(ns -> prices.cents(stock, ns))
                .summaryStatistics();
    }

    private IntStream spreadOverStocks(int atScaleOne, IntPredicate eligible) {
        int[] stocks =
                IntStream.range(0, instruments.stocks.count()).filter(eligible).toArray();
        int count = Math.min(stocks.length, scaled(atScaleOne));
        return IntStream.range(0, count).map(nth -> stocks[(int) ((long) nth * stocks.length / count)]);
    }

    private int scaled(int atScaleOne) {
        return (int) Math.ceil(atScaleOne * workload.shape().scale());
    }

    public boolean changesTerms() {
        return eventNs != Long.MAX_VALUE;
    }

    /** When the changes are sent, and the splits take effect. */
    public long eventNs() {
        return eventNs;
    }

    /**
     * A loaded book lasts a month, so before the run some of its options are given this day as their last. They trade for a day
     * longer, as a run may start at any hour.
     */
    public List<Input> expiryDates(LocalDate today, long statedAtNs) {
        RiskTerms hours = RiskTerms.ofContract(null, statedAtNs + Times.NS_PER_DAY, null);
        return expiring.stream()
                .<Input>mapToObj(option -> InstrumentChange.ofExpiry(instruments.name(option), today)
                        .then(InstrumentChange.ofRisk(instruments.name(option), hours))
                        .statedAt(statedAtNs))
                .toList();
    }

    /** They are announced ahead, as real ones are. The times are source times. */
    public List<Input> splits(long effectiveNs, long sentNs) {
        return split.stream()
                .<Input>mapToObj(stock ->
                        new Split("actions", stock + 1L, instruments.name(stock), NEW_SHARES, 1, effectiveNs, sentNs))
                .toList();
    }

    /** All the rest, which is sent at once. */
    public List<Input> changes(long statedAtNs) {
        WorkloadAccounts accounts = workload.accounts();
        Stream<Input> rates = IntStream.range(0, instruments.stocks.count())
                .mapToObj(stock -> changeOf(stock).statedAt(statedAtNs));
        Stream<Input> multipliers = IntStream.range(0, accounts.count())
                .filter(account -> houseMultiplier(account) != Decimals.ONE)
                .mapToObj(
                        account -> new AccountChange(accounts.name(account), null, null, HOUSE_MULTIPLIER, statedAtNs));
        Stream<Input> symbols = renamed.stream()
                .mapToObj(stock -> new SymbolChange(instruments.name(stock), instruments.name(stock) + ".NEW"));
        Stream<Input> expiries = expiring.stream()
                .mapToObj(option -> new Expiry(
                                instruments.name(option), settlementCents(option) * WorkloadInstruments.CENT)
                        .fixedAt(Objects.requireNonNull(fixingsCents.get(option)) * WorkloadInstruments.CENT));
        return Stream.of(rates, multipliers, symbols, expiries)
                .flatMap(inputs -> inputs)
                .toList();
    }

    /** How many shares or contracts one of the opening book's has become by this time. Its price is divided by that. */
    public int splitFactor(int instrument, long timeNs) {
        return timeNs >= eventNs && split.get(instruments.underlying(instrument)) ? NEW_SHARES : 1;
    }

    /** The same, once the day is over. */
    int splitFactor(int instrument) {
        return splitFactor(instrument, eventNs);
    }

    /**
     * An option is settled at its value as of the event. If its stock has since taken it into the money, its holders are rightly flagged
     * until that settlement is confirmed.
     */
    public boolean explains(Reason reason) {
        return reason.cause() == Reason.Cause.AWAITED_DELIVERY && mayBeInTheMoney.contains(reason.instrument());
    }

    boolean expires(int instrument) {
        return expiring.get(instrument);
    }

    long settlementCents(int option) {
        return settlementsCents[option];
    }

    long houseMultiplier(int account) {
        boolean changes =
                changesTerms() && account % 4 == 1 && workload.probes().probeOf(account) < 0;
        return changes ? HOUSE_MULTIPLIER : Decimals.ONE;
    }

    /** The instrument's terms once the day is over, under its first name. */
    Instrument definition(int index) {
        Instrument terms = instruments.definition(index);
        if (changesTerms() && instruments.stocks.holds(index)) {
            terms = changeOf(index).applyTo(terms, _ -> null);
        }
        int factor = splitFactor(index);
        boolean isAlwaysLiquid = terms.liquidQuantity() == Instrument.ALWAYS_LIQUID;
        return terms.resized(
                terms.price() / factor,
                terms.exactMultiplier(),
                terms.strike() / factor,
                isAlwaysLiquid ? Instrument.ALWAYS_LIQUID : terms.liquidQuantity() * factor,
                terms.deliverable());
    }

    private InstrumentChange changeOf(int stock) {
        String name = instruments.name(stock);
        Rates old = instruments.definition(stock).rates();
        RiskTerms sector = ListedMarket.inSector(stock, GROUP_OFFSET);
        return InstrumentChange.ofRates(name, RatesChange.of(old.longRate() + RATE_RISE, old.shortRate() + RATE_RISE))
                .then(InstrumentChange.ofRisk(name, sector));
    }
}
