package org.shortfall.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.client.ClientOptions;
import org.shortfall.client.ShortfallClient;
import org.shortfall.client.StreamEvent;
import org.shortfall.client.Subscription;
import org.shortfall.model.CashMovement;
import org.shortfall.model.Outcome;
import org.shortfall.model.Reason;
import org.shortfall.model.SourceGap;
import org.shortfall.testing.Waits;

/** One client has a token for the accounts ALDER*. Another holds SECRET, whose price is stale. */
@Timeout(120)
@Tag("network")
class ClientsApartTest {
    private static HttpCluster cluster;
    private static String alder;

    @BeforeAll
    static void start(@TempDir Path folder) throws Exception {
        cluster = new HttpCluster(folder, 2, false);
        cluster.save("/v1/instruments", "[{'instrument':'SECRET','kind':'stock','price':'100','feed':'manual'}]");
        for (String account : List.of("BIRCH", cluster.nameIn(1, "ALDER"), cluster.nameIn(2, "ALDER"))) {
            cluster.save("/v1/accounts", "[{'account':'" + account + "','cash':'0'}]");
        }
        cluster.save("/v1/positions", "[{'account':'BIRCH','instrument':'SECRET','quantity':1}]");
        alder = cluster.save(
                        "/v1/tokens",
                        "{'name':'alder','roles':['read','fills'],'accounts':['ALDER*'],'sources':['alder']}")
                .get("secret")
                .asText();
        Waits.await(() -> cluster.get("a1", "/v1/shortfalls").text().contains("old_price"));
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aListDoesNotNameWhatAnotherClientHolds() throws Exception {
        for (HttpRequest.Builder call : List.of(
                cluster.request("a1", "/v1/shortfalls", alder),
                cluster.request("a1", "/v1/export", alder),
                cluster.request("a1", "/v1/stress", alder).POST(HttpRequest.BodyPublishers.ofString("{}")))) {
            assertThat(HttpCluster.patiently(() -> cluster.send(call)).ok().toString())
                    .doesNotContain("SECRET");
        }
    }

    @Test
    void norDoesAHeartbeatOfTheJavaClient() {
        assertThat(heartbeatFor(cluster.folder.adminToken())).contains("SECRET");
        assertThat(heartbeatFor(alder)).doesNotContain("SECRET");
    }

    @Test
    void norDoesOneOverHttp() throws Exception {
        try (Stream<String> lines = cluster.http
                .send(
                        cluster.request("a1", "/v1/shortfalls/stream", alder).build(),
                        HttpResponse.BodyHandlers.ofLines())
                .body()) {
            assertThat(lines.filter(line -> line.contains("old_price"))
                            .findFirst()
                            .orElseThrow())
                    .doesNotContain("SECRET");
        }
    }

    @Test
    void aClientCannotFlagTheOthers() throws Exception {
        try (ShortfallClient client = open(alder)) {
            assertThatThrownBy(client.submit(new SourceGap("alder", "gap", "made up"))::join)
                    .hasMessageContaining("firm-wide");
        }
        assertThat(cluster.read("/v1/accounts/BIRCH").toString()).doesNotContain("made up");
    }

    /** The client itself settles a number that it is given again for another shard, in the middle of its caller's list. */
    @Test
    void aRefusedSettledRangeTakesNoCashAlong() {
        try (ShortfallClient client = open(alder)) {
            client.submit(cash(1, 1)).join();

            assertThat(client.submitAll(List.of(cash(2, 2), cash(1, 2)))
                            .join()
                            .getFirst()
                            .outcome())
                    .isEqualTo(Outcome.SAVED);
        }
    }

    private static CashMovement cash(long sequence, int shard) {
        return new CashMovement("alder", sequence, cluster.nameIn(shard, "ALDER"), BigDecimal.ONE, "USD");
    }

    private static String heartbeatFor(String secret) {
        CompletableFuture<String> heard = new CompletableFuture<>();
        try (ShortfallClient client = open(secret);
                Subscription _ = client.subscribe(event -> {
                    if (event instanceof StreamEvent.Heartbeat beat
                            && beat.reasons().stream().anyMatch(reason -> reason.cause() == Reason.Cause.OLD_PRICE)) {
                        heard.complete(beat.toString());
                    }
                })) {
            return heard.orTimeout(1, TimeUnit.MINUTES).join();
        }
    }

    private static ShortfallClient open(String secret) {
        return ShortfallClient.open(ClientOptions.of(cluster.folder, "a", secret));
    }
}
