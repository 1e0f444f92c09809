package org.shortfall.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.model.Decimals.ONE;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.client.ClientOptions;
import org.shortfall.client.ShortfallClient;
import org.shortfall.model.CashMovement;
import org.shortfall.model.Margin;
import org.shortfall.model.Outcome;
import org.shortfall.model.Split;
import org.shortfall.model.Tick;
import org.shortfall.model.Times;
import org.shortfall.testing.Waits;

/** Splits, expiries, overrides and currencies on two shards, with figures worked out on paper. */
@Tag("network")
class ActionsApiTest {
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
    void aSplitTakesEffectOnAShardWhereNothingElseHappens() throws Exception {
        holdStock("QUIET", "main");
        Instant effective = Instant.now().plusSeconds(1);
        String split =
                "{'source':'quiet','sequence':1,'instrument':'QUIET','new_shares':7,'old_shares':1,'effective':'%s'}";
        post("splits", split.formatted(effective));

        Waits.await(() -> position("QUIET").get("quantity").asLong() == 700);

        assertThat(Instant.now()).isAfter(effective);
        assertFigures("QUIET", "10000.00", "2500.00");
        assertThat(post("splits", split.formatted(effective)).findValuesAsText("status"))
                .containsExactly("duplicate");
        Waits.await(() -> actions()
                        .get("splits")
                        .valueStream()
                        .filter(row -> row.get("instrument").asText().equals("QUIET")
                                && row.get("in_effect").asBoolean())
                        .count()
                == 2);
    }

    @Test
    void aFeedStaysRightAcrossASplitEvenWhenItRepeatsTheOldPrice() throws Exception {
        holdStock("FED", "fed");
        Instant before = Instant.now().minusSeconds(2);
        publish(1, "110", before);
        awaitEquity("FED", "11000.00");
        try (ShortfallClient client = client()) {
            Split split = Split.inEffect("fed", 1, "FED", 1, 2, Times.toNs(before.plusSeconds(1)));
            assertThat(client.submit(split).join().outcome()).isEqualTo(Outcome.SAVED);
        }
        assertFigures("FED", "11000.00", "2750.00");

        publish(2, "120", before.plusMillis(500));
        awaitEquity("FED", "12000.00");
        publish(3, "120", before.plusSeconds(1));
        awaitEquity("FED", "6000.00");
    }

    @Test
    void anOverrideIsShownAndListedUntilItIsReleased() throws Exception {
        holdStock("BAD", "main");
        post("overrides", "{'instrument':'BAD','price':'90','operator':'ann','reason':'bad print'}");
        post("marks", "{'instrument':'BAD','price':'95'}");

        assertFigures("BAD", "9000.00", "2250.00");
        assertThat(answer("BAD").get("overridden").asBoolean()).isTrue();
        JsonNode listed = actions().get("overrides");
        assertThat(listed.findValuesAsText("reason")).containsExactly("bad print", "bad print");
        assertThat(listed.findValuesAsText("market_price")).containsOnly("95");

        post("releases", "{'instrument':'BAD','operator':'bob','reason':'it was right'}");
        assertFigures("BAD", "9500.00", "2375.00");
        assertThat(answer("BAD").get("overridden").asBoolean()).isFalse();
        assertThat(actions().get("overrides")).isEmpty();
    }

    @Test
    void aWhatIfSaysThatItsProposedFillUsesAnOverride() throws Exception {
        holdStock("HALTED", "manual");
        post("accounts", "{'complete':true,'account':'BUYER','cash':'1000'}");
        post("overrides", "{'instrument':'HALTED','price':'10','operator':'ann','reason':'halted'}");

        JsonNode reply = cluster.post(
                        "a1", "/v1/accounts/BUYER/what-if", "{'fills':[{'instrument':'HALTED','quantity':100}]}")
                .ok();
        post("releases", "{'instrument':'HALTED','operator':'ann','reason':'open'}");

        assertThat(reply.at("/supposed/overridden").asBoolean()).isTrue();
        assertThat(reply.at("/actual/overridden").asBoolean()).isFalse();
    }

    @Test
    void aMisprintFlagsItsHoldersUntilItIsConfirmed() throws Exception {
        holdStock("CRASH", "manual");
        post("marks", "{'instrument':'CRASH','price':'20','good_until':'2099-01-01T00:00:00Z'}");
        assertFigures("CRASH", "2000.00", "500.00");
        assertThat(cluster.getUnstalled("c1", "/v1/accounts/CRASH")
                        .get("reasons")
                        .findValuesAsText("reason"))
                .containsExactly("suspect_mark");

        post("confirmations", "{'instrument':'CRASH','operator':'ann','reason':'profit warning'}");
        assertThat(cluster.getUnstalled("c1", "/v1/accounts/CRASH").get("reasons"))
                .isEmpty();
    }

    @Test
    void anAccountWhoseFutureHasExpiredNeedsNoFeedToBeFresh() throws Exception {
        post(
                "instruments",
                "{'instrument':'CL','kind':'future','price':'10','multiplier':1000,'contract_margin':'7500'}");
        post("accounts", "{'complete':true,'account':'OIL','cash':'10000'}");
        post("fills", "{'source':'oil','sequence':1,'account':'OIL','instrument':'CL','quantity':1,'price':'10'}");
        assertThat(answer("OIL").get("stale").asBoolean()).isTrue();

        post("marks", "{'instrument':'CL','price':'-35'}");
        post("expiries", "{'instrument':'CL','price':'-37.63'}");

        assertFigures("OIL", "-37630.00", "0.00");
        Waits.await(() -> !answer("OIL").get("stale").asBoolean());
    }

    @Test
    void onlyAnAdminMayAct() throws Exception {
        for (String path : List.of("splits", "expiries", "overrides", "releases", "confirmations")) {
            for (String token : List.of("read", "fills", "prices")) {
                cluster.send(cluster.request("a1", "/v1/" + path, token)
                                .POST(HttpRequest.BodyPublishers.ofString("[]")))
                        .isError(403, "admin");
            }
        }
    }

    @Test
    void currenciesAreConvertedExactlyWhicheverIsDefinedFirst() throws Exception {
        post("accounts", "{'complete':true,'account':'FX','cash':'10000'}");
        post("instruments", "{'instrument':'SAP','kind':'stock','price':'200','currency':'EUR'}");
        post("positions", "{'account':'FX','instrument':'SAP','quantity':100}");
        post("cash", "{'source':'bank','sequence':1,'account':'FX','amount':'-15000','currency':'EUR'}");
        assertFigures("FX", "10000.00", "0.00");
        assertThat(answer("FX").get("incomplete").asBoolean()).isTrue();

        // EUR 5,000 of equity and 5,000 of charges, at 1.10, and 5% of 5,500.
        post("instruments", "{'instrument':'EUR','kind':'fx','price':'1.10','long_rate':'0.05'}");
        assertFigures("FX", "15500.00", "5775.00");
        assertThat(answer("FX").get("incomplete").asBoolean()).isFalse();

        // The debt of USD 6,750.00675 is charged 10% too, and each total is rounded once.
        post("instruments", "{'instrument':'JPY','kind':'fx','price':'0.00675','long_rate':'0.10'}");
        post("fills", "{'source':'xetra','sequence':1,'account':'FX','instrument':'SAP','quantity':10,'price':'210'}");
        try (ShortfallClient client = client()) {
            client.submit(new CashMovement("bank", 2, "FX", new BigDecimal("-1000001"), "JPY"))
                    .join();
            client.submit(new Tick("EUR", 125 * ONE / 100, Times.toNs(Instant.now())))
                    .join();
            assertThat(client.read("FX").join().orElseThrow().margin())
                    .isEqualTo(new Margin(new BigDecimal("9374.99"), new BigDecimal("7856.26"), false, false));
        }

        // 110 shares become 36 at EUR 600, and EUR 400 is paid for the rest: the charge on it goes.
        post(
                "splits",
                "{'source':'xetra','sequence':2,'instrument':'SAP','new_shares':1,'old_shares':3,'effective':'%s'}"
                        .formatted(Instant.now()));
        assertFigures("FX", "9374.99", "7731.26");
    }

    @Test
    void fractionsKeepEveryDigitOverHttp() throws Exception {
        post("instruments", "{'instrument':'BILL','kind':'bond','price':'99.501953125','multiplier':0.01}");
        post("accounts", "{'complete':true,'account':'FACE'}");
        post("positions", "{'account':'FACE','instrument':'BILL','quantity':50000}");
        String fill = "{'source':'face','sequence':%d,'account':'FACE','instrument':'%s','quantity':%s,'price':'99'}";
        post("fills", fill.formatted(1, "BILL", "'0.5'"));

        // 500.005 units at 99.50195312, less 0.495 paid.
        assertFigures("FACE", "49750.97", "12437.87");
        assertThat(position("FACE").get("quantity").asText()).isEqualTo("50000.5");
        String sale = "{'fills':[{'instrument':'BILL','quantity':-50000.5}]}";
        JsonNode sold = cluster.post("a1", "/v1/accounts/FACE/what-if", sale).ok();
        assertThat(sold.at("/supposed/excess").asText()).isEqualTo("49750.97");

        post("fills", fill.formatted(2, "UNLISTED", "999999999999.999999"));
        assertThat(cluster.get("a1", "/v1/suspense").text()).contains("\"quantity\":999999999999.999999");
    }

    @Test
    void whatIfFollowsAnAdjustedOptionFromItsFloor() throws Exception {
        post("instruments", "{'instrument':'BAY','kind':'stock','price':'40'}");
        post(
                "instruments",
                "{'instrument':'BAY1','kind':'put','price':'0.5','underlying':'BAY','strike':'5','deliverable':10}");
        post("accounts", "{'complete':true,'account':'LAG','cash':'1000'}");
        post("positions", "{'account':'LAG','instrument':'BAY1','quantity':-1}");

        // It delivers 4 for each unit, so it is worth no less than 5 - 4 - 0.08.
        assertFigures("LAG", "908.00", "80.00");
        assertThat(position("LAG").get("mark").asText()).startsWith("0.92");
        String fall = "{'prices':[{'instrument':'BAY','price':'30'}]}";
        JsonNode fallen = cluster.post("a1", "/v1/accounts/LAG/what-if", fall).ok();
        assertThat(fallen.at("/supposed/equity").asText()).isEqualTo("806.00");
    }

    @Test
    void detailShowsEachChargeWithItsLegsAndTheyAddUp() throws Exception {
        String option =
                "{'instrument':'%s','kind':'put','price':'%s','underlying':'WIDE','strike':'%s','expiry':'2040-01-20','settles':'pm'}";
        post("instruments", "{'instrument':'WIDE','kind':'index','price':'100','option_rate':'0.15'}");
        post("instruments", option.formatted("W95", "3", "95"));
        post("instruments", option.formatted("W90", "1", "90"));
        post("accounts", "{'complete':true,'account':'SELLER','cash':'1000','house_multiplier':'1.5'}");
        post("positions", "{'account':'SELLER','instrument':'W95','quantity':-2}");
        post("positions", "{'account':'SELLER','instrument':'W90','quantity':1}");

        // A naked put needs 1,000 and the spread 300. The house adds half of all but the long's 100.
        assertFigures("SELLER", "500.00", "1900.00");
        JsonNode charges = cluster.get("a1", "/v1/accounts/SELLER/detail").ok().get("charges");
        assertThat(charges)
                .map(charge -> charge.get("rule").asText() + " "
                        + new BigDecimal(charge.get("amount").asText()).intValueExact())
                .containsExactly("short put 1000", "house multiplier 600", "put vertical spread 300");
        assertThat(charges.at("/2/legs"))
                .map(leg -> leg.get("quantity").asText() + " "
                        + leg.get("instrument").asText())
                .containsExactly("1 W90", "-1 W95");
        assertThat(charges.at("/2/working").asText())
                .isEqualTo(
                        "maintenance 500.00 (the greatest loss at expiry, at 90) + long options 100.00 - short options 300.00; WIDE is at 100");
        String purchase = "{'fills':[{'instrument':'WIDE','quantity':1}]}";
        assertThat(cluster.post("a1", "/v1/accounts/SELLER/what-if", purchase).text())
                .contains("WIDE is an index");
    }

    private static ShortfallClient client() {
        return ShortfallClient.open(ClientOptions.of(cluster.folder, "b", cluster.folder.adminToken()));
    }

    /** An account of the stock's name holds 100 shares at 100. */
    private static void holdStock(String name, String feed) throws Exception {
        post("instruments", "{'instrument':'%s','kind':'stock','price':'100','feed':'%s'}".formatted(name, feed));
        post("accounts", "{'complete':true,'account':'%s'}".formatted(name));
        post("positions", "{'account':'%s','instrument':'%s','quantity':100}".formatted(name, name));
    }

    private static void publish(long sequence, String price, Instant time) throws Exception {
        String message =
                "{'feed':'fed','sequence':%d,'image':true,'time':'%s','ticks':[{'instrument':'FED','price':'%s','time':'%s'}]}"
                        .formatted(sequence, time, price, time);
        cluster.post("c1", "/v1/prices", message).ok();
    }

    private static JsonNode post(String kind, String row) throws Exception {
        return cluster.post("a1", "/v1/" + kind, HttpCluster.statedNow("/v1/" + kind, "[" + row + "]"))
                .ok();
    }

    private static JsonNode actions() throws Exception {
        return cluster.get("b2", "/v1/actions").ok();
    }

    private static JsonNode answer(String account) throws Exception {
        return cluster.get("c1", "/v1/accounts/" + account).ok();
    }

    private static JsonNode position(String account) throws Exception {
        return cluster.get("c1", "/v1/accounts/" + account + "/detail").ok().at("/positions/0");
    }

    private static void awaitEquity(String account, String equity) throws Exception {
        Waits.await(() -> answer(account).get("equity").asText().equals(equity));
    }

    private static void assertFigures(String account, String equity, String requirement) throws Exception {
        for (String node : List.of("a1", "b2", "c1")) {
            JsonNode answer = cluster.get(node, "/v1/accounts/" + account).ok();
            assertThat(List.of(
                            answer.get("equity").asText(),
                            answer.get("requirement").asText()))
                    .containsExactly(equity, requirement);
        }
    }
}
