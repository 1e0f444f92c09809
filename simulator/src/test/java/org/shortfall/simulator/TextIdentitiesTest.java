package org.shortfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.shortfall.audit.Audit;
import org.shortfall.model.ExecutionId;
import org.shortfall.storage.History;

/** Whatever becomes of the files of text identities, no execution is booked twice and none is dropped. */
class TextIdentitiesTest {
    private static final String FOLDER = "fill-index";
    private static final long SEEDS = Long.getLong("simulator.seeds", 2000) / 20;

    @Test
    void eachExecutionIsBookedOnceThroughRandomFaults() {
        LongStream.rangeClosed(1, SEEDS).parallel().forEach(seed -> {
            try {
                Simulation simulation = new Simulation(seed);
                DropCopy venue = new DropCopy(simulation);
                simulation.run(Timeline.SECOND);
                new Faults(simulation).strikeFor(3 * Timeline.SECOND);
                venue.sending = false;
                simulation.healAndCheck();
                venue.check();
                assertThat(simulation.machines)
                        .allMatch(machine -> machine.rebuilds == 0
                                && files(machine, "reports").size() > 2);
            } catch (RuntimeException | AssertionError e) {
                throw new AssertionError("seed " + seed, e);
            }
        });
    }

    /** One node runs alone, perhaps with full or absent witnesses. Its peers return, and at some moment any site loses all three disks. */
    @Test
    void amongNineNoSitesLossCostsAnExecutionWhileNodesCatchUp() {
        LongStream.rangeClosed(1, Math.ceilDiv(SEEDS, 8)).parallel().forEach(seed -> {
            try {
                Scenario.playWithNine(seed, TextIdentitiesTest::loseASiteWhileNodesCatchUp);
            } catch (RuntimeException | AssertionError e) {
                throw new AssertionError("seed " + seed, e);
            }
        });
    }

    private static void loseASiteWhileNodesCatchUp(Scenario played) {
        Simulation simulation = played.simulation;
        Timeline timeline = simulation.timeline;
        DropCopy venue = start(played);
        Machine lone = timeline.any(simulation.machines);
        simulation.machines.stream().filter(machine -> !machine.equals(lone)).forEach(Machine::kill);
        Machine witness = timeline.any(simulation.witnesses);
        if (timeline.chance(0.5)) {
            witness.kill();
        } else {
            witness.disk.setCapacityBytes(witness.disk.usedBytes() + (64 << 20));
        }
        played.run(timeline.between(1000, 12_000));
        for (Machine voter : simulation.voters) {
            if (!voter.isUp()) {
                voter.indexHungUntilNs = timeline.nowNs() + timeline.between(0, 4 * Timeline.SECOND);
                played.restart(voter, () -> {});
            }
        }
        played.run(timeline.between(0, 3000));
        Machine lost = timeline.chance(0.7) ? lone : timeline.any(simulation.machines);
        simulation.siteOf(lost).forEach(voter -> played.restart(voter, voter.disk::wipe));
        lone.historyHasHoles = true;
        simulation.heal();
        simulation.awaitServing();
        venue.check();
    }

    @Test
    void nodesThatAreEmptiedInTurnFetchTheSegmentsWhileFillsFlow() {
        Scenario.play(played -> {
            DropCopy venue = start(played);
            for (Machine machine : played.simulation.machines) {
                played.restart(machine, machine.disk::wipe);
                played.expectAcknowledgements();
                played.simulation.await(
                        "a ready node",
                        () -> machine.isServing()
                                && played.simulation.status(machine).verified());
            }
            venue.check();
        });
    }

    @Test
    void theFarSiteFetchesManySegmentsInEachRoundTrip() {
        Scenario.play(1, played -> {
            DropCopy venue = start(played);
            played.run(20_000);
            venue.settle();
            int segments = files(played.a, "reports").size();
            assertThat(segments).isGreaterThan(80);
            played.restart(played.c, played.c.disk::wipe);
            played.simulation.await(
                    "the first segment", () -> !files(played.c, "reports").isEmpty());
            played.run(segments * 35L / 4);
            assertThat(files(played.c, "reports")).hasSizeGreaterThanOrEqualTo(segments);
            played.simulation.awaitServing();
            venue.check();
        });
    }

    @Test
    void whatABrokenLinkLostIsFetchedAgainAtOnce() {
        Scenario.play(1, played -> {
            DropCopy venue = start(played);
            played.run(5000);
            venue.settle();
            int segments = files(played.a, "reports").size();
            played.restart(played.c, played.c.disk::wipe);
            played.simulation.await(
                    "the first segment", () -> !files(played.c, "reports").isEmpty());
            played.run(25);
            played.network.throttleTo(played.c.site, Network.USUAL_BYTES_PER_MS);
            assertThat(files(played.c, "reports")).hasSizeLessThan(segments);
            played.run(600);
            assertThat(files(played.c, "reports")).hasSizeGreaterThanOrEqualTo(segments);
            played.simulation.awaitServing();
            venue.check();
        });
    }

    @Test
    void aNodeWaitsForASegmentThatOnlyADarkPeerHas() {
        Scenario.play(1, played -> {
            DropCopy venue = start(played);
            venue.settle();
            String lost = files(played.a, "reports").getFirst();
            played.c.kill();
            played.a.disk.delete(lost);
            played.restart(played.b, () -> played.b.disk.delete(lost));
            played.run(2500);
            assertThat(played.b.isServing()).isFalse();
            assertThat(played.simulation.status(played.b).gauges()).containsEntry("missing_report_segments", 1L);
            played.c.start();
            played.simulation.awaitServing();
            played.simulation.await("a to fetch it too", () -> played.a.disk.exists(lost));
            venue.check();
        });
    }

    @Test
    void whatOnlyALostNodeHadIsMadeAgainFromTheWitnessesJournals() {
        Scenario.playWithNine(played -> {
            DropCopy venue = start(played);
            // Its peers need a snapshot only once it has journaled more than it retains for them, which takes about 5
            // s.
            played.loseTheLoneNodeWhileItsPeersCopyItsIndex(() -> played.run(7000));

            played.simulation.awaitServing();
            venue.check();
        });
    }

    @Test
    void damagedFilesAreFetchedOrMadeAgain() {
        Scenario.play(played -> {
            DropCopy venue = start(played);
            played.restart(played.b, () -> {
                for (String name : List.of(
                        files(played.b, "reports").getFirst(),
                        files(played.b, "lookup").getFirst())) {
                    played.b.disk.flipBit(name, Byte.SIZE * (played.b.disk.sizeOf(name) - 10));
                }
            });
            played.simulation.await("the damage to be found", () -> played.b.rebuilds > 0);
            played.run(3000);
            played.simulation.awaitServing();
            venue.check();
            assertThat(played.b.disk.exists("diverged")).isFalse();
        });
    }

    @Test
    void snapshotsDoNotGrowAndADroppedDatesFilesGo() {
        Scenario.play(2, played -> {
            DropCopy venue = start(played);
            String first = "reports-" + venue.date.toEpochDay();
            assertThat(files(played.a, first)).hasSizeGreaterThan(4);
            for (int day = 0; day < ExecutionId.KEPT_TRADE_DATES; day++) {
                venue.nextDate();
                played.run(400);
            }
            played.simulation.await(
                    "the first date's files to go", () -> files(played.a, first).isEmpty());
            assertThat(played.a.disk.sizeOf(played.a.disk.list().stream()
                            .filter(name -> name.matches("snapshot.*\\d"))
                            .findFirst()
                            .orElseThrow()))
                    .isLessThan(files(played.a, "reports").stream()
                            .mapToLong(played.a.disk::sizeOf)
                            .sum());
            venue.check();
            played.run(300);
            venue.check(played.a.audit());
        });
    }

    @Test
    void aDivergedNodesOldFilesStillRecompute() {
        Scenario.play(1, played -> {
            DropCopy venue = start(played);
            venue.settle();
            played.diverge(played.b);
            played.simulation.awaitServing();
            venue.check();
            venue.check(new Audit(History.open(played.b.disk.subfolder("diverged"), null)));
        });
    }

    static DropCopy start(Scenario played) {
        DropCopy venue = new DropCopy(played.simulation);
        played.run(3000);
        played.simulation.machines.forEach(machine -> played.awaitSnapshots(machine, 1));
        return venue;
    }

    static List<String> files(Machine machine, String prefix) {
        return machine.disk.subfolder(FOLDER).list().stream()
                .filter(name -> name.startsWith(prefix) && !name.endsWith(".tmp"))
                .map(name -> FOLDER + "/" + name)
                .toList();
    }
}
