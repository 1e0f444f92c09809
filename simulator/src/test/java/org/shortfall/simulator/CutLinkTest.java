package org.shortfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.simulator.Scenario.play;
import static org.shortfall.simulator.Timeline.MS;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One link fails, and all three sites still reach each other by the other two. */
class CutLinkTest {
    private static final long SEEDS = Long.getLong("simulator.seeds", 2);

    @Test
    void aNodeThatHasOnlyEverReachedAPeerByADetourIsNotReady() {
        play(1, s -> {
            s.network.cut(s.a.site, s.b.site);
            s.restart(s.b, () -> {});
            s.simulation.await("its return", s.b::isServing);
            s.run(500);
            assertThat(s.simulation.status(s.b).verified()).isFalse();

            s.network.healAll();
            s.simulation.await("its direct link", () -> s.simulation.status(s.b).verified());
        });
    }

    @ParameterizedTest(name = "from {0} to {1}, both ways: {2}")
    @CsvSource({"0,1,true", "0,1,false", "1,0,false", "0,2,true", "0,2,false", "2,0,false", "1,2,true"})
    void noAnswerAtAnySiteTurnsStaleAsALinkFailsAndHeals(int from, int to, boolean bothWays) {
        for (long seed = 1; seed <= SEEDS; seed++) {
            play(seed, s -> {
                Machine third = s.simulation.machines.get(3 - from - to);
                s.run(700);
                s.judge.startCounting();
                s.network.cutOneWay(from, to);
                if (bothWays) {
                    s.network.cutOneWay(to, from);
                }
                s.run(1500);
                assertThat(s.simulation.leader()).isSameAs(third);
                assertThat(s.simulation.machines).allMatch(Machine::isServing);

                s.network.healAll();
                s.run(400);
                List<Long> detours = detoursSoFar(s);
                // The network may repeat a message that was sent on the detour, up to this much later.
                s.run(300);
                long relayedBytes = s.counter(third, "relayed_bytes");
                s.run(1000);
                assertThat(detoursSoFar(s)).isEqualTo(detours);
                assertThat(s.counter(third, "relayed_bytes"))
                        .isEqualTo(relayedBytes)
                        .isPositive();
                assertThat(s.simulation.leader()).isNotSameAs(s.c);
                assertThat(s.judge.staleAnswers).isZero();
                assertThat(s.judge.staleLiveEvents).isZero();
                assertThat(s.judge.freshAnswers).isPositive();
                assertThat(s.judge.longestGapNs).isLessThan(200 * MS);
            });
        }
    }

    @Test
    void withinASecondTheSiteLeftOutRelaysFeedsThatDiedAtBothOthers() {
        play(s -> {
            s.clientsUse(s.b);
            s.network.cut(s.a.site, s.b.site);
            s.simulation.feeds.forEach(
                    feed -> Stream.of(s.a, s.c).forEach(machine -> feed.lines.get(machine.site).dead = true));
            s.run(400);
            s.countAnswers();
            assertThat(s.judge.acknowledgements).isGreaterThan(20);
            assertThat(s.judge.staleAnswers).isZero();
            assertThat(s.judge.freshAnswers).isPositive();
        });
    }

    @Test
    void aNodeRestartsWithAnEmptyDiskWhileItsLinkIsCut() {
        play(s -> {
            s.network.cut(s.a.site, s.b.site);
            s.awaitSnapshots(s.a, 1);
            s.restart(s.b, s.b.disk::wipe);
            s.simulation.awaitServing();
        });
    }

    @Test
    void nothingIsRelayedToAPeerThatIsPausedOrDark() {
        play(s -> {
            s.run(300);
            long relayedBytes = s.counter(s.c, "relayed_bytes");
            s.b.pauseFor(150 * MS);
            s.run(400);
            s.network.isolate(s.b.site);
            s.run(400);
            assertThat(s.counter(s.c, "relayed_bytes")).isEqualTo(relayedBytes);
        });
    }

    /** For each machine, none of which may be on one now. */
    private static List<Long> detoursSoFar(Scenario s) {
        return s.simulation.machines.stream()
                .map(s.simulation::status)
                .map(status -> {
                    assertThat(status.gauges()).containsEntry("detoured", 0L);
                    return status.counters().get("detours");
                })
                .toList();
    }
}
