package org.shortfall.cli;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.shortfall.client.NodeReport;
import org.shortfall.client.ShortfallClient;
import org.shortfall.client.WitnessReport;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.cluster.WitnessConfig;
import org.shortfall.commands.ClusterOption;
import org.shortfall.commands.Subcommand;
import org.shortfall.gateway.JsonViews;
import org.shortfall.model.Answer;
import org.shortfall.model.FeedStatus;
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

    @Override
    protected void run() {
        try (ShortfallClient client = ClientOption.connect(cluster.open())) {
            List<NodeReport> reports = client.status().join();
            if (json) {
                printJson(JsonViews.status(client.cluster(), reports));
            } else {
                printTable(client.cluster(), reports);
            }
        }
    }

    private void printTable(ClusterConfig cluster, List<NodeReport> reports) {
        TextTable table = new TextTable().add("NODE", "SITE", "SHARD", "ROLE", "POSITION", "VERSION", "URL", "STATE");
        for (NodeReport report : reports) {
            NodeConfig node = report.node();
            NodeStatus status = report.status();
            table.add(
                    node.name(),
                    node.site(),
                    node.shard(),
                    status == null ? "down" : status.role(),
                    status == null ? "-" : status.position(),
                    status == null ? "-" : status.version(),
                    cluster.url(node),
                    status == null ? report.problem() : status.explanation());
        }
        WitnessReport.from(cluster, reports).forEach(report -> addWitness(table, report));
        table.print(out());
        printRules(reports);
        printFeeds(reports);
    }

    private static void addWitness(TextTable table, WitnessReport report) {
        WitnessConfig witness = report.witness();
        String state = switch (report.state()) {
            case VOTING -> "voting";
            case NOT_VOTING -> "not voting: it is catching up, or its disk is full or has stalled. See its log";
            case DOWN -> "no node hears this witness: start or replace it";
            case UNKNOWN -> "not known, as no node of its shard answers";
        };
        table.add(
                witness.name(),
                witness.site(),
                witness.shard(),
                report.state() == WitnessReport.State.DOWN ? "down" : "witness",
                "-",
                "-",
                "-",
                state);
    }

    /** A node that is still replaying its journal may show an earlier version than its shard's. */
    private void printRules(List<NodeReport> reports) {
        SortedMap<Integer, Long> byShard = new TreeMap<>();
        for (NodeReport report : reports) {
            NodeStatus status = report.status();
            if (status != null && status.serving()) {
                byShard.merge(status.shard(), status.gauges().getOrDefault("rules_version", 0L), Math::max);
            }
        }
        if (!byShard.isEmpty()) {
            out().println();
        }
        byShard.forEach(
                (shard, version) -> out().println("Shard " + shard + " follows version " + version + " of the rules."));
    }

    private void printFeeds(List<NodeReport> reports) {
        TextTable table =
                new TextTable().add("FEED", "NODE", "AGE IN ANSWERS", "AGE AT ITS SITE", "LATE TICKS", "GAPS");
        boolean any = false;
        for (NodeReport report : reports) {
            NodeStatus status = report.status();
            for (FeedStatus feed : status == null ? List.<FeedStatus>of() : status.feeds()) {
                table.add(
                        feed.feed(),
                        report.node().name(),
                        age(feed.ageMs()),
                        age(feed.localAgeMs()),
                        feed.lateTicks(),
                        feed.gaps());
                any = true;
            }
        }
        if (any) {
            out().println();
            table.print(out());
        }
    }

    private static String age(int ms) {
        return ms < 0 || ms == Answer.UNKNOWN_AGE ? "not live" : ms + " ms";
    }
}
