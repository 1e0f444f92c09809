package org.shortfall.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.swagger.v3.parser.OpenAPIV3Parser;
import io.swagger.v3.parser.core.models.SwaggerParseResult;
import java.net.Socket;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.model.Token;
import org.shortfall.testing.Waits;

/** The calls, against two shards. Each test has accounts of its own. */
@Tag("network")
class ApiTest {
    private static HttpCluster cluster;

    @BeforeAll
    static void start(@TempDir Path folder) throws Exception {
        cluster = new HttpCluster(folder, 2, false);
        cluster.post("a1", "/v1/instruments", "[{'instrument':'ACME','kind':'stock','price':'45'}]")
                .ok();
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aFillIsSavedOnceAndShowsAtEveryNodeAfterItsToken() throws Exception {
        cluster.post("a1", "/v1/accounts", "[{'account':'a/b +é','cash':'12500'}]")
                .ok();
        String dated = fill("once", 1, "a/b +é", 500).replace("}", ",'time':'" + Instant.now() + "'}");
        JsonNode saved = cluster.post("c1", "/v1/fills", "[" + dated + "]").ok();
        JsonNode again = cluster.post("b2", "/v1/fills", "[%s,%s]".formatted(dated, fill("once", 1, "a/b +é", 7)))
                .ok();
        assertThat(saved.findValuesAsText("status")).containsExactly("saved");
        assertThat(again.findValuesAsText("status")).containsExactly("duplicate", "conflict");
        for (String node : cluster.nodes.keySet()) {
            JsonNode answer = cluster.get(
                            node,
                            "/v1/accounts/a%2Fb%20+%C3%A9?after="
                                    + saved.get("token").asText())
                    .ok();
            assertThat(answer.fieldNames())
                    .toIterable()
                    .containsExactly(
                            "account equity requirement excess shortfall shard position epoch price_age_ms stale incomplete overridden reasons time token"
                                    .split(" "));
            assertThat(answer.get("equity").textValue()).isEqualTo("12500.00");
            assertThat(answer.get("requirement").textValue()).isEqualTo("5625.00");
            assertThat(answer.get("stale").booleanValue())
                    .as("no feed vouches for ACME")
                    .isTrue();
        }
    }

    @Test
    void theReturnedTokenCoversEveryTokenGiven() throws Exception {
        Token empty = Token.parse(
                        cluster.post("a1", "/v1/fills", "[]").ok().get("token").asText())
                .confirmed(1)
                .confirmed(2);
        String after = "?after=" + empty.including(1, 900_000) + "&after=" + empty.including(2, 800_000);
        assertThat(cluster.post("a1", "/v1/fills" + after, "[]")
                        .ok()
                        .get("token")
                        .asText())
                .isEqualTo(empty.including(1, 900_000).including(2, 800_000).toString());
        assertThat(cluster.sendOnce(cluster.request("a1", "/v1/accounts/X" + after, "admin"))
                        .status())
                .isEqualTo(503);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'source':'s'}                   | sequence is missing
            {'quantty':1}                    | 'quantty' is not one of
            {'price':{}}                     | price must be a string
            7                                | expected an object
            {%s,'quantity':1e-7,'price':'1'} | more than 6 decimals
            {%s,'quantity':1,'price':'1e21'} | too large
            {%s,'quantity':1,'price':'NaN'}  | not a number
            {%s,'quantity':1e13,'price':'1'} | outside
            {%s,'quantity':1,'price':'1','time':'2027-01-01T10:00:00'} | RFC 3339
            {%s,'quantity':1,'price':'1','book':'\\ud800'}             | not valid Unicode
            """)
    void aBadRowIsNamedAndNothingIsSaved(String row, String cause) throws Exception {
        String bad = row.formatted("'source':'bad','sequence':2,'account':'NEVER','instrument':'ACME'");
        HttpCluster.Result result = cluster.post("a1", "/v1/fills", "[" + fill("bad", 1, "NEVER", 1) + "," + bad + "]");
        result.isError(400, cause);
        assertThat(result.json().get("row").intValue()).isEqualTo(2);
        cluster.get("a1", "/v1/accounts/NEVER").isError(404, "no account NEVER");
    }

    @Test
    void badRequestsNameTheirCause() throws Exception {
        cluster.post("a1", "/v1/fills", "").isError(400, "expected an array");
        cluster.post("a1", "/v1/fills", "[" + fill("bad", 1, "NEVER", 1)).isError(400, "not valid JSON");
        cluster.post("a1", "/v1/fills", "[] []").isError(400, "more after");
        cluster.post("a1", "/v1/fills", "[{'book':'a','book':'b'}]").isError(400, "Duplicate field");
        cluster.post("a1", "/v1/fills?after=x", "[" + fill("bad", 1, "NEVER", 1) + "]")
                .isError(400, "malformed");
        cluster.post("a1", "/v1/fills", " ".repeat(Exchange.MAX_BODY_BYTES + 1)).isError(413, "at most");
        cluster.get("a1", "/v1/fills").isError(405, "takes POST");
        cluster.get("a1", "/v2/fills").isError(404, "no such path");
        cluster.get("a1", "/..%2FGateway.class").isError(404, "no such path");
        cluster.get("a1", "/v1/accounts/X?afer=1").isError(400, "no parameter 'afer'");
        cluster.get("a1", "/v1/accounts/X?stale=yes").isError(400, "only be ok");
        cluster.get("a1", "/v1/shortfalls?limit=-1").isError(400, "limit");
        cluster.get("a1", "/v1/accounts/NEVER").isError(404, "no account");
    }

    @Test
    void everyCallButHealthNeedsATokenWithItsRole() throws Exception {
        for (HttpRoute route : cluster.gateways.get("a1").routes()) {
            if (route.role() == null) {
                assertThat(route.path()).isIn("/healthz", "/readyz", "/readyz/fix", "/", "/{file}");
                continue;
            }
            String path = route.path().replaceAll("[{}]", "");
            for (String token : List.of("", "wrong", "read", "fills", "prices")) {
                if (!token.equals(route.role().label())) {
                    cluster.send(cluster.request("a1", path, token)
                                    .method(route.method().name(), BodyPublishers.noBody()))
                            .isError(
                                    cluster.tokens.containsKey(token) ? 403 : 401,
                                    token.isEmpty() ? "Bearer" : "token");
                }
            }
        }
        cluster.send(cluster.request("a1", "/healthz", "")).ok();
        cluster.send(cluster.request("a1", "/v1/cash", "fills").POST(BodyPublishers.ofString("[]")))
                .ok();
    }

    @Test
    void aFeedAtOneSiteNeedsAnImageThenMovesMarksAndMakesAnswersFresh() throws Exception {
        cluster.post("a1", "/v1/instruments", "[{'instrument':'LIVE','kind':'stock','price':'10','feed':'live'}]")
                .ok();
        cluster.post("a1", "/v1/accounts", "[{'account':'FED'}]").ok();
        cluster.post("a1", "/v1/positions", "[{'account':'FED','instrument':'LIVE','quantity':10}]")
                .ok();
        String tick = "{'instrument':'LIVE','price':'%s','time':'%s'}";
        publish(1, false, "").isError(409, "send an image");
        publish(2, true, tick.formatted("11", Instant.now().plusSeconds(60))).isError(400, "in the future");
        publish(2, true, tick.formatted("12.5", Instant.now())).ok();
        long[] sequence = {2};
        Waits.await(() -> {
            publish(++sequence[0], false, "").ok();
            return !cluster.get("b1", "/v1/accounts/FED").ok().get("stale").booleanValue();
        });
        assertThat(cluster.get("b1", "/v1/accounts/FED").ok().get("equity").asText())
                .isEqualTo("125.00");
        publish(sequence[0] + 2, false, "").isError(409, "send an image");
        Waits.await(
                () -> cluster.get("b1", "/v1/accounts/FED").ok().get("stale").booleanValue());
    }

    @Test
    void aClosedSourceIsRefusedByRow() throws Exception {
        cluster.post("a1", "/v1/sources/closed/close", "").ok();
        HttpCluster.Result result = cluster.post(
                "a1", "/v1/fills", "[%s,%s]".formatted(fill("open", 1, "Z", 1), fill("closed", 1, "Z", 1)));
        result.isError(422, "row 2");
        assertThat(result.json().findValuesAsText("status")).containsExactly("saved", "refused");
    }

    @Test
    void thePastAndTheDetailOfAnAccount() throws Exception {
        cluster.post("a1", "/v1/accounts", "[{'account':'PAST','cash':'100'}]").ok();
        long before =
                cluster.get("a1", "/v1/accounts/PAST").ok().get("position").longValue();
        cluster.post("a1", "/v1/cash", "[{'source':'past','sequence':1,'account':'PAST','amount':'0.25'}]")
                .ok();
        cluster.post("a1", "/v1/fills", "[" + fill("past", 2, "PAST", 4) + "]").ok();
        JsonNode detail = cluster.get("b2", "/v1/accounts/PAST/detail").ok();
        assertThat(detail.at("/positions/0/instrument").asText()).isEqualTo("ACME");
        assertThat(detail.get("method").asText()).isEqualTo("rules");
        JsonNode past = cluster.get("c1", "/v1/accounts/PAST?at=" + before).ok();
        assertThat(past.get("equity").asText()).isEqualTo("100.00");
        assertThat(past.get("position").longValue()).isEqualTo(before);
        JsonNode why = cluster.get("c1", "/v1/accounts/PAST/why?from=" + before + "&to=" + detail.get("position"))
                .ok();
        assertThat(why.at("/cash/equity").textValue()).isEqualTo("0.25");
        assertThat(why.at("/trades/requirement").textValue()).isEqualTo("45.00");
    }

    @Test
    void aWhatIfChangesNothing() throws Exception {
        cluster.post("a1", "/v1/accounts", "[{'account':'MAYBE','cash':'1000'}]")
                .ok();
        String proposal =
                "{'prices':[{'instrument':'ACME','price':'40'}],'fills':[{'instrument':'ACME','quantity':100}],'cash':[{'amount':'-100'}]}";
        JsonNode forecast =
                cluster.post("b1", "/v1/accounts/MAYBE/what-if", proposal).ok();
        assertThat(forecast.at("/supposed/shortfall").textValue()).isEqualTo("100.00");
        assertThat(forecast.at("/actual/excess").textValue()).isEqualTo("1000.00");
        assertThat(cluster.get("b1", "/v1/accounts/MAYBE").ok().get("excess").textValue())
                .isEqualTo("1000.00");
    }

    @Test
    void aFillForAnUnknownInstrumentShowsInSuspense() throws Exception {
        cluster.post("a1", "/v1/accounts", "[{'account':'WAITS'}]").ok();
        cluster.post("a1", "/v1/fills", "[" + fill("waits", 1, "WAITS", 3).replace("ACME", "NEW") + "]")
                .ok();
        assertThat(cluster.get("c1", "/v1/accounts/WAITS")
                        .ok()
                        .get("incomplete")
                        .booleanValue())
                .isTrue();
        assertThat(cluster.get("c1", "/v1/suspense").ok().get("items")).anySatisfy(item -> {
            assertThat(item.get("waits_for").asText()).contains("NEW");
            assertThat(item.get("type").asText()).isEqualTo("fill");
            assertThat(item.at("/input/price").textValue()).isEqualTo("45");
        });
    }

    @Test
    void fillsOfBothKindsAreBustedAndCorrected() throws Exception {
        String id = "'source':'drop','trade_date':'2026-03-02','account':'AMENDED','side':'sell','exec_id':";
        String restated = "'source':'amended','fill_sequence':1,'account':'AMENDED','instrument':'ACME',"
                + "'quantity':10,'price':'45','fill_time':'2026-03-02T15:00:00Z','sequence':";
        cluster.post("a1", "/v1/accounts", "[{'account':'AMENDED'}]").ok();
        cluster.post("a1", "/v1/execution-corrections", "[{" + id + "'C','ref_exec_id':'T','quantity':2,'price':'47'}]")
                .ok();
        cluster.post("a1", "/v1/corrections", "[{" + restated + "2,'new_quantity':2,'new_price':'44'}]")
                .ok();
        assertThat(cluster.get("c1", "/v1/suspense").ok().get("items").toString())
                .contains(
                        "execution T of source drop (sell, 2026-03-02)",
                        "\"ref_exec_id\":\"T\"",
                        "\"new_price\":\"44\"");

        cluster.post("b1", "/v1/executions", "[{" + id + "'T','instrument':'ACME','quantity':9,'price':'45'}]")
                .ok();
        cluster.post("b1", "/v1/fills", "[" + fill("amended", 1, "AMENDED", 10) + "]")
                .ok();
        assertThat(cluster.get("c1", "/v1/accounts/AMENDED").ok().get("excess").textValue())
                .isEqualTo("6.00");

        cluster.post("c1", "/v1/execution-busts", "[{" + id + "'B','ref_exec_id':'C'}]")
                .ok();
        cluster.post("c1", "/v1/busts", "[{" + restated + "3}]").ok();
        assertThat(cluster.get("a1", "/v1/accounts/AMENDED").ok().get("excess").textValue())
                .isEqualTo("0.00");
    }

    @Test
    void shortfallsArePagedWorstFirstAndTheExportHasEveryone() throws Exception {
        cluster.post(
                        "a1",
                        "/v1/accounts",
                        "[{'account':'W2','cash':'-2e9'},{'account':'W3','cash':'-3e9'},{'account':'W1','cash':'-1e9'}]")
                .ok();
        JsonNode first = cluster.get("b1", "/v1/shortfalls?limit=2").ok();
        assertThat(first.get("accounts").findValuesAsText("account")).containsExactly("W3", "W2");
        JsonNode second = cluster.get("b1", "/v1/shortfalls?offset=" + first.get("next_offset"))
                .ok();
        assertThat(second.findValuesAsText("account")).startsWith("W1");
        assertThat(second.has("next_offset")).isFalse();
        assertThat(cluster.get("c2", "/v1/export").ok().findValuesAsText("account"))
                .contains("W1", "W2", "W3");
    }

    @Test
    void theCatalogueCanBeSentBackUnchanged() throws Exception {
        cluster.post(
                        "a1",
                        "/v1/instruments",
                        "[{'instrument':'P','kind':'put','price':2.5,'underlying':'ACME','strike':'40','expiry':'2030-01-18'}]")
                .ok();
        JsonNode listed = cluster.get("a1", "/v1/instruments").ok().get("instruments");
        cluster.post("a1", "/v1/instruments", listed.toString()).ok();
        assertThat(cluster.get("b2", "/v1/instruments").ok().get("instruments")).isEqualTo(listed);
        assertThat(listed.findValuesAsText("expiry")).containsExactly("2030-01-18");
    }

    @Test
    void pipelinedRequestsAreAnsweredInOrderAndGarbageEndsTheConnection() throws Exception {
        NodeConfig node = cluster.folder.config().node("a1");
        try (Socket socket = new Socket(node.host(), node.httpPort())) {
            String requests = String.join(
                    "\r\n\r\n",
                    "GET /v1/accounts/NEVER HTTP/1.1\r\nAuthorization: Bearer read",
                    "GET /v1/accounts/%zz HTTP/1.1\r\nAuthorization: Bearer read",
                    "GET /metrics HTTP/1.1",
                    "GET /healthz HTTP/1.1",
                    "nonsense",
                    "");
            socket.getOutputStream().write(requests.getBytes(StandardCharsets.UTF_8));
            String replies = new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            assertThat(matches("(?<=HTTP/1.1 )\\d{3}", replies)).containsExactly("404", "400", "401", "200", "400");
        }
    }

    @Test
    void headAllowAbsoluteTargetsAndOldCallersFollowTheRfcs() throws Exception {
        assertThat(raw("HEAD /readyz HTTP/1.1"))
                .startsWith("HTTP/1.1 200")
                .contains("content-length")
                .endsWith("\r\n\r\n");
        for (int turn = 0; turn <= LongReplies.MOST_AT_ONCE; turn++) {
            Waits.await(() -> raw("HEAD /v1/export/cash HTTP/1.1").startsWith("HTTP/1.1 200"));
        }
        assertThat(raw("HEAD /v1/shortfalls/stream HTTP/1.1"))
                .contains("text/event-stream", "\nx-accel-buffering: no\r")
                .endsWith("\r\n\r\n");
        assertThat(raw("HEAD /v1/fills HTTP/1.1")).startsWith("HTTP/1.1 405").contains("\nallow: POST\r");
        assertThat(raw("PUT /v1/accounts HTTP/1.1")).contains("\nallow: GET, HEAD, POST\r");
        assertThat(raw("GET HTTP://x:1/v1/accounts/NEVER?stale=ok HTTP/1.1")).contains("there is no account NEVER");
        assertThat(raw("GET http://x?a=/b HTTP/1.1")).contains("<title>Shortfall</title>");
        assertThat(raw("GET /v1/export/cash HTTP/1.0"))
                .startsWith("HTTP/1.1 200")
                .doesNotContain("chunked")
                .endsWith("}");
    }

    @Test
    void accountsAreFoundByPartOfTheirNameAndTheirPartsComeInPages() throws Exception {
        cluster.post(
                        "a1",
                        "/v1/accounts",
                        "[{'account':'my-seek1'},{'account':'SEEK107'},{'account':'SEEK1'},{'account':'seek1'}]")
                .ok();
        JsonNode found =
                cluster.get("b2", "/v1/accounts?matching=%20seek1%20&limit=3").ok();
        assertThat(found.get("names")).extracting(JsonNode::asText).containsExactly("seek1", "SEEK1", "SEEK107");
        assertThat(found.get("total").asInt()).isEqualTo(4);

        String row = "{'account':'seek1','book':'b%1$d','instrument':'ACME','quantity':%1$d}";
        cluster.post(
                        "a1",
                        "/v1/positions",
                        "[%s,%s,%s]".formatted(row.formatted(1), row.formatted(3), row.formatted(2)))
                .ok();
        JsonNode page =
                cluster.get("b2", "/v1/accounts/seek1/detail?offset=1&limit=1").ok();
        assertThat(page.findValuesAsText("book")).containsExactly("b2", "b2");
        assertThat(Stream.of("book_count", "position_count", "charge_count")
                        .map(name -> page.get(name).asInt()))
                .containsExactly(3, 3, 1);
        assertThat(cluster.get("b2", "/v1/accounts/seek1/detail?matching=B1")
                        .ok()
                        .findValuesAsText("book"))
                .containsExactly("b1", "b1");
    }

    /** The whole reply to a request whose sender then closes its own side. */
    private static String raw(String line) throws Exception {
        NodeConfig node = cluster.folder.config().node("a1");
        try (Socket socket = new Socket(node.host(), node.httpPort())) {
            socket.setSoTimeout(60_000);
            socket.getOutputStream()
                    .write((line + "\r\nAuthorization: Bearer read\r\n\r\n").getBytes(StandardCharsets.UTF_8));
            socket.shutdownOutput();
            return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        }
    }

    @Test
    void theAlertRulesUseOnlyMetricsThatExist() throws Exception {
        cluster.post("a1", "/v1/prices", "{'sequence':1,'feed':'idle','image':true,'time':'2020-01-01T00:00:00Z'}")
                .ok();
        String metrics = cluster.get("a1", "/metrics").text();
        // The FIX gateway adds its own, which the process tests check.
        assertThat(matches("(?m)^shortfall_\\w+", metrics))
                .containsAll(matches(
                        "shortfall_(?!fix_)\\w+", Files.readString(Path.of("../deploy/prometheus-alerts.yml"))));
        assertThat(metrics).contains("shortfall_feed_age_seconds{feed=\"main\"} +Inf");
        assertThat(cluster.get("c1", "/v1/status").ok().findValuesAsText("role"))
                .hasSize(6)
                .contains("follower");
    }

    @Test
    void theOpenApiFileIsValidAndHasExactlyTheRoutes() throws Exception {
        List<String> described = new ArrayList<>();
        SwaggerParseResult parsed = new OpenAPIV3Parser()
                .readContents(
                        cluster.send(cluster.request("a1", "/openapi.yaml", "")).text());
        assertThat(parsed.getMessages()).isEmpty();
        parsed.getOpenAPI()
                .getPaths()
                .forEach((path, item) ->
                        item.readOperationsMap().keySet().forEach(method -> described.add(method + " " + path)));
        assertThat(cluster.gateways.get("a1").routes().stream()
                        .filter(route -> !List.of("/", "/{file}").contains(route.path()))
                        .map(route -> route.method() + " " + route.path()))
                .containsExactlyInAnyOrderElementsOf(described);
    }

    private static List<String> matches(String pattern, String text) {
        return Pattern.compile(pattern)
                .matcher(text)
                .results()
                .map(MatchResult::group)
                .toList();
    }

    private static HttpCluster.Result publish(long sequence, boolean image, String ticks) throws Exception {
        return cluster.post(
                "c2",
                "/v1/prices",
                "{'feed':'live','sequence':%d,'image':%b,'time':'%s','ticks':[%s]}"
                        .formatted(sequence, image, Instant.now(), ticks));
    }

    private static String fill(String source, long sequence, String account, long quantity) {
        return "{'source':'%s','sequence':%d,'account':'%s','instrument':'ACME','quantity':%d,'price':'45'}"
                .formatted(source, sequence, account, quantity);
    }
}
