package org.shortfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;
import static org.shortfall.simulator.Timeline.MS;
import static org.shortfall.simulator.Timeline.US;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.model.Account;
import org.shortfall.model.Input;
import org.shortfall.model.Method;
import org.shortfall.model.Outcome;
import org.shortfall.model.Timing;
import org.shortfall.protocol.Body;
import org.shortfall.protocol.InputBatch;
import org.shortfall.protocol.Postings;
import org.shortfall.protocol.Records;
import org.shortfall.protocol.Timed;
import org.shortfall.protocol.Translated;
import org.shortfall.protocol.service.Reply;
import org.shortfall.replica.inputs.Submission;
import org.shortfall.replica.peers.Topic;

/** Each policy under bulk traffic, with a real node's bounds, links of a given bandwidth and a cost for each fill. */
@ParameterizedClass
@ValueSource(longs = {1, 2, 3, 4})
class FlowControlTest {
    private static final int CAPACITY_PER_MS = 200;
    private static final long COST_NS = MS / CAPACITY_PER_MS;

    @Parameter
    long seed;

    @Test
    void twiceWhatTheLedgersCanTakeGoesAtTheirRateAndMakesNothingStale() {
        play(s -> {
            Venue flood = venue(s, 1, s.a).send(400_000, 2 * CAPACITY_PER_MS);
            s.run(1500);
            assertThat(flood.answeredFills()).isGreaterThan(1500 * CAPACITY_PER_MS * 9 / 10);
            assertThat(s.judge.longestGapNs).isLessThan(70 * MS);
        });
    }

    /** Repeats are cheaper than new fills, so a run of them overstates the ledger's rate. */
    @Test
    void aRunOfInputsAtAThirdOfTheCostDoesNotOpenTheWindowUntilPricesAreStale() {
        play(s -> {
            s.simulation.machines.forEach(machine -> machine.inputCostNs = COST_NS / 3);
            venue(s, 1, s.a).send(420_000, 3 * CAPACITY_PER_MS);
            s.run(200);
            s.simulation.machines.forEach(machine -> machine.inputCostNs = COST_NS);
            s.run(1500);
            assertThat(s.judge.longestGapNs).isLessThan(70 * MS);
        });
    }

    /** One window of those is in the journal before any ledger can tell, so the gap is longer, but no second one follows. */
    @Test
    void norDoesARunAtAFifthOfTheCost() {
        play(s -> {
            s.simulation.machines.forEach(machine -> machine.inputCostNs = COST_NS / 5);
            venue(s, 1, s.a).send(260_000, 5 * CAPACITY_PER_MS);
            s.run(200);
            s.simulation.machines.forEach(machine -> machine.inputCostNs = COST_NS);
            s.run(700);
        });
    }

    @Test
    void aShardGoesAtThePaceOfASlowFollowerWhichStaysFreshAndSaysSo() {
        play(s -> {
            s.c.inputCostNs = 2 * COST_NS;
            Venue flood = venue(s, 1, s.a).send(300_000, 2 * CAPACITY_PER_MS);
            s.run(2000);
            assertThat(flood.answeredFills()).isGreaterThan(2000 * CAPACITY_PER_MS / 2 * 9 / 10);
            assertThat(s.counter(s.c, "back_pressure_ns")).isGreaterThan(500 * MS);
        });
    }

    @Test
    void aShardGoesAtThePaceOfANarrowLink() {
        floodANarrowLink(Network.USUAL_LOSS);
    }

    void floodANarrowLink(double loss) {
        play(s -> {
            s.network.setLoss(loss);
            s.network.throttleTo(s.c.site, 1200);
            venue(s, 1, s.a).send(300_000, 2 * CAPACITY_PER_MS);
            s.run(2000);
            assertThat(s.counter(s.c, "back_pressure_ns")).isGreaterThan(500 * MS);
        });
    }

    @Test
    void commitsOverANarrowLinkDoNotQueueUntilPricesAreStale() {
        play(s -> {
            s.clientsUse(s.a, s.c);
            s.network.isolate(s.b.site);
            s.network.throttleTo(s.c.site, 1200);
            s.run(700);
            s.judge.startCounting();
            Venue flood = venue(s, 1, s.a).send(300_000, 2 * CAPACITY_PER_MS);
            s.run(2000);
            assertThat(flood.answeredFills()).isGreaterThan(150_000);
        });
    }

    @Test
    void aHopelessFollowerSlowsItsShardToAQuarterAndOnlyUntilItIsLeftBehind() {
        play(s -> {
            s.clientsUse(s.a, s.c);
            s.b.inputCostNs = 20 * COST_NS;
            Venue live = venue(s, 1, s.a).send(200_000, CAPACITY_PER_MS / 2);
            s.run(450);
            assertThat(live.answeredFills()).isGreaterThan(450 * CAPACITY_PER_MS / 2 / 4);
            s.run(1600);
            assertThat(live.answeredFills()).isEqualTo(200_000);
        });
    }

    @Test
    void aNodeThatReturnsCatchesUpAheadOfABacklogAndDelaysNoLiveFill() {
        returnANode(0, 50);
    }

    /** A lost packet on the far link adds a round trip of 35 ms. */
    @Test
    void soItDoesWhileTheLinksLosePackets() {
        returnANode(Network.USUAL_LOSS, 50 + 35);
    }

    private void returnANode(double loss, long longestWaitMs) {
        play(s -> {
            s.network.setLoss(loss);
            s.clientsUse(s.a, s.c);
            s.b.kill();
            Venue live = venue(s, 1, s.a).send(250_000, CAPACITY_PER_MS / 2);
            s.run(700);
            s.b.inputCostNs = 3 * COST_NS;
            s.b.start();
            live.longestWaitNs = 0;
            s.run(700);
            assertThat(live.longestWaitNs).isLessThan(longestWaitMs * MS);

            s.network.setLoss(Network.USUAL_LOSS);
            s.b.inputCostNs = COST_NS;
            Venue backlog = venue(s, 2, s.c).lateBy(90_000).send(400_000, 10 * CAPACITY_PER_MS);
            s.simulation.await("b to serve", s.b::isServing);
            assertThat(backlog.answeredFills()).isLessThan(300_000);
        });
    }

    @Test
    void liveFillsPassABacklogWhichTakesTheRestOfTheCapacity() {
        play(s -> {
            Venue live = venue(s, 1, s.a).send(210_000, CAPACITY_PER_MS * 7 / 10);
            Venue backlog = venue(s, 2, s.a).lateBy(90_000).send(150_000, 10 * CAPACITY_PER_MS);
            s.run(1500);
            assertThat(live.longestWaitNs).isLessThan(Timing.LAG_NS);
            assertThat(live.answeredFills() + backlog.answeredFills()).isGreaterThan(1500 * CAPACITY_PER_MS * 9 / 10);
        });
    }

    @Test
    void aBacklogMovesEvenWhenLiveFillsWouldTakeEverything() {
        play(s -> {
            venue(s, 1, s.a).send(300_000, 2 * CAPACITY_PER_MS);
            Venue backlog = venue(s, 2, s.b).lateBy(90_000).send(30_000, CAPACITY_PER_MS);
            s.run(1000);
            assertThat(backlog.answeredFills()).isBetween(1000 * CAPACITY_PER_MS / 20, 1000 * CAPACITY_PER_MS / 10);
        });
    }

    @Test
    void resentHistoryIsAnsweredWithoutTheJournalUntilItComesToNewFills() {
        play(s -> {
            int saved = 300_000;
            s.simulation.machines.forEach(machine -> machine.inputCostNs = US);
            Venue first = venue(s, 1, s.a).send(saved, 500);
            s.simulation.await("the originals", () -> first.answeredFills() == saved);
            s.run(Timing.BACKLOG_AGE_NS / MS);
            long position = s.simulation.status(s.a).position();

            List<Long> forwarded = new ArrayList<>();
            s.network.corruptTo(s.a.site, message -> noteBulkFills(message, forwarded));
            Venue again = first.againAt(s.c).lateBy(60_000).send(saved + 1000, 500);
            s.simulation.await("the repeats", () -> again.answeredFills() == saved + 1000);

            assertThat(again.outcomes).containsOnly(entry(Outcome.DUPLICATE, saved), entry(Outcome.SAVED, 1000));
            assertThat(forwarded)
                    .as("fills that went to the leader")
                    .hasSizeBetween(1000, 2000)
                    .allMatch(sequence -> sequence >= saved);
            // A link that breaks has the new fills that are under way sent again, and each copy takes a position.
            long sentAgain = forwarded.size() - 1000L;
            assertThat(s.simulation.status(s.a).position() - position).isBetween(1000L, 2000L + sentAgain);
        });
    }

    private static byte[] noteBulkFills(byte[] message, List<Long> sequences) {
        if (Topic.of(message) == Topic.BATCHES) {
            ByteBuffer bytes = Submission.decode(message, 1).batch().body();
            Body body = Body.decode(
                    bytes.array(), bytes.arrayOffset(), bytes.remaining(), new Postings(Postings.Type.FILLS, 0));
            body = body instanceof Timed timed ? timed.body() : body;
            body = body instanceof Translated(int _, Postings postings) ? postings : body;
            if (body instanceof Postings fills && fills.size() == Venue.ROWS) {
                IntStream.range(0, fills.size()).forEach(row -> sequences.add(fills.sequence(row)));
            }
        }
        return message;
    }

    @Test
    void aSiteThatIsCutOffAcknowledgesNoRepeat() {
        play(s -> {
            s.clientsUse(s.a, s.b);
            Venue first = venue(s, 1, s.c).lateBy(60_000).send(1000, 10);
            s.simulation.await("the originals", () -> first.answeredFills() == 1000);
            s.network.isolate(s.c.site);
            Venue again = first.againAt(s.c).send(1000, 10);
            s.run(300);
            assertThat(again.answeredFills()).isZero();
            s.network.healAll();
        });
    }

    /** The cost is that of a machine with eight workers, where the usual window is only 4 ms of work. */
    @Test
    void quickWorkersAreKeptBusyWhileCommitsCrossTheFarLink() {
        play(s -> {
            s.clientsUse(s.a, s.c);
            s.simulation.machines.forEach(machine -> machine.inputCostNs = COST_NS / 8);
            s.network.isolate(s.b.site);
            s.run(700);
            s.judge.startCounting();
            Venue live = venue(s, 1, s.a).send(400_000, 2 * CAPACITY_PER_MS);
            s.run(1100);

            assertThat(live.answeredFills()).isEqualTo(400_000);
        });
    }

    /** A usual window of them takes 320 ms. The first is in the journal before any ledger can tell. */
    @Test
    void expensiveInputsNarrowTheWindowUntilPricesAreFreshAndCheapOnesWidenItAgain() {
        play(s -> {
            s.simulation.machines.forEach(machine -> machine.inputCostNs = 10 * COST_NS);
            Venue flood = venue(s, 1, s.a).send(200_000, CAPACITY_PER_MS);
            s.run(1500);
            s.judge.startCounting();
            int before = flood.answeredFills();
            s.run(1000);
            assertThat(flood.answeredFills() - before).isGreaterThan(1000 * CAPACITY_PER_MS / 10 * 8 / 10);

            s.simulation.machines.forEach(machine -> machine.inputCostNs = COST_NS);
            s.run(1100);
            assertThat(flood.answeredFills()).isEqualTo(200_000);

            // The flood's batches waited two seconds each, so answers were stale for that reason, and for no other.
            assertThat(s.judge.staleAnswers).isPositive().isEqualTo(s.judge.answersThatOnlyAwaitFills);
            s.judge.startCounting();
            s.run(200);
        });
    }

    /** The wave is two seconds of work, and a usual window of it is more than the time for which prices are fresh. */
    @Test
    void fillsAndPricesPassAWaveOfReferenceData() {
        play(s -> {
            s.simulation.machines.forEach(machine -> machine.inputCostNs = 40 * COST_NS);
            Venue live = venue(s, 1, s.a).send(7_000, 1);
            s.run(300);
            List<Outcome> outcomes = new ArrayList<>();
            IntStream.range(0, 10_000)
                    .<Input>mapToObj(n -> Account.complete("new" + n, Method.RULES, BigDecimal.ONE))
                    .gather(Gatherers.windowFixed(32))
                    .map(inputs -> new Records(inputs.toString().hashCode(), inputs))
                    .forEach(batch -> s.b.call(service -> service.submit(
                            batch,
                            2,
                            InputBatch.NO_BATCH,
                            true,
                            false,
                            Reply.of(receipt -> outcomes.addAll(List.of(receipt.outcomes())), _ -> {}))));
            s.run(8000);

            assertThat(outcomes).hasSize(10_000).containsOnly(Outcome.SAVED);
            assertThat(live.answeredFills()).isEqualTo(7_000);
            assertThat(live.longestWaitNs).isLessThan(200 * MS);
        });
    }

    /** No answer may be stale at any site that clients use. */
    private void play(Consumer<Scenario> script) {
        Scenario.playAtFullSize(seed, s -> {
            s.simulation.machines.forEach(machine -> machine.inputCostNs = COST_NS);
            s.run(300);
            s.judge.startCounting();
            script.accept(s);
            assertThat(s.judge.staleAnswers).as("stale answers").isZero();
            assertThat(s.judge.freshAnswers).isPositive();
        });
    }

    private static Venue venue(Scenario s, int number, Machine site) {
        return new Venue(number, site, s.simulation.timeline);
    }
}
