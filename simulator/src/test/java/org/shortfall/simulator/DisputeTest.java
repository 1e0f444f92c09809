package org.shortfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.simulator.Scenario.play;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.shortfall.protocol.NameSpace;
import org.shortfall.storage.History;
import org.shortfall.storage.SnapshotId;

/** A replica's state has come to differ from what its journal gives. */
class DisputeTest {
    @Test
    void twoThatDifferWhileTheThirdIsDarkFindOutWhichIsRight() {
        for (boolean leaderIsWrong : List.of(true, false)) {
            play(s -> {
                s.clientsUse(s.a, s.b);
                s.awaitSnapshots(s.a, 1);
                s.network.isolate(s.c.site);
                dispute(s, leaderIsWrong ? s.a : s.b);

                s.run(9000);
                s.simulation.await("both to serve", () -> s.a.isServing() && s.b.isServing());
                s.expectAcknowledgements();
                expectNobodyHasTheStrayWrite(s, s.a, s.b);
            });
        }
    }

    @Test
    void aCopyOfTheWrongStateNeitherAnswersNorOutvotesTheRightOne() {
        play(s -> {
            s.awaitSnapshots(s.a, 3);
            s.c.kill();
            dispute(s, s.a);
            s.restart(s.c, s.c.disk::wipe);

            assertThat(s.simulation.timeline.runUntil(s.c::isServing, 5 * Timeline.SECOND))
                    .as("the copy serves")
                    .isFalse();
            assertThat(s.counter(s.c, "snapshots_received")).isPositive();
            s.run(5000);
            s.simulation.awaitServing();
            assertThat(s.b.disk.exists("diverged")).isFalse();
            expectNobodyHasTheStrayWrite(s, s.a, s.b, s.c);
        });
    }

    @Test
    void disputantsGiveTheThirdTheFilesOfReportsThatItNeedsToDecide() {
        play(1, s -> {
            TextIdentitiesTest.start(s).settle();
            s.awaitSnapshots(s.c, 1);
            s.c.kill();
            String lost = TextIdentitiesTest.files(s.c, "reports").getFirst();
            dispute(s, s.a);
            s.restart(s.c, () -> s.c.disk.delete(lost));

            assertThat(s.simulation.timeline.runUntil(() -> s.c.disk.exists(lost), 5 * Timeline.SECOND))
                    .as("the file has come")
                    .isTrue();
            s.run(5000);
        });
    }

    @Test
    void aRestartDoesNotEndADispute() {
        play(s -> {
            s.clientsUse(s.a, s.b);
            s.network.isolate(s.c.site);
            s.run(1000);
            dispute(s, s.b);
            s.simulation.feeds.forEach(feed -> feed.lines.forEach(line -> line.dead = true));
            s.simulation.traders.forEach(trader -> trader.trading = false);
            s.restart(s.b, () -> {});

            assertThat(s.simulation.timeline.runUntil(() -> s.a.isServing() || s.b.isServing(), 5 * Timeline.SECOND))
                    .as("either serves")
                    .isFalse();
            s.simulation.heal();
            s.run(5000);
        });
    }

    @Test
    void aReplicaThatRestartsFromAnExtraSnapshotIsStillCompared() {
        Scenario.playWithSnapshotsEvery(2_000_000, s -> {
            s.awaitSnapshots(s.c, 1);
            // A log that is full takes a snapshot at once, wherever that is.
            s.restart(s.c, () -> s.c.maxLogBytes = 66 << 10);
            s.simulation.await(
                    "a snapshot of its own",
                    () -> newestSnapshotOf(s.c).index() > newestSnapshotOf(s.a).index() + 20);
            s.restart(s.c, () -> s.c.maxLogBytes = s.a.maxLogBytes);
            s.simulation.awaitServing();
            s.awaitSnapshots(s.c, 1);

            s.c.strayWrite();
            s.simulation.await("the rebuild", () -> s.c.rebuilds > 0);
        });
    }

    private static void dispute(Scenario s, Machine wrong) {
        wrong.strayWrite();
        s.simulation.await(
                "the dispute",
                () -> s.simulation.status(s.a).explanation().contains("differs")
                        && s.simulation.status(s.b).explanation().contains("differs"));
    }

    private static void expectNobodyHasTheStrayWrite(Scenario s, Machine... machines) {
        for (Machine machine : machines) {
            machine.call(service ->
                    assertThat(service.names().idOf(NameSpace.BOOK, "stray")).isNegative());
        }
        s.run(10);
    }

    private static SnapshotId newestSnapshotOf(Machine machine) {
        return History.open(machine.disk, null).snapshots().getLast();
    }
}
