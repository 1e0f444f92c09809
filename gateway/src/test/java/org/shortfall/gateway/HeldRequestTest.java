package org.shortfall.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.testing.Waits;

/** A proxy has opened a connection, and holds back a request whose caller has given up. */
@Timeout(120)
@Tag("network")
@Tag("realtime")
class HeldRequestTest {
    private static final long HELD_MS = 2_000;

    @TempDir
    static Path folder;

    private static HttpCluster cluster;

    @BeforeAll
    static void start() throws Exception {
        cluster = new HttpCluster(folder.resolve("cluster"), 1, false);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void itDoesNotUndoALaterChange() throws Exception {
        try (Socket held = connect()) {
            String change = changeNow("ELM");
            changeLater("ELM");

            assertThat(post(held, "instruments", change)).isEqualTo(422);
        }
        assertThat(cluster.read("/v1/instruments").toString()).contains("0.57");
    }

    /** After a stall it starts again with new connections, since a resend would not have waited. */
    @Test
    void aConnectionThatWasOnlyOpenedEarlyChangesAnythingElse() throws Exception {
        cluster.save("/v1/instruments", "[{'instrument':'ASH','kind':'stock','price':'10','feed':'manual'}]");
        AtomicInteger tries = new AtomicInteger();
        Waits.await(() -> {
            try (Socket terms = connect();
                    Socket undated = connect();
                    Socket pooled = connect()) {
                post(pooled, "instruments", "[{'instrument':'BOX','kind':'stock','price':'10','feed':'manual'}]");
                changeLater("OAK" + tries.incrementAndGet());

                List<HttpCluster.Result> results = List.of(
                        postOnce(terms, "instruments", changeNow("ASH")),
                        postOnce(undated, "marks", "[{'instrument':'ASH','price':'11'}]"),
                        postOnce(pooled, "marks", "[{'instrument':'BOX','price':'11'}]"));

                assertThat(results).allMatch(result -> result.status() == 200 || result.isOfStall());
                return results.stream().noneMatch(HttpCluster.Result::isOfStall);
            }
        });
    }

    @Test
    void norOnAConnectionFromAPool() throws Exception {
        try (Socket held = connect()) {
            post(held, "instruments", "[{'instrument':'YEW','kind':'stock','price':'10'}]");
            String change = changeNow("FIR");
            changeLater("FIR");

            assertThat(post(held, "instruments", change)).isEqualTo(422);
            assertThat(cluster.post("a1", "/v1/instruments", "[{'instrument':'FIR','long_rate':'0.3'}]")
                            .toString())
                    .contains("stated_at");
        }
    }

    private static String changeNow(String stock) {
        return HttpCluster.statedNow("/v1/instruments", "[{'instrument':'" + stock + "','long_rate':'0.3'}]");
    }

    private static void changeLater(String stock) throws Exception {
        Thread.sleep(HELD_MS);
        cluster.save(
                "/v1/instruments", "[{'instrument':'" + stock + "','kind':'stock','price':'10','long_rate':'0.57'}]");
    }

    private static Socket connect() throws IOException {
        URI node = cluster.request("a1", "/", "").build().uri();
        return new Socket(node.getHost(), node.getPort());
    }

    /** Returns the status, once the node takes the request. Single quotes in the body stand for double ones. */
    private static int post(Socket socket, String path, String body) throws IOException {
        HttpCluster.Result result;
        do {
            result = postOnce(socket, path, body);
        } while (result.isOfStall());
        return result.status();
    }

    private static HttpCluster.Result postOnce(Socket socket, String path, String body) throws IOException {
        socket.getOutputStream()
                .write(("POST /v1/" + path
                                + " HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer admin\r\nContent-Length: "
                                + body.length() + "\r\n\r\n" + body.replace('\'', '"'))
                        .getBytes(UTF_8));
        StringBuilder head = new StringBuilder();
        DataInputStream in = new DataInputStream(socket.getInputStream());
        while (head.indexOf("\r\n\r\n") < 0) {
            head.append((char) in.readUnsignedByte());
        }
        Matcher fields =
                Pattern.compile("(?is)HTTP/1.1 (\\d+).*content-length: (\\d+)").matcher(head);
        assertThat(fields.find()).as("%s", head).isTrue();
        return new HttpCluster.Result(
                Integer.parseInt(fields.group(1)), new String(in.readNBytes(Integer.parseInt(fields.group(2))), UTF_8));
    }
}
