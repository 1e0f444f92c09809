package org.shortfall.consensus;

import static org.shortfall.consensus.Timeline.MS;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Three or nine voters on one seeded thread. A and B are the metro pair, and C is far away. */
final class SimCluster {
    static final int A = 0;
    static final int B = 1;
    static final int C = 2;
    static final List<Integer> PRIORITIES = List.of(1, 1, 0);

    final Timeline time = new Timeline();
    final Checker checker;
    final SplittableRandom random;
    final SimNetwork network;
    final SimDisk[] disks;
    final List<Integer> priorities;
    IntFunction<Settings> settings;
    /** Null unless the shard is a forked one. */
    SimParent parent;

    /** What each node draws from, given its own generator. */
    UnaryOperator<RandomGenerator> luck = UnaryOperator.identity();

    /** False stands for release 0.5.0. */
    boolean isFencing = true;

    /** False if a voter that loses its disk loses its whole machine. */
    boolean keepsKnownBoots = true;

    final Map<Integer, KnownBoots> knownBoots = new HashMap<>();

    long fsyncNs = MS;
    long entriesPerSnapshot = Long.MAX_VALUE;
    int snapshotBytes = 20_000;
    int payloadBytes = 16;

    private final SimNode[] nodes;
    private long proposals;
    private long loadGeneration;

    SimCluster(long seed) {
        this(seed, 3);
    }

    SimCluster(long seed, int voters) {
        nodes = new SimNode[voters];
        disks = Stream.generate(SimDisk::new).limit(voters).toArray(SimDisk[]::new);
        priorities = IntStream.range(0, voters)
                .mapToObj(id -> id < 3 ? PRIORITIES.get(id) : 0)
                .toList();
        settings = id -> Settings.of(id, priorities, 0);
        checker = new Checker(voters / 2 + 1);
        random = new SplittableRandom(seed);
        network = new SimNetwork(time, random.split());
    }

    /** Bounds and a wait for the pair so small that every one of them is reached within a short run. */
    SimCluster withSmallBounds() {
        settings = id -> new Settings(id, priorities, 8_000, 16_000, 100_000, 2_000, 200_000, 500 * MS, 0);
        entriesPerSnapshot = 100;
        return this;
    }

    SimCluster started() {
        start(IntStream.range(0, nodes.length).toArray());
        awaitHealthy();
        return this;
    }

    SimNode node(int id) {
        return nodes[id];
    }

    Sequencer sequencer(int id) {
        return nodes[id].sequencer;
    }

    Status status(int id) {
        return sequencer(id).status();
    }

    void start(int... ids) {
        for (int id : ids) {
            nodes[id] = new SimNode(id, this, disks[id]);
        }
    }

    void crash(int... ids) {
        for (int id : ids) {
            if (nodes[id].up) {
                nodes[id].crash();
            }
        }
    }

    void restartWith(int id, SimDisk disk) {
        crash(id);
        disks[id] = disk;
        start(id);
    }

    /** The node's machine hangs, and another starts under its name. Returns the old process, which still has its own disk. */
    SimNode replace(int id, SimDisk disk) {
        SimNode hung = nodes[id];
        hung.up = false;
        disks[id] = disk;
        start(id);
        return hung;
    }

    /** A hung process goes on, and takes the name's connections. Returns the process that it has cut off. */
    SimNode wake(SimNode hung) {
        SimNode displaced = nodes[hung.id];
        displaced.up = false;
        nodes[hung.id] = hung;
        hung.wake();
        return displaced;
    }

    void restart(int id) {
        restartWith(id, disks[id]);
    }

    Stream<SimNode> liveNodes() {
        return Arrays.stream(nodes).filter(node -> node.up);
    }

    /** The live leader with the highest term. */
    int leader() {
        int leader = Sequencer.NOBODY;
        for (SimNode node : nodes) {
            boolean leads = node.up && node.sequencer.isLeader();
            if (leads
                    && (leader == Sequencer.NOBODY
                            || node.sequencer.term() > sequencer(leader).term())) {
                leader = node.id;
            }
        }
        return leader;
    }

    /** Offers an entry to every node that thinks it leads. */
    void propose() {
        for (SimNode node : nodes) {
            if (node.running() && node.sequencer.isLeader()) {
                byte[] payload =
                        ByteBuffer.allocate(payloadBytes).putLong(++proposals).array();
                node.run(() -> node.sequencer.propose(payload));
            }
        }
    }

    void startLoad(long intervalNs) {
        offer(++loadGeneration, intervalNs);
    }

    void stopLoad() {
        loadGeneration++;
    }

    void runMs(long ms) {
        time.runUntil(() -> false, ms * MS);
    }

    /** Returns how many milliseconds it took. */
    long await(String what, long limitMs, BooleanSupplier condition) {
        long startNs = time.nowNs();
        if (!time.runUntil(condition, limitMs * MS)) {
            String statuses =
                    liveNodes().map(node -> node.sequencer.status().toString()).collect(Collectors.joining("\n"));
            throw new AssertionError("after " + limitMs + " ms there is still no sign of " + what + "\n" + statuses);
        }
        return (time.nowNs() - startNs) / MS;
    }

    /** Waits until every live node is verified, follows one leader, and has applied all that is committed now. */
    long awaitHealthy() {
        long committed = checker.commitIndex();
        return await("a healthy cluster", 20_000, () -> {
            int leader = leader();
            for (SimNode node : nodes) {
                boolean healthy = node.appliedIndex >= Math.max(committed, node.sequencer.caughtUpIndex())
                        && node.sequencer.leader() == leader;
                if (leader == Sequencer.NOBODY || (node.up && !healthy)) {
                    return false;
                }
            }
            return true;
        });
    }

    /** Returns how many milliseconds it took for an entry that is proposed from now on to be committed. Needs a load. */
    long awaitCommits() {
        long goal =
                liveNodes().mapToLong(node -> node.sequencer.lastIndex()).max().orElseThrow() + 1;
        return await("a commit", 20_000, () -> checker.commitIndex() >= goal);
    }

    /** Whether anything new is committed in the next second, while entries are on offer. */
    boolean acceptsWrites() {
        long before = checker.commitIndex();
        for (int i = 0; i < 100; i++) {
            propose();
            runMs(10);
        }
        return checker.commitIndex() > before;
    }

    private void offer(long generation, long intervalNs) {
        if (generation == loadGeneration) {
            propose();
            time.after(intervalNs, () -> offer(generation, intervalNs));
        }
    }
}
