package org.shortfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.simulator.Scenario.play;
import static org.shortfall.simulator.Timeline.MS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.shortfall.model.Decimals;
import org.shortfall.model.Outcome;
import org.shortfall.protocol.Postings;
import org.shortfall.protocol.service.AccountRefs;
import org.shortfall.protocol.service.Gate;
import org.shortfall.protocol.service.Receipt;
import org.shortfall.protocol.service.Reply;
import org.shortfall.replica.Replica;

/** What the other clients see when one sends more than the ledgers can take, or one ledger is slow. */
class OverloadTest {
    private static final int BATCHES = 400;
    private static final int ROWS = 1024;

    @Test
    void aFloodWaitsItsTurnWhileOtherSitesAnswerQuicklyWithFreshPrices() {
        play(1, s -> {
            // The simulator's small replication window lets the far link carry only 1.8 MB/s, which is less than this.
            s.clientsUse(s.a, s.b);
            s.simulation.machines.forEach(machine -> machine.bookDelayNs = MS);
            s.run(700);
            s.judge.startCounting();
            long startNs = s.simulation.timeline.nowNs();

            List<Receipt> receipts = flood(s, s.c);

            assertThat(s.simulation.timeline.nowNs() - startNs).isGreaterThan(1000 * MS);
            assertThat(receipts)
                    .allSatisfy(receipt -> assertThat(receipt.outcomes()).containsOnly(Outcome.SAVED));
            // The flood's fills are live and wait over a second, but no price grows old.
            assertThat(s.judge.staleAnswers).isEqualTo(s.judge.answersThatOnlyAwaitFills);
            assertThat(s.judge.freshAnswers).isPositive();
            assertThat(s.judge.longestGapNs).isLessThan(200 * MS);
        });
    }

    /** The leader has time for an epoch every 5 ms, and the follower has not. */
    @Test
    void aFollowerThatIsTooSlowForTheEpochsAloneStaysFresh() {
        play(1, s -> {
            s.run(300);
            s.judge.startCounting();
            s.b.bookDelayNs = 6 * MS / 5;
            s.run(1500);

            assertThat(s.judge.staleAnswers).isZero();
            assertThat(s.judge.freshAnswers).isPositive();
        });
    }

    @Test
    void aFollowerWhoseLedgerStopsAppliesBackPressureAndHoldsNobodyUp() {
        play(s -> {
            s.clientsUse(s.a, s.c);
            s.run(700);
            s.judge.startCounting();
            s.b.bookDelayNs = 1500 * MS;
            s.run(1500);

            assertThat(s.counter(s.a, "requests_for_ease")).isPositive();
            assertThat(s.judge.staleAnswers).isZero();
            assertThat(s.judge.longestGapNs).isLessThan(70 * MS);
        });
    }

    @Test
    void aFollowerThatCannotCatchUpAppliesBackPressureForTenSecondsOnly() {
        play(1, s -> {
            s.clientsUse(s.a, s.c);
            s.run(700);
            s.b.bookDelayNs = 13_000 * MS;
            s.run(2000);
            long askedEarly = s.counter(s.a, "requests_for_ease");
            s.run(9000);
            long askedInAll = s.counter(s.a, "requests_for_ease");
            s.run(1000);

            assertThat(askedInAll).isGreaterThan(askedEarly);
            assertThat(s.counter(s.a, "requests_for_ease")).isEqualTo(askedInAll);
        });
    }

    @Test
    void leadershipIsNotHandedToAReplicaWhoseLedgerCannotServe() {
        play(s -> {
            s.network.isolate(s.a.site);
            s.simulation.await("b to lead", s.b::leads);
            s.network.healAll();
            s.run(1500);
            s.a.bookDelayNs = 2000 * MS;
            s.run(400);
            s.b.drive(Replica::retire);
            s.run(300);

            assertThat(s.simulation.leader()).isSameAs(s.c);
            s.restart(s.b, () -> {});
        });
    }

    @Test
    void aLargeReadThatWaitedForTheLeaderIsNotBegunOnTheSequencersThread() {
        play(1, s -> {
            s.run(300);
            s.a.queryDelayNs = 100 * MS;
            List<Integer> answered = new ArrayList<>();
            for (int size : List.of(1000, 1)) {
                AccountRefs accounts = AccountRefs.named(Collections.nCopies(size, Firm.account(0)));
                s.a.call(service -> service.read(accounts, Gate.CONFIRMED, Reply.of(_ -> answered.add(size), _ -> {})));
            }
            s.run(50);
            assertThat(answered).containsExactly(1);

            s.a.queryDelayNs = 0;
            s.run(100);
            assertThat(answered).containsExactly(1, 1000);
        });
    }

    private static List<Receipt> flood(Scenario s, Machine site) {
        List<Receipt> receipts = new ArrayList<>();
        for (int batch = 0; batch < BATCHES; batch++) {
            Postings fills = roundTrips((long) batch * ROWS, s.simulation.timeline);
            site.call(service -> service.submit(fills, false, Reply.of(receipts::add, failure -> {
                throw new AssertionError(failure);
            })));
        }
        s.simulation.await("the flood's receipts", () -> receipts.size() == BATCHES);
        return receipts;
    }

    /** Each purchase is sold again at its price, so no answer changes. */
    private static Postings roundTrips(long firstSequence, Timeline timeline) {
        Postings fills = new Postings(Postings.Type.FILLS, ROWS);
        int source = fills.addLiteral("flood");
        int account = fills.addLiteral(Firm.account(0));
        int book = fills.addLiteral("");
        int instrument = fills.addLiteral(Firm.TALLY);
        for (int row = 0; row < ROWS; row += 2) {
            long quantity = timeline.between(1, 1_000_000);
            long price = timeline.between(1, 1000 * Decimals.ONE);
            for (int side = 0; side < 2; side++) {
                long timeNs = Timeline.START_WALL_NS + timeline.between(0, timeline.nowNs());
                long signed = side == 0 ? quantity : -quantity;
                fills.addFill(source, firstSequence + row + side, account, book, instrument, signed, price, timeNs);
            }
        }
        return fills;
    }
}
