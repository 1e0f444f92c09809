package org.shortfall.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Every query carries the flags of a read, and a what-if equals its real inputs. */
@Tag("network")
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class QueryFlagsTest {
    private final LocalDate today = LocalDate.now(ZoneOffset.UTC);
    private static final String FUTURE =
            "'kind':'future','multiplier':1000,'contract_margin':'5000','spread_margin':'500','class':'JUN','expiry':'%s'";
    private static final List<String> ACCOUNTS = List.of("SOUND", "WAITS", "IN-ELM", "IN-OAK");

    private HttpCluster cluster;
    private int lastNumber;

    @BeforeAll
    void openTheBook(@TempDir Path folder) throws Exception {
        cluster = new HttpCluster(folder, 1, false);
        for (String stock : List.of("ELM", "OAK", "FIR", "GONE")) {
            define(stock, 70, "'kind':'stock'");
        }
        define("GBP", 2, "'kind':'fx'");
        define("JUN", 70, FUTURE.formatted(today.plusDays(90)));
        define("MAR", 70, FUTURE.formatted(today.minusDays(2)));
        define("CALL", 7, "'kind':'call','underlying':'FIR','strike':'70','expiry':'%s'".formatted(today.plusDays(90)));
        save("expiries", "'instrument':'MAR','price':'71'");
        save("expiries", "'instrument':'GONE','price':'72'");
        save("instruments", "'instrument':'DARK','kind':'stock','price':'70','feed':'dead'");
        for (String account : ACCOUNTS) {
            open(account, "rules");
        }
        fill("SOUND", "'instrument':'ELM','quantity':100,'price':'70'");
        fill("WAITS", "'instrument':'UNDEFINED','quantity':100,'price':'70'");
        for (String stock : List.of("ELM", "OAK")) {
            save(
                    "unbooked-reports",
                    "'source':'v','cause':'no price','account':'IN-%1$s','trade_date':'%2$s','exec_id':'%1$s','side':'buy','instrument':'%1$s'"
                            .formatted(stock, today));
        }
    }

    @AfterAll
    void stop() {
        cluster.close();
    }

    @Test
    void everyQuestionAboutAnAccountHasTheDoubtsOfARead() throws Exception {
        for (String account : ACCOUNTS) {
            String path = "/v1/accounts/" + account;
            List<String> doubts = doubts(cluster.read(path));
            assertThat(doubts).hasSize(account.equals("SOUND") ? 0 : 1);

            assertThat(List.of(
                            cluster.read(path + "?at=now"),
                            cluster.read(path + "/detail"),
                            cluster.read(path + "/why?from=0").get("after"),
                            ask(path + "/what-if", "{}").get("supposed"),
                            ask(path + "/what-if?at=now", "{}").get("supposed"),
                            rowOf(account, ask("/v1/stress", "{}").get("accounts")),
                            rowOf(account, cluster.read("/v1/shortfalls").get("doubtful")),
                            rowOf(account, cluster.read("/v1/export").get("accounts")),
                            rowOf(account, cluster.read("/v1/export?at=now").get("accounts")),
                            rowOf(account, cluster.read("/v1/export/positions").path("incomplete_accounts")),
                            rowOf(account, cluster.read("/v1/export/cash").path("incomplete_accounts"))))
                    .map(QueryFlagsTest::doubts)
                    .as(account)
                    .allMatch(doubts::equals);
        }
        assertThat(cluster.read("/v1/export/cash").get("incomplete").asBoolean())
                .isTrue();
    }

    @Test
    void whateverIsReplayedIsStale() throws Exception {
        for (String question : List.of("?at=now", "/why?from=0", "/activity?from=0")) {
            JsonNode reply = cluster.read("/v1/accounts/SOUND" + question);

            assertThat(reply.get("stale").asBoolean()).as(question).isTrue();
            assertThat(reply.get("reasons").findValuesAsText("reason")).containsOnlyOnce("past");
        }
    }

    @Test
    void anExposureNamesTheAccountsWhoseDoubtsMayHideAHolding() throws Exception {
        JsonNode reply = cluster.read("/v1/instruments/ELM/exposure");

        assertThat(reply.get("accounts").findValuesAsText("account")).containsExactly("SOUND");
        assertThat(reply.path("doubtful").findValuesAsText("account")).containsExactly("IN-ELM", "WAITS");
        JsonNode cut = cluster.read("/v1/instruments/ELM/exposure?limit=0");
        assertThat(cut.get("incomplete").asBoolean()).isTrue();
        assertThat(cut.get("doubtful")).isEmpty();
        assertThat(cut.get("doubtful_total").asInt()).isEqualTo(2);
    }

    @Test
    void anExposureTellsAClientNothingOfOtherHolders() throws Exception {
        open("OTHER", "rules");
        fill("OTHER", "'instrument':'DARK','quantity':1,'price':'70'");
        String token = ask("/v1/tokens", "{'name':'client','roles':['read'],'accounts':['SOUND']}")
                .get("secret")
                .asText();

        JsonNode reply = HttpCluster.patiently(
                        () -> cluster.send(cluster.request("a1", "/v1/instruments/DARK/exposure", token)))
                .ok();

        assertThat(reply.get("reasons").findValuesAsText("reason"))
                .isSubsetOf("slow_call", "out_of_touch", "shard_behind");
        assertThat(reply.get("price_age_ms").asInt()).isLessThan(Integer.MAX_VALUE);
        assertThat(reply.path("doubtful_total").asInt()).isZero();
    }

    @Test
    void aWhatIfEqualsTheFillThatFollowsIt() throws Exception {
        Random random = new Random(1);
        for (String method : List.of("rules", "portfolio")) {
            open(method, method);
            for (int round = 0; round < 3; round++) {
                for (String priced : List.of("FIR 70", "JUN 69", "MAR 70", "GONE 71", "CALL 7", "GBP 2")) {
                    String trade = "'instrument':'%s','price':'%s','quantity':%d"
                            .formatted(
                                    priced.split(" ", -1)[0],
                                    priced.split(" ", -1)[1],
                                    2 * random.nextInt(-50, 50) + 1);
                    String path = "/v1/accounts/" + method;
                    JsonNode live = ask(path + "/what-if", "{'fills':[{" + trade + "}]}");
                    JsonNode replayed = ask(path + "/what-if?at=now", "{'fills':[{" + trade + "}]}");
                    fill(method, trade);

                    assertThat(figures(cluster.read(path)))
                            .as(trade)
                            .isEqualTo(figures(live.get("supposed")))
                            .isEqualTo(figures(replayed.get("supposed")));
                }
            }
        }
    }

    @Test
    void aWhatIfIsSuspectJustWhenItsFillIs() throws Exception {
        List<Boolean> verdicts = new ArrayList<>();
        for (String name : List.of("FIR", "JUN", "GONE", "CALL", "GBP")) {
            for (String price : List.of("3.4", "3.5", "10.5", "10.6", "36", "140", "145")) {
                String account = name + "@" + price;
                String path = "/v1/accounts/" + account;
                String trade = "'instrument':'%s','price':'%s','quantity':1".formatted(name, price);
                open(account, "rules");
                JsonNode live = ask(path + "/what-if", "{'fills':[{" + trade + "}]}");
                JsonNode replayed = ask(path + "/what-if?at=now", "{'fills':[{" + trade + "}]}");
                fill(account, trade);

                JsonNode real = cluster.read(path).get("incomplete");
                assertThat(real)
                        .as(trade)
                        .isEqualTo(live.at("/supposed/incomplete"))
                        .isEqualTo(replayed.at("/supposed/incomplete"));
                verdicts.add(real.asBoolean());
            }
        }
        assertThat(verdicts).contains(true, false);
        String inACrash = "{'stock_move':'-0.8','fills':[{'instrument':'ELM','quantity':-100,'price':'13'}]}";
        assertThat(doubts(ask("/v1/accounts/SOUND/what-if", inACrash).get("supposed")))
                .isEmpty();
    }

    @Test
    void aWhatIfTakesNoMinorUnitForItsCurrency() throws Exception {
        String path = "/v1/accounts/SOUND/what-if";
        String cash = "{'cash':[{'amount':'100','currency':'%s'}]}";
        for (String body : List.of(
                cash.formatted("GBp"), cash.formatted("USd"), "{'fills':[{'instrument':'GBp','quantity':100}]}")) {
            HttpCluster.patiently(() -> cluster.post("a1", path, body)).isError(400, "a hundredth");
        }
        assertThat(ask(path, cash.formatted("gbp")).at("/supposed/equity").asText())
                .isEqualTo("100200.00");
    }

    @Test
    void aWhatIfKeepsItsProposalsAgeApartFromTheAccountsOwn() throws Exception {
        JsonNode reply = ask("/v1/accounts/SOUND/what-if", "{'fills':[{'instrument':'DARK','quantity':1}]}");

        assertThat(reply.at("/actual/reasons").findValuesAsText("reason")).contains("late_feed");
        assertThat(reply.at("/without_proposal/position")).isEqualTo(reply.at("/actual/position"));
        assertThat(reply.at("/without_proposal/reasons").findValuesAsText("reason"))
                .doesNotContain("late_feed", "never_priced");
    }

    private static List<Object> figures(JsonNode margin) {
        return List.of(margin.get("equity"), margin.get("requirement"), doubts(margin));
    }

    private static List<String> doubts(JsonNode answer) {
        return answer.path("reasons")
                .valueStream()
                .filter(reason -> reason.get("flag").asText().equals("incomplete"))
                .map(reason -> reason.get("message").asText())
                .toList();
    }

    private static JsonNode rowOf(String account, JsonNode rows) {
        return rows.valueStream()
                .filter(row -> row.get("account").asText().equals(account))
                .findAny()
                .orElseGet(Json.MAPPER::missingNode);
    }

    private void define(String name, int price, String terms) throws Exception {
        save(
                "instruments",
                "'instrument':'%s','price':'%d','feed':'manual','good_until':'2099-01-01T00:00:00Z',%s"
                        .formatted(name, price, terms));
    }

    private void open(String account, String method) throws Exception {
        save(
                "accounts",
                "'account':'%s','method':'%s','cash':'100000','complete':true,'as_of':'%s'"
                        .formatted(account, method, Instant.now().minusSeconds(3600)));
    }

    private void fill(String account, String trade) throws Exception {
        save(
                "fills",
                "'source':'s','sequence':%d,'account':'%s','time':'%s',%s"
                        .formatted(++lastNumber, account, Instant.now(), trade));
    }

    private void save(String kind, String row) throws Exception {
        cluster.save("/v1/" + kind, "[{" + row + "}]");
    }

    private JsonNode ask(String path, String body) throws Exception {
        return HttpCluster.patiently(() -> cluster.post("a1", path, body)).ok();
    }
}
