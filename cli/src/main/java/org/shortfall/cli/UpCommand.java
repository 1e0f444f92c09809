package org.shortfall.cli;

import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.shortfall.client.NodeReport;
import org.shortfall.client.ShortfallClient;
import org.shortfall.client.WitnessReport;
import org.shortfall.cluster.Address;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.cluster.VoterConfig;
import org.shortfall.commands.ClusterOption;
import org.shortfall.commands.Subcommand;
import org.shortfall.model.InvalidInputException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "up",
        description =
                "Run the nodes and witnesses of a local cluster that are not running, each as its own process, until stopped.")
final class UpCommand extends Subcommand {
    private static final Duration POLL = Duration.ofMillis(100);
    private static final Duration GRACE = Duration.ofSeconds(8);

    @Mixin
    private ClusterOption cluster = new ClusterOption();

    @Mixin
    private UpgradeOption upgrade = new UpgradeOption();

    private final List<StartedNode> nodes = new CopyOnWriteArrayList<>();
    private volatile boolean stopping;

    @Override
    protected void run() throws IOException, InterruptedException {
        ClusterFolder folder = cluster.open();
        folder.config().nodes().forEach(UpCommand::requireLocal);
        try (ShortfallClient client = ClientOption.connect(folder)) {
            startAll(folder, downAmong(folder.config(), client.status().join()));
            awaitReady(client);
        }
        for (StartedNode node : nodes) {
            node.watcher().join();
        }
        if (!stopping) {
            throw new IllegalStateException("every node has stopped");
        }
    }

    private static void requireLocal(NodeConfig node) {
        if (!node.peerAddress().isLoopback()) {
            throw new InvalidInputException("node %s belongs on %s; run 'shortfall node %s' there"
                    .formatted(node.name(), node.host(), node.name()));
        }
    }

    private static List<VoterConfig> downAmong(ClusterConfig config, List<NodeReport> reports) {
        List<VoterConfig> down = Stream.<VoterConfig>concat(
                        reports.stream().filter(report -> !report.isUp()).map(NodeReport::node),
                        config.witnesses().stream().filter(witness -> !listens(witness.peerAddress())))
                .toList();
        if (down.isEmpty()) {
            throw new InvalidInputException("every node is running already");
        }
        return down;
    }

    private void startAll(ClusterFolder folder, List<VoterConfig> down) throws IOException {

        Runtime.getRuntime().addShutdownHook(new Thread(this::stopAll, "stop"));
        for (VoterConfig node : down) {
            StartedNode started = StartedNode.start(folder, node.name(), upgrade.isGiven(), err());
            nodes.add(started);
            out().println(node.name() + "  pid " + started.process().pid() + "  "
                    + (node instanceof NodeConfig replica ? folder.config().url(replica) : "witness"));
        }
        out().println("Their logs are in " + StartedNode.logFolder(folder));
    }

    private void awaitReady(ShortfallClient client) throws InterruptedException {
        while (nodes.stream().anyMatch(node -> node.process().isAlive())) {
            Thread.sleep(POLL);
            List<NodeReport> reports = client.status().join();
            // A node opens its HTTP port last, and may serve Java clients before then.
            boolean ready = reports.stream()
                            .allMatch(report ->
                                    report.isServing() && listens(report.node().httpAddress()))
                    && WitnessReport.from(client.cluster(), reports).stream().allMatch(WitnessReport::isVoting);
            requireNoneFailed();
            if (ready) {
                out().println("The cluster is ready. Stop it with Ctrl-C.");
                return;
            }
        }
    }

    private static boolean listens(Address address) {
        try (Socket socket = new Socket()) {
            socket.connect(address.resolve(), (int) POLL.toMillis());
            return true;
        } catch (IOException notYet) {
            return false;
        }
    }

    private void requireNoneFailed() throws InterruptedException {
        for (StartedNode node : nodes) {
            if (node.hasFailed()) {
                node.watcher().join();
                throw new IllegalStateException("node " + node.name() + " could not start");
            }
        }
    }

    private void stopAll() {
        stopping = true;
        // The handle only sends the signal; Process.destroy would also close the log.
        nodes.forEach(node -> node.process().toHandle().destroy());
        long deadlineNs = System.nanoTime() + GRACE.toNanos();
        try {
            for (StartedNode node : nodes) {
                if (!node.watcher().join(Duration.ofNanos(deadlineNs - System.nanoTime()))) {
                    node.process().toHandle().destroyForcibly();
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
