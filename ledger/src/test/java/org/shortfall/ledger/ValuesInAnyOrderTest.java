package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.ledger.Desk.price;
import static org.shortfall.ledger.ValuesInTimeTest.row;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.shortfall.model.Decimals;
import org.shortfall.model.Input;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Outcome;
import org.shortfall.model.PriceRelease;
import org.shortfall.model.Reason;
import org.shortfall.model.Scenarios;
import org.shortfall.model.Schedule;
import org.shortfall.model.Tick;
import org.shortfall.model.rows.RowKind;
import org.shortfall.protocol.Restoration;

/**
 * A week of a stock's prices, overrides, dividends and a split reaches two shards. The model knows only the true order. Times are in
 * seconds.
 */
class ValuesInAnyOrderTest {
    private static final int WEEKS = 60;
    private static final long STEP_S = 50_000;
    private static final long END_S = 11 * STEP_S;

    enum Arrival {
        LIVE,
        LATE,
        SHUFFLED
    }

    private record Event(long timeS, Input input) {}

    /** In whole dollars. Every price and dividend before the split is even. */
    private static final class Week {
        final List<Event> events = new ArrayList<>();
        long shares = 100;
        long cash;
        long market = 400;
        long override;

        Week(Random random) {
            int splitStep = 1 + random.nextInt(12);
            int steps = 2 + random.nextInt(9);
            for (int step = 1; step <= steps; step++) {
                long timeS = step * STEP_S;
                long price = market + 2 * random.nextLong(-5, 6);
                int choice = random.nextInt(5);
                long amount = 2L * step;
                Input input;
                if (step == splitStep) {
                    input = ContractDesk.split(1, 2, 1, timeS, timeS);
                    shares *= 2;
                    market /= 2;
                    override /= 2;
                } else if (choice <= 1) {
                    input = ValuesInTimeTest.dividend(step, String.valueOf(amount), timeS, "regular");
                    cash += amount * shares;
                    market -= amount;
                    override = Math.max(0, override - amount);
                } else if (choice <= 2) {
                    input = ValuesInTimeTest.override(String.valueOf(price), timeS);
                    override = price;
                } else if (choice == 3 && override != 0) {
                    input = new PriceRelease("X", "kim", "reopened").statedAt(timeS * SECOND);
                    override = 0;
                } else {
                    input = tick(price, timeS);
                    market = price;
                }
                events.add(new Event(timeS, input));
            }
        }

        BigDecimal equity() {
            return BigDecimal.valueOf(cash + shares * (override == 0 ? market : override));
        }
    }

    @ParameterizedTest
    @EnumSource(Arrival.class)
    void equityIsRightAndNothingIsFlagged(Arrival arrival) {
        for (int seed = 0; seed < WEEKS; seed++) {
            Random random = new Random(seed);
            Week week = new Week(random);
            if (arrival == Arrival.SHUFFLED) {
                Collections.shuffle(week.events, random);
            }
            ShardPair shards = new ShardPair(() -> new Desk(
                    row("X kind=stock price=400 feed=manual"),
                    tick(400, 1),
                    Inputs.account("A", 0),
                    new OpeningPosition("A", "", "X", 100)));
            for (Event event : week.events) {
                send(shards, arrival == Arrival.LIVE ? event.timeS : END_S, event.input);
            }

            for (Desk shard : List.of(shards.first, shards.second)) {
                assertThat(shard.equity("A"))
                        .as("seed %d: %s", seed, week.events)
                        .isEqualByComparingTo(week.equity());
                assertThat(shard.rig.margin("A").incomplete())
                        .as("seed %d: %s", seed, shard.rig.margin("A").reasons())
                        .isFalse();
            }
        }
    }

    @Test
    void aShardThatHearsLateCountsTheSameDayForAVector() {
        ShardPair shards = new ShardPair();
        Scenarios vector =
                new Scenarios("C", Collections.nCopies(Scenarios.POINTS, price("0.5")), price("100"), 60 * SECOND);
        shards.decide(6_000, vector);
        shards.second.clock(80_000);
        shards.carry();
        assertThat(shards.second.vector("C").gains()).isEqualTo(vector.gains());

        shards.second.clock(86_460);
        assertThat(shards.second.vector("C").gains()).isNotEqualTo(vector.gains());
    }

    @Test
    void anEarlyStrikeIsConvertedOnceWhereTheSplitHasComeAlready() {
        ShardPair shards = new ShardPair();
        send(shards, 100, ContractDesk.split(1, 2, 1, 500, 100));
        shards.decide(200, row("C strike=45 stated_at=200"));
        shards.second.clock(600);
        shards.carry();
        shards.first.clock(600);

        assertThat(List.of(shards.first, shards.second))
                .map(shard -> ContractDesk.terms(shard, "C"))
                .containsOnly("C 45 x100");
    }

    @Test
    void aLateOptionOwesTermsAtEveryShard() {
        ShardPair shards = new ShardPair();
        send(shards, 300, ValuesInTimeTest.dividend(1, "10", 200, "special"));
        send(shards, 300, row("D kind=call underlying=X strike=110 price=5 expiry=1970-06-19 stated_at=100"));
        shards.second.fill("A", "D", -1, "5", 300);

        assertThat(ContractDesk.doubts(shards.second, "A")).contains(Reason.Cause.UNADJUSTED_OPTION);
    }

    @Test
    void aRecoveredShardsOldFilesDoNotUndoWhatAnotherStillHas() {
        long nowS = 1_800_000_000;
        ShardPair before = new ShardPair();
        List<Input> older =
                List.of(row("X long_rate=0.4 stated_at=100"), ValuesInTimeTest.override("80", 100), schedule(1, 100));
        older.forEach(input -> send(before, nowS, input));
        List.of(
                        row("X long_rate=0.9 stated_at=200"),
                        new PriceRelease("X", "kim", "reopened").statedAt(200 * SECOND),
                        schedule(900_000, 200))
                .forEach(input -> send(before, nowS, input));
        before.second.send(Rows.of(RowKind.ACCOUNTS, "account=O schedule=H"));
        Iterator<Desk> desks = List.of(new ShardPair().first, before.second).iterator();
        ShardPair after = new ShardPair(desks::next);
        after.first.rig.apply(new Restoration(nowS + 60));

        older.forEach(input -> send(after, nowS + 90, input));
        assertThat(after.second.rig.margin("A").requirement()).isEqualByComparingTo("270000");
        assertThat(after.second.rig.margin("O").requirement()).isEqualByComparingTo("900000");

        send(after, nowS + 90, row("X long_rate=0.5 stated_at=300"));
        assertThat(after.second.rig.margin("A").requirement()).isEqualByComparingTo("150000");
    }

    @Test
    void anUndatedScheduleIsAsNewAsItsArrival() {
        ShardPair shards = new ShardPair();
        send(shards, 90_000, schedule(2, 0));

        assertThat(shards.decide(90_000, schedule(1, 89_000)).outcomes()).containsExactly(Outcome.REFUSED);
    }

    private static Schedule schedule(long minimumEquity, long statedS) {
        return new Schedule("H", BigDecimal.valueOf(minimumEquity), List.of(), statedS * SECOND);
    }

    private static void send(ShardPair shards, long nowS, Input input) {
        shards.first.clock(nowS);
        shards.second.clock(nowS);
        shards.decide(nowS, input);
        shards.carry();
    }

    private static Tick tick(long dollars, long timeS) {
        return new Tick("X", dollars * Decimals.ONE, timeS * SECOND).goodUntil(Long.MAX_VALUE);
    }
}
