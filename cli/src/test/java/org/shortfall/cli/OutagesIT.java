package org.shortfall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.provision.Topologies;
import org.shortfall.testing.Waits;

/** Real nodes whose surroundings fail them: the log's reader, the limit on files, and the name server. */
@Timeout(180)
@Tag("network")
@Tag("realtime")
class OutagesIT {
    private final Map<String, Process> nodes = new HashMap<>();

    @TempDir
    Path scratch;

    private UpCluster cluster;
    private ClusterConfig config;

    @BeforeEach
    void init() {
        cluster = new UpCluster(scratch, 1);
        config = ClusterFolder.open(cluster.path).config();
    }

    @AfterEach
    void stop() {
        nodes.values().forEach(node -> node.destroyForcibly().onExit().join());
    }

    @Test
    void aNodeWhoseLogIsNotReadGoesOnVoting() throws Exception {
        // Its standard error is a pipe that nobody reads, and that `head` keeps full.
        start("b1", "head -c 1000000 /dev/zero >&2 &", node -> node.redirectErrorStream(false));
        start("a1", "", _ -> {});
        start("c1", "", _ -> {});
        expectSaved("BEFORE");
        nodes.get("a1").destroy();
        nodes.get("a1").waitFor();
        expectSaved("AFTER");
    }

    @Test
    void idleConnectionsAreTurnedAwayBeforeTheyUseUpTheFiles() throws Exception {
        start("a1", "ulimit -n 600;", _ -> {});
        start("b1", "", _ -> {});
        start("c1", "", _ -> {});
        expectSaved("BEFORE");
        // A node opens this port last, and the other two may have saved that by themselves.
        Waits.await("a1 to be ready", () -> isReady("a1"));
        List<Socket> idle = new ArrayList<>();
        try {
            while (idle.size() < 700) {
                idle.add(new Socket(
                        InetAddress.getLoopbackAddress(), config.node("a1").httpPort()));
            }
            Waits.await("the warning", () -> log("a1").contains("near its limit on open files"));
            // With b1 gone, nothing can be saved unless a1 still writes its journal.
            nodes.get("b1").destroy();
            nodes.get("b1").waitFor();
            expectSaved("AFTER");
        } finally {
            for (Socket socket : idle) {
                socket.close();
            }
        }
    }

    @Test
    void aPeerIsFoundAtItsLastAddressWhileItsNameIsUnknown() throws Exception {
        int port = Topologies.freeBasePort();
        Path topology =
                Files.writeString(scratch.resolve("topology.toml"), """
                nodes = [
                  { site = "a", host = "127.0.0.1", peer_port = %d },
                  { site = "b", host = "127.0.0.1", peer_port = %d },
                  { site = "c", host = "127.0.0.1", peer_port = %3$d },
                ]
                routes = [{ from = "a", to = "c1", peer = "c1.test:%3$d", client = "c1.test:%4$d" }]
                """.formatted(port, port + 4, port + 8, port + 9));
        cluster = new UpCluster(scratch, scratch.resolve("named"), 1);
        Shell.output("init", cluster.path, "--topology", topology);
        Path hosts = Files.writeString(scratch.resolve("hosts"), "");
        String options = "export SHORTFALL_JAVA_OPTS='-Djdk.net.hosts.file=" + hosts + " -Dsun.net.inetaddr.ttl=1"
                + " -Dsun.net.inetaddr.negative.ttl=0';";
        for (String node : List.of("a1", "b1", "c1")) {
            start(node, options, _ -> {});
        }
        Waits.await("the warning", () -> log("a1").contains("unknown host c1.test"));

        Files.writeString(hosts, "127.0.0.1 c1.test\n");
        expectSaved("BEFORE");
        Waits.await("the link", () -> log("a1").contains("Connected to c1"));
        Files.writeString(hosts, "");
        Thread.sleep(1500);
        nodes.get("c1").destroy();
        nodes.get("c1").waitFor();
        start("c1", options, _ -> {});
        Waits.await("c1's return", () -> log("c1").contains("Connected to a1"));
    }

    @Test
    void aDataFolderIsClosedToOtherUsers() throws Exception {
        Path data = cluster.data("a1");
        assertThat(permissions(data)).isEqualTo("rwx------");
        Files.setPosixFilePermissions(data, PosixFilePermissions.fromString("rwxr-xr-x"));
        start("a1", "", _ -> {});
        Waits.await("the start", () -> log("a1").contains("runs Shortfall"));
        assertThat(permissions(data)).isEqualTo("rwxr-x---");
    }

    private boolean isReady(String node) throws InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(URI.create(config.url(config.node(node)) + "/readyz"))
                .build();
        try (HttpClient http = HttpClient.newHttpClient()) {
            return http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode() == 200;
        } catch (IOException notListening) {
            return false;
        }
    }

    private static String permissions(Path path) throws IOException {
        return PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
    }

    private void start(String node, String shellFirst, Consumer<ProcessBuilder> change) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(
                        "bash",
                        "-c",
                        shellFirst + " exec \"$0\" node \"$1\" --cluster \"$2\"",
                        Shell.ROOT.resolve("bin/shortfall").toString(),
                        node,
                        cluster.path.toString())
                .redirectErrorStream(true)
                .redirectOutput(scratch.resolve(node + ".log").toFile());
        builder.environment().put("SHORTFALL_NO_BUILD", "1");
        change.accept(builder);
        nodes.put(node, builder.start());
    }

    private String log(String node) throws IOException {
        return Files.readString(scratch.resolve(node + ".log"));
    }

    private void expectSaved(String account) throws IOException {
        Path file = Files.writeString(scratch.resolve("accounts.csv"), "account,cash\n" + account + ",5\n");
        assertThat(cluster.output("load", "accounts", file, "--site", "c", "--timeout", 60))
                .contains("1 saved");
    }
}
