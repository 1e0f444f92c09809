package org.shortfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;
import static org.shortfall.simulator.Timeline.MS;

import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.model.Outcome;

/** An overload must not lower the shard's capacity, or it would outlast its cause. */
class OverloadRecoveryTest {
    private static final long SEEDS = Long.getLong("simulator.seeds", 2);
    private static final int CAPACITY_PER_MS = 200;

    /** In a lasting overload every fill is late. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lateFillsAloneKeepTheWorkersBusy(boolean commitsCrossTheFarLink) {
        play(s -> {
            if (commitsCrossTheFarLink) {
                s.clientsUse(s.a, s.c);
                s.network.isolate(s.b.site);
                s.run(700);
            }
            s.judge.startCounting();
            Venue late = new Venue(1, s.a, s.simulation.timeline).lateBy(5000).send(300_000, 2 * CAPACITY_PER_MS);
            s.run(500);
            int before = late.answeredFills();
            s.run(1000);

            assertThat(late.answeredFills() - before).isGreaterThan(1000 * CAPACITY_PER_MS * 85 / 100);
            assertThat(s.judge.staleAnswers).isZero();
        });
    }

    @Test
    void queuedBatchesThatTheirClientSendsToOtherSitesAreJournaledOnce() {
        play(s -> {
            Venue first = new Venue(1, s.b, s.simulation.timeline).namingBatches();
            List<Venue> all = List.of(first, first.againAt(s.a), first.againAt(s.c));
            // Once every node knows the source's name, they all encode a batch alike.
            all.forEach(each -> each.send(Venue.ROWS, Venue.ROWS));
            s.run(200);
            long before = s.a.position();
            all.forEach(each -> each.send(40_000, 40_000));
            s.run(1000);

            assertThat(all)
                    .allSatisfy(
                            each -> assertThat(each.outcomes).containsOnly(entry(Outcome.SAVED, 40_000 + Venue.ROWS)));
            // A copy that reaches the leader after its original was proposed is still journaled.
            assertThat(s.a.position() - before).isBetween(40_000L, 70_000L);
        });
    }

    @Test
    void differentBatchesUnderOneIdAreBothJournaled() {
        play(s -> {
            long before = s.a.position();
            new Venue(1, s.a, s.simulation.timeline).namingBatches().send(20_000, 20_000);
            new Venue(2, s.b, s.simulation.timeline).namingBatches().send(20_000, 20_000);
            s.run(1000);

            assertThat(s.a.position() - before).isGreaterThan(40_000);
        });
    }

    private static void play(Consumer<Scenario> script) {
        for (long seed = 1; seed <= SEEDS; seed++) {
            Scenario.playAtFullSize(seed, s -> {
                s.simulation.machines.forEach(machine -> machine.inputCostNs = MS / CAPACITY_PER_MS);
                s.run(300);
                script.accept(s);
            });
        }
    }
}
