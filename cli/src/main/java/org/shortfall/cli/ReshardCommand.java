package org.shortfall.cli;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.client.Consistency;
import org.shortfall.client.NodeReport;
import org.shortfall.client.ShortfallClient;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.cluster.VoterConfig;
import org.shortfall.cluster.WitnessConfig;
import org.shortfall.commands.ClusterOption;
import org.shortfall.commands.Subcommand;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Reason;
import org.shortfall.node.Node;
import org.shortfall.protocol.service.Query;
import org.shortfall.provision.Growth;
import org.shortfall.provision.Provisioner;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** It only writes files, with the configuration last. The nodes do the rest when they see that. */
@Command(name = "reshard", description = "Add shards, each forked from one that exists. Then start their nodes.")
final class ReshardCommand extends Subcommand {
    private static final Duration SWITCH_PATIENCE = Duration.ofSeconds(20);
    private static final Duration POLL = Duration.ofMillis(50);

    @Mixin
    private ClusterOption cluster = new ClusterOption();

    @Option(names = "--shards", paramLabel = "N", required = true, description = "How many the cluster is to have.")
    private int shards;

    @Option(
            names = "--topology",
            paramLabel = "FILE",
            description = "On real hosts: the cluster's topology file, with the new nodes added.")
    private @Nullable Path topology;

    @Override
    protected void run() throws InterruptedException {
        ClusterFolder present = cluster.open();
        if (shards == present.config().shardCount()) {
            out().printf("The cluster has %d already. Start any of its nodes that are not running.%n", shards);
            return;
        }
        ClusterConfig config = topology == null
                ? Growth.local(present.config(), shards)
                : Growth.read(present.config(), shards, topology);
        List<NodeReport> answering = answeringNodes(present);
        List<NodeConfig> running = answering.stream().map(NodeReport::node).toList();
        if (answering.stream().filter(NodeReport::isServing).count()
                < present.config().nodes().size()) {
            if (present.config().slots().version() > 1) {
                throw new InvalidInputException(
                        "every node must be serving, which shows that the last reshard has ended: see 'shortfall status'");
            } else if (!running.isEmpty()) {
                throw new InvalidInputException(
                        "every node must be serving, as accounts that move would wait for all three sites: see 'shortfall status'");
            }
        }
        if (!running.isEmpty() && hasOpenRecovery(present)) {
            throw new InvalidInputException(
                    "a shard's recovery is still open, and a shard that it forked now could not begin without an operator: finish it with 'shortfall dismiss --gap recovery'");
        }
        List<NodeConfig> added = config.nodes().stream()
                .filter(node -> node.shard() > present.config().shardCount())
                .toList();
        ClusterFolder grown = new ClusterFolder(present.path(), config);
        Provisioner.addNodes(grown, added);
        added.forEach(node -> Node.initialiseForked(grown, node));
        List<WitnessConfig> witnesses = added.stream()
                .flatMap(node -> config.witnessesOf(node).stream())
                .toList();
        if (!witnesses.isEmpty()) {
            Provisioner.addNodes(grown, witnesses);
            witnesses.stream()
                    .filter(witness -> !Files.exists(grown.dataFolder(witness)))
                    .forEach(witness -> Node.initialise(grown, witness));
        }
        ClusterFolder.save(grown.path(), config);

        String names = Stream.<VoterConfig>concat(added.stream(), witnesses.stream())
                .map(VoterConfig::name)
                .collect(Collectors.joining(", "));
        if (added.getFirst().peerAddress().isLoopback()) {
            awaitSwitch(grown, running);
            out().printf(
                            "The cluster has %d shards. Start %s with: shortfall up --cluster %s%n",
                            shards, names, grown.path());
        } else {
            out().printf(
                            "The configuration has %d shards. Give %s their files as after 'init', and start them. Then give every other node and every client the new %s.%n",
                            shards, names, ClusterFolder.CONFIG_FILE);
        }
    }

    /**
     * A follower's status can lag behind a dismissal that has been acknowledged, but a confirmed read can't. Every reply says whether its
     * shard is recovering, so this asks for nothing else.
     */
    private static boolean hasOpenRecovery(ClusterFolder folder) {
        try (ShortfallClient client = ClientOption.connect(folder)) {
            return client
                    .queryEveryShard(new Query.Terms(List.of()), Consistency.CONFIRMED)
                    .join()
                    .behind()
                    .values()
                    .stream()
                    .anyMatch(reason -> reason.cause() == Reason.Cause.RECOVERED);
        }
    }

    private static List<NodeReport> answeringNodes(ClusterFolder folder) {
        try (ShortfallClient client = ClientOption.connect(folder)) {
            return client.status().join().stream().filter(NodeReport::isUp).toList();
        }
    }

    /** Until a node has switched it turns this client away, and {@code up} would take it to be down. */
    private static void awaitSwitch(ClusterFolder folder, List<NodeConfig> nodes) throws InterruptedException {
        Instant deadline = Instant.now().plus(SWITCH_PATIENCE);
        try (ShortfallClient client = ClientOption.connect(folder)) {
            for (NodeConfig node : nodes) {
                while (Instant.now().isBefore(deadline)
                        && !client.queryNode(node.name(), new Query.Status())
                                .handle((_, failure) -> failure == null)
                                .join()) {
                    Thread.sleep(POLL);
                }
            }
        }
    }
}
