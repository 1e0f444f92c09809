package org.shortfall.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.cluster.NodeConfig;

@Timeout(120)
class StreamTest {
    private record Event(String id, String type, JsonNode data) {}

    private static final class Events implements AutoCloseable {
        private final BufferedReader lines;

        Events(HttpCluster cluster, String node, String lastId) throws Exception {
            HttpRequest.Builder request =
                    cluster.request(node, "/v1/shortfalls/stream", "read").header("Last-Event-ID", lastId);
            HttpResponse<InputStream> response =
                    cluster.http.send(request.build(), HttpResponse.BodyHandlers.ofInputStream());
            assertThat(response.headers().firstValue("content-type")).contains("text/event-stream");
            lines = new BufferedReader(new InputStreamReader(response.body(), StandardCharsets.UTF_8));
        }

        Event next() throws IOException {
            Map<String, String> fields = new HashMap<>();
            for (String line = lines.readLine(); !line.isEmpty(); line = lines.readLine()) {
                fields.put(line.substring(0, line.indexOf(':')), line.substring(line.indexOf(':') + 2));
            }
            return new Event(fields.get("id"), fields.get("event"), Json.MAPPER.readTree(fields.get("data")));
        }

        Event nextNews() throws IOException {
            Event event = next();
            return event.type.equals("heartbeat") ? nextNews() : event;
        }

        @Override
        public void close() throws IOException {
            lines.close();
        }
    }

    @Test
    void aStreamResumesAtOtherSitesInMidEpochWithNothingMissedOrRepeated(@TempDir Path folder) throws Exception {
        try (HttpCluster cluster = new HttpCluster(folder, 2, false)) {
            openAccounts(cluster, 20);
            String lastId;
            try (Events events = new Events(cluster, "a1", "")) {
                assertThat(events.nextNews().type).isEqualTo("list");
                assertThat(events.nextNews().data.get("accounts")).isEmpty();
                Event beat = events.next();
                assertThat(beat.type).isEqualTo("heartbeat");
                assertThat(beat.data.get("stale").booleanValue())
                        .as("there is no feed")
                        .isTrue();
                lastId = beat.id;
            }
            mark(cluster, 10);
            List<String> entered = new ArrayList<>();
            while (entered.size() < 20) {
                try (Events events = new Events(cluster, "abc".charAt(entered.size() % 3) + "1", lastId)) {
                    for (int i = 0; i < 2; i++) {
                        Event event = events.nextNews();
                        assertThat(event.type).isEqualTo("enter");
                        entered.add(event.data.get("account").asText());
                        lastId = event.id;
                    }
                }
            }
            assertThat(entered).doesNotHaveDuplicates();
            try (Events events = new Events(cluster, "b2", lastId)) {
                mark(cluster, 100);
                assertThat(events.nextNews().type).isEqualTo("leave");
                cluster.tokens.remove("read");
                Event last = events.nextNews();
                while (last.type.equals("leave")) {
                    last = events.nextNews();
                }
                assertThat(last.data.get("error").asText()).contains("revoked");
                assertThat(events.lines.readLine()).isNull();
            }
            cluster.get("a1", "/v1/shortfalls/stream?last_event_id=x").isError(400, "malformed");
        }
    }

    @Test
    void aSubscriberThatStopsReadingIsCutOff(@TempDir Path folder) throws Exception {
        try (HttpCluster cluster = new HttpCluster(folder, 1, false);
                Socket socket = new Socket()) {
            openAccounts(cluster, 10_000);
            NodeConfig node = cluster.folder.config().node("a1");
            socket.setReceiveBufferSize(4_096);
            socket.connect(new InetSocketAddress(node.host(), node.httpPort()));
            String request = "GET /v1/shortfalls/stream HTTP/1.1\r\nAuthorization: Bearer read\r\n\r\n";
            socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
            int[] swings = {0};
            HttpCluster.await(() -> {
                mark(cluster, swings[0]++ % 2 == 0 ? 10 : 100);
                Thread.sleep(200);
                return cluster.get("a1", "/metrics").text().contains("subscribers_cut_off_total 1");
            });
            cluster.get("a1", "/v1/accounts/A1").ok();
        }
    }

    private static void openAccounts(HttpCluster cluster, int count) throws Exception {
        cluster.post("a1", "/v1/instruments", "[{'instrument':'ACME','kind':'stock','price':'100'}]")
                .ok();
        cluster.post("a1", "/v1/accounts", rows(count, "{'account':'A%d'}")).ok();
        cluster.post("a1", "/v1/positions", rows(count, "{'account':'A%d','instrument':'ACME','quantity':1}"))
                .ok();
        cluster.post(
                        "a1",
                        "/v1/cash",
                        rows(count, "{'account':'A%1$d','source':'loans','sequence':%1$d,'amount':'-50'}"))
                .ok();
    }

    private static void mark(HttpCluster cluster, int price) throws Exception {
        cluster.post("a1", "/v1/marks", "[{'instrument':'ACME','price':'" + price + "'}]")
                .ok();
    }

    private static String rows(int count, String pattern) {
        return IntStream.range(0, count).mapToObj(pattern::formatted).collect(Collectors.joining(",", "[", "]"));
    }
}
