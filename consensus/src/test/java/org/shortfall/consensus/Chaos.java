package org.shortfall.consensus;

import static org.shortfall.consensus.Timeline.MS;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Throws random faults at a cluster, keeping to the one assumption: at most one disk is bad until it is repaired. */
final class Chaos {
    private static final int NONE = -1;

    private final SimCluster cluster;
    private final SplittableRandom random;
    private final Backups backups;
    private final List<Runnable> faults = new ArrayList<>();
    private int badDisk = NONE;

    Chaos(SimCluster cluster) {
        this.cluster = cluster;
        this.random = cluster.random.split();
        this.backups = new Backups(cluster);
        List<Runnable> all = List.of(
                () -> cluster.network.isolate(victim()),
                () -> cluster.network.cut(victim(), victim()),
                () -> cluster.network.cutOneWay(victim(), victim()),
                () -> cluster.crash(victim()),
                () -> cluster.restart(victim()),
                () -> List.of(0, 1, 2).forEach(cluster::restart),
                () -> cluster.node(victim()).pause(random.nextLong(400 * MS)),
                () -> cluster.node(victim()).stallDisk(random.nextLong(900 * MS)),
                () -> cluster.node(victim()).fsyncNs = 1 + random.nextLong(60 * MS),
                () -> cluster.node(victim()).applying = false,
                () -> cluster.node(victim()).badTransfers = 0.5,
                this::darken,
                this::darken,
                this::stopGracefully,
                this::attestTruthfully,
                this::spoilDisk,
                this::spoilDisk);
        // Each run draws its own mix: a few kinds of fault, often repeated, get deeper than all kinds at once.
        all.stream().filter(_ -> random.nextInt(3) == 0).forEach(faults::add);
        faults.add(all.get(random.nextInt(all.size())));
        cluster.network.loss = random.nextBoolean() ? 0 : random.nextDouble(0.2);
        cluster.network.duplication = random.nextBoolean() ? 0 : random.nextDouble(0.1);
        cluster.network.delayed = random.nextBoolean() ? 0 : random.nextDouble(0.2);
    }

    void step() {
        int id = random.nextInt(3);
        backups.take(id);
        cluster.node(random.nextInt(3)).read();
        switch (random.nextInt(8)) {
            case 0, 1 -> faults.get(random.nextInt(faults.size())).run();
            case 2 -> cluster.network.heal();
            case 3, 4 -> revive(id);
            default -> {}
        }
        cluster.runMs(random.nextInt(random.nextBoolean() ? 10 : 120));
    }

    void heal() {
        cluster.network.heal();
        cluster.network.loss = 0.001;
        cluster.network.delayed = 0;
        for (int id = 0; id < 3; id++) {
            revive(id);
            cluster.node(id).fsyncNs = cluster.fsyncNs;
            cluster.node(id).badTransfers = 0;
        }
    }

    private void revive(int id) {
        if (!cluster.node(id).up) {
            cluster.start(id);
        }
        cluster.node(id).applying = true;
    }

    /** Half of all faults hit the leader. */
    private int victim() {
        return cluster.leader() != Sequencer.NOBODY && random.nextBoolean() ? cluster.leader() : random.nextInt(3);
    }

    private void stopGracefully() {
        SimNode node = cluster.node(victim());
        node.run(node.sequencer::retire);
        cluster.runMs(random.nextInt(100));
        cluster.crash(node.id);
    }

    /** Any site that was dark returns as another goes, which may be at any point in the life of a pair. */
    private void darken() {
        cluster.network.heal();
        cluster.runMs(random.nextBoolean() ? 0 : random.nextInt(100));
        cluster.network.isolate(victim());
        cluster.runMs(random.nextBoolean() ? 450 + random.nextInt(200) : random.nextInt(300));
    }

    /** The operator first stops any partner, past or present, that the node can't hear. */
    private void attestTruthfully() {
        SimNode node = cluster.node(victim());
        if (node.id == badDisk || !node.running()) {
            return;
        }
        for (Status.Peer peer : node.sequencer.status().peers()) {
            boolean unheard = peer.silentNs() < 0 || peer.silentNs() >= 300 * MS;
            if (unheard && (cluster.node(peer.id()).promisedBy[node.id] || node.promisedBy[peer.id()])) {
                cluster.crash(peer.id());
            }
        }
        node.run(() -> node.sequencer.attest(0));
    }

    private void spoilDisk() {
        if (badDisk != NONE && cluster.status(badDisk).verified()) {
            badDisk = NONE;
        }
        int id = badDisk == NONE ? victim() : badDisk;
        badDisk = id;
        cluster.crash(id);
        cluster.restartWith(id, backups.spoil(id));
    }
}
