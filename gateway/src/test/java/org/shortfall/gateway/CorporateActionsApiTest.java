package org.shortfall.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.testing.Waits;

/** Changes of symbol and terms, dividends and deliveries, for accounts that are not in the shard that decides them. */
@Tag("network")
class CorporateActionsApiTest {
    private static HttpCluster cluster;

    @BeforeAll
    static void start(@TempDir Path folder) throws Exception {
        cluster = new HttpCluster(folder, 2, false);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aFeedThatTicksOnlyTheNewSymbolPricesTheOldHolding() throws Exception {
        String account = holder("FB", "renames");
        publish("renames", 1, "FB", "100");
        publish("renames", 2, "META", "110");

        post("symbol-changes", "{'instrument':'FB','new_symbol':'META'}");
        awaitEquity(account, "11000.00");
        publish("renames", 3, "META", "120");
        awaitEquity(account, "12000.00");

        assertThat(get("/v1/accounts/" + account + "/detail")
                        .at("/positions/0/instrument")
                        .asText())
                .isEqualTo("META");
        assertThat(get("/v1/instruments").findValuesAsText("instrument"))
                .contains("META")
                .doesNotContain("FB");
        assertThat(get("/v1/actions").get("aliases").findValuesAsText("alias"))
                .filteredOn(alias -> !List.of("ODD-C", "TARGET").contains(alias))
                .containsExactly("FB", "FB");
        assertThat(breaks(Instant.now(), account, "FB", "100", "0")).isEmpty();
        assertThat(breaks(Instant.now(), account, "META", "100", "0")).isEmpty();
    }

    @Test
    void aHoldingInAnotherShardKeepsItsMultiplier() throws Exception {
        String account = holder("HELD", "manual");

        HttpCluster.Result refused =
                cluster.post("a1", "/v1/instruments", "[{'instrument':'HELD','multiplier':'0.01'}]");

        assertThat(refused.status()).isEqualTo(400);
        assertThat(refused.text()).contains("HELD is held, by account " + account);
        awaitEquity(account, "10000.00");
        awaitDispute(account, true);

        post(
                "fills",
                "{'source':'s','sequence':1,'account':'%s','instrument':'HELD','quantity':-100,'price':'100'}"
                        .formatted(account));
        assertThat(post("instruments", "{'instrument':'HELD','multiplier':'0.01'}")
                        .findValuesAsText("status"))
                .containsExactly("saved");
        awaitDispute(account, false);
    }

    @Test
    void aDividendIsPaidOnAQuietShardAndLeftOutOfAnEarlierStatement() throws Exception {
        String account = holder("DIV", "manual");
        Instant before = Instant.now();
        Instant exTime = before.plusMillis(700);
        post(
                "dividends",
                "{'source':'s','sequence':1,'instrument':'DIV','amount':'1.5','ex_time':'%s','pay_date':'%1$s'}"
                        .formatted(exTime));

        awaitEquity(account, "10150.00");

        assertThat(Instant.now()).isAfter(exTime);
        assertThat(breaks(before, account, "DIV", "100", "0")).isEmpty();
        assertThat(breaks(Instant.now(), account, "DIV", "100", "150")).isEmpty();
        assertThat(breaks(Instant.now(), account, "DIV", "100", "0")).hasSize(1);
    }

    @Test
    void anAssignmentWaitsForItsOptionAndThenDeliversTheShares() throws Exception {
        String account = holder("COV", "manual");
        post(
                "assignments",
                "{'source':'occ','sequence':1,'account':'%s','instrument':'COV-C','quantity':1}".formatted(account));
        assertThat(get("/v1/suspense").findValuesAsText("assigned")).containsExactly("1");

        post("instruments", "{'instrument':'COV-C','kind':'call','price':'10','underlying':'COV','strike':'90'}");
        post(
                "fills",
                "{'source':'s','sequence':2,'account':'%s','instrument':'COV-C','quantity':-1,'price':'4'}"
                        .formatted(account));

        awaitEquity(account, "9400.00");
        assertThat(get("/v1/accounts/" + account).get("requirement").asText()).isEqualTo("0.00");
    }

    @Test
    void aSplitRenamesAnOptionForFeedsFillsAndStatements() throws Exception {
        String account = holder("TWO", "manual");
        String high = "TWO   990320C00200000";
        String low = "TWO   990320C00100000";
        String call = "{'instrument':'%s','kind':'call','price':'%s','underlying':'TWO','strike':'%s','feed':'chain'}";
        post("instruments", call.formatted(high, "2", "200") + "," + call.formatted(low, "20", "100"));
        post("positions", "{'account':'%s','instrument':'%s','quantity':1}".formatted(account, high));
        Instant before = Instant.now();

        post(
                "splits",
                "{'source':'split','sequence':1,'instrument':'TWO','new_shares':2,'old_shares':1,'effective':'%s'}"
                        .formatted(Instant.now()));
        publish("chain", 1, low, "3");
        awaitEquity(account, "10600.00");

        assertThat(breaks(before, account, high, "1", "0").findValuesAsText("instrument"))
                .containsExactly("TWO");
        assertThat(breaks(Instant.now(), account, low, "2", "0").findValuesAsText("instrument"))
                .containsExactly("TWO");
        assertThat(get("/v1/instruments").findValuesAsText("instrument"))
                .contains(low)
                .doesNotContain(high);

        post("instruments", call.formatted(high, "0.1", "200"));
        post(
                "fills",
                "{'source':'split','sequence':2,'account':'%s','instrument':'%s','quantity':1,'price':'0.1'}"
                        .formatted(account, high));
        publish("chain", 2, high, "0.2");
        awaitEquity(account, "10610.00");
    }

    @Test
    void anAdjustmentThatIsSentAheadTakesEffectOnAQuietShard() throws Exception {
        String account = holder("ODD", "manual");
        post(
                "instruments",
                "{'instrument':'ODD-C','kind':'call','price':'15','underlying':'ODD','strike':'120','feed':'manual'}");
        post("positions", "{'account':'%s','instrument':'ODD-C','quantity':1}".formatted(account));
        post(
                "splits",
                "{'source':'odd','sequence':1,'instrument':'ODD','new_shares':3,'old_shares':2,'effective':'%s'}"
                        .formatted(Instant.now()));
        assertThat(get("/v1/accounts/" + account).findValuesAsText("reason")).contains("unadjusted_option");

        post(
                "adjustments",
                "{'instrument':'ODD-C','new_symbol':'ODD1-C','strike':'80','multiplier':150,'effective':'%s'}"
                        .formatted(Instant.now().plusMillis(700)));
        Waits.await(
                () -> !get("/v1/accounts/" + account).findValuesAsText("reason").contains("unadjusted_option"));

        post(
                "fills",
                "{'source':'odd','sequence':2,'account':'%s','instrument':'ODD1-C','quantity':-1,'price':'11'}"
                        .formatted(account));
        awaitEquity(account, "11650.00");
    }

    @Test
    void aFeedThatStillQuotesAMergedStockDoesNotPriceItsBuyer() throws Exception {
        String account = holder("TARGET", "deal");
        post("instruments", "{'instrument':'BUYER','kind':'stock','price':'200','feed':'deal'}");
        post(
                "splits",
                "{'source':'deal','sequence':1,'instrument':'TARGET','new_shares':1,'old_shares':2,'effective':'%s'}"
                        .formatted(Instant.now()));
        post("symbol-changes", "{'instrument':'TARGET','new_symbol':'BUYER','type':'merger'}");
        post("instruments", "{'instrument':'LAST','kind':'stock','price':'1','feed':'deal'}");
        post("positions", "{'account':'%s','instrument':'LAST','quantity':1}".formatted(account));

        publish("deal", 1, "BUYER", "210");
        publish("deal", 2, "TARGET", "160");
        publish("deal", 3, "LAST", "1.25");

        awaitEquity(account, "10501.25");
    }

    /** An account of shard 2 that holds 100 shares at 100. */
    @Test
    void theDetailDatesTheOldestPriceSetByHand() throws Exception {
        String detail = "/v1/accounts/" + holder("HAND", "manual") + "/detail";
        assertThat(get(detail).get("oldest_manual_price")).hasToString("{\"instrument\":\"HAND\",\"time\":null}");

        post("marks", "{'instrument':'HAND','price':'100','time':'2025-03-03T21:00:00Z'}");

        assertThat(get(detail).at("/oldest_manual_price/time").asText()).isEqualTo("2025-03-03T21:00:00Z");
    }

    private static String holder(String stock, String feed) throws Exception {
        String account = IntStream.range(0, 100)
                .mapToObj(n -> stock + n)
                .filter(name -> cluster.folder.config().shardOf(name) == 2)
                .findFirst()
                .orElseThrow();
        post("instruments", "{'instrument':'%s','kind':'stock','price':'100','feed':'%s'}".formatted(stock, feed));
        post("accounts", "{'complete':true,'account':'%s'}".formatted(account));
        post("positions", "{'account':'%s','instrument':'%s','quantity':100}".formatted(account, stock));
        return account;
    }

    private static JsonNode breaks(Instant asOf, String account, String stock, String quantity, String cash)
            throws Exception {
        String statement =
                "{'as_of':'%s','positions':[{'account':'%s','instrument':'%s','quantity':%s}],'cash':[{'account':'%2$s','amount':'%s'}]}"
                        .formatted(asOf, account, stock, quantity, cash);
        return cluster.post("a1", "/v1/reconcile", statement).ok().get("breaks");
    }

    private static void publish(String feed, long sequence, String instrument, String price) throws Exception {
        String message =
                "{'feed':'%s','sequence':%d,'image':%b,'time':'%s','ticks':[{'instrument':'%s','price':'%s','time':'%4$s'}]}"
                        .formatted(feed, sequence, sequence == 1, Instant.now(), instrument, price);
        for (String node : List.of("a1", "b1", "c1")) {
            cluster.post(node, "/v1/prices", message).ok();
        }
    }

    private static JsonNode post(String kind, String row) throws Exception {
        return cluster.post("a1", "/v1/" + kind, HttpCluster.statedNow("/v1/" + kind, "[" + row + "]"))
                .ok();
    }

    private static JsonNode get(String path) throws Exception {
        return cluster.get("c1", path).ok();
    }

    private static void awaitDispute(String account, boolean isOpen) throws Exception {
        Waits.await(
                () -> get("/v1/accounts/" + account).findValuesAsText("reason").contains("disputed_action") == isOpen);
    }

    private static void awaitEquity(String account, String equity) throws Exception {
        Waits.await(() -> get("/v1/accounts/" + account).get("equity").asText().equals(equity));
    }
}
