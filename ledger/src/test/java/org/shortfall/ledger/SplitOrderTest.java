package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Inputs.stock;
import static org.shortfall.model.Decimals.ONE;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.shortfall.margin.rules.Breakdown;
import org.shortfall.margin.rules.Holdings;
import org.shortfall.margin.rules.MarkedTerms;
import org.shortfall.margin.rules.Market;
import org.shortfall.margin.rules.Reference;
import org.shortfall.model.Account;
import org.shortfall.model.Fill;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.Method;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Outcome;
import org.shortfall.model.PriceOverride;
import org.shortfall.model.Quantity;
import org.shortfall.model.Scenarios;
import org.shortfall.model.Split;
import org.shortfall.model.Tick;
import org.shortfall.model.Version;
import org.shortfall.protocol.Epoch;
import org.shortfall.protocol.Marks;

/** Random days with up to three splits, played in the order of their times and in others. */
class SplitOrderTest {
    private static final long SECOND = 1_000_000_000L;
    private static final long DAY_NS = 100 * SECOND;
    private static final List<String> ACCOUNTS = List.of("A", "B", "LATE");
    private static final List<String> INSTRUMENTS = List.of("ACME", "CALL", "PUT");
    private static final long[][] RATIOS = {{7, 1}, {2, 1}, {3, 2}, {4, 3}, {1, 3}, {1, 10}, {1, 200}, {21, 20}};

    static LongStream seeds() {
        return LongStream.range(0, 120);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void splitsJournaledAheadGiveTheSameStateInAnyOrderOfFillsAndTicks(long seed) {
        Random random = new Random(seed);
        List<Input> splits = splits(random);
        List<Input> day = new ArrayList<>(fills(random));
        day.addAll(ticks(random));
        List<Object> expected = inOrderOfTime(splits, day, seed);

        day.add(account("LATE"));
        Collections.shuffle(day, random);
        Collections.shuffle(splits, random);
        Rig rig = opened(1 + random.nextInt(3), seed);
        rig.apply(splits.toArray(Input[]::new));

        assertThat(finalState(play(rig, day, random))).isEqualTo(expected);
    }

    /** Ticks are left out: one that a later tick replaced before the split came is gone, and can't price fractions. */
    @ParameterizedTest
    @MethodSource("seeds")
    void soDoSplitsThatArriveAfterFillsInTheNewShares(long seed) {
        Random random = new Random(seed);
        List<Input> splits = splits(random);
        List<Input> day = new ArrayList<>(fills(random));
        List<Object> expected = inOrderOfTime(splits, day, seed);

        day.add(account("LATE"));
        Collections.shuffle(day, random);
        int at = 0;
        for (Input split : splits) {
            at += 1 + random.nextInt(day.size() - at + 1) / 2;
            at = Math.min(at, day.size());
            day.add(at, split);
        }
        Rig rig = opened(2, seed);
        rig.apply(clock(DAY_NS));

        assertThat(finalState(play(rig, day, random))).isEqualTo(expected);
    }

    /** At the options' own marks. A floor follows the stock's price, which a split cuts to 8 decimals. */
    @ParameterizedTest
    @MethodSource("seeds")
    void noSplitMovesEquityInAnyDecimal(long seed) {
        Random random = new Random(seed);
        List<Input> day = new ArrayList<>(splits(random));
        day.addAll(fills(random));
        day.addAll(ticks(random).subList(0, random.nextInt(8)));
        if (random.nextBoolean()) {
            day.add(new PriceOverride(pick(INSTRUMENTS, random), price(random), "ann", "bad", random.nextLong(DAY_NS)));
        }
        day.sort(Comparator.comparingLong(SplitOrderTest::timeNs));
        Rig rig = opened(2, seed);
        rig.apply(account("LATE"));

        for (Input input : day) {
            rig.apply(clock(timeNs(input)));
            List<BigDecimal> before = exactEquities(rig);
            rig.apply(input);
            if (input instanceof Split) {
                assertThat(exactEquities(rig)).isEqualTo(before);
            }
        }
    }

    private static List<Object> inOrderOfTime(List<Input> splits, List<Input> others, long seed) {
        List<Input> day = new ArrayList<>(splits);
        day.addAll(others);
        day.sort(Comparator.comparingLong(SplitOrderTest::timeNs));
        Rig rig = opened(1, seed);
        rig.apply(account("LATE"));
        for (Input input : day) {
            rig.apply(clock(timeNs(input)));
            if (input instanceof Tick tick && isTied(tick, day)) {
                rig.apply(Epoch.of(tick.timeNs(), marks(tick)));
            } else {
                rig.apply(input);
            }
        }
        return finalState(rig);
    }

    /** Sends each input one of its ways, lets the shard's time run on, and now and then goes through a snapshot. */
    private static Rig play(Rig start, List<Input> day, Random random) {
        Rig rig = start;
        for (int i = 0; i < day.size(); i++) {
            Input input = day.get(i);
            Applied receipt = switch (input) {
                case Fill fill when random.nextBoolean() -> rig.apply(Inputs.fills(List.of(fill)));
                case Tick tick when random.nextBoolean() || isTied(tick, day) -> rig.apply(Epoch.of(0, marks(tick)));
                default -> rig.apply(input);
            };
            Outcome outcome = receipt.outcomes().getFirst();
            if (!(input instanceof Tick
                    && outcome.isSuperseded(receipt.reasons().getOrDefault(0, "")))) {
                assertThat(outcome).isNotIn(Outcome.REFUSED, Outcome.CONFLICT);
            }
            if (random.nextInt(10) == 0) {
                rig.apply(clock(DAY_NS * i / day.size()));
            }
            if (random.nextInt(25) == 0) {
                Rig.Saved saved = rig.snapshot();
                rig = Rig.restored(saved.chunks, 1 + random.nextInt(3), i);
                assertThat(rig.snapshot().hash).isEqualTo(saved.hash);
            }
        }
        return rig;
    }

    private static List<Object> finalState(Rig rig) {
        rig.apply(clock(DAY_NS));
        assertThat(rig.suspense()).isEmpty();
        List<Object> state = new ArrayList<>();
        for (String account : ACCOUNTS) {
            AccountCopy copy = rig.await(done -> rig.ledger.copy(account, done));
            Holdings holdings = copy.holdings();
            assertThat(rig.margin(account))
                    .isEqualTo(Reference.value(holdings, copy.market()).margin());
            // Whether a fill is suspect depends on the mark that it met.
            state.add(List.of(holdings.method(), holdings.cash(), holdings.lots()));
            for (int id = 0; id < INSTRUMENTS.size(); id++) {
                state.add(copy.market().listing(id));
            }
        }
        return state;
    }

    private static List<BigDecimal> exactEquities(Rig rig) {
        List<BigDecimal> equities = new ArrayList<>();
        for (String account : ACCOUNTS) {
            AccountCopy copy = rig.await(done -> rig.ledger.copy(account, done));
            equities.add(Reference.explain(copy.holdings(), withoutFloors(copy.market())).currencies().stream()
                    .map(Breakdown.Currency::equity)
                    .reduce(BigDecimal.ZERO, BigDecimal::add)
                    .stripTrailingZeros());
        }
        return equities;
    }

    private static Market withoutFloors(Market market) {
        return new Market() {
            @Override
            public MarkedTerms listing(int instrument) {
                return market.listing(instrument);
            }

            @Override
            public Version version() {
                return Version.V1;
            }
        };
    }

    /** One day in four is under version 1. */
    private static Rig opened(int workers, long seed) {
        Rig rig = new Rig(workers, seed, seed % 4 == 3 ? Version.V1 : Version.CURRENT);
        rig.apply(
                stock("ACME", 100),
                Instrument.option("CALL", Kind.CALL, 4 * ONE, "ACME", 110 * ONE),
                Instrument.option("PUT", Kind.PUT, 5 * ONE, "ACME", 95 * ONE),
                new Scenarios("PUT", Collections.nCopies(Scenarios.POINTS, -ONE), seed % 4 == 3 ? null : 100 * ONE),
                account("A"),
                Account.complete("B", Method.PORTFOLIO, BigDecimal.TEN),
                new OpeningPosition("A", "", "ACME", 101),
                new OpeningPosition("B", "hedge", "PUT", -7),
                new OpeningPosition("LATE", "", "ACME", -55));
        return rig;
    }

    private static Account account(String name) {
        return Inputs.account(name, 1000);
    }

    private static List<Input> splits(Random random) {
        List<Input> splits = new ArrayList<>();
        for (int i = random.nextInt(3); i < 3; i++) {
            long[] ratio = RATIOS[random.nextInt(RATIOS.length)];
            splits.add(new Split("actions", i, "ACME", ratio[0], ratio[1], (25 * i + 25) * SECOND, 0));
        }
        return splits;
    }

    private static List<Input> fills(Random random) {
        List<Input> fills = new ArrayList<>();
        boolean fractions = random.nextBoolean();
        for (int i = 0; i < 40; i++) {
            long part = fractions && random.nextInt(4) == 0 ? random.nextLong(Quantity.ONE) : 0;
            fills.add(new Fill(
                    "venue",
                    i,
                    pick(ACCOUNTS, random),
                    random.nextBoolean() ? "" : "hedge",
                    pick(INSTRUMENTS, random),
                    new Quantity(random.nextLong(-300, 300) * Quantity.ONE + part),
                    price(random),
                    random.nextLong(100) * SECOND));
        }
        return fills;
    }

    private static List<Input> ticks(Random random) {
        List<Input> ticks = new ArrayList<>();
        for (int i = 0; i < 12; i++) {
            ticks.add(new Tick(pick(INSTRUMENTS, random), price(random), random.nextLong(20) * 5 * SECOND));
        }
        return ticks;
    }

    /** Only a feed may give two prices for one time. */
    private static boolean isTied(Tick tick, List<Input> day) {
        return day.stream()
                .anyMatch(input -> input instanceof Tick other
                        && other.instrument().equals(tick.instrument())
                        && other.timeNs() == tick.timeNs()
                        && other.price() != tick.price());
    }

    private static Marks marks(Tick tick) {
        return new Marks.Builder(1)
                .add(INSTRUMENTS.indexOf(tick.instrument()), tick.price(), tick.timeNs())
                .build();
    }

    static Epoch clock(long timeNs) {
        return Epoch.of(timeNs, new Marks.Builder(1).build());
    }

    private static long price(Random random) {
        return random.nextLong(1, 20_000) * ONE / 100;
    }

    private static String pick(List<String> names, Random random) {
        return names.get(random.nextInt(names.size()));
    }

    private static long timeNs(Input input) {
        return switch (input) {
            case Split split -> split.effectiveNs();
            case Fill fill -> fill.timeNs();
            case Tick tick -> tick.timeNs();
            case PriceOverride override -> override.timeNs();
            default -> throw new IllegalArgumentException(input + " has no time");
        };
    }
}
