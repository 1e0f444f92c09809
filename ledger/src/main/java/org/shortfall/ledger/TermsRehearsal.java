package org.shortfall.ledger;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.shortfall.model.Account;
import org.shortfall.model.AccountChange;
import org.shortfall.model.Decimals;
import org.shortfall.model.Expiry;
import org.shortfall.model.Fill;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.InstrumentChange;
import org.shortfall.model.Kind;
import org.shortfall.model.Method;
import org.shortfall.model.RiskTerms;
import org.shortfall.model.Split;
import org.shortfall.model.Times;
import org.shortfall.protocol.Epoch;
import org.shortfall.protocol.Marks;

/**
 * Takes a small, made-up book through splits, new groups, house multipliers and expiries, and throws it away. Each of those is applied to all
 * holders in one step, while fills wait. The first real one would otherwise run uncompiled, and take three times as long.
 */
public final class TermsRehearsal {
    private static final int STOCKS = 160;
    private static final int SERIES = 4;
    private static final int INSTRUMENTS = STOCKS * (1 + SERIES);
    private static final int ACCOUNTS = 500;
    private static final int CHAINS_HELD = 8;
    private static final int SPLITS = 3;
    private static final long STEP_NS = TimeUnit.DAYS.toNanos(7);
    private static final LocalDate FIRST_DAY = LocalDate.of(2027, 1, 4);

    private final SplittableRandom random = new SplittableRandom(1);
    private final RehearsalLedger ledger;
    private long nowNs = FIRST_DAY.toEpochDay() * Times.NS_PER_DAY + Times.NS_PER_DAY / 2;
    private long sequence;
    private int splits;

    private TermsRehearsal(RehearsalLedger ledger) {
        this.ledger = ledger;
    }

    /** It takes about a second of one core, and shares nothing with any other ledger. */
    public static void run() {
        try (RehearsalLedger ledger = new RehearsalLedger()) {
            new TermsRehearsal(ledger).rehearse();
        }
    }

    private void rehearse() {
        ledger.apply(Epoch.of(nowNs, Marks.NONE));
        ledger.load(IntStream.range(0, INSTRUMENTS).mapToObj(this::definition));
        ledger.load(IntStream.range(0, ACCOUNTS)
                .mapToObj(id ->
                        Account.complete(account(id), id % 2 == 0 ? Method.PORTFOLIO : Method.RULES, BigDecimal.TEN)));
        ledger.mention(nowNs, INSTRUMENTS);
        priceAll();
        ledger.load(
                IntStream.range(0, ACCOUNTS * CHAINS_HELD).boxed().flatMap(chain -> fillsInChain(chain % ACCOUNTS)));
        while (splits < SPLITS) {
            splitAll();
            if (splits > 1) {
                changeTerms();
            }
        }
        ledger.load(IntStream.range(STOCKS, INSTRUMENTS).mapToObj(id -> new Expiry(name(id), 0)));
        priceAll();
    }

    private Input definition(int id) {
        if (id < STOCKS) {
            return Instrument.stock(name(id), price(id));
        }
        int stock = (id - STOCKS) / SERIES;
        long strike = price(stock) + price(id) * (id % 2 == 0 ? 1 : -1) * (1 + Math.floorDiv(id % SERIES, 2));
        return Instrument.option(name(id), id % 2 == 0 ? Kind.CALL : Kind.PUT, price(id), name(stock), strike)
                .withExpiry(FIRST_DAY.plusWeeks(SPLITS));
    }

    private Stream<Input> fillsInChain(int account) {
        int stock = random.nextInt(STOCKS);
        return IntStream.rangeClosed(0, SERIES)
                .filter(_ -> random.nextBoolean())
                .mapToObj(leg -> {
                    int id = leg == SERIES ? stock : STOCKS + SERIES * stock + leg;
                    long quantity = random.nextLong(1, 6) * (id < STOCKS ? 100 : 1) * (random.nextBoolean() ? 1 : -1);
                    return new Fill("venue", ++sequence, account(account), "", name(id), quantity, price(id), nowNs);
                });
    }

    /** Each ratio is twice the last, or it would be refused as a repeat. */
    private void splitAll() {
        ledger.load(IntStream.range(0, STOCKS)
                .mapToObj(id -> new Split("actions", ++sequence, name(id), 2L << splits, 1, nowNs + STEP_NS, nowNs)));
        nowNs += STEP_NS;
        splits++;
        priceAll();
    }

    private void changeTerms() {
        ledger.load(IntStream.range(0, STOCKS).mapToObj(id -> {
            RiskTerms group = new RiskTerms(null, "G" + (id + splits) % 5, Decimals.ONE / 2, null, null, null, null);
            return InstrumentChange.ofRisk(name(id), group).statedAt(nowNs);
        }));
        long multiplier = Decimals.ONE + splits * Decimals.ONE / 10;
        ledger.load(IntStream.range(0, ACCOUNTS / SPLITS * splits)
                .mapToObj(id -> new AccountChange(account(id), null, null, multiplier, nowNs)));
        priceAll();
    }

    private void priceAll() {
        Marks.Builder marks = new Marks.Builder(INSTRUMENTS);
        nowNs++;
        IntStream.range(0, INSTRUMENTS).forEach(id -> marks.add(id, price(id), nowNs));
        ledger.apply(Epoch.of(nowNs, marks.build()));
    }

    private long price(int id) {
        return ((id < STOCKS ? 800 : 40) * Decimals.ONE) >> (splits * (splits + 1) / 2);
    }

    private static String name(int id) {
        return "I" + id;
    }

    private static String account(int id) {
        return "A" + id;
    }
}
