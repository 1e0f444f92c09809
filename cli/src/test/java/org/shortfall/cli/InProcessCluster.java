package org.shortfall.cli;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.shortfall.client.ClientOptions;
import org.shortfall.client.ShortfallClient;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.gateway.Gateway;
import org.shortfall.node.Node;
import org.shortfall.provision.Provisioner;
import org.shortfall.provision.Topologies;
import org.shortfall.testing.Waits;

/** One shard's three nodes in this JVM, with a client and with HTTP at a1. */
final class InProcessCluster {
    final Path path;
    final ShortfallClient client;

    private final List<AutoCloseable> running = new ArrayList<>();
    private final ClusterFolder folder;

    InProcessCluster(Path scratch) {
        path = scratch.resolve("cluster");
        Provisioner.create(path, Topologies.local(1, Topologies.freeBasePort(), false));
        folder = ClusterFolder.open(path);
        for (NodeConfig config : folder.config().nodes()) {
            Node.initialise(folder, config);
            Node node = Node.start(folder, config.name());
            running.add(node);
            if (config.name().equals("a1")) {
                running.add(Gateway.start(folder, config, node.access(), node::agreedTimeNs));
            }
        }
        client = ShortfallClient.open(
                ClientOptions.of(folder, "a", folder.adminToken()).withTimeout(Duration.ofMinutes(1)));
        running.add(client);
    }

    /** Returns the reply's body. */
    String post(String kind, String json) throws Exception {
        NodeConfig node = folder.config().node("a1");
        HttpRequest request = HttpRequest.newBuilder(
                        URI.create("http://" + node.host() + ":" + node.httpPort() + "/v1/" + kind))
                .header("Authorization", "Bearer " + folder.adminToken())
                .POST(HttpRequest.BodyPublishers.ofString(json))
                .build();
        try (HttpClient http =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            return Waits.await(
                            "the node to take " + kind,
                            () -> http.send(request, HttpResponse.BodyHandlers.ofString()),
                            reply -> reply.statusCode() != 503)
                    .body();
        }
    }

    void close() throws Exception {
        for (AutoCloseable each : running.reversed()) {
            each.close();
        }
    }
}
