package org.shortfall.margin.engine;

import static org.shortfall.model.Decimals.ONE;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.shortfall.margin.rules.InstrumentReason;
import org.shortfall.margin.rules.Lot;
import org.shortfall.margin.rules.MarkedTerms;
import org.shortfall.margin.rules.RiskProfile;
import org.shortfall.margin.rules.RiskVector;
import org.shortfall.margin.rules.Terms;
import org.shortfall.margin.sheet.MarketDelta;
import org.shortfall.margin.sheet.Progress;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.Method;
import org.shortfall.model.Multiplier;
import org.shortfall.model.PackedMargins;
import org.shortfall.model.Quantity;
import org.shortfall.model.Rates;
import org.shortfall.model.Reason;
import org.shortfall.model.Version;

/**
 * Takes a small, made-up book through a crash, and throws it away. The JVM compiles only the code that has run, and drops a compiled method
 * when one of its branches is first taken. Without this, the first epochs of a real crash would take two or three times as long as the rest.
 */
public final class CrashRehearsal {
    private static final int UNDERLYINGS = 256;
    private static final int SERIES = 8;
    private static final int INSTRUMENTS = UNDERLYINGS * (1 + SERIES);
    private static final int ACCOUNTS = 400;
    private static final int CHAINS_HELD = 8;
    private static final int EPOCHS = 40;
    /** The JVM starts to note which branches a method takes only after some hundreds of calls. */
    private static final int CRASHES = 4;

    private static final int DOUBTS_IN_EPOCH = 32;
    private static final List<Reason.Cause> CAUSES =
            List.of(Reason.Cause.UNQUOTED_OPTION, Reason.Cause.LAGGING_OPTION, Reason.Cause.LATE_TICK);
    private static final int TODAY = 20_000;
    private static final long CENT = ONE / 100;

    private final SplittableRandom random = new SplittableRandom(1);
    private final Book book = new Book();
    private final List<InstrumentReason> doubts = new ArrayList<>();
    /** The underlyings come first, and then a chain of options for each. */
    private final List<MarkedTerms> listings = new ArrayList<>();

    private CrashRehearsal() {}

    /** It takes about a second of one core, and shares nothing with any other book. */
    public static void run() {
        var _ = rehearsed();
    }

    static Book rehearsed() {
        CrashRehearsal rehearsal = new CrashRehearsal();
        rehearsal.rehearse();
        return rehearsal.book;
    }

    private void rehearse() {
        book.activate(Version.CURRENT);
        book.setDate(TODAY);
        IntStream.range(0, UNDERLYINGS).forEach(this::listUnderlying);
        IntStream.range(UNDERLYINGS, INSTRUMENTS).forEach(this::listOption);
        IntStream.range(0, ACCOUNTS).forEach(this::openAccount);
        for (int epoch = 0; epoch < CRASHES * EPOCHS; epoch++) {
            // The market falls for three quarters of the time, and then recovers.
            applyEpoch(epoch, epoch % EPOCHS < EPOCHS * 3 / 4 ? -0.008 : 0.024);
            closeLastLot(epoch % ACCOUNTS);
            if (epoch % 4 == 0) {
                // Every strategy is paired again, as fills would have it be, and so comes to rest once more.
                book.setDate(TODAY + epoch);
            }
        }
    }

    /** One in 32 is a future, and as many are in a group. */
    private void listUnderlying(int id) {
        long mark = CENT * Math.round(4_500 * Math.exp(random.nextGaussian()) + 50);
        Terms terms = id % 32 == 5 ? terms(Kind.FUTURE, 50, id, 0, 5 * mark) : terms(Kind.STOCK, 1, id, 0, 0);
        RiskProfile risk = id % 32 == 1 ? RiskProfile.NONE.inGroup("group", ONE * 9 / 10) : RiskProfile.NONE;
        list(terms.withRisk(risk), mark);
    }

    private void listOption(int id) {
        int underlying = (id - UNDERLYINGS) / SERIES;
        long price = listings.get(underlying).mark();
        long strike = CENT * Math.round(price * (0.91 + 0.06 * Math.floorDiv(id % SERIES, 2)) / CENT);
        Terms terms = terms(id % 2 == 0 ? Kind.CALL : Kind.PUT, 100, underlying, strike, 0)
                .withExpiryDay(TODAY + (random.nextInt(8) == 0 ? 900 : 200));
        list(terms, quote(terms));
    }

    private static Terms terms(Kind kind, long multiplier, int underlying, long strike, long contractMargin) {
        return new Terms(
                kind,
                Multiplier.of(multiplier),
                underlying,
                strike,
                contractMargin,
                Rates.DEFAULT,
                Instrument.ALWAYS_LIQUID,
                Terms.USD,
                0,
                null);
    }

    private void list(Terms terms, long mark) {
        book.defineInstrument(listings.size(), terms, mark);
        listings.add(new MarkedTerms(terms, mark, List.of(), false));
    }

    /** A smooth curve above the option's intrinsic value is near enough to a price. */
    private long quote(Terms option) {
        long price = listings.get(option.underlying()).mark();
        double inTheMoney = (option.kind() == Kind.CALL ? 1.0 : -1.0) * (price - option.strike());
        return CENT * (1 + Math.round((inTheMoney + Math.hypot(inTheMoney, 0.05 * price)) / 2 / CENT));
    }

    /** As in a real book, a few chains have most of the holders. */
    private void openAccount(int account) {
        book.defineAccount(account, account % 2 == 0 ? Method.PORTFOLIO : Method.RULES);
        openCoveredPut(account, random.nextInt(UNDERLYINGS));
        openCoveredPut(account, random.nextInt(UNDERLYINGS));
        for (int chain = 0; chain < CHAINS_HELD; chain++) {
            int underlying = (int) Math.pow(UNDERLYINGS, random.nextDouble());
            long contracts = random.nextLong(1, 6);

            if (random.nextInt(3) > 0) {
                open(account, underlying, 100 * contracts);
            }
            for (int legs = random.nextInt(5); legs > 0; legs--) {
                open(account, UNDERLYINGS + SERIES * underlying + random.nextInt(SERIES), contracts);
            }
        }
    }

    /** It rests until its stock falls through the strike. */
    private void openCoveredPut(int account, int underlying) {
        book.open(account, 0, underlying, -100 * Quantity.ONE);
        book.open(account, 0, UNDERLYINGS + SERIES * underlying + 1 + 2 * random.nextInt(SERIES / 2), -Quantity.ONE);
    }

    private void open(int account, int instrument, long size) {
        book.open(account, 0, instrument, (random.nextBoolean() ? size : -size) * Quantity.ONE);
    }

    /** A real book's lists have free slots. */
    private void closeLastLot(int account) {
        Lot lot = book.holdings(account).lots().getLast();
        book.setQuantity(account, lot.book(), lot.instrument(), BigDecimal.ZERO);
    }

    /** Options tick less often than their underlyings, and a few hardly ever, so that some fall under their floors. */
    private void applyEpoch(int epoch, double move) {
        int[] ticked = IntStream.range(0, INSTRUMENTS)
                .filter(id -> random.nextInt(16) < (id < UNDERLYINGS ? 14 : id % 23 == 0 ? 1 : 8))
                .toArray();
        long[] marks = new long[ticked.length];
        for (int i = 0; i < ticked.length; i++) {
            MarkedTerms listing = listings.get(ticked[i]);
            marks[i] = ticked[i] < UNDERLYINGS
                    ? CENT * Math.round(listing.mark() * (1 + move * random.nextDouble(2)) / CENT)
                    : quote(listing.terms());
            listings.set(ticked[i], listing.withMark(marks[i]));
        }
        MarketDelta delta = new MarketDelta(epoch, ticked, marks, new int[0], new RiskVector[0]);
        while (book.reprice(delta, Book.TASKS_IN_SLICE) != Progress.DONE) {
            // A node would answer reads between the slices.
        }
        changeDoubts(epoch);
        book.sweep((_, _) -> {}).finish();
        int[] accounts = IntStream.range(0, ACCOUNTS).toArray();
        book.valueAll(accounts, ACCOUNTS, new PackedMargins(ACCOUNTS, 1));
    }

    /** More and more options are left without a quote as the market falls. Their doubts end before the next fall. */
    private void changeDoubts(int epoch) {
        if (epoch % EPOCHS == 0) {
            book.endDoubts(doubts);
            doubts.clear();
        }
        List<InstrumentReason> raised = random.ints(DOUBTS_IN_EPOCH, UNDERLYINGS, INSTRUMENTS)
                .mapToObj(option -> new InstrumentReason(
                        option, Reason.of(CAUSES.get(option % CAUSES.size())).withInstrument(Integer.toString(option))))
                .toList();
        book.raiseDoubts(raised);
        doubts.addAll(raised);
    }
}
