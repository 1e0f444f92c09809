package org.shortfall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.testing.Waits;

/** A cluster of real processes grows from one shard to two, while fills come and its nodes are killed. */
@Timeout(240)
@Tag("network")
class ReshardIT {
    private static final int ACCOUNTS = 20;
    /** More than a shard keeps in memory, so that the first can be busted only by the fill index. */
    private static final int OLD_FILLS = 280_000;

    private final HttpClient http = HttpClient.newHttpClient();
    private final Map<String, Long> positionsSeen = new HashMap<>();
    private volatile boolean trading = true;
    private ClusterFolder before;

    @Test
    void noFillIsLostOrDoubledAndAllThatWasGivenOutStillHolds(@TempDir Path scratch) throws Exception {
        try (UpCluster cluster = new UpCluster(scratch, 1)) {
            cluster.up();
            before = ClusterFolder.open(cluster.path);
            cluster.load("instruments", "instrument,kind,price,feed\nACME,stock,10,manual");
            cluster.load("accounts", rows("account,cash", ACCOUNTS, i -> "A" + i + ",0"));
            String oldFills = rows(
                    "source,sequence,account,instrument,quantity,price,time",
                    OLD_FILLS,
                    i -> "old,%d,A%d,ACME,1,9,2027-01-04T15:00:00Z".formatted(i, i % ACCOUNTS));
            cluster.load("fills", oldFills);
            JsonNode old = call("a1", "/v1/accounts/A0", null);
            String cursor = streamUntilLists("", 1).getLast();
            cluster.kill("c1");
            assertThat(cluster.run("reshard", "--shards", 2).err()).contains("every node must be serving");
            cluster.up();
            // As a node sees them that has yet to be given the new file.
            for (String path : List.of(
                    "/v1/accounts/A0?after=" + old.get("token").asText() + "-5",
                    "/v1/shortfalls/stream?last_event_id=" + cursor + "-5")) {
                assertThat(http.send(request("a1", path).build(), HttpResponse.BodyHandlers.ofString())
                                .statusCode())
                        .isEqualTo(503);
            }
            CompletableFuture<Integer> rounds = CompletableFuture.supplyAsync(this::trade);

            Path handedOut = scratch.resolve("b2 as it was handed out");
            assertThat(cluster.reshard(2)).contains("Start a2, b2, c2");
            assertThat(new ProcessBuilder("cp", "-r", cluster.data("b2").toString(), handedOut.toString())
                            .start()
                            .waitFor())
                    .isZero();
            // Only the files that the parent wrote for its child now have the moved accounts for good.
            Waits.await("the fork", () -> keepsForkFiles(cluster, "a1"));
            for (String site : UpCluster.SITES) {
                cluster.kill(site + 1);
            }
            cluster.up();
            trading = false;
            int live = rounds.get();

            ClusterFolder after = ClusterFolder.open(cluster.path);
            int moved = IntStream.range(0, ACCOUNTS)
                    .filter(i -> after.config().shardOf("A" + i) == 2)
                    .findFirst()
                    .orElseThrow();
            // Each fill made 1 and holds 10, of which a quarter is required.
            int each = OLD_FILLS / ACCOUNTS + live;
            List<String> expected = IntStream.range(0, ACCOUNTS)
                    .mapToObj(i -> String.format(
                            Locale.ROOT, "A%d,%d.00,%.2f,%.2f,%.2f", i, each, 2.5 * each, -1.5 * each, 1.5 * each))
                    .toList();
            assertThat(cluster.exported("c")).containsExactlyInAnyOrderElementsOf(expected);
            cluster.awaitFiles("b1", "b2");
            assertThat(Stream.of("b1", "b2")
                            .flatMap(node -> UpCluster.money(Shell.output("recompute", cluster.data(node))).stream()))
                    .containsExactlyInAnyOrderElementsOf(expected);

            JsonNode withOldToken = call(
                    "c2",
                    "/v1/accounts/A" + moved + "?after=" + old.get("token").asText(),
                    null);
            assertThat(withOldToken.get("shard").asInt()).isEqualTo(2);
            assertThat(withOldToken.get("position").asLong())
                    .isGreaterThan(old.get("position").asLong());
            JsonNode then = cluster.json("get", "A" + moved, "--at", old.get("position"));
            assertThat(then.get("equity").asText()).isEqualTo(OLD_FILLS / ACCOUNTS + ".00");
            String thenTime = old.get("time").asText();
            assertThat(cluster.json("get", "A" + moved, "--at", thenTime).get("equity"))
                    .isEqualTo(then.get("equity"));
            assertThat(cluster.output("export", "--at", thenTime).lines())
                    .as("each account once")
                    .hasSize(1 + ACCOUNTS);
            assertThat(cluster.json("why", "A" + moved, "--from", thenTime)
                            .at("/instruments/0/equity")
                            .asText())
                    .as("across the fork")
                    .isEqualTo(live + ".00");
            assertThat(cluster.json("activity", "A" + moved, "--from", thenTime).get("items"))
                    .hasSize(live);
            // Every account is alike, and paid 9 a share.
            assertThat(cluster.json("stress", "--move", "-0.2").findValuesAsText("equity"))
                    .filteredOn((-each + ".00")::equals)
                    .hasSize(ACCOUNTS);
            assertThat(cluster.json("exposure", "ACME").at("/net/quantity").asInt())
                    .isEqualTo(each * ACCOUNTS);
            assertThat(cluster.json("shortfalls", "--within", "0.05").get("accounts"))
                    .hasSize(ACCOUNTS);
            assertThat(streamUntilLists(cursor, 2))
                    .filteredOn(line -> line.startsWith("data:") && line.contains("\"accounts\""))
                    .flatMap(ReshardIT::accountsIn)
                    .hasSize(ACCOUNTS)
                    .doesNotHaveDuplicates();

            assertThat(cluster.load("fills", oldFills.lines().limit(101).collect(Collectors.joining("\n"))))
                    .contains("0 saved, 100 duplicate, 0 conflict");
            cluster.load(
                    "busts",
                    "source,sequence,fill_source,fill_sequence,account,instrument,quantity,price,fill_time\ndesk,1,old,%d,A%<d,ACME,1,9,2027-01-04T15:00:00Z"
                            .formatted(moved));
            cluster.load("splits", "source,sequence,instrument,new_shares,old_shares\nactions,1,ACME,2,1");
            cluster.load("prices", "instrument,price\nACME,6");
            assertThat(cluster.json("get", "A" + moved).get("equity").asText()).isEqualTo(3 * (each - 1) + ".00");
            for (String site : UpCluster.SITES) {
                Waits.await("the parent to drop its copy", () -> !keepsForkFiles(cluster, site + 1));
            }

            cluster.kill("b2");
            Files.move(cluster.data("b2"), scratch.resolve("b2 as it was lost"));
            Files.move(handedOut, cluster.data("b2"));
            cluster.up();
            assertThat(call("b2", "/v1/accounts/A" + moved, null).get("equity").asText())
                    .isEqualTo(3 * (each - 1) + ".00");
        }
    }

    private static boolean keepsForkFiles(UpCluster cluster, String node) throws IOException {
        Path folder = cluster.data(node).resolve("fork");
        try (Stream<Path> files = Files.exists(folder) ? Files.list(folder) : Stream.empty()) {
            return files.anyMatch(file -> file.toString().endsWith("-received"));
        }
    }

    /** Sends a fill for every account, again and again, and reads one back. Returns how many times. */
    private int trade() {
        try {
            int round = 0;
            for (; trading; round++) {
                int first = round * ACCOUNTS;
                String node = UpCluster.SITES.get(round % 3) + 1;
                JsonNode reply = call(
                        node,
                        "/v1/fills",
                        IntStream.range(0, ACCOUNTS)
                                .mapToObj(i ->
                                        "{'source':'live','sequence':%d,'account':'A%d','instrument':'ACME','quantity':1,'price':'9','time':'%s'}"
                                                .formatted(first + i, i, Instant.now()))
                                .collect(Collectors.joining(",", "[", "]")));
                assertThat(reply.findValuesAsText("status")).isSubsetOf("saved", "duplicate");
                String account = "A" + round % ACCOUNTS;
                JsonNode answer = call(
                        node,
                        "/v1/accounts/" + account + "?after="
                                + reply.get("token").asText(),
                        null);
                assertThat(answer.get("equity").asText()).isEqualTo(OLD_FILLS / ACCOUNTS + round + 1 + ".00");
                assertThat(answer.get("position").asLong()).isGreaterThan(positionsSeen.getOrDefault(account, 0L));
                positionsSeen.put(account, answer.get("position").asLong());
            }
            return round;
        } catch (Exception e) {
            throw new AssertionError(e);
        }
    }

    /** Tries again while the outcome is unknown. Any other failure is one. */
    private JsonNode call(String node, String path, String body) throws Exception {
        HttpRequest.Builder request = request(node, path).timeout(Duration.ofSeconds(20));
        if (body != null) {
            request.POST(HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')));
        }
        HttpResponse<String> response = Waits.await(
                path,
                () -> {
                    try {
                        return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
                    } catch (IOException _) {
                        return null;
                    }
                },
                found -> found != null && found.statusCode() != 503);
        assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
        return new ObjectMapper().readTree(response.body());
    }

    /** The stream's lines up to the end of so many lists, and then the last id. */
    private List<String> streamUntilLists(String cursor, int lists) throws Exception {
        List<String> seen = new ArrayList<>();
        String path = "/v1/shortfalls/stream" + (cursor.isEmpty() ? "" : "?last_event_id=" + cursor);
        try (Stream<String> lines = http.send(request("b1", path).build(), HttpResponse.BodyHandlers.ofLines())
                .body()) {
            lines.takeWhile(line -> !line.isEmpty()
                            || seen.stream().filter("event: list"::equals).count() < lists)
                    .forEach(seen::add);
        }
        seen.add(seen.reversed().stream()
                .filter(line -> line.startsWith("id:"))
                .findFirst()
                .orElseThrow()
                .substring(3)
                .strip());
        return seen;
    }

    private static List<String> accountsIn(String data) throws IOException {
        return new ObjectMapper()
                .readTree(data.substring("data:".length()))
                .get("accounts")
                .findValuesAsText("account");
    }

    private HttpRequest.Builder request(String node, String path) {
        ClusterFolder folder = ClusterFolder.open(before.path());
        return HttpRequest.newBuilder(
                        URI.create(folder.config().url(folder.config().node(node)) + path))
                .header("Authorization", "Bearer " + before.adminToken());
    }

    private static String rows(String header, int count, IntFunction<String> row) {
        return IntStream.range(0, count).mapToObj(row).collect(Collectors.joining("\n", header + "\n", ""));
    }
}
