package org.shortfall.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.shortfall.cluster.Access;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.model.Grant;
import org.shortfall.model.Role;
import org.shortfall.node.Node;
import org.shortfall.provision.Provisioner;
import org.shortfall.provision.Topologies;
import org.shortfall.testing.Waits;
import org.shortfall.transport.Tls;

/** Real nodes and gateways on loopback, in this process. Each role's name is a token that has that role. */
final class HttpCluster implements AutoCloseable {
    private static final Duration LONGEST_SLOWNESS = Duration.ofSeconds(20);
    private static final int LONGEST_SHORT_BODY = 8192;
    static final Set<String> STALL_MARKS = Set.of("slow_call", "out_of_touch", "shard_behind");

    record Result(int status, String text) {
        JsonNode json() throws IOException {
            return Json.MAPPER.readTree(text);
        }

        boolean isOfStall() {
            return status == 503
                    && (text.contains("while the node was paused") || text.contains("was held up, and another"));
        }

        /** A node that gets no core for a second or two says one of these, though every node runs. */
        boolean isOfSlowness() {
            return status == 503
                    && Stream.of(
                                    "did not answer within",
                                    "out of touch with its shard's leader",
                                    "can't tell whether the API token")
                            .anyMatch(text::contains);
        }

        JsonNode ok() throws IOException {
            assertThat(status).as(text).isEqualTo(200);
            return json();
        }

        void isError(int expected, String cause) throws IOException {
            assertThat(status).as(text).isEqualTo(expected);
            assertThat(json().get("error").asText()).contains(cause);
        }
    }

    final ClusterFolder folder;
    final Map<String, Set<Role>> tokens = new ConcurrentHashMap<>();
    final Map<String, Node> nodes = new ConcurrentHashMap<>();
    final Map<String, Gateway> gateways = new HashMap<>();
    final HttpClient http;

    /** A gateway goes no further with a request than its token until this is complete. */
    volatile CompletableFuture<?> admission = CompletableFuture.completedFuture(true);

    HttpCluster(Path path, int shards, boolean tls) throws Exception {
        folder = Provisioner.create(path, Topologies.local(shards, Topologies.freeBasePort(), tls));
        for (Role role : Role.values()) {
            tokens.put(role.label(), Set.of(role));
        }
        for (NodeConfig node : folder.config().nodes()) {
            Node.initialise(folder, node);
            startNode(node.name());
        }
        http = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .sslContext(tls ? Tls.forHttpClient(folder) : SSLContext.getDefault())
                .build();
        for (String node : nodes.keySet()) {
            Waits.await(() -> get(node, "/readyz").status() == 200
                    && nodes.get(node).agreedTimeNs().isPresent());
        }
    }

    HttpRequest.Builder request(String node, String path, String token) {
        URI uri = URI.create(folder.config().url(folder.config().node(node)) + path);
        HttpRequest.Builder request = HttpRequest.newBuilder(uri).timeout(Duration.ofSeconds(60));
        return token.isEmpty() ? request : request.header("Authorization", "Bearer " + token);
    }

    Result get(String node, String path) throws Exception {
        return send(request(node, path, "admin"));
    }

    /** Single quotes in the body stand for double ones. */
    Result post(String node, String path, String body) throws Exception {
        return send(request(node, path, "admin").POST(HttpRequest.BodyPublishers.ofString(body.replace('\'', '"'))));
    }

    /** Sends the rows again after a 503, as every caller must. Those that take a stated_at and have none are dated now. */
    JsonNode save(String path, String body) throws Exception {
        String dated = statedNow(path, body);
        return patiently(() -> post("a1", path, dated)).ok();
    }

    static String statedNow(String path, String body) {
        return path.matches("/v1/(instruments|accounts|scenarios|overrides|releases|confirmations)")
                        && !body.contains("stated_at")
                ? body.replace("{", "{'stated_at':'" + Instant.now() + "',")
                : body;
    }

    JsonNode read(String path) throws Exception {
        return patiently(() -> get("a1", path)).ok();
    }

    static Result patiently(Callable<Result> call) throws Exception {
        AtomicReference<Result> last = new AtomicReference<>();
        Waits.await(() -> {
            last.set(call.call());
            return last.get().status() != 503;
        });
        return last.get();
    }

    /** Reads again while the reply is marked for a cause that a stall of a quarter of a second gives. */
    JsonNode getUnstalled(String node, String path) throws Exception {
        AtomicReference<JsonNode> last = new AtomicReference<>();
        Waits.await(() -> {
            last.set(get(node, path).ok());
            return Collections.disjoint(last.get().findValuesAsText("reason"), STALL_MARKS);
        });
        return last.get();
    }

    /** The first name with this start that is an account's of the shard. */
    String nameIn(int shard, String prefix) {
        return IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> prefix + i)
                .filter(name -> folder.config().shardOf(name) == shard)
                .findFirst()
                .orElseThrow();
    }

    /**
     * While every node runs, a short request is sent again for a while after a 503 that a slow machine explains. No other reply
     * is passed over. A long call, or one in an outage, has the node's own timeout.
     */
    Result send(HttpRequest.Builder request) throws Exception {
        long bytes = request.build()
                .bodyPublisher()
                .map(HttpRequest.BodyPublisher::contentLength)
                .orElse(0L);
        long startNs = System.nanoTime();
        Result result = sendOnce(request);
        while (result.isOfSlowness()
                && bytes <= LONGEST_SHORT_BODY
                && nodes.size() == folder.config().nodes().size()
                && System.nanoTime() - startNs < LONGEST_SLOWNESS.toNanos()) {
            System.err.println("Sending " + request.build() + " again after " + result);
            Thread.sleep(100);
            result = sendOnce(request);
        }
        return result;
    }

    /** Waits until the node takes the request. One whose machine has just stalled turns it away, and says so. */
    Result sendOnce(HttpRequest.Builder request) throws Exception {
        AtomicReference<Result> last = new AtomicReference<>();
        Waits.await(() -> {
            HttpResponse<String> response = http.send(request.build(), HttpResponse.BodyHandlers.ofString());
            last.set(new Result(response.statusCode(), response.body()));
            return !last.get().isOfStall();
        });
        return last.get();
    }

    void startNode(String name) {
        Gateway earlier = gateways.remove(name);
        if (earlier != null) {
            earlier.close();
        }
        nodes.put(name, Node.start(folder, name));
        Access issued = nodes.get(name).access();
        Access access = token -> {
            admission.join();
            return tokens.containsKey(token)
                    ? () -> Grant.of(tokens.getOrDefault(token, Set.of()))
                    : issued.grantOf(token);
        };
        startGateway(name, access, nodes.get(name)::agreedTimeNs);
    }

    void startGateway(String name, Access access, Supplier<OptionalLong> agreedNs) {
        gateways.put(name, Gateway.start(folder, folder.config().node(name), access, agreedNs));
    }

    void stopNode(String name) {
        nodes.remove(name).close();
    }

    @Override
    public void close() {
        http.shutdownNow();
        gateways.values().forEach(Gateway::close);
        nodes.values().parallelStream().forEach(Node::close);
    }
}
