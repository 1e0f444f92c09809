package org.shortfall.fix;

import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.shortfall.client.ClientOptions;
import org.shortfall.client.Consistency;
import org.shortfall.client.ShortfallClient;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.FixHealth;
import org.shortfall.cluster.FixSession;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.model.Account;
import org.shortfall.model.Decimals;
import org.shortfall.model.Instrument;
import org.shortfall.model.Margin;
import org.shortfall.model.Method;
import org.shortfall.node.Node;
import org.shortfall.provision.Provisioner;
import org.shortfall.provision.Topologies;
import org.shortfall.testing.Waits;

/** Real nodes in this process, where ACME is at 50. The engine allows a process one of each session, so one node has them. */
final class FixCluster implements AutoCloseable {
    final ClusterFolder folder;
    final ShortfallClient client;
    final Map<String, Node> nodes = new HashMap<>();
    FixGateway gateway;
    String gatewayNode = "a1";

    FixCluster(Path path, boolean tls, List<FixSession> sessions) {
        this(path, tls, sessions, 1);
    }

    FixCluster(Path path, boolean tls, List<FixSession> sessions, int shards) {
        ClusterConfig config = Topologies.local(shards, Topologies.freeBasePort(), tls);
        for (FixSession session : sessions) {
            config = config.withFixSession(session);
        }
        Provisioner.create(path, config);
        folder = ClusterFolder.open(path);
        for (NodeConfig node : config.nodes()) {
            Node.initialise(folder, node);
            nodes.put(node.name(), Node.start(folder, node.name()));
        }
        client = ShortfallClient.open(
                ClientOptions.of(folder, "b", folder.adminToken()).withTimeout(Duration.ofMinutes(1)));
        client.submit(Instrument.stock("ACME", 50 * Decimals.ONE)).join();
        awaitEveryNode();
        startGateway();
    }

    /** Two nodes can save an input, and a session is refused at the third until that has caught up. */
    private void awaitEveryNode() {
        Waits.await(() -> client.status().join().stream()
                .allMatch(report -> report.isServing() && report.status().verified()));
    }

    void startGateway() {
        Node node = nodes.get(gatewayNode);
        gateway = FixGateway.start(folder, folder.config().node(gatewayNode), node.access());
    }

    /** The gateway stops with no Logout, and another node's starts. */
    void moveGateway(String node) {
        gateway.close();
        gatewayNode = node;
        startGateway();
    }

    /** Opens an account with no cash. */
    Messages buyer(FixSession session, String account) {
        client.submit(Account.complete(account, Method.RULES, BigDecimal.ZERO)).join();
        return Messages.buying(session.fixVersion(), account, "ACME");
    }

    Counterparty logOn(FixSession session) throws Exception {
        return Counterparty.logOn(folder, "a1", session, folder.adminToken());
    }

    Margin margin(String account) {
        return client.read(account, Consistency.CONFIRMED)
                .join()
                .value()
                .orElseThrow()
                .margin();
    }

    FixHealth awaitState(String source, FixHealth.State state) throws InterruptedException {
        Supplier<FixHealth> health = () -> gateway.health().stream()
                .filter(one -> one.source().equals(source))
                .findAny()
                .orElseThrow();
        Waits.await(() -> health.get().state() == state);
        return health.get();
    }

    @Override
    public void close() {
        gateway.close();
        client.close();
        nodes.values().forEach(Node::close);
    }
}
