package org.shortfall.cli;

import com.fasterxml.jackson.core.JsonProcessingException;
import java.util.List;
import java.util.Map;
import org.shortfall.client.NodeReport;
import org.shortfall.client.ShortfallClient;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.protocol.service.NodeStatus;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "status", description = "Show each node's role and position, and what it is waiting for.")
final class StatusCommand extends Subcommand {
    @Mixin
    private ClusterOption cluster = new ClusterOption();

    @Option(names = "--json", description = "Print JSON.")
    private boolean json;

    record NodeJson(String name, String site, String url, boolean up, String explanation, List<ShardJson> shards) {}

    record ShardJson(int shard, String role, long position, long epoch, long term, boolean verified, boolean serving) {}

    @Override
    void run() throws JsonProcessingException {
        try (ShortfallClient client = ShortfallClient.open(ClientOption.defaultsFor(cluster.open(), null))) {
            List<NodeJson> nodes = client.status().join().stream()
                    .map(report -> describe(client.cluster(), report))
                    .toList();
            if (json) {
                printJson(Map.of("nodes", nodes));
            } else {
                printTable(client.cluster(), nodes);
            }
        }
    }

    private static NodeJson describe(ClusterConfig cluster, NodeReport report) {
        NodeConfig node = report.node();
        NodeStatus status = report.status();
        if (status == null) {
            return new NodeJson(node.name(), node.site(), cluster.url(node), false, report.problem(), List.of());
        }
        ShardJson shard = new ShardJson(
                status.shard(),
                status.role(),
                status.position(),
                status.epoch(),
                status.term(),
                status.verified(),
                status.serving());
        return new NodeJson(node.name(), node.site(), cluster.url(node), true, status.explanation(), List.of(shard));
    }

    private void printTable(ClusterConfig cluster, List<NodeJson> nodes) {
        TextTable table = new TextTable().add("NODE", "SITE", "SHARD", "ROLE", "POSITION", "URL", "STATE");
        for (NodeJson node : nodes) {
            table.add(
                    node.name,
                    node.site,
                    cluster.node(node.name).shard(),
                    node.up ? node.shards.getFirst().role : "down",
                    node.up ? node.shards.getFirst().position : "-",
                    node.url,
                    node.explanation);
        }
        table.print(out());
    }
}
