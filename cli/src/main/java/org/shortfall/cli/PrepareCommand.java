package org.shortfall.cli;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.shortfall.client.Consistency;
import org.shortfall.client.ShortfallClient;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.commands.Launcher;
import org.shortfall.commands.Scratch;
import org.shortfall.commands.Subcommand;
import org.shortfall.gateway.Gateway;
import org.shortfall.node.Node;
import org.shortfall.protocol.service.Query;
import org.shortfall.provision.Provisioner;
import org.shortfall.provision.Topologies;
import picocli.CommandLine.Command;

/** Rehearses the usual commands on a tiny cluster inside this process, while the launcher records what they load. */
@Command(name = "prepare", description = "Make this installation's start-up cache, with which commands start sooner.")
final class PrepareCommand extends Subcommand {
    private static final String ACCOUNT = "HEDGED";

    @Override
    protected void run() {
        try (Scratch scratch = Scratch.in(Path.of(System.getProperty("java.io.tmpdir")))) {
            ClusterFolder cluster = Provisioner.create(
                    scratch.path().resolve("cluster"), Topologies.local(1, Topologies.freeBasePort(), true));
            withNodes(
                    cluster,
                    cluster.config().nodes(),
                    () -> rehearse(cluster, Launcher.home().resolve("example")));
        }
    }

    private static void withNodes(ClusterFolder cluster, List<NodeConfig> nodes, Runnable work) {
        if (nodes.isEmpty()) {
            work.run();
            return;
        }
        Node.initialise(cluster, nodes.getFirst());
        try (Node node = Node.start(cluster, nodes.getFirst().name());
                Gateway _ = Gateway.start(cluster, nodes.getFirst(), node.access(), node::agreedTimeNs)) {
            withNodes(cluster, nodes.subList(1, nodes.size()), work);
        }
    }

    private static void rehearse(ClusterFolder cluster, Path book) {
        for (String kind : List.of("instruments", "scenarios", "accounts", "positions", "fills", "prices")) {
            ask(cluster, "load", kind, book.resolve(kind + ".csv").toString());
        }
        ask(cluster, "get", ACCOUNT);
        String position = positionOf(cluster);
        ask(cluster, "get", ACCOUNT, "--json", "--at", position);
        ask(cluster, "why", ACCOUNT, "--from", position, "--to", position);
        ask(cluster, "what-if", ACCOUNT, "--cash", "1");
        ask(cluster, "status");
        ask(cluster, "shortfalls");
        ask(cluster, "export");
        perform(
                "recompute",
                cluster.dataFolder(cluster.config().nodes().getFirst()).toString());
    }

    private static String positionOf(ClusterFolder cluster) {
        try (ShortfallClient client = ClientOption.connect(cluster)) {
            return Long.toString(client.query(1, new Query.Status(), Consistency.CONFIRMED)
                    .join()
                    .value()
                    .position());
        }
    }

    private static void ask(ClusterFolder cluster, String... command) {
        List<String> words = new ArrayList<>(List.of(command));
        Collections.addAll(words, "--cluster", cluster.path().toString());
        perform(words.toArray(String[]::new));
    }

    private static void perform(String... command) {
        StringWriter problem = new StringWriter();
        if (Main.PROGRAM.run(new PrintWriter(Writer.nullWriter()), new PrintWriter(problem), command) != 0) {
            throw new IllegalStateException("the rehearsal of " + command[0] + " failed: " + problem);
        }
    }
}
