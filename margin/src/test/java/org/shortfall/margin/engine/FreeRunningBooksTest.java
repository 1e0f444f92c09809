package org.shortfall.margin.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.shortfall.margin.rules.Fixtures;
import org.shortfall.margin.rules.Reference;
import org.shortfall.margin.rules.RiskVector;
import org.shortfall.margin.rules.Terms;
import org.shortfall.margin.rules.Valuation;
import org.shortfall.margin.sheet.MarketDelta;
import org.shortfall.margin.sheet.Progress;
import org.shortfall.margin.sheet.Team;
import org.shortfall.model.Kind;
import org.shortfall.model.Method;
import org.shortfall.model.Version;

/**
 * Books that share a sheet equal the reference when their threads meet only at the start of each round, as a node's workers do. So one books
 * fills while others still sweep. Instruments are added all day, and no vector is sent again after a change of terms.
 */
class FreeRunningBooksTest {
    @Property(tries = 100, seed = "1", shrinking = ShrinkingMode.OFF)
    void everyValueAndCrossingEqualsTheReference(@ForAll long seed) throws Exception {
        Random shape = new Random(seed);
        int books = 2 + shape.nextInt(3);
        Team team = new Team(books, 1 + shape.nextInt(2), shape.nextInt(3) == 0 ? 1_000 : 0);
        long marketSeed = shape.nextLong();
        List<Day> days = new ArrayList<>();
        IntStream.range(0, books).forEach(_ -> days.add(new Day(team, marketSeed, shape.nextLong())));

        ExecutorService threads = Executors.newFixedThreadPool(books);
        try {
            CompletionService<Boolean> finished = new ExecutorCompletionService<>(threads);
            for (Day day : days) {
                var _ = finished.submit(() -> {
                    day.run();
                    return true;
                });
            }
            for (int book = 0; book < books; book++) {
                finished.take().get();
            }
        } finally {
            threads.shutdownNow();
        }
    }

    /** One book's day. Every book draws the same market, and its own fills. */
    private static final class Day {
        private static final int ACCOUNTS = 6;
        private static final int FIRST_INSTRUMENTS = 24;
        private static final int EPOCHS = 80;

        private final Semaphore woken = new Semaphore(0);
        private final BitSet inShortfall = new BitSet();
        private final Book book;
        private final Random market;
        private final Random own;

        /** How often this is drawn from depends on the threads' timing. */
        private final Random slices;

        private final RandomInputs marketInputs;
        private final RandomInputs ownInputs;
        private final boolean hasChains;
        private int instruments;
        private boolean isTrading;

        Day(Team team, long marketSeed, long ownSeed) {
            book = new Book(team, woken::release);
            market = new Random(marketSeed);
            own = new Random(ownSeed);
            slices = new Random(own.nextLong());
            double extremes = market.nextInt(3) == 0 ? 0.05 : 0;
            double fractions = market.nextInt(3) == 0 ? 0.08 : 0;
            marketInputs = new RandomInputs(market, FIRST_INSTRUMENTS, extremes, fractions);
            ownInputs = new RandomInputs(own, FIRST_INSTRUMENTS, extremes, fractions);
            hasChains = market.nextBoolean();
        }

        void run() throws InterruptedException {
            book.activate(Version.CURRENT);
            book.setDate(20_000);
            while (instruments < FIRST_INSTRUMENTS) {
                define(hasChains && instruments < 5 ? Fixtures.STOCK : marketInputs.terms(instruments));
            }
            for (int account = 0; account < ACCOUNTS; account++) {
                book.defineAccount(account, account % 2 == 0 ? Method.RULES : Method.PORTFOLIO);
            }
            int firstTradingEpoch = market.nextInt(3) == 0 ? 25 : 0;
            for (int epoch = 1; epoch <= EPOCHS; epoch++) {
                isTrading = epoch >= firstTradingEpoch;
                sometimes(isTrading ? 8 : 40, this::addInstrument);
                sometimes(5, this::changeTerms);
                round(epoch);
                trade();
                book.sweep((account, value) ->
                                inShortfall.set(account, value.margin().inShortfall()))
                        .finish();
                for (int account = 0; epoch % 4 == 0 && account < ACCOUNTS; account++) {
                    assertThat(inShortfall.get(account))
                            .isEqualTo(checkedValue(account).margin().inShortfall());
                }
            }
        }

        private void sometimes(int bound, Runnable change) {
            for (int left = market.nextInt(3) == 0 ? market.nextInt(bound) : 0; left > 0; left--) {
                change.run();
            }
        }

        private void addInstrument() {
            if (hasChains && market.nextInt(4) > 0) {
                Kind kind = market.nextBoolean() ? Kind.CALL : Kind.PUT;
                define(Fixtures.terms(
                                kind, market.nextBoolean() ? 1 : 100, market.nextInt(3), marketInputs.price(Kind.STOCK))
                        .withExpiryDay(marketInputs.expiryDay()));
            } else {
                define(marketInputs.terms(instruments));
            }
        }

        private void define(Terms terms) {
            book.defineInstrument(instruments++, terms, marketInputs.openingMark(terms));
        }

        private void changeTerms() {
            int instrument = market.nextInt(market.nextBoolean() ? 8 : instruments);
            Terms old = book.market().listing(instrument).terms();
            switch (market.nextInt(6)) {
                case 0 -> book.defineInstrument(instrument, marketInputs.amended(instrument, old), 0);
                case 1, 2 -> book.defineInstrument(instrument, marketInputs.regrouped(old), 0);
                case 3 -> book.setDate(marketInputs.today());
                case 4 -> book.defineInstrument(instrument, old.withRates(marketInputs.rates()), 0);
                default -> book.setOverridden(instrument, market.nextBoolean());
            }
            trade();
        }

        private void round(int epoch) throws InterruptedException {
            int[] moved = market.ints(market.nextInt(4) == 0 ? instruments : market.nextInt(3), 0, instruments)
                    .toArray();
            long[] marks = IntStream.of(moved)
                    .mapToLong(id -> marketInputs.nextMark(book.market().listing(id)))
                    .toArray();
            MarketDelta delta = new MarketDelta(epoch, moved, marks, new int[0], new RiskVector[0]);
            for (Progress progress; (progress = book.reprice(delta, 1 + slices.nextInt(8))) != Progress.DONE; ) {
                if (progress == Progress.WAITING) {
                    assertThat(woken.tryAcquire(2, TimeUnit.MINUTES))
                            .as("another book wakes this one")
                            .isTrue();
                }
                if (slices.nextInt(40) == 0) {
                    var _ = checkedValue(slices.nextInt(ACCOUNTS));
                }
            }
        }

        private void trade() {
            if (!isTrading) {
                return;
            }
            long[] rows = new long[Book.FILL_WIDTH * own.nextInt(6)];
            for (int at = 0; at < rows.length; at += Book.FILL_WIDTH) {
                int instrument = own.nextInt(3) == 0
                        ? instruments - 1 - own.nextInt(5)
                        : own.nextInt(own.nextBoolean() ? 8 : instruments);
                rows[at] = own.nextInt(ACCOUNTS);
                rows[at + 1] = instrument;
                rows[at + 2] = ownInputs.quantity();
                rows[at + 3] = book.market().listing(instrument).mark();
            }
            book.fillAll(rows, 0, rows.length);
            if (own.nextInt(3) == 0) {
                book.setQuantity(own.nextInt(ACCOUNTS), 0, own.nextInt(instruments), BigDecimal.ZERO);
            }
            if (own.nextInt(8) == 0) {
                book.setHouseMultiplier(own.nextInt(ACCOUNTS), ownInputs.houseMultiplier());
            }
            if (own.nextInt(20) == 0) {
                book.defineAccount(own.nextInt(ACCOUNTS), own.nextBoolean() ? Method.RULES : Method.PORTFOLIO);
            }
        }

        private Valuation checkedValue(int account) {
            Valuation expected =
                    Reference.explain(book.holdings(account), book.market()).valuation();
            assertThat(book.value(account)).isEqualTo(expected);
            return expected;
        }
    }
}
