package org.shortfall.consensus;

import static org.shortfall.consensus.AwakeClock.MS;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Random faults among nine voters, then healing. The one assumption is that all bad disks are at one site until they are repaired. */
class NineVotersSimulationTest {
    @Test
    void promisesHoldUnderFaultsAndTheClusterHeals() {
        Seeds.run(200, seed -> new Run(seed).play());
    }

    private static final class Run {
        private final SimCluster cluster;
        private final SplittableRandom random;
        private final Backups backups;
        private final Set<Integer> badDisks = new TreeSet<>();
        private SimNode hung;

        Run(long seed) {
            cluster = new SimCluster(seed, 9).withSmallBounds();
            random = cluster.random.split();
            backups = new Backups(cluster);
            cluster.entriesPerSnapshot = 10L + random.nextInt(200);
            cluster.network.loss = random.nextBoolean() ? 0 : random.nextDouble(0.2);
            cluster.network.duplication = random.nextBoolean() ? 0 : random.nextDouble(0.1);
            cluster.network.delayed = random.nextBoolean() ? 0 : random.nextDouble(0.2);
        }

        void play() {
            List<Runnable> faults = drawFaults();
            IntStream.range(0, 9).forEach(cluster::start);
            cluster.startLoad((2 + random.nextInt(20)) * MS);
            cluster.runMs(random.nextInt(500));
            for (int step = 0; step < 100; step++) {
                backups.take(random.nextInt(9));
                cluster.node(random.nextInt(3)).read();
                switch (random.nextInt(8)) {
                    case 0, 1 -> faults.get(random.nextInt(faults.size())).run();
                    case 2 -> cluster.network.heal();
                    case 3, 4 -> site(random.nextInt(3)).forEach(this::revive);
                    default -> {}
                }
                cluster.runMs(random.nextInt(random.nextBoolean() ? 10 : 120));
            }
            cluster.network.heal();
            cluster.network.loss = 0.001;
            cluster.network.delayed = 0;
            IntStream.range(0, 9).forEach(this::revive);
            cluster.awaitHealthy();
            SimulationTest.checkServes(cluster);
        }

        private List<Runnable> drawFaults() {
            List<Runnable> all = List.of(
                    () -> cluster.network.isolate(victim() % 3),
                    () -> group().forEach(one -> group().forEach(other -> cluster.network.cut(one, other))),
                    () -> group().forEach(one -> group().forEach(other -> cluster.network.cutOneWay(one, other))),
                    () -> group().forEach(cluster::crash),
                    () -> group().forEach(cluster::restart),
                    () -> IntStream.range(0, 9).forEach(cluster::restart),
                    () -> group().forEach(id -> cluster.node(id).pause(random.nextLong(400 * MS))),
                    () -> group().forEach(id -> cluster.node(id).stallDisk(random.nextLong(900 * MS))),
                    () -> group().forEach(id -> cluster.node(id).fsyncNs = 1 + random.nextLong(60 * MS)),
                    this::split,
                    this::split,
                    this::darken,
                    this::darken,
                    this::stopGracefully,
                    this::replaceMachine,
                    this::replaceMachine,
                    this::spoilDisks,
                    this::spoilDisks,
                    this::spoilDisks);
            List<Runnable> faults = new ArrayList<>(List.of(all.get(random.nextInt(all.size()))));
            all.stream().filter(_ -> random.nextInt(3) == 0).forEach(faults::add);
            return faults;
        }

        private void revive(int id) {
            if (!cluster.node(id).up) {
                cluster.start(id);
            }
            cluster.node(id).fsyncNs = cluster.fsyncNs;
        }

        private int victim() {
            return cluster.leader() != Sequencer.NOBODY && random.nextBoolean() ? cluster.leader() : random.nextInt(9);
        }

        private static IntStream site(int site) {
            return IntStream.of(site, site + 3, site + 6);
        }

        private IntStream group() {
            return switch (random.nextInt(3)) {
                case 0 -> IntStream.of(victim());
                case 1 -> site(victim() % 3);
                default -> IntStream.range(0, 9).filter(_ -> random.nextInt(3) == 0);
            };
        }

        /** A partition that need not follow the sites. */
        private void split() {
            cluster.network.heal();
            int side = random.nextInt(1 << 9);
            for (int one = 0; one < 9; one++) {
                for (int other = 0; other < one; other++) {
                    if (((side >> one) & 1) != ((side >> other) & 1)) {
                        cluster.network.cut(one, other);
                    }
                }
            }
        }

        private void darken() {
            cluster.network.heal();
            cluster.runMs(random.nextBoolean() ? 0 : random.nextInt(100));
            cluster.network.isolate(victim() % 3);
            cluster.runMs(random.nextBoolean() ? 450 + random.nextInt(400) : random.nextInt(300));
        }

        private void stopGracefully() {
            SimNode node = cluster.node(victim());
            node.run(node.sequencer::retire);
            cluster.runMs(random.nextInt(100));
            cluster.crash(node.id);
        }

        /** A machine hangs and is replaced. Once its successor is verified, it wakes up and takes the name's connections for a while. */
        private void replaceMachine() {
            badDisks.removeIf(id -> cluster.status(id).verified());
            SimNode victim = cluster.node(victim());
            if (hung == null && victim.up && victim.sequencer.status().verified() && badDisks.isEmpty()) {
                badDisks.add(victim.id);
                hung = cluster.replace(victim.id, SimDisk.empty());
            } else if (hung != null
                    && cluster.node(hung.id).up
                    && cluster.status(hung.id).verified()) {
                SimNode successor = cluster.wake(hung);
                split();
                cluster.runMs(random.nextInt(600));
                cluster.wake(successor);
                successor.hasHung = false;
                hung = null;
            }
        }

        private void spoilDisks() {
            badDisks.removeIf(id -> cluster.status(id).verified());
            int site = (badDisks.isEmpty() ? victim() : badDisks.iterator().next()) % 3;
            boolean spoilsAll = random.nextBoolean();
            site(site).filter(_ -> spoilsAll || random.nextBoolean()).forEach(id -> {
                badDisks.add(id);
                cluster.crash(id);
                cluster.restartWith(id, backups.spoil(id));
            });
        }
    }
}
