package org.shortfall.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.math.BigDecimal;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.client.ClientOptions;
import org.shortfall.client.Consistency;
import org.shortfall.client.ShortfallClient;
import org.shortfall.client.ShortfallException;
import org.shortfall.client.StreamEvent;
import org.shortfall.client.Subscription;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.model.CashMovement;
import org.shortfall.model.Clock;
import org.shortfall.model.Decimals;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Fill;
import org.shortfall.model.FillBust;
import org.shortfall.model.Input;
import org.shortfall.model.Outcome;
import org.shortfall.model.Side;
import org.shortfall.protocol.service.AccountAt;
import org.shortfall.protocol.service.NameSearch;
import org.shortfall.protocol.service.Query;
import org.shortfall.protocol.service.Supposition;
import org.shortfall.testing.Waits;

/**
 * A token for the accounts ALDER0 to ALDER5 calls every HTTP path and asks every query. It must learn nothing of BIRCH0 to BIRCH5,
 * which are larger and further in shortfall, and so come first in every firm-wide list.
 */
@Timeout(240)
@Tag("network")
class AccountScopeIT {
    private static final int ACCOUNTS = 6;

    /** The other client's names, its cash, its position, its equity and its shortfall. */
    private static final String OF_OTHERS = "(?i)birch|\\b(777777\\.77|4321\\.5|734562\\.77|745366\\.52)";

    private final HttpClient http = HttpClient.newHttpClient();
    private UpCluster cluster;
    private ClusterFolder folder;
    private String site = "a";
    private String secret;
    private Instant loadedAt;
    private long sequence;

    @Test
    void aTokenSeesOnlyItsOwnAccountsThroughAFailoverAndAReshard(@TempDir Path scratch) throws Exception {
        try (UpCluster started = new UpCluster(scratch, 1)) {
            cluster = started;
            cluster.up();
            load();
            secret = cluster.output(
                            "token",
                            "issue",
                            "portal",
                            "--roles",
                            "read,fills",
                            "--accounts",
                            "ALDER*",
                            "--sources",
                            "portal",
                            "--expires",
                            "90d")
                    .strip();
            checkEverything();

            String leader = cluster.leader();
            cluster.kill(leader);
            site = leader.equals("b1") ? "a" : "b";
            checkEverything();

            cluster.up();
            cluster.reshard(2);
            cluster.up();
            checkEverything();
            assertThat(IntStream.range(0, ACCOUNTS).map(i -> folder.config().shardOf("BIRCH" + i)))
                    .contains(1, 2);
            assertThat(cluster.output("token", "list")).containsPattern("accounts ALDER\\* +2\\d{3}-");
        }
    }

    private void load() throws Exception {
        cluster.load("instruments", "instrument,kind,price,feed\nACME,stock,10,manual\nODD,stock,10,manual");
        cluster.load("accounts", rows("account,cash", "ALDER%d,-900\nBIRCH%<d,-777777.77"));
        cluster.load(
                "positions",
                rows("account,book,instrument,quantity", "ALDER%d,own,ACME,100\nBIRCH%<d,birch-book,ACME,4321.5"));
        cluster.load("accounts", "account,cash\nALDER-ODD,0\nBIRCH-ODD,0");
        cluster.load("positions", "account,instrument,quantity\nALDER-ODD,ODD,1\nBIRCH-ODD,ODD,4321.5");
        cluster.load("prices", "instrument,price\nACME,10\nODD,10");
        folder = ClusterFolder.open(cluster.path);
        // A suspect mark, and for each client a fill in suspense.
        save("/v1/marks", "[{'instrument':'ODD','price':'1000'}]");
        for (String account : List.of("BIRCH0", "ALDER0")) {
            save(
                    "/v1/executions",
                    "[{'source':'%s-oms','trade_date':'%s','exec_id':'%1$s','side':'buy','account':'%1$s','instrument':'NEW','quantity':1,'price':'1','time':'%3$s'}]"
                            .formatted(account, today(), Instant.now()));
        }
        loadedAt = Instant.now();
    }

    private void checkEverything() throws Exception {
        folder = ClusterFolder.open(cluster.path);
        checkEveryPath();
        checkTotals();
        try (ShortfallClient client = ShortfallClient.open(ClientOptions.of(folder, site, secret));
                ShortfallClient admin = ShortfallClient.open(ClientOptions.of(folder, site, folder.adminToken()))) {
            checkEveryQuery(client, admin);
            checkInputs(client);
            checkStreams(client, admin);
        }
    }

    private void checkEveryPath() throws Exception {
        Map<String, Integer> statuses = new TreeMap<>();
        String path = "";
        for (String line :
                send(secret, "GET", "/openapi.yaml", "").body().lines().toList()) {
            if (line.matches(" {2}/\\S*:")) {
                path = line.strip().replace(":", "");
            } else if (line.matches(" {4}(get|post|delete):.*") && !path.endsWith("/stream")) {
                String method = line.strip().replaceFirst(":.*", "").toUpperCase(Locale.ROOT);
                HttpResponse<String> own = call(method, path, "ALDER0");
                assertThat(own.body()).as(path).doesNotContainPattern(OF_OTHERS);
                statuses.put(method + " " + path, own.statusCode());
                if (path.contains("{account}")) {
                    HttpResponse<String> other = call(method, path, "BIRCH0");
                    assertThat(other.statusCode()).as(path).isEqualTo(404);
                    assertThat(call(method, path, "BIRCH9").body())
                            .isEqualTo(other.body().replace("BIRCH0", "BIRCH9"));
                    assertThat(call(method, path, "ALDER9").statusCode())
                            .as(path)
                            .isEqualTo(404);
                }
            }
        }
        List<String> firmWide = List.of("GET /metrics", "GET /v1/status", "GET /v1/tokens");
        assertThat(statuses).hasSizeGreaterThan(50).containsKeys(firmWide.toArray(String[]::new));
        statuses.forEach((call, status) -> {
            if (call.matches("GET .*|.*/(what-if|stress|reconcile)")) {
                assertThat(status).as(call).isEqualTo(firmWide.contains(call) ? 403 : 200);
            } else {
                assertThat(status).as(call).isIn(400, 403);
            }
        });
        assertThat(send(secret, "GET", "/v1/accounts/BIRCH0?at=" + loadedAt, "").statusCode())
                .isEqualTo(404);
        assertThat(get("/v1/export?at=" + loadedAt).toString())
                .contains("ALDER0")
                .doesNotContainPattern(OF_OTHERS);
    }

    /** Each list is cut after it is filtered, and counts and sums only the token's accounts. */
    private void checkTotals() throws Exception {
        assertThat(get("/v1/accounts?limit=1").get("total").asInt()).isEqualTo(ACCOUNTS + 1);
        JsonNode shortfalls = get("/v1/shortfalls?limit=1");
        assertThat(shortfalls.get("total").asInt()).isEqualTo(ACCOUNTS);
        assertThat(shortfalls.get("accounts")).hasSize(1);
        assertThat(get("/v1/instruments/ACME/exposure?limit=1")
                        .at("/net/quantity")
                        .asInt())
                .isEqualTo(100 * ACCOUNTS);
        assertThat(get("/v1/suspense?limit=1").findValuesAsText("account")).containsExactly("ALDER0");
        // At 5, each account has equity of -400 and needs 125.
        assertThat(send(secret, "POST", "/v1/stress?limit=1", "{'prices':[{'instrument':'ACME','price':'5'}]}")
                        .body())
                .contains("\"3150.00\"");
        // One share of ODD is marked 990 over its trusted price.
        assertThat(get("/v1/doubts?holders=1").toString()).contains("suspect_mark", "ALDER-ODD", "\"990.00\"");
    }

    private void checkEveryQuery(ShortfallClient client, ShortfallClient admin) throws Exception {
        List<String> answered = new ArrayList<>();
        for (int shard = 1; shard <= folder.config().shardCount(); shard++) {
            long position = admin.query(shard, new Query.Export(), Consistency.CONFIRMED)
                    .join()
                    .value()
                    .tag()
                    .position();
            List<Query<?>> queries = queriesAbout("BIRCH0", position);
            assertThat(queries.stream().<Class<?>>map(Query::getClass))
                    .containsAll(kindsOf(Query.class).toList());
            for (Query<?> query : queries) {
                try {
                    String result = String.valueOf(client.query(shard, query, Consistency.CONFIRMED)
                            .join()
                            .value());
                    assertThat(result).as("%s", query).doesNotContainPattern(OF_OTHERS);
                    if (result.contains("ALDER")) {
                        answered.add(query.getClass().getSimpleName());
                    }
                } catch (CompletionException e) {
                    assertThat(e.getCause())
                            .as("%s", query)
                            .isInstanceOf(ShortfallException.class)
                            .hasMessageFindingMatch(
                                    "there is no account BIRCH0$|needs a firm-wide one|lacks the role admin");
                }
            }
        }
        assertThat(answered)
                .contains(
                        "Export",
                        "ExportAt",
                        "Holdings",
                        "Shortfalls",
                        "AccountNames",
                        "Shock",
                        "HoldersOf",
                        "Suspense",
                        "Doubts");
        // The second read goes by the connection's dictionary.
        for (int i = 0; i < 2; i++) {
            assertThat(client.read("ALDER1").join()).isPresent();
            assertThat(client.read("BIRCH1").join()).isEmpty();
        }
    }

    /** Every kind of query but the commands, which all need the admin role. */
    private static Stream<Class<?>> kindsOf(Class<?> type) {
        return type.isSealed()
                ? Stream.of(type.getPermittedSubclasses())
                        .filter(each -> each != Query.Command.class)
                        .flatMap(AccountScopeIT::kindsOf)
                : Stream.of(type);
    }

    private List<Query<?>> queriesAbout(String account, long position) {
        return List.of(
                new Query.Status(),
                new Query.Time(),
                new Query.Export(),
                Query.Holdings.ALL,
                new Query.Holdings(List.of(account), Long.MAX_VALUE),
                new Query.Shortfalls(100),
                new Query.AccountNames(NameSearch.ALL, 100),
                new Query.Detail(account, 100),
                new Query.AsOf(List.of(new AccountAt(account, position))),
                new Query.Why(account, position, position),
                new Query.PositionAt(Clock.SYSTEM.wallNs()),
                new Query.ExportAt(position),
                new Query.ActivityOf(account, 0, position, 100),
                new Query.WhatIf(account, null, new Supposition(0, Map.of(), List.of(), Map.of())),
                new Query.Shock(0, Map.of(), 100),
                new Query.HoldersOf("ACME", 100),
                new Query.Suspense(100),
                new Query.Doubts(100, 100, null),
                new Query.Doubts(100, 100, account),
                new Query.Actions(),
                new Query.ReportedForAnyone(account + "-oms", null, List.of(account)),
                new Query.Reported(List.of(new ExecutionId(account + "-oms", today(), account, account, Side.BUY))),
                new Query.Instruments(),
                new Query.InstrumentsPart(0),
                new Query.Propagation(0),
                new Query.Vet(List.of()),
                new Query.Terms(List.of("ACME")),
                new Query.TermsSince(0),
                new Query.PostingsAfter(0, position, new byte[] {-1}),
                new Query.Tokens());
    }

    private void checkInputs(ShortfallClient client) throws Exception {
        for (int quantity : List.of(1, -1)) {
            assertThat(client.submitAndRead(fill("ALDER1", quantity)).join().outcome())
                    .isEqualTo(Outcome.SAVED);
            for (Input input : List.of(fill("BIRCH1", 1), new FillBust("portal", ++sequence, fill("BIRCH1", 1)))) {
                assertThatThrownBy(client.submit(input)::join).hasMessageContaining("does not name the account BIRCH1");
            }
        }
        String row = "[{'source':'portal','sequence':999,'account':'BIRCH1','time':'" + Instant.now() + "',%s}]";
        assertThat(List.of(
                        send(
                                secret,
                                "POST",
                                "/v1/fills",
                                row.formatted("'instrument':'ACME','quantity':1,'price':'10'")),
                        send(secret, "POST", "/v1/cash", row.formatted("'amount':'1'"))))
                .allSatisfy(reply -> assertThat(reply.body()).contains("does not name the account BIRCH1"));
    }

    /** One account of each client leaves shortfall and enters it again, the other client's first. */
    private void checkStreams(ShortfallClient client, ShortfallClient admin) throws Exception {
        List<StreamEvent> events = new CopyOnWriteArrayList<>();
        List<String> lines = new CopyOnWriteArrayList<>();
        int shards = folder.config().shardCount();
        try (Subscription _ = client.subscribe(events::add);
                Stream<String> body = http.send(
                                request(secret, "GET", "/v1/shortfalls/stream", ""),
                                HttpResponse.BodyHandlers.ofLines())
                        .body()) {
            var _ = CompletableFuture.runAsync(() -> body.forEach(lines::add));
            Waits.await(
                    "the lists",
                    () -> events.stream()
                                            .filter(StreamEvent.Listed.class::isInstance)
                                            .count()
                                    >= shards
                            && lines.stream()
                                            .filter(line -> line.contains("\"accounts\""))
                                            .count()
                                    >= shards);
            for (int sign : List.of(1, -1)) {
                int firstEvent = events.size();
                int firstLine = lines.size();
                for (String account : List.of("BIRCH2", "ALDER2")) {
                    admin.submit(new CashMovement(
                                    "bank", ++sequence, account, BigDecimal.valueOf(sign * 1_000_000L), "USD"))
                            .join();
                }
                Waits.await(
                        "the change",
                        () -> events.stream()
                                        .skip(firstEvent)
                                        .anyMatch(event -> event.toString().contains("ALDER2"))
                                && lines.stream().skip(firstLine).anyMatch(line -> line.contains("ALDER2")));
            }
        }
        assertThat(events.toString() + lines).contains("ALDER0").doesNotContainPattern(OF_OTHERS);
    }

    private Fill fill(String account, long quantity) {
        return new Fill(
                "portal", ++sequence, account, "own", "ACME", quantity, 10 * Decimals.ONE, Clock.SYSTEM.wallNs());
    }

    private HttpResponse<String> call(String method, String path, String account) throws Exception {
        String target = path.replace("{account}", account)
                .replace("{instrument}", "ACME")
                .replaceFirst("\\{.*}", "other");
        String body = path.endsWith("/reconcile")
                ? "{'positions':[{'account':'ALDER1','instrument':'ACME','quantity':1}]}"
                : "{}";
        return send(
                secret,
                method,
                target + (path.matches(".*/(why|activity)") ? "?from=" + loadedAt : ""),
                method.equals("POST") ? body : "");
    }

    private void save(String path, String rows) throws Exception {
        assertThat(send(folder.adminToken(), "POST", path, rows).body()).containsAnyOf("\"saved\"", "\"duplicate\"");
    }

    private JsonNode get(String path) throws Exception {
        HttpResponse<String> reply = send(secret, "GET", path, "");
        assertThat(reply.statusCode()).as(reply.body()).isEqualTo(200);
        return new ObjectMapper().readTree(reply.body());
    }

    private HttpResponse<String> send(String token, String method, String path, String body) throws Exception {
        return Waits.await(
                path,
                () -> http.send(request(token, method, path, body), HttpResponse.BodyHandlers.ofString()),
                reply -> reply.statusCode() != 503);
    }

    private HttpRequest request(String token, String method, String path, String body) {
        return HttpRequest.newBuilder(
                        URI.create(folder.config().url(folder.config().node(site + 1)) + path))
                .header("Authorization", "Bearer " + token)
                .method(method, HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')))
                .build();
    }

    private static LocalDate today() {
        return LocalDate.now(ZoneOffset.UTC);
    }

    private static String rows(String header, String format) {
        return IntStream.range(0, ACCOUNTS)
                .mapToObj(format::formatted)
                .collect(Collectors.joining("\n", header + "\n", "\n"));
    }
}
