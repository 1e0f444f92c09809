package org.shortfall.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.client.Ack;
import org.shortfall.client.ClientOptions;
import org.shortfall.client.Consistency;
import org.shortfall.client.ShortfallClient;
import org.shortfall.client.ShortfallException;
import org.shortfall.client.StreamCursor;
import org.shortfall.client.StreamEvent;
import org.shortfall.model.Answer;
import org.shortfall.model.CloseSource;
import org.shortfall.model.Decimals;
import org.shortfall.model.Fill;
import org.shortfall.model.FillBust;
import org.shortfall.model.Input;
import org.shortfall.model.Outcome;
import org.shortfall.model.PriceOverride;
import org.shortfall.model.Scope;
import org.shortfall.model.Tick;
import org.shortfall.protocol.service.Query;
import org.shortfall.testing.Waits;
import org.shortfall.transport.SendBudget;

@Timeout(120)
@Tag("network")
class ScopeTest {
    @TempDir
    static Path folder;

    private static HttpCluster cluster;

    @BeforeAll
    static void start() throws Exception {
        cluster = new HttpCluster(folder.resolve("cluster"), 1, false);
        cluster.save(
                "/v1/instruments",
                "[{'instrument':'ELM','kind':'stock','price':'100'},{'instrument':'OAK','kind':'stock','price':'100','feed':'bonds'}]");
        cluster.save("/v1/accounts", "[{'account':'A'},{'account':'B'}]");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aTokenTouchesOnlyItsSourcesOverHttp() throws Exception {
        String secret = issue("{'name':'http','roles':['fills'],'sources':['own-*']}");
        String fill = "[{'source':'%s','sequence':1,'account':'A','instrument':'ELM','quantity':1,'price':'100'%s}]";
        for (String time : List.of("", ",'time':'" + Instant.now() + "'")) {
            post(secret, "/v1/fills", fill.formatted("own-1", time)).ok();
            post(secret, "/v1/fills", fill.formatted("other", time)).isError(403, "source other");
        }
        post(secret, "/v1/cash", "[{'source':'other','sequence':2,'account':'A','amount':'1'}]")
                .isError(403, "source other");
        post(secret, "/v1/sources/other/close", "").isError(403, "source other");
        post(secret, "/v1/sources/own-1/close", "").ok();
    }

    @Test
    void aTokenTouchesOnlyItsSourcesThroughTheClient() throws Exception {
        try (ShortfallClient client = open(issue("{'name':'java','roles':['fills'],'sources':['mine']}"))) {
            for (long sequence = 1; sequence < 4; sequence++) {
                assertThat(client.submit(fill("mine", sequence)).join().outcome())
                        .isEqualTo(Outcome.SAVED);
            }
            for (Input input :
                    List.of(fill("theirs", 1), new FillBust("mine", 9, fill("theirs", 1)), new CloseSource("theirs"))) {
                assertThatThrownBy(client.submit(input)::join).hasMessageContaining("does not name the source theirs");
            }
        }
    }

    @Test
    void aNewTokenMustNameWhatItMayWrite() throws Exception {
        cluster.post("a1", "/v1/tokens", "{'name':'any','roles':['fills']}").isError(400, "name its sources");
        cluster.post("a1", "/v1/tokens", "{'name':'any','roles':['fills','prices'],'sources':['a']}")
                .isError(400, "name its feeds");
        post(issue("{'name':'any','roles':['fills'],'sources':['*']}"), "/v1/sources/some/close", "")
                .ok();
    }

    @Test
    void aScopeThatTheTokensRolesIgnoreIsRefused() throws Exception {
        cluster.post("a1", "/v1/tokens", "{'name':'idle','roles':['read'],'sources':['a']}")
                .isError(400, "sources limit only the role fills");
        cluster.post("a1", "/v1/tokens", "{'name':'idle','roles':['fills'],'sources':['a'],'feeds':['b']}")
                .isError(400, "feeds limit only the role prices");
    }

    @Test
    void aTokenThatCouldReachOtherAccountsCannotNameItsOwn() throws Exception {
        String request = "{'name':'wide','accounts':['A'],%s}";
        cluster.post("a1", "/v1/tokens", request.formatted("'roles':['admin']")).isError(400, "every account");
        cluster.post("a1", "/v1/tokens", request.formatted("'roles':['prices'],'feeds':['a']"))
                .isError(400, "every account");
        cluster.post("a1", "/v1/tokens", request.formatted("'roles':['fills'],'sources':['*']"))
                .isError(400, "its own sources");
        cluster.post("a1", "/v1/tokens", "{'name':'wide','roles':['read'],'accounts':[]}")
                .isError(400, "accounts");
    }

    /** The two lists have the same tag and length, so only their scopes tell them apart. */
    @Test
    void subscribersWithDifferentScopesShareNoEvent() throws Exception {
        SharedEvents events = new SharedEvents(SendBudget.ofHeap());
        try (ShortfallClient client = open(cluster.folder.adminToken())) {
            List<Answer> answers = Stream.of("A", "B")
                    .map(name -> client.read(name).join().orElseThrow())
                    .toList();
            for (Answer own : answers) {
                StreamEvent list = new StreamEvent.Listed(
                        answers.getFirst().tag(),
                        List.of(own),
                        StreamCursor.start(client.cluster()),
                        client.token(),
                        List.of());

                assertThat(events.hold(list, Scope.ofAccounts(own.account()), () -> {})
                                .event())
                        .isEqualTo(list);
            }
        }
    }

    @Test
    void anExpiredTokenFailsOnConnectionsThatAreOpen() throws Exception {
        String request = "{'name':'brief','roles':['read'],'expires':'%s'}";
        cluster.post("a1", "/v1/tokens", request.formatted(Instant.now().minusSeconds(1)))
                .isError(400, "expired already");
        Instant end = Instant.now().plusSeconds(10);
        String secret = issue(request.formatted(end));
        try (ShortfallClient client = open(secret)) {
            assertThat(client.read("A").join()).isPresent();

            Waits.await(() -> Instant.now().isAfter(end));

            assertThatThrownBy(client.read("A")::join).hasMessageContaining("expired at " + end);
        }
        cluster.send(cluster.request("b1", "/v1/accounts/A", secret)).isError(401, "expired at");
        assertThat(cluster.read("/v1/tokens").get("tokens"))
                .filteredOn(token -> token.get("state").asText().equals("expired"))
                .map(token -> Instant.parse(token.get("expires").asText()))
                .containsExactly(end);
        assertThat(expiryInMetrics()).isCloseTo((double) end.getEpochSecond(), within(1.0));
        cluster.send(cluster.request("a1", "/v1/tokens/brief", "admin").DELETE())
                .ok();
        assertThat(expiryInMetrics()).isZero();
    }

    private static double expiryInMetrics() throws Exception {
        String metrics = cluster.get("a1", "/metrics").text();
        return Double.parseDouble(metrics.replaceFirst("(?s).*\nshortfall_token_expiry_seconds\\S* (\\S+).*", "$1"));
    }

    @Test
    void aTokenThatMayNotReadGetsTermsOnlyByName() throws Exception {
        try (ShortfallClient client = open(issue("{'name':'blind','roles':['fills'],'sources':['blind']}"))) {
            assertThatThrownBy(client.query(1, new Query.Instruments(), Consistency.CONFIRMED)::join)
                    .hasMessageContaining("lacks the role read");
            assertThat(client.query(1, new Query.Terms(List.of("ELM")), Consistency.CONFIRMED)
                            .join()
                            .value()
                            .instruments())
                    .hasSize(1);
        }
    }

    @Test
    void aFillOutOfScopeFailsNoOtherCall() throws Exception {
        try (ShortfallClient client = open(issue("{'name':'busy','roles':['fills'],'sources':['busy']}"))) {
            List<CompletableFuture<Ack>> calls = IntStream.range(0, 400)
                    .mapToObj(i -> client.submit(fill(i % 20 == 10 ? "theirs" : "busy", i)))
                    .toList();
            for (int i = 0; i < calls.size(); i++) {
                if (i % 20 == 10) {
                    assertThatThrownBy(calls.get(i)::join)
                            .matches(failure -> ShortfallException.is(ShortfallException.Reason.FORBIDDEN, failure))
                            .hasMessageContaining("does not name the source theirs");
                } else {
                    assertThat(calls.get(i).join().outcome()).isEqualTo(Outcome.SAVED);
                }
            }
        }
        try (ShortfallClient client = open(issue("{'name':'stray','roles':['fills'],'sources':['busy']}"))) {
            IntStream.range(0, 100)
                    .mapToObj(i -> client.submit(fill("theirs", i)))
                    .toList()
                    .forEach(call -> assertThatThrownBy(call::join).hasMessageContaining("does not name the source"));
        }
        try (ShortfallClient client = open(issue("{'name':'theirs','roles':['fills'],'sources':['theirs']}"))) {
            assertThat(client.submit(fill("theirs", 10)).join().outcome()).isEqualTo(Outcome.SAVED);
        }
    }

    @Test
    void aFeedsTokenPricesOnlyItsInstruments() throws Exception {
        cluster.save(
                "/v1/positions",
                "[{'account':'B','instrument':'ELM','quantity':100},{'account':'B','instrument':'OAK','quantity':1}]");
        String secret = issue("{'name':'bonds','roles':['prices'],'feeds':['bonds']}");
        String message =
                "{'feed':'%s','sequence':1,'image':true,'time':'%2$s','ticks':[{'instrument':'ELM','price':'90','time':'%2$s'},{'instrument':'OAK','price':'101','time':'%2$s'}]}";
        post(secret, "/v1/prices", message.formatted("main", Instant.now())).isError(403, "feed main");
        post(secret, "/v1/marks", "[{'instrument':'ELM','price':'90'}]").isError(403, "feed main");

        post(secret, "/v1/prices", message.formatted("bonds", Instant.now())).ok();
        assertThat(equityOnceItLeaves("10100.00")).isEqualTo("10101.00");
        try (ShortfallClient client = open(secret)) {
            long nowNs = System.currentTimeMillis() * 1_000_000;
            client.publish(
                            "bonds",
                            2,
                            true,
                            nowNs,
                            List.of(
                                    new Tick("ELM", 90 * Decimals.ONE, nowNs),
                                    new Tick("OAK", 102 * Decimals.ONE, nowNs)))
                    .join();
        }
        assertThat(equityOnceItLeaves("10101.00")).isEqualTo("10102.00");
    }

    @Test
    void aFeedIsAskedForAnImageWhenItIsGivenAnInstrumentWhoseTickWasPassedOver() throws Exception {
        cluster.save("/v1/instruments", "[{'instrument':'ASH','kind':'stock','price':'100','feed':'manual'}]");
        String secret = issue("{'name':'spare','roles':['prices'],'feeds':['spare']}");
        post(secret, "/v1/prices", message("spare", 1, "ASH", 80)).ok();
        post(secret, "/v1/prices", message("spare", 2, "ASH", 81)).ok();
        cluster.save("/v1/instruments", "[{'instrument':'ASH','feed':'spare'}]");
        AtomicInteger sequence = new AtomicInteger(2);
        Waits.await(() -> post(secret, "/v1/prices", message("spare", sequence.incrementAndGet(), "NONE", 1))
                .text()
                .contains("send an image"));
    }

    @Test
    void aHeldTickIsJudgedWhenItsInstrumentIsDefined() throws Exception {
        post(issue("{'name':'own','roles':['prices'],'feeds':['own']}"), "/v1/prices", message("own", 1, "YEW", 101))
                .ok();
        post(issue("{'name':'else','roles':['prices'],'feeds':['else']}"), "/v1/prices", message("else", 1, "YEW", 70))
                .ok();
        cluster.save("/v1/instruments", "[{'instrument':'YEW','kind':'stock','price':'100','feed':'own'}]");
        cluster.save("/v1/accounts", "[{'account':'C'}]");
        cluster.save("/v1/positions", "[{'account':'C','instrument':'YEW','quantity':1}]");
        Waits.await(() -> !cluster.read("/v1/accounts/C").get("equity").asText().equals("100.00"));
        assertThat(cluster.read("/v1/accounts/C").get("equity").asText()).isEqualTo("101.00");
    }

    /** The first is an image. */
    private static String message(String feed, int sequence, String instrument, int price) {
        return "{'feed':'%s','sequence':%d,'image':%b,'time':'%4$s','ticks':[{'instrument':'%5$s','price':'%6$d','time':'%4$s'}]}"
                .formatted(feed, sequence, sequence == 1, Instant.now(), instrument, price);
    }

    @Test
    void anOperatorsInputCarriesItsTokensName() throws Exception {
        cluster.save("/v1/instruments", "[{'instrument':'FIR','kind':'stock','price':'100'}]");
        String secret = issue("{'name':'desk','roles':['admin']}");
        post(secret, "/v1/overrides", "[{'instrument':'FIR','price':'99','operator':'ann','reason':'halted'}]")
                .ok();
        assertThat(cluster.get("a1", "/v1/actions").text()).contains("ann (token desk)");
        try (ShortfallClient client = open(secret)) {
            client.submit(new PriceOverride("FIR", 98 * Decimals.ONE, "bob", "halted", 0))
                    .join();
        }
        assertThat(cluster.get("a1", "/v1/actions").text()).contains("bob (token desk)");
    }

    private static String equityOnceItLeaves(String before) throws Exception {
        Waits.await(() -> !cluster.read("/v1/accounts/B").get("equity").asText().equals(before));
        return cluster.read("/v1/accounts/B").get("equity").asText();
    }

    private static Fill fill(String source, long sequence) {
        return new Fill(
                source, sequence, "A", "", "ELM", 1, 100 * Decimals.ONE, System.currentTimeMillis() * 1_000_000);
    }

    private static ShortfallClient open(String secret) {
        return ShortfallClient.open(ClientOptions.of(cluster.folder, "a", secret));
    }

    private static String issue(String request) throws Exception {
        return cluster.post("a1", "/v1/tokens", request).ok().get("secret").asText();
    }

    private static HttpCluster.Result post(String secret, String path, String body) throws Exception {
        return HttpCluster.patiently(() -> cluster.send(cluster.request("a1", path, secret)
                .POST(HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')))));
    }
}
