package org.shortfall.node.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.shortfall.client.ClientOptions;
import org.shortfall.client.ShortfallClient;
import org.shortfall.client.ShortfallException;
import org.shortfall.cluster.Access;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.model.Fill;
import org.shortfall.model.Grant;
import org.shortfall.model.Role;
import org.shortfall.provision.Provisioner;
import org.shortfall.provision.Topologies;

/** Three sites of {@link FakeNode}s on loopback, and the clients that a test opens to them. */
final class FakeCluster implements AutoCloseable {
    static final Duration PATIENCE = Duration.ofSeconds(30);
    static final String ADMIN = "admin-token";

    final ClusterFolder folder;
    final Map<String, Set<Role>> roles = new ConcurrentHashMap<>(Map.of(ADMIN, Set.of(Role.ADMIN)));
    private final Map<String, FakeNode> nodes = new HashMap<>();
    private final List<ShortfallClient> clients = new ArrayList<>();

    FakeCluster(Path path, int shards) {
        folder = Provisioner.create(path, Topologies.local(shards, Topologies.freeBasePort(), false));
        for (int shard = 1; shard <= shards; shard++) {
            FakeShard state = new FakeShard(shard);
            for (NodeConfig node : folder.config().members(shard)) {
                Access access = token -> () -> Grant.of(roles.getOrDefault(token, Set.of()));
                nodes.put(node.name(), new FakeNode(folder, node, state, access));
            }
        }
        nodes.values().forEach(FakeNode::start);
    }

    FakeNode node(String name) {
        return nodes.get(name);
    }

    FakeShard shard(int shard) {
        return node("a" + shard).state;
    }

    ClientOptions options(String apiToken) {
        return ClientOptions.of(folder, "a", apiToken).withTimeout(PATIENCE);
    }

    ShortfallClient open(ClientOptions options) {
        clients.add(ShortfallClient.open(options));
        return clients.getLast();
    }

    ShortfallClient roaming() {
        return open(options(ADMIN));
    }

    /** A client leaves a node that is slow for 30 ms, so this stops shard 1's other nodes until the test starts them. */
    ShortfallClient roamingFromHomeAlone() {
        node("b1").stop();
        node("c1").stop();
        return roaming();
    }

    /** It never sends anything twice, however slow the machine. */
    ShortfallClient pinned() {
        return open(options(ADMIN).pinnedToSite());
    }

    String accountOf(int shard) {
        return IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> "A" + i)
                .filter(account -> folder.config().shardOf(account) == shard)
                .findFirst()
                .orElseThrow();
    }

    @Override
    public void close() {
        clients.forEach(ShortfallClient::close);
        nodes.values().forEach(FakeNode::stop);
    }

    static Fill fill(long sequence, String account, long quantity) {
        return new Fill("venue", sequence, account, "", "XYZ" + sequence % 7, quantity, 4_500_000_000L, sequence);
    }

    /** Rounded up, with room for the drift that a client allows its node's clock. */
    static int msSince(long startNs) {
        return (int) ((System.nanoTime() - startNs) / 990_000) + 5;
    }

    static void assertFails(CompletableFuture<?> call, ShortfallException.Reason reason, String cause) {
        assertThat(catchThrowable(call::join))
                .cause()
                .hasMessageContaining(cause)
                .isInstanceOfSatisfying(
                        ShortfallException.class,
                        failure -> assertThat(failure.reason()).isEqualTo(reason));
    }
}
