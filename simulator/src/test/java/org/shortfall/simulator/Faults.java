package org.shortfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.simulator.Timeline.MS;
import static org.shortfall.simulator.Timeline.SECOND;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.shortfall.replica.Replica;
import org.shortfall.storage.SimulatedDisk;

/** Draws faults that overlap freely, but for the one assumption: all damaged disks are at one site. */
final class Faults {
    private final Simulation simulation;
    private final Timeline timeline;
    private final Network network;
    private final Map<Integer, SimulatedDisk> backups = new HashMap<>();
    private final List<Consumer<Machine>> kinds = new ArrayList<>();
    private final Set<Machine> damaged = new LinkedHashSet<>();

    Faults(Simulation simulation) {
        this.simulation = simulation;
        timeline = simulation.timeline;
        network = simulation.network;
        List<Consumer<Machine>> all = List.of(
                machine -> stop(machine, Machine::kill),
                machine -> stop(machine, Machine::losePower),
                _ -> simulation.voters.forEach(machine -> stop(machine, Machine::losePower)),
                machine -> machine.pauseFor(aWhile()),
                machine -> machine.disk.crashAfter(timeline.between(0, 60)),
                _ -> simulation.voters.forEach(machine -> machine.disk.crashAfter(timeline.between(0, 4))),
                this::retire,
                this::isolate,
                this::darken,
                this::cutOneLink,
                this::flap,
                _ -> during(() -> network.setLoss(0.05), () -> network.setLoss(0.001)),
                machine -> damage(machine, machine.disk::wipe),
                this::restoreBackup,
                machine -> damage(machine, machine::flipBit),
                this::failDisk,
                this::slowDisk,
                this::stepClocks,
                this::harmFeed);
        // Each run keeps to a few kinds, so that each is met often and in odd company.
        for (long count = timeline.between(2, 8); count > 0; count--) {
            kinds.add(timeline.any(all));
        }
        if (!simulation.witnesses.isEmpty()) {
            kinds.add(timeline.any(List.of(this::unplug, this::restoreBackup, this::forgetInTheDark)));
            kinds.replaceAll(kind -> machine -> groupOf(machine).forEach(kind));
        }
    }

    /** Among nine, a fault strikes one machine, its whole site, or a few anywhere. */
    private List<Machine> groupOf(Machine victim) {
        return switch (timeline.random.nextInt(3)) {
            case 0 -> List.of(victim);
            case 1 -> simulation.siteOf(victim);
            default ->
                simulation.voters.stream().filter(_ -> timeline.chance(0.3)).toList();
        };
    }

    private void unplug(Machine machine) {
        machine.log("is unplugged");
        during(() -> network.unplug(machine.member), () -> network.plugIn(machine.member));
    }

    /** Two sites save fills that the third misses. One of them then returns with old disks, and can reach only the third. */
    private void forgetInTheDark(Machine machine) {
        int absent = otherSite(machine);
        int current = 3 - machine.site - absent;
        simulation.siteOf(machine).forEach(voter -> backups.put(voter.member, voter.disk.copy()));
        network.isolate(absent);
        simulation.run(timeline.between(100 * MS, 700 * MS));
        network.isolate(current);
        simulation.siteOf(machine).forEach(this::restoreBackup);
        network.heal(machine.site, absent);
        timeline.after(timeline.between(SECOND, 3 * SECOND), network::healAll);
    }

    /** Gives each machine an archive, and adds hung archives and narrow links to the kinds. */
    Faults withOutages() {
        for (Machine machine : simulation.voters) {
            machine.kill();
            machine.archive = new SimulatedDisk(timeline.random.nextLong());
            machine.start();
        }
        simulation.awaitServing();
        kinds.add(machine -> machine.archiveHungUntilNs = timeline.nowNs() + timeline.between(MS, 60 * SECOND));
        kinds.add(this::narrowLinks);
        return this;
    }

    /** Adds hung ledgers, full heaps and archives that fail, after {@link #withOutages}. */
    Faults withStuckNodes() {
        simulation.judge.heapsMayFill = true;
        kinds.add(machine -> machine.ledgerHungUntilNs = timeline.nowNs() + timeline.between(MS, 4 * SECOND));
        kinds.add(machine -> during(() -> machine.setHeapFull(true), () -> machine.setHeapFull(false)));
        kinds.add(machine -> {
            machine.archiveGoneUntilNs = timeline.nowNs() + aWhile();
            machine.archive.failNextSync();
        });
        return this;
    }

    /** Begins with one site dark, until the others have paired by the shipped settings. */
    Faults afterPairing() {
        Machine dark = anyMachine();
        Machine survivor = simulation.machines.get(otherSite(dark));
        network.isolate(dark.site);
        simulation.run(11 * SECOND);
        assertThat(simulation.status(survivor).gauges()).containsEntry("paired", 1L);
        timeline.after(timeline.between(0, 3 * SECOND), () -> reconnect(dark));
        return this;
    }

    /** Adds reads that hang in the fill index or in the snapshots, while the journal's disk works. */
    Faults withHungFiles() {
        kinds.add(machine -> machine.indexHungUntilNs = timeline.nowNs() + timeline.between(MS, 4 * SECOND));
        kinds.add(machine -> machine.snapshotsHungUntilNs = timeline.nowNs() + timeline.between(MS, 4 * SECOND));
        return this;
    }

    void strikeFor(long durationNs) {
        long endNs = timeline.nowNs() + durationNs;
        while (timeline.nowNs() < endNs) {
            Machine victim = timeline.chance(0.4)
                    ? simulation.machines.stream()
                            .filter(Machine::leads)
                            .findFirst()
                            .orElse(anyMachine())
                    : anyMachine();
            Machine saved = anyMachine();
            if (!backups.containsKey(saved.member) || timeline.chance(0.2)) {
                backups.put(saved.member, saved.disk.copy());
            }
            timeline.any(kinds).accept(victim);
            simulation.run(timeline.chance(0.3) ? timeline.between(0, 30 * MS) : timeline.between(0, 600 * MS));
            noteRepair();
        }
    }

    private void noteRepair() {
        if (!damaged.isEmpty()) {
            damaged.forEach(suspect ->
                    suspect.askIfVerified(isVerified -> damaged.removeIf(each -> isVerified && each.equals(suspect))));
            simulation.run(10 * MS);
        }
    }

    private void stop(Machine machine, Consumer<Machine> how) {
        during(() -> how.accept(machine), machine::start);
    }

    private void retire(Machine machine) {
        machine.drive(Replica::retire);
        simulation.run(timeline.between(0, 100 * MS));
        stop(machine, Machine::kill);
    }

    private void isolate(Machine machine) {
        during(() -> network.isolate(machine.site), () -> reconnect(machine));
    }

    /** Waits until the others have paired, or are about to, so that the next faults strike in the dark. */
    private void darken(Machine machine) {
        network.isolate(machine.site);
        simulation.run(timeline.between(450 * MS, 650 * MS));
        timeline.after(timeline.between(0, 2 * SECOND), () -> reconnect(machine));
    }

    private void reconnect(Machine machine) {
        network.heal(machine.site, (machine.site + 1) % 3);
        network.heal(machine.site, (machine.site + 2) % 3);
    }

    private void cutOneLink(Machine machine) {
        int other = otherSite(machine);
        switch (timeline.random.nextInt(3)) {
            case 0 -> network.cut(machine.site, other);
            case 1 -> network.cutOneWay(machine.site, other);
            default -> network.cutOneWay(other, machine.site);
        }
        timeline.after(aWhile(), () -> network.heal(machine.site, other));
    }

    private void narrowLinks(Machine machine) {
        for (Machine from : simulation.machines) {
            during(
                    () -> network.setRate(from.site, machine.site, timeline.between(20, 500)),
                    () -> network.setRate(from.site, machine.site, Network.USUAL_BYTES_PER_MS));
        }
    }

    private void flap(Machine machine) {
        int other = otherSite(machine);
        long periodNs = timeline.between(20 * MS, 150 * MS);
        for (int turn = 0; turn < 5; turn++) {
            timeline.after(turn * periodNs, () -> network.cut(machine.site, other));
            timeline.after(turn * periodNs + periodNs / 2, () -> network.heal(machine.site, other));
        }
    }

    private void restoreBackup(Machine machine) {
        SimulatedDisk backup = backups.get(machine.member);
        if (backup != null) {
            damage(machine, () -> machine.disk.restore(backup));
        }
    }

    private void damage(Machine machine, Runnable harm) {
        if (damaged.stream().allMatch(other -> other.site == machine.site)) {
            damaged.add(machine);
            machine.historyHasHoles = true;
            machine.log("has its disk damaged");
            stop(machine, Machine::losePower);
            harm.run();
        }
    }

    private void failDisk(Machine machine) {
        machine.diskMayFail = true;
        if (timeline.chance(0.5)) {
            machine.disk.failNextSync();
        } else {
            during(
                    () -> machine.disk.setCapacityBytes(machine.disk.usedBytes()),
                    () -> machine.disk.setCapacityBytes(Long.MAX_VALUE));
        }
    }

    private void slowDisk(Machine machine) {
        if (timeline.chance(0.5)) {
            machine.diskStalledUntilNs = timeline.nowNs() + aWhile();
        } else {
            during(() -> machine.diskDelayNs = timeline.between(5 * MS, 100 * MS), () -> machine.diskDelayNs = 0);
        }
    }

    private void stepClocks(Machine machine) {
        long stepNs = timeline.any(List.of(100 * MS, SECOND, 3600 * SECOND)) * (timeline.chance(0.5) ? 1 : -1);
        for (Machine stepped : timeline.chance(0.3) ? simulation.machines : List.of(machine)) {
            stepped.log("has its clock stepped by " + stepNs / MS + " ms");
            during(() -> stepped.clockErrorNs = stepNs, () -> stepped.clockErrorNs = 0);
        }
    }

    private void harmFeed(Machine machine) {
        Feed feed = timeline.any(simulation.feeds);
        int harm = timeline.random.nextInt(4);
        machine.log("has feed fault " + harm);
        for (Feed.Line line : timeline.chance(0.4) ? feed.lines : List.of(feed.lines.get(machine.site))) {
            switch (harm) {
                case 0 -> during(() -> line.dead = true, () -> line.dead = false);
                case 1 -> during(() -> line.lagNs = timeline.between(20 * MS, 600 * MS), () -> line.lagNs = 0);
                case 2 -> during(() -> line.repeatsOldTicks = true, () -> line.repeatsOldTicks = false);
                default -> line.skipMessage();
            }
        }
    }

    private void during(Runnable start, Runnable end) {
        start.run();
        timeline.after(aWhile(), end);
    }

    private long aWhile() {
        return timeline.chance(0.5) ? timeline.between(MS, 150 * MS) : timeline.between(150 * MS, 1200 * MS);
    }

    private Machine anyMachine() {
        return timeline.any(simulation.voters);
    }

    private int otherSite(Machine machine) {
        return (machine.site + 1 + timeline.random.nextInt(2)) % 3;
    }
}
