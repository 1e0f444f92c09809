package org.shortfall.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.testing.Waits;

@Timeout(120)
@Tag("network")
class StreamTest {
    @Test
    void aStreamResumesAtOtherSitesInMidEpochWithNothingMissedOrRepeated(@TempDir Path folder) throws Exception {
        try (HttpCluster cluster = new HttpCluster(folder, 2, false)) {
            openAccounts(cluster, 20);
            String lastId;
            try (Events events = new Events(cluster, "a1", "")) {
                assertThat(events.nextNews().type()).isEqualTo("list");
                assertThat(events.nextNews().data().get("accounts")).isEmpty();
                Events.Event beat = events.next();
                assertThat(beat.type()).isEqualTo("heartbeat");
                assertThat(beat.data().get("stale").booleanValue())
                        .as("there is no feed")
                        .isTrue();
                lastId = beat.id();
            }
            mark(cluster, 10);
            List<String> entered = new ArrayList<>();
            while (entered.size() < 20) {
                try (Events events = new Events(cluster, "abc".charAt(entered.size() % 3) + "1", lastId)) {
                    for (int i = 0; i < 2; i++) {
                        Events.Event event = events.nextNews();
                        assertThat(event.type()).isEqualTo("enter");
                        entered.add(event.data().get("account").asText());
                        lastId = event.id();
                    }
                }
            }
            assertThat(entered).doesNotHaveDuplicates();
            try (Events events = new Events(cluster, "b2", lastId)) {
                mark(cluster, 100);
                assertThat(events.nextNews().type()).isEqualTo("leave");
                cluster.tokens.remove("read");
                Events.Event last = events.nextNews();
                while (last.type().equals("leave")) {
                    last = events.nextNews();
                }
                assertThat(last.data().get("error").asText()).contains("revoked");
                assertThat(events.lines.readLine()).isNull();
            }
            cluster.get("a1", "/v1/shortfalls/stream?last_event_id=x").isError(400, "malformed");
        }
    }

    @Test
    @ExpectedToFail(
            value = "A node can't take back an event that is on its way when it answers a read",
            withExceptions = AssertionError.class)
    void anEventIsNoOlderThanAReadThatHasOvertakenIt(@TempDir Path folder) throws Exception {
        try (HttpCluster cluster = new HttpCluster(folder, 1, false)) {
            openAccounts(cluster, 1);
            try (Events events = new Events(cluster, "a1", "")) {
                events.nextNews();
                mark(cluster, 10);
                // Wait until the event has been sent, and leave it on its way to the caller.
                events.lines.mark(1 << 22);
                assertThat(events.nextNews().type()).isEqualTo("enter");
                events.lines.reset();
                mark(cluster, 100);

                JsonNode read = cluster.get("a1", "/v1/accounts/A0").ok();
                JsonNode event = events.nextNews().data();

                assertThat(event.get("position").asLong())
                        .isGreaterThanOrEqualTo(read.get("position").asLong());
            }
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
            Waits.await(() -> {
                mark(cluster, swings[0]++ % 2 == 0 ? 10 : 100);
                Thread.sleep(200);
                return cluster.get("a1", "/metrics").text().contains("subscribers_cut_off_total 1");
            });
            cluster.get("a1", "/v1/accounts/A1").ok();
        }
    }

    @Test
    void aSlowSubscriberGetsAListThatTakesLongAndAFastOneIsNotHeldUp(@TempDir Path folder) throws Exception {
        try (HttpCluster cluster = new HttpCluster(folder, 1, false)) {
            int accounts = 30_000;
            openAccounts(cluster, accounts);
            mark(cluster, 10);
            try (Events slow = new Events(cluster, "a1", "");
                    Events fast = new Events(cluster, "a1", "")) {
                assertThat(fast.nextNews().data().get("accounts")).hasSize(accounts);
                cluster.post("a1", "/v1/cash", "[{'account':'A7','source':'gift','sequence':0,'amount':'500'}]")
                        .ok();
                assertThat(fast.nextNews().type()).isEqualTo("leave");
                for (long start = System.nanoTime(); HttpReply.msSince(start) < EventSubscriber.MAX_LAG_MS + 1000; ) {
                    assertThat(fast.next().type()).isEqualTo("heartbeat");
                }
                JsonNode listed = slow.nextNews().data().get("accounts");
                assertThat(listed).hasSize(accounts);
                assertThat(slow.nextNews().data().get("account").asText()).isEqualTo("A7");
            }
            assertThat(cluster.get("a1", "/metrics").text()).doesNotContain("subscribers_cut_off_total 1");
        }
    }

    /** An account that holds only cash has no price whose age would show it. */
    @Test
    void aReplayedEventIsAsOldAsItsEpoch(@TempDir Path folder) throws Exception {
        try (HttpCluster cluster = new HttpCluster(folder, 1, false)) {
            cluster.save("/v1/accounts", "[{'account':'A','complete':true}]");
            String cash = "[{'account':'A','source':'bank','sequence':%d,'amount':'%d'}]";
            String cursor;
            try (Events events = new Events(cluster, "a1", "")) {
                cursor = events.nextNews().id();
                cluster.save("/v1/cash", cash.formatted(1, -5));
                assertThat(events.nextNews().type()).isEqualTo("enter");
            }
            cluster.save("/v1/cash", cash.formatted(2, 5));
            Thread.sleep(1000);

            try (Events events = new Events(cluster, "b1", cursor)) {
                JsonNode replayed = events.nextNews().data();

                assertThat(replayed.get("shortfall").asText()).isEqualTo("5.00");
                assertThat(replayed.get("price_age_ms").asInt()).isGreaterThanOrEqualTo(1000);
                assertThat(replayed.get("stale").asBoolean()).isTrue();
            }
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
