package org.shortfall.cli;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.gateway.Gateway;
import org.shortfall.harness.local.Scratch;
import org.shortfall.node.Node;
import org.shortfall.provision.Provisioner;
import org.shortfall.provision.Topologies;
import picocli.CommandLine.Command;

/** Rehearses the usual commands on a tiny cluster inside this process, while the launcher records what they load. */
@Command(name = "prepare", description = "Make this installation's start-up cache, with which commands start sooner.")
final class PrepareCommand extends Subcommand {
    private static final String ACCOUNT = "ACC0";

    @Override
    void run() {
        try (Scratch scratch = Scratch.in(Path.of(System.getProperty("java.io.tmpdir")))) {
            ClusterFolder cluster = Provisioner.create(
                    scratch.path().resolve("cluster"), Topologies.local(1, Topologies.freeBasePort(), true));
            withNodes(
                    cluster,
                    cluster.config().nodes(),
                    () -> rehearse(cluster, scratch.path().resolve("book")));
        }
    }

    private static void withNodes(ClusterFolder cluster, List<NodeConfig> nodes, Runnable work) {
        if (nodes.isEmpty()) {
            work.run();
            return;
        }
        Node.initialise(cluster, nodes.getFirst());
        try (Node node = Node.start(cluster, nodes.getFirst().name());
                Gateway _ = Gateway.start(cluster, nodes.getFirst(), node.access())) {
            withNodes(cluster, nodes.subList(1, nodes.size()), work);
        }
    }

    private static void rehearse(ClusterFolder cluster, Path book) {
        perform("bench", "csv", "--scale", "0.001", book.toString());
        for (String kind : List.of("instruments", "scenarios", "accounts", "positions")) {
            ask(cluster, "load", kind, book.resolve(kind + ".csv").toString());
        }
        ask(cluster, "get", ACCOUNT);
        ask(cluster, "get", ACCOUNT, "--json", "--at", "1000");
        ask(cluster, "why", ACCOUNT, "--from", "1000", "--to", "2000");
        ask(cluster, "what-if", ACCOUNT, "--cash", "1");
        ask(cluster, "status");
        ask(cluster, "shortfalls");
        ask(cluster, "export");
        perform(
                "recompute",
                cluster.dataFolder(cluster.config().nodes().getFirst()).toString());
    }

    private static void ask(ClusterFolder cluster, String... command) {
        List<String> words = new ArrayList<>(List.of(command));
        Collections.addAll(words, "--cluster", cluster.path().toString());
        perform(words.toArray(String[]::new));
    }

    private static void perform(String... command) {
        StringWriter problem = new StringWriter();
        if (Main.run(new PrintWriter(Writer.nullWriter()), new PrintWriter(problem), command) != 0) {
            throw new IllegalStateException("the rehearsal of " + command[0] + " failed: " + problem);
        }
    }
}
