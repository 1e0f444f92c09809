package org.shortfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.simulator.Timeline.MS;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.storage.SimulatedDisk;

/** The failures that witnesses are for, and those in which nine voters must wait. */
class NineVotersTest {
    @Test
    void withAMetroReplicaDeadTheMetroSitesStillCommitByThemselves() {
        Scenario.playWithNine(it -> {
            it.clientsUse(it.b);
            it.a.kill();
            it.run(1500);
            it.network.isolate(it.c.site);
            it.judge.startCounting();
            it.run(1000);
            assertThat(it.judge.acknowledgements).isGreaterThan(20);
            assertThat(it.judge.longestGapNs).isLessThan(200 * MS);
        });
    }

    @Test
    void aDarkSiteAndAtOnceASurvivorsLossNeedNoOperator() {
        Scenario.playWithNine(it -> {
            it.clientsUse(it.c);
            it.network.isolate(it.a.site);
            it.b.kill();
            it.expectAcknowledgements();
            it.restart(it.b, it.b.disk::wipe);
            it.simulation.await("the replacement", it.b::isServing);
            it.clientsUse(it.b);
            it.expectAcknowledgements();
        });
    }

    @Test
    void whatOnlyOneReplicaAppliedOutlivesItsDisk() {
        Scenario.playWithNine(it -> {
            it.clientsUse(it.c);
            it.a.kill();
            it.b.kill();
            it.awaitSnapshots(it.c, 3);
            it.c.kill();
            it.simulation.witnesses.forEach(Machine::losePower);
            it.restart(it.c, it.c.disk::wipe);
        });
    }

    @Test
    void aSiteWithThreeOldDisksElectsNobodyWithASiteThatLags() {
        Scenario.playWithNine(it -> {
            Map<Machine, SimulatedDisk> copies = new LinkedHashMap<>();
            it.simulation.siteOf(it.b).forEach(voter -> copies.put(voter, voter.disk.copy()));
            it.network.isolate(it.c.site);
            it.run(300);
            it.network.isolate(it.a.site);
            copies.forEach((voter, copy) -> it.restart(voter, () -> voter.disk.restore(copy)));
            it.network.heal(it.b.site, it.c.site);
            it.expectNoAcknowledgements();
        });
    }

    @Test
    void aPairOutlastsItsSnapshotsAndEitherSitesDisks() {
        Scenario.playWithNine(it -> {
            it.clientsUse(it.a, it.b);
            it.network.isolate(it.c.site);
            it.run(1000);
            it.awaitSnapshots(it.b, 3);
            for (Machine replica : List.of(it.a, it.b, it.a)) {
                it.simulation
                        .siteOf(replica)
                        .forEach(voter -> it.restart(voter, replica.equals(it.b) ? voter.disk::wipe : () -> {}));
                it.simulation.await("the site's return", replica::isServing);
                it.simulation.await("its witnesses", () -> witnessesOut(it, replica) == 2);
                it.expectAcknowledgements();
            }
        });
    }

    @Test
    void twoDeadWitnessesAndAFailedSiteStopTheShardUntilOneIsBack() {
        Scenario.playWithNine(it -> {
            Machine witness = it.simulation.siteOf(it.a).getLast();
            witness.pauseFor(2500 * MS);
            it.simulation.siteOf(it.c).getLast().kill();
            it.run(500);
            assertThat(witnessesOut(it, it.a)).isEqualTo(2);
            it.network.isolate(it.b.site);
            it.expectNoAcknowledgements();
            it.expectAcknowledgements();
        });
    }

    @Test
    void entriesThatTheWitnessesHaveNotSyncedAreNotAcknowledged() {
        Scenario.playWithNine(it -> {
            it.simulation.witnesses.forEach(
                    witness -> witness.diskStalledUntilNs = it.simulation.timeline.nowNs() + 2000 * MS);
            it.expectNoAcknowledgements();
        });
    }

    @ParameterizedTest
    @ValueSource(longs = {200, 350, 600})
    void aLeaderStaysWhileEveryReplicasDiskIsAsSlowAsItsOwn(long syncMs) {
        Scenario.playWithNineAtFullSize(it -> {
            long term = it.simulation.status(it.a).term();
            Venue live = new Venue(1, it.b, it.simulation.timeline).send(6000, 2);
            it.simulation.machines.forEach(machine -> machine.diskDelayNs = syncMs * MS);
            it.run(3100 + 2 * syncMs);
            assertThat(live.answeredFills()).isEqualTo(6000);
            assertThat(live.longestWaitNs).isLessThan((2 * syncMs + 50) * MS);
            assertThat(it.simulation.status(it.a).term()).isEqualTo(term);
        });
    }

    @Test
    void aLeaderWhoseDiskAloneStallsGivesWay() {
        Scenario.playWithNine(it -> {
            it.a.diskStalledUntilNs = it.simulation.timeline.nowNs() + 3000 * MS;
            it.run(2500);
            assertThat(it.b.leads()).isTrue();
        });
    }

    @Test
    void aReplicaServesAlthoughBothItsWitnessesAreDown() {
        Scenario.playWithNine(it -> {
            it.simulation.siteOf(it.c).stream().skip(1).forEach(Machine::kill);
            it.run(2000);
            assertThat(it.c.isServing()).isTrue();
        });
    }

    @Test
    void aWitnessKeepsLittleOfTheJournal() {
        Scenario.playWithNine(it -> {
            it.awaitSnapshots(it.a, 4);
            for (Machine witness : it.simulation.witnesses) {
                it.simulation.await("its first segment to go", () -> !witness.disk.exists("journal-000000000001"));
            }
        });
    }

    @Test
    void aWitnessWithAFullDiskStopsVotingUntilItHasRoom() {
        Scenario.playWithNine(it -> {
            Machine witness = it.simulation.witnesses.getFirst();
            witness.disk.setCapacityBytes(witness.disk.usedBytes() + (64 << 20));
            it.simulation.await("the witness to step aside", () -> witnessesOut(it, it.a) == 1);
            it.expectAcknowledgements();
            witness.disk.setCapacityBytes(Long.MAX_VALUE);
            it.simulation.await("its return", () -> witnessesOut(it, it.a) == 0);
        });
    }

    @Test
    void fullWitnessesGetTheirRoomBackWhenASecondNodeReturns() {
        Scenario.playWithNine(it -> {
            it.clientsUse(it.c);
            it.a.kill();
            it.b.kill();
            it.run(15_000);
            it.simulation.witnesses.forEach(
                    witness -> witness.disk.setCapacityBytes(witness.disk.usedBytes() + (128 << 20) - 1));
            it.run(7000);
            it.expectNoAcknowledgements();

            it.restart(it.c, () -> {});
            it.restart(it.a, () -> {});
            it.simulation.await("room", () -> it.c.isServing() && witnessesOut(it, it.c) == 0);
            it.expectAcknowledgements();
            it.b.historyHasHoles = true;
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void witnessesThatFellBehindALoneNodeCatchUpFromTheOthers(boolean areReplaced) {
        Scenario.playWithNine(it -> {
            it.clientsUse(it.c);
            it.awaitSnapshots(it.c, 2);
            it.restart(it.c, () -> it.c.maxRetainedBytes = 128 << 10);
            it.simulation.awaitServing();
            it.b.kill();
            List<Machine> away = it.simulation.siteOf(it.a);
            away.forEach(Machine::kill);
            it.awaitSnapshots(it.c, 6);

            away.stream().skip(1).forEach(witness -> it.restart(witness, areReplaced ? witness.disk::wipe : () -> {}));
            it.run(1000);
            it.simulation.await("their return", () -> witnessesOut(it, it.c) == 0);
            it.simulation.siteOf(it.b).forEach(Machine::kill);
            it.run(500);
            it.expectAcknowledgements();
            it.simulation.machines.forEach(machine -> machine.historyHasHoles = true);
        });
    }

    @Test
    void aBrokenLinkTakesNoSiteOutWhileAWitnessIsDown() {
        Scenario.playWithNine(it -> {
            it.simulation.siteOf(it.c).getLast().kill();
            it.run(3000);
            it.network.cut(it.a.site, it.b.site);
            it.run(4000);
            assertThat(it.c.leads()).isTrue();
            assertThat(it.simulation.machines).allMatch(Machine::isServing);
        });
    }

    @Test
    void aLoneNodeThatRestartsChecksItsClockAgainstAWitness() {
        Scenario.playWithNine(it -> {
            it.clientsUse(it.c);
            it.a.kill();
            it.b.kill();
            it.restart(it.c, () -> {});
            it.simulation.await("its return", it.c::isServing);
            it.countAnswers();
            assertThat(it.judge.freshAnswers).isPositive();
            it.simulation.machines.forEach(machine -> machine.historyHasHoles = true);
        });
    }

    private static long witnessesOut(Scenario it, Machine replica) {
        return it.simulation.status(replica).gauges().get("witnesses_not_voting");
    }
}
