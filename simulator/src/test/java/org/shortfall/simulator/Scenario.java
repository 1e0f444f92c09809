package org.shortfall.simulator;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.simulator.Timeline.MS;
import static org.shortfall.simulator.Timeline.SECOND;

import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.shortfall.model.CloseSource;
import org.shortfall.protocol.Records;
import org.shortfall.replica.ReplicaSettings;

/** A scripted run. It starts with {@code a} leading, and ends by healing everything and checking every promise. */
final class Scenario {
    private static final int SEEDS = 3;

    final Simulation simulation;
    final Network network;
    final Judge judge;
    final Machine a;
    final Machine b;
    final Machine c;

    private Scenario(Simulation simulation) {
        this.simulation = simulation;
        network = simulation.network;
        judge = simulation.judge;
        a = simulation.machines.get(0);
        b = simulation.machines.get(1);
        c = simulation.machines.get(2);
    }

    static void play(Consumer<Scenario> script) {
        for (long seed = 1; seed <= SEEDS; seed++) {
            play(seed, script);
        }
    }

    static void play(long seed, Consumer<Scenario> script) {
        play(new Scenario(new Simulation(seed)), script);
    }

    static void playWithNine(Consumer<Scenario> script) {
        playEach(Simulation::ofNine, script);
    }

    static void playWithNine(long seed, Consumer<Scenario> script) {
        play(new Scenario(Simulation.ofNine(seed)), script);
    }

    private static void playEach(LongFunction<Simulation> ofSeed, Consumer<Scenario> script) {
        long first = Long.getLong("simulator.first", 1);
        LongStream.range(first, first + Long.getLong("simulator.scenarios", SEEDS))
                .parallel()
                .forEach(seed -> play(new Scenario(ofSeed.apply(seed)), script));
    }

    static void playWithNineAtFullSize(Consumer<Scenario> script) {
        OptionalLong snapshotEveryBytes = OptionalLong.of(ReplicaSettings.SNAPSHOT_EVERY_BYTES);
        playEach(seed -> new Simulation(seed, true, snapshotEveryBytes, 9), script);
    }

    static void playWithSnapshotsEvery(long bytes, Consumer<Scenario> script) {
        play(new Scenario(new Simulation(1, false, OptionalLong.of(bytes))), script);
    }

    static void playAtFullSize(Consumer<Scenario> script) {
        playAtFullSize(1, script);
    }

    static void playAtFullSize(long seed, Consumer<Scenario> script) {
        play(new Scenario(new Simulation(seed, true)), script);
    }

    private static void play(Scenario scenario, Consumer<Scenario> script) {
        scenario.run(400);
        assertThat(scenario.simulation.leader()).isSameAs(scenario.a);
        script.accept(scenario);
        scenario.simulation.healAndCheck();
    }

    void run(long ms) {
        simulation.run(ms * MS);
    }

    void clientsUse(Machine... sites) {
        simulation.traders.forEach(trader -> trader.sites = List.of(sites));
        simulation.subscribers.forEach(subscriber -> subscriber.sites = List.of(sites));
    }

    void expectAcknowledgements() {
        judge.startCounting();
        assertThat(simulation.timeline.runUntil(() -> judge.acknowledgements > 20, 3 * SECOND))
                .as("fills are acknowledged")
                .isTrue();
    }

    void expectNoAcknowledgements() {
        run(100);
        judge.startCounting();
        run(1500);
        assertThat(judge.acknowledgements).as("acknowledgements").isZero();
    }

    /** Counts over the next second, after the fault has had time to show. */
    void countAnswers() {
        run(600);
        judge.startCounting();
        run(1000);
    }

    long counter(Machine machine, String name) {
        return simulation.status(machine).counters().get(name);
    }

    void awaitSnapshots(Machine machine, int more) {
        long before = counter(machine, "snapshots");
        simulation.await("snapshots", () -> counter(machine, "snapshots") >= before + more);
    }

    void restart(Machine machine, Runnable whileDown) {
        machine.losePower();
        machine.historyHasHoles = true;
        whileDown.run();
        machine.start();
    }

    /** Makes a machine apply an input that its peers never see, and returns once it has found that out. */
    void diverge(Machine machine) {
        int before = machine.rebuilds;
        network.corruptTo(
                machine.site,
                message -> new String(message, ISO_8859_1)
                        .replace("source-x", "source-y")
                        .getBytes(ISO_8859_1));
        simulation.submit(new Records(2, List.of(new CloseSource("source-x"))));
        simulation.await("the rebuild", () -> machine.rebuilds > before);
        network.corruptTo(machine.site, message -> message);
    }

    /** Among nine: c does that work with the witnesses, and loses its disk once a and b have its snapshot but none of its fill index. */
    void loseTheLoneNodeWhileItsPeersCopyItsIndex(Runnable work) {
        a.kill();
        b.kill();
        run(1000);
        work.run();
        awaitSnapshots(c, 6);
        for (Machine peer : List.of(a, b)) {
            peer.indexHungUntilNs = simulation.timeline.nowNs() + 6 * SECOND;
            restart(peer, () -> {});
        }
        run(5000);
        assertThat(List.of(a, b))
                .allMatch(peer -> peer.disk.list().stream().anyMatch(name -> name.contains("received")));
        restart(c, c.disk::wipe);
    }

    void cutAllPower() {
        simulation.machines.forEach(Machine::losePower);
        simulation.machines.forEach(Machine::start);
    }

    void cutAllPowerWhileWriting() {
        simulation.machines.forEach(machine -> machine.disk.crashAfter(simulation.timeline.between(0, 4)));
        run(300);
    }

    void resendEverything() {
        simulation.traders.forEach(Trader::resendEverything);
    }
}
