package org.shortfall.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.client.Seen;
import org.shortfall.model.Answer;
import org.shortfall.model.Margin;
import org.shortfall.model.Tag;
import org.shortfall.model.Token;
import org.shortfall.testing.Waits;

/** Every reply to a read has a token that covers it, and says so if a shard is behind. */
@org.junit.jupiter.api.Tag("network")
class EnvelopeTest {

    private static final String STOCK =
            "{'instrument':'%s','kind':'stock','price':'100','feed':'%s','good_until':'2099-01-01T00:00:00Z'}";

    /** A stream has its own order, and the others read no replicated state. */
    private static final Set<String> NO_ENVELOPE =
            Set.of("/v1/shortfalls/stream", "/v1/answers/stream", "/v1/status", "/v1/nodes", "/metrics");

    /** Where a reply has its tags, unless it is an answer or has a list of them. */
    private static final Map<String, List<String>> TAGS = Map.of(
            "/v1/accounts/{account}/activity",
            List.of("/from", "/to"),
            "/v1/accounts/{account}/why",
            List.of("/from", "/to"),
            "/v1/accounts/{account}/what-if",
            List.of("/actual"),
            "/v1/instruments",
            List.of("/tag"));

    private int lastNumber;

    @Test
    void everyReadHasATokenThatCoversItAndIsMarkedOnceItsShardIsOutOfTouch(@TempDir Path path) throws Exception {
        try (HttpCluster cluster = new HttpCluster(path, 1, false)) {
            cluster.save("/v1/instruments", "[" + STOCK.formatted("ELM", "manual") + "]");
            String old = cluster.save("/v1/accounts", "[{'account':'A','cash':'100'}]")
                    .get("token")
                    .asText();
            long saved = position(cluster.save("/v1/fills", fills("A", "ELM", 1, "100", 1)), 1);
            cluster.read("/v1/export");
            List<HttpRoute> reads = cluster.gateways.get("a1").routes().stream()
                    .filter(route -> route.parameters().contains("stale") && !NO_ENVELOPE.contains(route.path()))
                    .toList();
            assertThat(reads).hasSizeGreaterThanOrEqualTo(16);

            for (HttpRoute route : reads) {
                for (String at : route.parameters().contains("at") ? List.of("", "&at=" + saved) : List.of("")) {
                    assertThat(position(ask(cluster, route, "after=" + old + at), 1))
                            .as(route.path() + at)
                            .isGreaterThanOrEqualTo(saved);
                }
            }

            cluster.stopNode("b1");
            cluster.stopNode("c1");
            Waits.await(() -> cluster.get("a1", "/readyz").status() == 503);
            for (String query : List.of("stale=ok", "after=" + old)) {
                for (HttpRoute route : reads) {
                    JsonNode reply = ask(cluster, route, query);
                    assertThat(reply.path("stale").asBoolean()).as(route.path()).isTrue();
                    assertThat(reply.get("reasons").findValuesAsText("reason"))
                            .as(route.path())
                            .contains("out_of_touch");
                    assertThat(reply.get("partial_shards")).as(route.path()).hasToString("[1]");
                    for (String tag : TAGS.getOrDefault(route.path(), List.of(reply.has("tags") ? "/tags/0" : ""))) {
                        assertThat(reply.at(tag).has("position")
                                        && reply.at(tag).has("epoch"))
                                .as(route.path() + tag)
                                .isTrue();
                    }
                }
                for (String at : List.of("now", Long.toString(saved))) {
                    assertThat(cluster.read("/v1/export?at=" + at + "&" + query)
                                    .at("/accounts/0/reasons")
                                    .findValuesAsText("reason"))
                            .contains("past", "out_of_touch");
                }
                cluster.get("a1", "/v1/accounts/A?at=" + Instant.now() + "&" + query)
                        .isError(503, "leader");
                cluster.get("a1", "/v1/accounts/NEW?" + query).isError(503, "out of touch");
                cluster.get("a1", "/v1/accounts/NEW/detail?" + query).isError(503, "out of touch");
                cluster.get("a1", "/v1/instruments/NEW/exposure?" + query).isError(503, "out of touch");
                for (String question : List.of("stress", "accounts/A/what-if")) {
                    cluster.post("a1", "/v1/" + question + "?" + query, "{'prices':[{'instrument':'NEW','price':'1'}]}")
                            .isError(503, "out of touch");
                }
            }
        }
    }

    @Test
    void doubtsAreAddedUpBeforeTheLimitAndSayWhichShardTheyLack(@TempDir Path path) throws Exception {
        try (HttpCluster cluster = new HttpCluster(path, 2, false)) {
            String big = cluster.nameIn(1, "A");
            String small = cluster.nameIn(2, "A");
            cluster.save(
                    "/v1/instruments",
                    "[%s,%s]".formatted(STOCK.formatted("ELM", "manual"), STOCK.formatted("OAK", "manual")));
            cluster.save("/v1/accounts", "[{'account':'%s'},{'account':'%s'}]".formatted(big, small));
            cluster.save("/v1/fills", fills(big, "ELM", 10_000, "100", 1));
            cluster.save("/v1/fills", fills(small, "ELM", 10, "100", 1));
            String old = cluster.save("/v1/fills", fills(small, "OAK", -10, "1000", 5))
                    .get("token")
                    .asText();
            cluster.save("/v1/marks", "[{'instrument':'ELM','price':'200','good_until':'2099-01-01T00:00:00Z'}]");

            JsonNode whole = cluster.read("/v1/doubts?limit=2");
            assertThat(whole.get("tags")).hasSize(2);
            assertThat(cluster.read("/v1/accounts/" + big + "/activity?from=0").has("tags"))
                    .isFalse();
            assertThat(whole.get("doubts")).hasSize(2);
            assertThat(whole.at("/doubts/0/at_stake").asText()).isEqualTo("1001000.00");
            assertThat(whole.at("/doubts/0/holder_count").asInt()).isEqualTo(2);
            assertThat(whole.get("total").asInt()).isEqualTo(6);

            // The old position of a shard that an input does not go to is brought up to date, or else marked.
            long latest = position(cluster.save("/v1/fills", fills(small, "OAK", 1, "100", 1)), 2);
            assertThat(Token.parse(cluster.save("/v1/fills?after=" + old, fills(big, "OAK", 1, "100", 1))
                            .get("token")
                            .asText()))
                    .matches(token -> token.isUnconfirmed(2) || token.position(2) >= latest);
            Waits.await(() ->
                    position(cluster.save("/v1/fills?after=" + old, fills(big, "OAK", 1, "100", 1)), 2) >= latest);

            cluster.stopNode("b2");
            cluster.stopNode("c2");
            Waits.await(() -> cluster.get("a2", "/readyz").status() == 503);
            assertThat(cluster.read("/v1/doubts?limit=1&stale=ok").get("partial_shards"))
                    .contains(Json.MAPPER.valueToTree(2));
            JsonNode ack = cluster.save("/v1/fills?after=" + old, fills(big, "OAK", 1, "100", 1));
            assertThat(position(ack, 2)).isEqualTo(Token.parse(old).position(2));
            // Only the shard's leader could say what others had saved there before that call.
            String both = "?after=" + ack.get("token").asText() + "&after=" + old;
            cluster.get("a1", "/v1/accounts/" + small + "?after=" + old).ok();
            assertThat(cluster.get("a1", "/v1/accounts/" + small + both).status())
                    .isEqualTo(503);
            cluster.read("/v1/accounts/" + big + both);
            Token alone = Token.parse(cluster.save("/v1/fills", fills(big, "OAK", 1, "100", 1))
                    .get("token")
                    .asText());
            assertThat(alone.merge(Token.parse(old)).isUnconfirmed(2)).isTrue();
            assertThat(cluster.read("/v1/accounts/" + small + "?stale=ok&after=" + alone)
                            .get("stale")
                            .asBoolean())
                    .isTrue();
            String staleOk = "?stale=ok&after=" + alone + "&after=";
            for (String question : List.of("/v1/accounts/" + small, "/v1/export")) {
                JsonNode reply = cluster.read(question + staleOk + old);
                assertThat(reply.get("stale").asBoolean()).isTrue();
                assertThat(Token.parse(reply.get("token").asText()).isUnconfirmed(2))
                        .isTrue();
            }
            assertThat(cluster.get("a1", "/v1/accounts/" + small + staleOk + alone.including(2, 900_000))
                            .status())
                    .isEqualTo(503);

            cluster.stopNode("a2");
            for (String list : List.of("actions", "suspense", "doubts", "shortfalls", "accounts")) {
                assertThat(cluster.read("/v1/" + list + "?stale=ok")
                                .get("reasons")
                                .findValuesAsText("reason"))
                        .as(list)
                        .contains("shard_silent");
            }
        }
    }

    @Test
    void pagesGoOnWhileEitherListHasMoreAndAListIsAgedOnlyByFeedsThatAreUsed(@TempDir Path path) throws Exception {
        try (HttpCluster cluster = new HttpCluster(path, 1, false)) {
            cluster.save(
                    "/v1/instruments",
                    "[%s,{'instrument':'YEN','kind':'fx','price':'0.01','feed':'tokyo'}]"
                            .formatted(STOCK.formatted("FIR", "oslo")));
            cluster.save(
                    "/v1/accounts",
                    "[{'account':'A','cash':'900'},{'account':'B','cash':'900'},{'account':'C','cash':'900'}]");
            for (String account : List.of("A", "B", "C")) {
                cluster.save("/v1/fills", fills(account, "UNDEFINED", 1, "1", 1));
            }
            assertThat(cluster.read("/v1/shortfalls?limit=2")
                            .path("next_offset")
                            .asInt())
                    .isEqualTo(2);
            assertThat(cluster.read("/v1/shortfalls?limit=2&offset=2").has("next_offset"))
                    .isFalse();

            assertLateFeeds(cluster);
            cluster.save("/v1/accounts", "[{'account':'RICH','cash':'900'}]");
            cluster.save("/v1/fills", fills("RICH", "FIR", 1, "100", 1));
            assertLateFeeds(cluster, "oslo");
            cluster.save("/v1/cash", "[{'source':'bank','sequence':1,'account':'RICH','amount':'5','currency':'YEN'}]");
            assertLateFeeds(cluster, "oslo", "tokyo");
            cluster.save("/v1/fills", fills("RICH", "FIR", -1, "100", 1));
            assertLateFeeds(cluster, "tokyo");
        }
    }

    @Test
    void anAgeCountsTheTimeThatItsReplyTookToEncode() throws Exception {
        Answer fresh =
                new Answer("A", new Margin(BigDecimal.ONE, BigDecimal.ONE, false, false), new Tag(1, 1, 1), 5, false);
        long startNs = System.nanoTime();
        HttpReply reply = HttpReply.of(new Seen<>(fresh, Token.empty("c", 1)), answer -> {
            new CompletableFuture<Boolean>()
                    .completeOnTimeout(true, 300, TimeUnit.MILLISECONDS)
                    .join();
            return JsonViews.answer(answer);
        });

        JsonNode json = Json.MAPPER.readTree(((HttpReply.Whole) reply).body().get());

        assertThat(json.get("stale").asBoolean()).isTrue();
        assertThat(json.get("price_age_ms").asLong()).isGreaterThan(300).isLessThan(10 * HttpReply.msSince(startNs));
    }

    private static void assertLateFeeds(HttpCluster cluster, String... feeds) throws Exception {
        for (String list : List.of("shortfalls", "shortfalls?within=0.05", "export")) {
            Waits.await(() -> lateFeeds(cluster.read("/v1/" + list)).equals(List.of(feeds)));
        }
        try (Events events = new Events(cluster, "a1", "")) {
            Waits.await(() -> {
                Events.Event event = events.next();
                return event.type().equals("heartbeat")
                        && lateFeeds(event.data()).equals(List.of(feeds))
                        && event.data().get("stale").asBoolean() == (feeds.length > 0);
            });
        }
    }

    private static List<String> lateFeeds(JsonNode reply) {
        return reply.get("reasons")
                .valueStream()
                .filter(reason -> reason.get("reason").asText().equals("late_feed"))
                .map(reason -> reason.get("feed").asText())
                .sorted()
                .toList();
    }

    private static JsonNode ask(HttpCluster cluster, HttpRoute route, String query) throws Exception {
        String path = route.path().replace("{account}", "A").replace("{instrument}", "ELM") + "?" + query
                + (route.parameters().contains("from") ? "&from=0" : "");
        return HttpCluster.patiently(() ->
                        route.method().name().equals("GET") ? cluster.get("a1", path) : cluster.post("a1", path, "{}"))
                .ok();
    }

    private String fills(String account, String instrument, int quantity, String price, int count) {
        return Stream.generate(
                        () -> "{'source':'s','sequence':%d,'account':'%s','instrument':'%s','quantity':%d,'price':'%s'}"
                                .formatted(++lastNumber, account, instrument, quantity, price))
                .limit(count)
                .collect(Collectors.joining(",", "[", "]"));
    }

    private static long position(JsonNode reply, int shard) {
        return Token.parse(reply.get("token").asText()).position(shard);
    }
}
