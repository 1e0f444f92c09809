package org.shortfall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.client.ClientOptions;
import org.shortfall.client.ShortfallClient;
import org.shortfall.client.ShortfallException;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.FixSession;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.fix.FixGateway;
import org.shortfall.gateway.Gateway;
import org.shortfall.node.Node;
import org.shortfall.provision.Provisioner;
import org.shortfall.provision.Topologies;
import org.shortfall.testing.Waits;

/** Real nodes in this process, with every interface. It notes each fault: a node that stops, or a reply that shows a bug. */
final class FuzzCluster implements AutoCloseable {
    static final FixSession VENUE = FixSession.of("fix", "4.4", "FUZZ");

    /** A refusal names its cause in plain words, and only a bug names a Java class. */
    private static final Pattern BUG = Pattern.compile(
            "[a-z](Exception|Error)\\b|could not answer|can't be (en|de)coded|log has the cause|can't be read");

    private static final ObjectMapper JSON = new ObjectMapper();

    final ClusterFolder folder;
    final ShortfallClient client;
    final Queue<String> faults = new ConcurrentLinkedQueue<>();
    private final Map<String, Node> nodes = new ConcurrentHashMap<>();
    private final Gateway gateway;
    private final FixGateway fix;
    private final NodeConfig first;
    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    FuzzCluster(Path path, int shards) throws Exception {
        Provisioner.create(
                path, Topologies.local(shards, Topologies.freeBasePort(), false).withFixSession(VENUE));
        folder = ClusterFolder.open(path);
        for (NodeConfig node : folder.config().nodes()) {
            Node.initialise(folder, node);
            start(node.name());
        }
        client = ShortfallClient.open(ClientOptions.of(folder, "b", folder.adminToken()));
        first = folder.config().node("a1");
        gateway = Gateway.start(folder, first, nodes.get("a1").access(), nodes.get("a1")::agreedTimeNs);
        fix = FixGateway.start(folder, first, nodes.get("a1").access());
        awaitServing();
    }

    void awaitServing() throws Exception {
        Waits.await(
                "every node to serve",
                () -> {
                    assertThat(faults).isEmpty();
                    return client.status().join();
                },
                reports -> reports.stream()
                        .allMatch(report -> report.status() != null
                                && report.status().serving()
                                && report.status().verified()));
    }

    void restart(List<String> names) throws Exception {
        names.parallelStream().forEach(name -> nodes.remove(name).close());
        names.forEach(this::start);
        awaitServing();
    }

    /** A POST if there is a body. Returns the reply's text. */
    String http(String path, @Nullable Object body) throws IOException, InterruptedException {
        HttpRequest.Builder request = HttpRequest.newBuilder(
                        URI.create(folder.config().url(first) + path))
                .timeout(Duration.ofSeconds(60))
                .header("Authorization", "Bearer " + folder.adminToken());
        String sent = body == null ? "" : JSON.writeValueAsString(body);
        if (body != null) {
            request.POST(HttpRequest.BodyPublishers.ofString(sent));
        }
        String reply =
                http.send(request.build(), HttpResponse.BodyHandlers.ofString()).body();
        judge(path + " " + sent, reply);
        return reply;
    }

    Shell.Result command(Object... words) {
        Shell.Result result = Shell.run(Stream.concat(Stream.of(words), Stream.of("--cluster", folder.path()))
                .toArray());
        judge(List.of(words).toString(), result.err());
        return result;
    }

    /** Null if the call was refused. */
    <T> @Nullable T await(Object call, CompletableFuture<T> result) {
        try {
            return result.join();
        } catch (CompletionException e) {
            judge(call, e.getCause() instanceof ShortfallException refusal ? refusal.getMessage() : e.toString());
            return null;
        }
    }

    void judge(Object call, String reply) {
        Matcher bug = BUG.matcher(reply);
        if (bug.find()) {
            String around = reply.substring(Math.max(0, bug.start() - 500), Math.min(reply.length(), bug.end() + 500));
            faults.add(call + " gave " + around);
        }
    }

    private void start(String name) {
        Node node = Node.start(folder, name);
        nodes.put(name, node);
        Thread.startVirtualThread(() -> {
            try {
                var _ = node.awaitEndOrReshard();
            } catch (IllegalStateException | InterruptedException e) {
                faults.add(String.valueOf(e.getMessage()));
            }
        });
    }

    @Override
    public void close() {
        http.shutdownNow();
        fix.close();
        gateway.close();
        client.close();
        nodes.values().parallelStream().forEach(Node::close);
    }
}
