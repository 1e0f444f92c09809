package org.shortfall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.shortfall.audit.Audit;
import org.shortfall.audit.NotRecordedException;
import org.shortfall.client.ClientOptions;
import org.shortfall.client.Consistency;
import org.shortfall.client.ShortfallClient;
import org.shortfall.client.Subscription;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.fix.Counterparty;
import org.shortfall.ledger.TaggedValuation;
import org.shortfall.model.Answer;
import org.shortfall.model.Margin;
import org.shortfall.model.SettledRange;
import org.shortfall.protocol.service.Listing;
import org.shortfall.protocol.service.Query;
import org.shortfall.testing.Waits;

/**
 * Seeded inputs and queries, odd but mostly well-formed, run together through every interface. No node may stop, no reply
 * may show a bug, and every replica's answers must equal a recomputation from another's files, before and after a
 * restart. A seed fixes what is sent, and the threads decide its order.
 *
 * <p>{@code -Dfuzz.first=S -Dfuzz.seeds=N -Dfuzz.steps=N} runs more.
 */
@Timeout(600)
@Tag("network")
class FuzzTest {
    private static final String SNAPSHOT_BYTES = "shortfall.snapshotEveryBytes";
    private static final int STEPS = Integer.getInteger("fuzz.steps", 500);

    /** Replicas compare their states at each snapshot. */
    @BeforeAll
    static void takeManySnapshots() {
        System.setProperty(SNAPSHOT_BYTES, "200000");
    }

    @AfterAll
    static void takeUsualSnapshots() {
        System.clearProperty(SNAPSHOT_BYTES);
    }

    static LongStream seeds() {
        long first = Long.getLong("fuzz.first", 1);
        return LongStream.range(first, first + Long.getLong("fuzz.seeds", 1));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void everyReplicaStaysUpAndEqualAndRestarts(long seed, @TempDir Path scratch) throws Exception {
        int shards = seed % 4 == 0 ? 2 : 1;
        try (FuzzCluster cluster = new FuzzCluster(scratch.resolve("cluster"), shards)) {
            run(cluster, seed, scratch);
            assertThat(cluster.faults).isEmpty();
            requireEqual(cluster);
            cluster.restart(cluster.folder.config().nodes().stream()
                    .map(NodeConfig::name)
                    .toList());
            requireEqual(cluster);
            assertThat(cluster.faults).isEmpty();
        }
        for (int shard = 1; shard <= shards; shard++) {
            FuzzReplay.check(scratch.resolve("cluster/data/a" + shard), 25);
        }
    }

    private static void run(FuzzCluster cluster, long seed, Path scratch) throws Exception {
        AtomicBoolean sending = new AtomicBoolean(true);
        AtomicInteger rolled = new AtomicInteger();
        boolean rolls = seed % 5 != 0;
        try (Counterparty venue =
                        Counterparty.logOn(cluster.folder, "a1", FuzzCluster.VENUE, cluster.folder.adminToken());
                Subscription _ = cluster.client.subscribe(_ -> {});
                ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            FuzzQueries queries = new FuzzQueries(cluster, new FuzzValues(~seed, rolled, rolls));
            Callable<Boolean> ask = () -> {
                while (sending.get() && cluster.faults.isEmpty()) {
                    queries.step();
                }
                return true;
            };
            Future<Boolean> asking = threads.submit(ask);
            FuzzInputs inputs =
                    new FuzzInputs(cluster, venue, new FuzzValues(seed, rolled, rolls), scratch.resolve("rows.csv"));
            try {
                inputs.open();
                for (int step = 0; step < STEPS && cluster.faults.isEmpty(); step++) {
                    inputs.step();
                    if (step == STEPS / 2) {
                        cluster.restart(List.of("c1"));
                    }
                }
            } finally {
                sending.set(false);
            }
            asking.get();
            assertThat(cluster.faults).isEmpty();
            venue.awaitSaved();
            venue.rejects().forEach(text -> cluster.judge("a FIX report", text));
            System.out.println("Seed " + seed + " saved " + inputs.saved);
            assertThat(inputs.saved.values().stream().filter(count -> count > 0))
                    .as("kinds of input that were saved")
                    .hasSizeGreaterThan(12);
        }
    }

    private static void requireEqual(FuzzCluster cluster) throws Exception {
        for (NodeConfig node : cluster.folder.config().nodes()) {
            assertThat(cluster.folder.dataFolder(node).resolve("diverged")).doesNotExist();
            Listing live;
            try (ShortfallClient pinned =
                    ShortfallClient.open(ClientOptions.of(cluster.folder, node.site(), cluster.folder.adminToken())
                            .pinnedToSite())) {
                live = pinned.query(node.shard(), new Query.Export(), Consistency.CONFIRMED)
                        .join()
                        .value();
            }
            assertThat(live.answers().stream().collect(Collectors.toMap(Answer::account, Answer::margin)))
                    .as("%s at %s", node.name(), live.tag())
                    .isEqualTo(recomputed(cluster, node.shard(), live.tag().position()));
        }
    }

    /** From the first site's files, which hold the whole journal. They show a position as committed once another follows. */
    private static Map<String, Margin> recomputed(FuzzCluster cluster, int shard, long position) throws Exception {
        Path files =
                cluster.folder.dataFolder(cluster.folder.config().members(shard).getFirst());
        List<TaggedValuation> values = Waits.await(
                "position " + position + " in the files",
                () -> {
                    try {
                        return Audit.of(files, null).recompute(position).accounts();
                    } catch (NotRecordedException e) {
                        cluster.client.submit(new SettledRange("fuzz", 0, 0)).join();
                        return null;
                    }
                },
                Objects::nonNull);
        return values.stream().collect(Collectors.toMap(TaggedValuation::account, TaggedValuation::margin));
    }
}
