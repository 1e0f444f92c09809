package org.shortfall.ledger;

import java.time.LocalDate;
import java.util.Arrays;
import java.util.Collections;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.shortfall.ledger.market.PriceChain;
import org.shortfall.model.Decimals;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.RiskTerms;
import org.shortfall.model.Scenarios;
import org.shortfall.model.SettlementTime;
import org.shortfall.model.Times;
import org.shortfall.protocol.Epoch;
import org.shortfall.protocol.Marks;

/**
 * Takes a small, made-up market through some crashes on a ledger of its own, and throws it away. The JVM discards a compiled method when one of its
 * branches is first taken, so without this the price checks would run uncompiled through the first epochs of a real crash.
 */
public final class MarketRehearsal {
    private static final int UNDERLYINGS = 128;
    private static final int SERIES = 8;
    private static final int INSTRUMENTS = UNDERLYINGS * (1 + SERIES);
    private static final int EPOCHS_IN_CRASH = 100;
    private static final int CRASHES = 6;
    private static final long CENT = Decimals.ONE / 100;
    private static final long EPOCH_NS = TimeUnit.MILLISECONDS.toNanos(60);
    private static final LocalDate TODAY = LocalDate.of(2027, 1, 4);

    private final SplittableRandom random = new SplittableRandom(1);

    private final PriceChain chain = new PriceChain();
    private final double[] spotCents = new double[UNDERLYINGS];
    private final RehearsalLedger ledger;
    private long nowNs = TODAY.toEpochDay() * Times.NS_PER_DAY + Times.NS_PER_DAY / 2;

    private MarketRehearsal(RehearsalLedger ledger) {
        this.ledger = ledger;
        Arrays.fill(spotCents, 10_000);
    }

    /** It takes about a second of one core, and shares nothing with any other ledger. */
    public static void run() {
        try (RehearsalLedger ledger = new RehearsalLedger()) {
            new MarketRehearsal(ledger).rehearse();
        }
    }

    private void rehearse() {
        // The engine has a rehearsal of its own, and sweeps with no accounts would only mislead the compiler.
        ledger.skipSweeps();
        ledger.apply(Epoch.of(nowNs, Marks.NONE));
        Stream<Input> vectors = IntStream.range(UNDERLYINGS, INSTRUMENTS)
                .mapToObj(id ->
                        new Scenarios(name(id), Collections.nCopies(Scenarios.POINTS, 0L), price(underlyingOf(id))));
        ledger.load(Stream.concat(IntStream.range(0, INSTRUMENTS).mapToObj(this::definition), vectors));
        ledger.mention(nowNs, INSTRUMENTS);
        for (int epoch = 0; epoch < CRASHES * EPOCHS_IN_CRASH; epoch++) {
            // The market is calm, falls, is calm again, and recovers.
            int quarter = epoch % EPOCHS_IN_CRASH * 4 / EPOCHS_IN_CRASH;
            applyEpoch(quarter == 1 ? -0.008 : quarter == 3 ? 0.008 : 0);
        }
    }

    /** The underlyings come first, and then a chain of options for each. */
    private Instrument definition(int id) {
        if (id >= UNDERLYINGS) {
            return Instrument.option(
                            name(id),
                            isCall(id) ? Kind.CALL : Kind.PUT,
                            price(id),
                            name(underlyingOf(id)),
                            strikeCents(id) * CENT)
                    .withExpiry(TODAY.plusMonths(2))
                    .withRisk(RiskTerms.ofSettlement(SettlementTime.PM));
        }
        return switch (id % 16) {
            case 0 -> Instrument.index(name(id), price(id));
            case 1 -> Instrument.future(name(id), price(id), 100, 10 * price(id));
            default -> Instrument.stock(name(id), price(id));
        };
    }

    /** Options tick less often than their underlyings, and a few hardly ever, so that some are flagged. */
    private void applyEpoch(double move) {
        nowNs += EPOCH_NS;
        Arrays.setAll(spotCents, id -> spotCents[id] * (1 + move + random.nextDouble(-0.001, 0.001)));
        Marks.Builder marks = new Marks.Builder(INSTRUMENTS);
        for (int id = 0; id < INSTRUMENTS; id++) {
            if (random.nextInt(64) < (id < UNDERLYINGS ? 56 : id % 7 == 0 ? 1 : 24)) {
                marks.add(id, price(id), nowNs - random.nextLong(EPOCH_NS));
            }
        }
        ledger.apply(chain.encode(Epoch.of(nowNs, marks.build()), false));
    }

    private long price(int id) {
        if (id < UNDERLYINGS) {
            return Math.round(spotCents[id]) * CENT;
        }
        double inTheMoney = (spotCents[underlyingOf(id)] - strikeCents(id)) * (isCall(id) ? 1 : -1);
        return Math.round((inTheMoney + Math.hypot(inTheMoney, 600)) / 2) * CENT;
    }

    private static String name(int id) {
        return "I" + id;
    }

    private static int underlyingOf(int option) {
        return (option - UNDERLYINGS) / SERIES;
    }

    private static boolean isCall(int option) {
        return option % 2 == 0;
    }

    private static long strikeCents(int option) {
        return 9_000 + option % SERIES / 2 * 500L;
    }
}
