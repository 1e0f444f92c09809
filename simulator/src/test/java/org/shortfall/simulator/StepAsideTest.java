package org.shortfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.simulator.Scenario.play;
import static org.shortfall.simulator.TextIdentitiesTest.files;
import static org.shortfall.simulator.Timeline.MS;
import static org.shortfall.simulator.Timeline.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.shortfall.model.ExecutionId;
import org.shortfall.protocol.service.Failure;
import org.shortfall.protocol.service.Gate;
import org.shortfall.protocol.service.Listing;
import org.shortfall.protocol.service.Query;
import org.shortfall.protocol.service.Reply;
import org.shortfall.replica.Replica;
import org.shortfall.replica.peers.Topic;
import org.shortfall.storage.DiskFile;
import org.shortfall.storage.SimulatedDisk;

/** A node that is stuck, full or damaged is one failed node, and comes back by itself. */
class StepAsideTest {
    @Test
    void aLeaderWhoseLedgerHangsGivesWayAndSaysWhy() {
        play(s -> {
            s.clientsUse(s.b, s.c);
            haltPrices(s);
            s.a.ledgerHungUntilNs = s.simulation.timeline.nowNs() + 8 * SECOND;
            new Venue(1, s.b, s.simulation.timeline).send(10_000, 500).mayFail();
            s.run(3000);

            assertThat(s.a.leads()).isFalse();
            assertThat(s.simulation.status(s.a).explanation()).contains("its ledger has stopped");
            s.expectAcknowledgements();
        });
    }

    @Test
    void soDoesOneWhoseReadHangsOnAnotherThreadUntilItEnds() {
        play(s -> {
            s.clientsUse(s.b, s.c);
            for (int read = 1; read <= 2; read++) {
                s.a.disk.setOldestRead(OptionalLong.of(read));
                s.run(9000);
            }
            assertThat(s.a.leads()).isTrue();

            s.run(3000);
            assertThat(s.a.leads()).isFalse();
            assertThat(s.a.isServing()).isFalse();
            assertThat(s.simulation.status(s.a).explanation()).contains("a read of its data folder hangs");
            s.expectAcknowledgements();

            s.a.disk.setOldestRead(OptionalLong.empty());
            s.simulation.await("it to serve", s.a::isServing);
        });
    }

    @Test
    void aShardWhoseReadsAllHangStillElectsALeaderAndSaves() {
        play(s -> {
            s.clientsUse(s.b, s.c);
            s.simulation.machines.forEach(machine -> machine.disk.setOldestRead(OptionalLong.of(1)));
            s.run(10_500);
            s.a.kill();
            s.simulation.await("a leader", () -> s.b.leads() || s.c.leads());
            Venue venue = new Venue(1, s.b, s.simulation.timeline).send(1000, 500);
            s.simulation.await("the fills", () -> venue.answeredFills() == 1000);

            s.simulation.machines.forEach(machine -> machine.disk.setOldestRead(OptionalLong.empty()));
            s.a.start();
        });
    }

    @Test
    void oneSlowInputAtAllThreeChangesNoLeader() {
        play(s -> {
            haltPrices(s);
            s.simulation.traders.forEach(trader -> trader.trading = false);
            s.run(500);
            long term = s.simulation.status(s.a).term();
            long nowNs = s.simulation.timeline.nowNs();
            s.simulation.machines.forEach(machine -> machine.ledgerHungUntilNs = nowNs + 3 * SECOND);
            s.a.ledgerHungUntilNs += 500 * MS;
            s.a.call(service -> service.submit(Firm.openingPositions(), false, Reply.of(_ -> {}, _ -> {})));
            s.run(5000);

            assertThat(s.simulation.status(s.a).term()).isEqualTo(term);
        });
    }

    @Test
    void aLeaderWhoseHeapAloneIsFullStepsAsideAndTakesInNothingMore() {
        play(s -> {
            s.clientsUse(s.b, s.c);
            s.a.setHeapFull(true);
            s.run(1500);
            long position = s.a.position();
            s.expectAcknowledgements();
            s.awaitSnapshots(s.b, 2);

            assertThat(s.a.position()).isEqualTo(position);
            assertThat(s.simulation.status(s.a).explanation()).contains("its heap is full");
            assertThat(s.simulation.status(s.a).verified()).isFalse();
            s.a.setHeapFull(false);
        });
    }

    @Test
    void aFullNodeThatIsStoppedAndStartedWhileTheLeadersSiteIsDarkNeedsNoOperator() {
        play(s -> {
            s.clientsUse(s.c);
            s.b.setHeapFull(true);
            s.run(1000);
            s.network.isolate(s.a.site);
            s.simulation.await("a leader", s.c::leads);
            s.b.drive(Replica::retire);
            s.run(300);
            s.restart(s.b, () -> s.b.setHeapFull(false));
            s.expectAcknowledgements();
        });
    }

    @Test
    void disksThatAreAlmostOutOfRoomStopPricesTooAndTheShardResumesByItself() {
        play(s -> {
            s.simulation.traders.forEach(trader -> trader.trading = false);
            s.run(500);
            s.simulation.machines.forEach(machine -> leaveFree(machine, 80 << 20));
            s.run(300);
            long position = s.a.position();
            s.countAnswers();
            assertThat(s.a.position()).isEqualTo(position);
            assertThat(s.judge.staleAnswers).isPositive();
            assertThat(s.simulation.status(s.a).explanation()).contains("no prices");
            s.simulation.machines.forEach(machine -> leaveFree(machine, 1L << 40));
            s.run(300);
            s.simulation.traders.forEach(trader -> trader.trading = true);
            s.expectAcknowledgements();
        });
    }

    @Test
    void aLeaderWhoseDiskAloneIsOutOfRoomStepsAsideAndStaysUp() {
        play(s -> {
            s.clientsUse(s.b, s.c);
            leaveFree(s.a, 50 << 20);
            s.run(1500);
            long position = s.a.position();
            s.expectAcknowledgements();
            assertThat(s.a.position()).isEqualTo(position);
            assertThat(s.simulation.status(s.a).explanation()).contains("its disk is full");
            leaveFree(s.a, 1L << 40);
        });
    }

    private static void leaveFree(Machine machine, long bytes) {
        machine.disk.setCapacityBytes(machine.disk.usedBytes() + bytes);
        machine.drive(replica -> replica.room().disk().review());
    }

    @Test
    void aFollowerThatAppliesNothingKeepsOnlySoMuchOfTheLog() {
        play(1, s -> {
            s.clientsUse(s.a, s.b);
            s.c.ledgerHungUntilNs = s.simulation.timeline.nowNs() + 15 * SECOND;
            long before = bytesBesideDownloads(s.c);
            Venue venue = new Venue(1, s.a, s.simulation.timeline).send(600_000, 100);
            s.simulation.await("the fills", () -> venue.answeredFills() == 600_000);

            // Its ledger's queue holds 2 MiB, and its log 1 MiB more.
            assertThat(bytesBesideDownloads(s.c) - before).isLessThan(4 << 20);
            assertThat(s.c.disk.list())
                    .filteredOn(name -> name.endsWith("-received.tmp"))
                    .hasSizeLessThan(2);
        });
    }

    @Test
    void oneWhoseHeapIsFullLeavesTheEntriesWithItsLeaderUntilItAppliesAgain() {
        play(1, s -> {
            s.clientsUse(s.a, s.b);
            s.c.maxRetainedBytes = s.c.maxLogBytes;
            s.restart(s.c, () -> {});
            s.simulation.awaitServing();
            // It is full, and a sixteenth of its heap more would have it step aside.
            s.c.setHeapUsedPercent(76);
            s.c.ledgerHungUntilNs = s.simulation.timeline.nowNs() + 15 * SECOND;
            long before = bytesBesideDownloads(s.c);
            Venue venue = new Venue(1, s.a, s.simulation.timeline).send(600_000, 100);
            s.simulation.await("the fills", () -> venue.answeredFills() == 600_000);

            // Its ledger's queue holds 2 MiB.
            assertThat(bytesBesideDownloads(s.c) - before).isLessThan(3 << 20);
            s.simulation.await("it to serve", s.c::isServing);
            s.c.setHeapFull(false);
        });
    }

    /** A follower that has fallen behind may be part of the way through fetching a snapshot, which is no part of its log. */
    private static long bytesBesideDownloads(Machine machine) {
        long bytes = machine.disk.usedBytes();
        for (String name : machine.disk.list()) {
            if (name.endsWith("-received.tmp")) {
                try (DiskFile download = machine.disk.open(name)) {
                    bytes -= download.size();
                }
            }
        }
        return bytes;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeThatWaitsForAFileWhichItsPeersHaveDroppedTakesALaterSnapshot(boolean restarts) {
        play(2, s -> {
            DropCopy venue = TextIdentitiesTest.start(s);
            venue.settle();
            String first = "reports-" + venue.date.toEpochDay();
            String lost = files(s.c, first).getFirst();
            s.clientsUse(s.a, s.b);
            s.c.kill();
            s.c.disk.delete(lost);
            // Its index hears nothing, while its log keeps up.
            s.c.indexHungUntilNs = restarts ? Long.MAX_VALUE / 2 : s.simulation.timeline.nowNs() + 15 * SECOND;
            s.c.maxLogBytes = restarts ? s.c.maxLogBytes : 256 << 20;
            s.c.maxRetainedBytes = s.c.maxLogBytes;
            s.c.historyHasHoles = true;
            s.c.start();
            venue.sending = true;
            for (int day = 0; day < ExecutionId.KEPT_TRADE_DATES; day++) {
                venue.nextDate();
                s.run(400);
            }
            s.simulation.await("the files to go", () -> !s.a.disk.exists(lost) && !s.b.disk.exists(lost));
            venue.sending = false;
            assertThat(s.simulation.timeline.nowNs()).isLessThan(s.c.indexHungUntilNs);
            if (restarts) {
                s.restart(s.c, () -> s.c.indexHungUntilNs = 0);
            } else {
                s.simulation.await("its disk", () -> s.simulation.timeline.nowNs() > s.c.indexHungUntilNs);
            }

            s.simulation.await("it to serve", s.c::isServing);
        });
    }

    @Test
    void aNodeWhoseReplayMeetsDamageMendsItsJournalOnceItsPeersCanDoWithoutIt() {
        Scenario.playAtFullSize(s -> {
            s.clientsUse(s.a);
            s.run(500);
            s.c.kill();
            s.b.historyHasHoles = true;
            s.b.disk.flipBit("journal-000000000001", Byte.SIZE * (20 * 4096 + 40));
            s.run(500);
            List<Failure> failures = new ArrayList<>();
            Query.ExportAt question = new Query.ExportAt(s.b.position() - 1);
            s.b.call(service -> service.query(question, Gate.CONFIRMED, Reply.of(_ -> {}, failures::add)));
            s.simulation.await("the answer", () -> !failures.isEmpty());
            assertThat(failures.getFirst().cause()).isEqualTo(Failure.Cause.UNAVAILABLE);
            s.run(6000);
            assertThat(s.simulation.status(s.b).verified()).isFalse();
            assertThat(s.b.rebuilds).isZero();

            s.c.start();
            s.simulation.await("the repair", () -> s.b.rebuilds == 1 && s.b.isServing());
            Listing past = s.simulation.ask(
                    s.b, "the past", (service, reply) -> service.query(question, Gate.CONFIRMED, reply));
            assertThat(past.answers()).isNotEmpty();
        });
    }

    @Test
    @ExpectedToFail(value = "Only damage that a start would meet is mended", withExceptions = AssertionError.class)
    void aNodeMendsADamagedFileFromBeforeItsNewestSnapshot() {
        Scenario.playWithSnapshotsEvery(1 << 20, s -> {
            s.clientsUse(s.a);
            Query.ExportAt question = new Query.ExportAt(s.b.position() - 1);
            s.awaitSnapshots(s.b, 1);
            s.simulation.traders.forEach(trader -> trader.trading = false);
            haltPrices(s);
            s.b.historyHasHoles = true;
            s.b.disk.flipBit("journal-000000000001", Byte.SIZE * (20 * 4096 + 40));

            s.b.call(service -> service.query(question, Gate.CONFIRMED, Reply.of(_ -> {}, _ -> {})));
            s.run(15_000);

            List<Object> replies = new ArrayList<>();
            s.b.call(service -> service.query(question, Gate.CONFIRMED, Reply.of(replies::add, replies::add)));
            s.simulation.await("the answer", () -> !replies.isEmpty());
            assertThat(replies.getFirst()).isNotInstanceOf(Failure.class);
        });
    }

    @Test
    void aLeaderWhoseSnapshotIsDamagedWritesAnotherForThePeerThatNeedsIt() {
        play(s -> {
            s.clientsUse(s.a, s.b);
            s.awaitSnapshots(s.a, 3);
            s.simulation.traders.forEach(trader -> trader.trading = false);
            haltPrices(s);
            s.run(1000);
            s.a.historyHasHoles = true;
            s.a.disk.list().stream()
                    .filter(name -> name.startsWith("snapshot"))
                    .forEach(name -> s.a.disk.flipBit(name, 4 * s.a.disk.sizeOf(name)));
            s.restart(s.c, s.c.disk::wipe);

            s.simulation.await("the snapshot", () -> s.counter(s.c, "snapshots_received") > 0);
            assertThat(s.a.leads()).isTrue();
        });
    }

    @Test
    void nodesStartAndServeWhileTheirArchivesFailAndLoseNoHistory() {
        play(1, s -> {
            for (Machine machine : s.simulation.machines) {
                machine.archive = new SimulatedDisk(machine.site);
                machine.archiveGoneUntilNs = s.simulation.timeline.nowNs() + 10 * SECOND;
                machine.archive.failNextSync();
                machine.keepsLeastHistory = true;
            }
            s.cutAllPower();
            s.simulation.awaitServing();
            s.awaitSnapshots(s.a, 4);
            assertThat(s.counter(s.a, "archive_failures")).isGreaterThan(1);
            assertThat(s.a.archiveFailuresLogged).isOne();
            assertThat(s.a.disk.list()).contains("journal-000000000001");

            s.simulation.await("the oldest segment to go", () -> !s.a.disk.exists("journal-000000000001"));
            assertThat(s.a.archive.list()).anyMatch(name -> name.endsWith("journal-000000000001"));
        });
    }

    @Test
    void aNodeWhoseJournalIsDeletedAcknowledgesNothingMore() {
        play(s -> {
            s.clientsUse(s.a);
            s.network.isolate(s.c.site);
            s.run(1000);
            s.b.diskMayFail = true;
            s.b.historyHasHoles = true;
            s.b.disk.list().stream().filter(name -> name.startsWith("journal")).forEach(s.b.disk::delete);

            assertThat(s.simulation.timeline.runUntil(() -> !s.b.isUp(), 100 * MS))
                    .as("it has stopped")
                    .isTrue();
        });
    }

    @Test
    void oneWrongClockDatesNothingAfterAColdStart() {
        play(s -> {
            s.a.clockErrorNs = 86_400 * SECOND;
            // The messages that carry its peers' clocks come later than their votes.
            byte prices = Topic.PRICES.wrap(new byte[0]).getFirst()[0];
            s.network.corruptTo(s.a.site, message -> message[0] == prices ? new byte[0] : message);
            s.cutAllPower();
            s.run(700);
            assertThat(s.a.leads()).isTrue();
            s.network.corruptTo(s.a.site, message -> message);
            s.expectAcknowledgements();

            assertThat(s.judge.answers())
                    .allMatch(answer -> answer.tag().timeNs() < Timeline.START_WALL_NS + 3600 * SECOND);
        });
    }

    @Test
    void oneWrongClockDatesNothingInTenColdStarts() {
        play(s -> {
            s.a.clockErrorNs = 86_400 * SECOND;
            for (int start = 0; start < 10; start++) {
                List.of(s.a, s.b, s.c).forEach(Machine::losePower);
                s.a.start();
                s.b.start();
                s.run(500 + 7L * start);
                s.c.start();
                s.run(600);
            }

            assertThat(s.judge.answers())
                    .allMatch(answer -> answer.tag().timeNs() < Timeline.START_WALL_NS + 3600 * SECOND);
        });
    }

    @Test
    void anIdleLeaderThatIsShortOfRoomTakesASnapshot() {
        Scenario.playAtFullSize(s -> {
            s.run(1000);
            Venue venue = new Venue(1, s.a, s.simulation.timeline).send(3_200_000, 200);
            s.simulation.await("the fills", () -> venue.answeredFills() == 3_200_000);
            haltPrices(s);
            s.simulation.traders.forEach(trader -> trader.trading = false);
            s.simulation.subscribers.forEach(subscriber -> subscriber.roams = false);
            s.run(5000);
            assertThat(s.counter(s.a, "snapshots")).isZero();
            long entries = s.counter(s.a, "entries");

            s.a.disk.setCapacityBytes(s.a.disk.usedBytes() + (280 << 20));
            s.a.drive(replica -> replica.room().disk().review());
            s.run(1000);
            assertThat(s.counter(s.a, "entries")).isEqualTo(entries);
            assertThat(s.counter(s.a, "snapshots")).isOne();
        });
    }

    @Test
    void aNodeThatIsShortOfRoomTakesASnapshotThoughNoEntryComes() {
        Scenario.playAtFullSize(s -> {
            s.run(1000);
            Venue venue = new Venue(1, s.a, s.simulation.timeline).send(3_200_000, 200);
            s.simulation.await("the fills", () -> venue.answeredFills() == 3_200_000);
            s.clientsUse(s.a, s.b);
            s.network.isolate(s.c.site);
            s.run(1000);
            assertThat(s.counter(s.c, "snapshots")).isZero();

            s.c.disk.setCapacityBytes(s.c.disk.usedBytes() + (280 << 20));
            s.c.drive(replica -> replica.room().disk().review());
            s.run(1000);
            assertThat(s.counter(s.c, "snapshots")).isOne();
        });
    }

    @Test
    void aSnapshotIsWrittenInTheMiddleOfALongReplay() {
        Scenario.playWithSnapshotsEvery(1_000_000, s -> {
            s.clientsUse(s.a, s.b);
            s.c.maxRetainedBytes = s.c.maxLogBytes;
            s.restart(s.c, () -> {});
            s.simulation.awaitServing();
            s.c.ledgerHungUntilNs = Long.MAX_VALUE / 2;
            Venue venue = new Venue(1, s.a, s.simulation.timeline).send(500_000, 100);
            s.simulation.await("the fills", () -> venue.answeredFills() == 500_000);
            long end = s.a.position();
            s.restart(s.c, () -> {
                s.c.ledgerHungUntilNs = 0;
                s.c.inputCostNs = 10 * Timeline.US;
            });

            long before = s.c.disk.list().stream()
                    .filter(name -> name.matches("snapshot.*\\d"))
                    .count();
            s.simulation.await(
                    "a snapshot",
                    () -> s.c.disk.list().stream()
                                    .filter(name -> name.matches("snapshot.*\\d"))
                                    .count()
                            > before);
            assertThat(s.c.position()).isLessThan(end * 3 / 4);
        });
    }

    private static void haltPrices(Scenario s) {
        s.simulation.feeds.forEach(feed -> feed.lines.forEach(line -> line.dead = true));
    }
}
