package org.shortfall.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.client.ClientOptions;
import org.shortfall.client.NodeReport;
import org.shortfall.client.ShortfallClient;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.model.Instrument;
import org.shortfall.model.Version;
import org.shortfall.node.Node;
import org.shortfall.provision.Provisioner;
import org.shortfall.provision.Replacement;
import org.shortfall.provision.Topologies;
import org.shortfall.testing.Waits;

/** Real nodes with TLS, each with a cluster folder of its own. The first machine of a1 reaches its peers through relays. */
@Timeout(180)
@Tag("network")
class ReplacedHostTest {
    private final List<Node> nodes = new ArrayList<>();
    private final Path temp;
    private final ClusterFolder admin;

    ReplacedHostTest(@TempDir Path temp) {
        this.temp = temp;
        admin = Provisioner.create(temp.resolve("admin"), Topologies.local(1, Topologies.freeBasePort(), true));
    }

    @AfterEach
    void stop() {
        nodes.forEach(Node::close);
    }

    @Test
    @Tag("realtime")
    void aMachineThatWasCutOffAndKeptRunningDoesNotVouchForItsOldPartnersNewMachine() throws Exception {
        NodeConfig a1 = admin.config().node("a1");
        NodeConfig b1 = admin.config().node("b1");
        int c1 = admin.config().node("c1").peerPort();
        try (Relay toB1 = new Relay(b1.peerPort());
                Relay toC1 = new Relay(c1)) {
            ClusterFolder oldA = through(toC1, c1, through(toB1, b1.peerPort(), install("a1", "old a")));
            found(oldA, "a1");
            Node oldB = found(through(toC1, c1, install("b1", "old b")), "b1");
            Node c = found(install("c1", "c"), "c1");
            for (String name : List.of("a1", "b1", "c1")) {
                await(oldA, name, ReplacedHostTest::servesWithFencing);
            }
            toC1.setSilent(true);
            c.close();
            await(oldA, "a1", ReplacedHostTest::isPaired);
            await(oldA, "b1", ReplacedHostTest::isPaired);

            toB1.setSilent(true);
            int port = Topologies.freeBasePort();
            ClusterFolder newA = withPort(
                    withPort(install("a1", "new a"), "peer", a1.peerPort(), port), "client", a1.clientPort(), port + 1);
            Node replacement = start(newA, "a1");
            await(newA, "a1", NodeReport::isServing);
            try (ShortfallClient client = clientOf(newA)) {
                client.submit(Instrument.stock("SAVED", 1_000_000)).join();
            }
            await(newA, "a1", ReplacedHostTest::isPaired);
            replacement.close();
            oldB.close();

            start(install("b1", "new b"), "b1");
            toB1.setSilent(false);
            // Had the old machine been admitted, it would have vouched for the empty disk within a second or so.
            Thread.sleep(4000);
            await(oldA, "b1", report -> {
                assertThat(report.isServing()).isFalse();
                return report.isUp();
            });
        }
    }

    private static ClusterFolder through(Relay relay, int peerPort, ClusterFolder machine) throws IOException {
        return withPort(machine, "peer", peerPort, URI.create(relay.url()).getPort());
    }

    private static boolean servesWithFencing(NodeReport report) {
        return report.isServing() && report.status().gauges().get("rules_version") == Version.CURRENT.number();
    }

    private static boolean isPaired(NodeReport report) {
        return report.isServing() && report.status().gauges().get("paired") == 1;
    }

    private ClusterFolder install(String name, String machine) {
        return Replacement.prepare(admin, admin.config().node(name), temp.resolve(machine));
    }

    private Node found(ClusterFolder machine, String name) {
        Node.initialise(machine, machine.config().node(name));
        return start(machine, name);
    }

    private Node start(ClusterFolder machine, String name) {
        nodes.add(Node.start(machine, name));
        return nodes.getLast();
    }

    private static ClusterFolder withPort(ClusterFolder machine, String kind, int old, int port) throws IOException {
        Path file = machine.path().resolve(ClusterFolder.CONFIG_FILE);
        Files.writeString(file, Files.readString(file).replace(kind + "_port = " + old, kind + "_port = " + port));
        return ClusterFolder.open(machine.path());
    }

    private ShortfallClient clientOf(ClusterFolder machine) {
        return ShortfallClient.open(ClientOptions.of(machine, "a", admin.adminToken()));
    }

    private void await(ClusterFolder machine, String name, Predicate<NodeReport> condition) throws Exception {
        try (ShortfallClient client = clientOf(machine)) {
            Waits.await(() -> client.status().join().stream()
                    .filter(report -> report.node().name().equals(name))
                    .anyMatch(condition));
        }
    }
}
