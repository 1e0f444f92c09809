package org.shortfall.consensus;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Keeps old copies of a cluster's disks, and makes every kind of bad disk. */
final class Backups {
    private final SimCluster cluster;
    private final SplittableRandom random;
    private final List<List<SimDisk>> copies = new ArrayList<>();

    Backups(SimCluster cluster) {
        this.cluster = cluster;
        this.random = cluster.random.split();
        for (int id = 0; id < cluster.disks.length; id++) {
            copies.add(new ArrayList<>());
            take(id);
        }
    }

    void take(int id) {
        copies.get(id).add(cluster.disks[id].copy());
    }

    /** The disk of a node that is down: empty, corrupt, short of a snapshot, or an old copy. */
    SimDisk spoil(int id) {
        List<SimDisk> old = copies.get(id);
        SimDisk disk = cluster.disks[id];
        switch (random.nextInt(5)) {
            case 0 -> disk = SimDisk.empty();
            case 1 -> disk.corruptFrom(random.nextInt(disk.records.size() + 1));
            case 2 -> disk.snapshots.pollLastEntry();
            case 3 -> disk = old.getLast().copy();
            default -> disk = old.get(random.nextInt(old.size())).copy();
        }
        return disk;
    }
}
