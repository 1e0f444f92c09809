package org.shortfall.harness.workload;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Decimals;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.Multiplier;
import org.shortfall.model.Rates;
import org.shortfall.model.Scenarios;

/**
 * The instruments, by index: stocks, futures, indexes, options, then one stock for each {@link Probes probe}. Within a kind a
 * lower index is more popular. Prices are in cents.
 */
public final class WorkloadInstruments {
    /** A cent as {@link Decimals}. */
    public static final long CENT = Decimals.ONE / 100;

    /** The options' total tick weight in a flat market. That of all other instruments is about a ninth of this. */
    private static final double FLAT_OPTIONS_WEIGHT = 50;

    private static final int OPTION_MULTIPLIER = 100;
    private static final int FUTURE_MULTIPLIER = 50;
    private static final long PROBE_CENTS = 10_000;
    private static final Rates BROAD = new Rates(25_000_000, 30_000_000, 15_000_000, 8_000_000, 6_000_000, 0);
    private static final Rates CONCENTRATED =
            new Rates(25_000_000, 30_000_000, 20_000_000, 15_000_000, 15_000_000, 5_000_000);

    /** The instruments of one kind. */
    record Range(int first, int count) {
        int end() {
            return first + count;
        }

        boolean holds(int instrument) {
            return instrument >= first && instrument < end();
        }
    }

    final Range stocks;
    final Range futures;
    final Range indexes;
    final Range options;
    final Range probes;

    /** Null in the tidy book, whose instruments have nothing to do with each other, bar an option and its stock. */
    final @Nullable ListedMarket listed;

    final PricingRows pricing;

    private final int feeds;
    private final boolean suppliesVectors;
    private final boolean isFlat;
    private final BitSet silent = new BitSet();
    private final Dice dice;
    private final String[] names;
    private final int[] openingCents;
    private final int[] underlyings;
    private final int[] leaders;

    WorkloadInstruments(BookShape shape) {
        int count = shape.instruments();
        stocks = new Range(0, count / 4);
        futures = new Range(stocks.end(), Math.max(2, count / 100));
        indexes = new Range(futures.end(), shape.untidy() ? Math.max(1, count / 6_000) : 0);
        options = new Range(indexes.end(), count - indexes.end() - shape.probes());
        probes = new Range(options.end(), shape.probes());
        feeds = shape.feeds();
        suppliesVectors = !shape.market().noVectors();
        isFlat = shape.market().flat();
        dice = shape.dice("market");
        listed = shape.untidy() ? new ListedMarket(stocks, futures, indexes, options, shape.market(), dice) : null;
        names = new String[count];
        leaders = new int[count];
        openingCents = new int[count];
        underlyings = new int[count];
        pricing = new PricingRows(count);
        IntStream.range(0, count).parallel().filter(i -> !options.holds(i)).forEach(this::defineOutright);
        IntStream.range(options.first(), options.end()).parallel().forEach(this::defineOption);
        Dice silence = dice.fork("silence");
        double share = shape.silentShare();
        for (Range kind : List.of(stocks, futures, options)) {
            // The busiest tenth of each kind never falls silent.
            IntStream.range(kind.first() + Math.ceilDiv(kind.count(), 10), kind.end())
                    .filter(i -> silence.uniform(i) < share)
                    .forEach(silent::set);
        }
    }

    private void defineOutright(int index) {
        int leader = listed == null ? index : listed.leaderOf(index);
        double cents = probes.holds(index)
                ? PROBE_CENTS
                : dice.fork("price").logNormal(leader, 1) * (stocks.holds(index) ? 4_500 : 20_000);
        names[index] =
                (stocks.holds(index) ? "STK" : futures.holds(index) ? "FUT" : indexes.holds(index) ? "IDX" : "PRB")
                        + index;
        openingCents[index] = (int) (futures.holds(index) ? cents * (1 + 0.01 * (index - leader)) : cents);
        leaders[index] = leader;
        underlyings[index] = index;
        pricing.setFamily(index, index, leader);
        pricing.followByDelta(index, openingCents[index], openingCents[index], 1);
    }

    /** Popular options are on popular stocks, which also have the most. */
    private void defineOption(int index) {
        double rank = (index - options.first() + 1.0) / options.count();
        underlyings[index] = listed != null
                ? listed.underlyingOf(index)
                : (int) (stocks.count() * rank * dice.fork("underlying").uniform(index));
        leaders[index] = leaders[underlyings[index]];
        OptionPricer model = optionModel(index);
        int spot = openingCents[underlyings[index]];
        names[index] = names[underlyings[index]] + (model.call() ? "-C" : "-P") + index;
        openingCents[index] = (int) Math.max(1, Math.round(model.value(spot)));
        pricing.setFamily(index, underlyings[index], leaders[index]);
        switch (model) {
            case OptionModel tidy -> pricing.followByDelta(index, spot, openingCents[index], (float) tidy.delta(spot));
            case OptionQuote quote -> pricing.followQuote(index, spot, quote);
        }
    }

    private OptionPricer optionModel(int index) {
        if (listed != null) {
            return listed.quote(index, openingCents[underlyings[index]]);
        }
        Dice terms = dice.fork("terms").fork(index);
        double strike = openingCents[underlyings[index]] * terms.logNormal(0, 0.1);
        return new OptionModel(
                terms.uniform(1) < 0.5, Math.max(50, Math.round(strike / 50) * 50), terms.between(2, 0.05, 0.3));
    }

    public int count() {
        return names.length;
    }

    public String name(int instrument) {
        return names[instrument];
    }

    public long openingCents(int instrument) {
        return openingCents[instrument];
    }

    public int multiplier(int instrument) {
        boolean isOnFuture = futures.holds(listed == null ? instrument : underlyings[instrument]);
        return isOnFuture ? FUTURE_MULTIPLIER : options.holds(instrument) ? OPTION_MULTIPLIER : 1;
    }

    public int feeds() {
        return feeds;
    }

    public int feedOf(int instrument) {
        return instrument % feeds;
    }

    /** Its index in {@link #instrumentsOn} its feed. */
    public int placeInFeed(int instrument) {
        return instrument / feeds;
    }

    /** Whether it has no tick after a run's opening image. */
    public boolean isSilent(int instrument) {
        return silent.get(instrument);
    }

    public static String feedName(int feed) {
        return "feed-" + (feed + 1);
    }

    public int[] instrumentsOn(int feed) {
        return IntStream.iterate(feed, i -> i < count(), i -> i + feeds).toArray();
    }

    /** An option's underlying; any other instrument is its own. */
    int underlying(int instrument) {
        return underlyings[instrument];
    }

    /** The instrument that names its class, and whose moves it follows. */
    int leader(int instrument) {
        return leaders[instrument];
    }

    /** The exposure of one share or contract. */
    long notionalCents(int instrument) {
        return openingCents(underlying(instrument)) * multiplier(instrument);
    }

    /** The kinds interleave into one Zipf distribution. A probe's stock ticks on its own timetable. */
    double tickWeight(int instrument) {
        if (stocks.holds(instrument)) {
            return 1 / (1 + 3.0 * instrument);
        }
        if (futures.holds(instrument)) {
            return 1 / (3 + 50.0 * (instrument - futures.first()));
        }
        if (indexes.holds(instrument)) {
            return 1 / (3 + 50.0 * (instrument - indexes.first()));
        }
        if (isFlat && options.holds(instrument)) {
            // A Zipf law with an exponent of 0.5. Its first n terms add up to about twice the square root of n.
            return FLAT_OPTIONS_WEIGHT
                    / (2 * Math.sqrt(options.count()) * Math.sqrt(1.0 + instrument - options.first()));
        }
        return options.holds(instrument) ? 1 / (8 + 1.5 * (instrument - options.first())) : 0;
    }

    public Instrument definition(int index) {
        long price = openingCents[index] * CENT;
        boolean option = options.holds(index);
        boolean broad = listed != null && listed.isBroad(index);
        boolean thin = stocks.holds(index) && index % 10 == 9 && !broad;
        long contractMargin = futures.holds(index) ? price * FUTURE_MULTIPLIER / 10 : 0;
        return new Instrument(
                names[index],
                kind(index),
                price,
                Multiplier.of(multiplier(index)),
                option ? names[underlyings[index]] : null,
                option ? optionModel(index).strikeCents() * CENT : 0,
                listed == null ? null : listed.expiry(index),
                contractMargin,
                thin ? CONCENTRATED : broad ? BROAD : Rates.DEFAULT,
                thin ? 50_000_000 / openingCents[index] : Instrument.ALWAYS_LIQUID,
                Instrument.BASE_CURRENCY,
                feedName(feedOf(index)),
                null,
                listed == null ? null : listed.risk(index, names[leaders[index]], contractMargin));
    }

    private Kind kind(int index) {
        if (options.holds(index)) {
            return optionModel(index).call() ? Kind.CALL : Kind.PUT;
        }
        return futures.holds(index) ? Kind.FUTURE : indexes.holds(index) ? Kind.INDEX : Kind.STOCK;
    }

    /** Every underlying comes before the options on it. */
    public Stream<Instrument> definitions() {
        return IntStream.range(0, count()).mapToObj(this::definition);
    }

    public Stream<Scenarios> scenarios() {
        return IntStream.range(options.first(), options.end()).boxed().flatMap(this::scenarios);
    }

    /** None unless the book supplies vectors and this is an option on an ordinary stock. The cluster prices the others itself. */
    public Stream<Scenarios> scenarios(int instrument) {
        return suppliesVectors && options.holds(instrument) && stocks.holds(leaders[instrument])
                ? Stream.of(scenariosOf(instrument))
                : Stream.empty();
    }

    private Scenarios scenariosOf(int option) {
        OptionPricer model = optionModel(option);
        double spot = openingCents[underlyings[option]];
        double now = model.value(spot);
        long[] gains = IntStream.rangeClosed(-5, 5)
                .filter(point -> point != 0)
                .mapToLong(point -> Math.round(100 * (model.value(spot * (1 + 0.03 * point)) - now)) * (CENT / 100))
                .toArray();
        return new Scenarios(
                names[option], Arrays.stream(gains).boxed().toList(), openingCents[underlyings[option]] * CENT);
    }
}
