package org.shortfall.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.testing.Waits;

/**
 * The desk's questions on two shards. ACME is charged 25% long and 30% short, and starts at 100:
 *
 * <pre>
 *         ACME     cash   equity  requirement
 * UNDER   1000  -80,000   20,000       25,000
 * THIN    1000  -74,000   26,000       25,000
 * SAFE    1000  -50,000   50,000       25,000
 * BEAR    -500  100,000   50,000       15,000
 * </pre>
 */
@Timeout(120)
@Tag("network")
class DeskQuestionsTest {
    private HttpCluster cluster;

    @Test
    void eachQuestionGetsTheFiguresWorkedOutHere(@TempDir Path folder) throws Exception {
        try (HttpCluster started = new HttpCluster(folder, 2, false)) {
            cluster = started;
            openTheBook();
            whoIsNearAShortfall();
            whoBreaksInAFall();
            everySiteGivesAPositionTheSameTime();
            aGrowingShortfallIsStreamed();
            whatHappenedBetweenTwoTimes();
            optionsAreStressedAsByWhatIfAndCountAsExposure();
            Waits.await(() ->
                    cluster.get("c2", "/metrics").text().matches("(?s).*history_seconds\\{shard=.2.} (?!0.0\n).*"));
        }
    }

    private void openTheBook() throws Exception {
        post(
                "instruments",
                "{'instrument':'ACME','kind':'stock','price':'100','long_rate':'0.25','short_rate':'0.3','feed':'manual'},"
                        + "{'instrument':'BOLT','kind':'stock','price':'50','long_rate':'0.5','feed':'manual'}");
        post(
                "accounts",
                "{'account':'UNDER','cash':'-80000'},{'account':'THIN','cash':'-74000'},"
                        + "{'account':'SAFE','cash':'-50000'},{'account':'BEAR','cash':'100000'}");
        post(
                "positions",
                "{'account':'UNDER','instrument':'ACME','quantity':1000},"
                        + "{'account':'THIN','instrument':'ACME','quantity':1000},"
                        + "{'account':'SAFE','book':'one','instrument':'ACME','quantity':1200},"
                        + "{'account':'SAFE','book':'two','instrument':'ACME','quantity':-200},"
                        + "{'account':'BEAR','instrument':'ACME','quantity':-500}");
        assertThat(get("export").get("accounts").findValuesAsText("shard")).contains("1", "2");
    }

    private void whoIsNearAShortfall() throws Exception {
        assertThat(rows(get("shortfalls?within=0.05"), "excess")).containsExactly("UNDER -5000.00", "THIN 1000.00");
        assertThat(rows(get("shortfalls?within=0.04"), "excess"))
                .as("exactly 4% is not under it")
                .containsExactly("UNDER -5000.00");
        cluster.get("a1", "/v1/shortfalls?within=-1").isError(400, "within");
    }

    private void whoBreaksInAFall() throws Exception {
        JsonNode fall = stress("", "{'stock_move':'-0.2'}");
        assertThat(rows(fall, "equity", "requirement", "actual/excess"))
                .containsExactly(
                        "UNDER 0.00 20000.00 -5000.00",
                        "THIN 6000.00 20000.00 1000.00",
                        "SAFE 30000.00 20000.00 25000.00",
                        "BEAR 60000.00 12000.00 35000.00");
        assertThat(fall.get("tags")).hasSize(2);

        JsonNode squeeze = stress("?limit=1", "{'stock_move':'-0.2','prices':[{'instrument':'ACME','price':'200'}]}");
        assertThat(rows(squeeze, "shortfall")).containsExactly("BEAR 30000.00");
        assertThat(fields(stress("?limit=0", "{'stock_move':'-0.2'}"), "total", "in_shortfall", "total_shortfall"))
                .isEqualTo("4 2 34000.00");
        cluster.post("a1", "/v1/stress", "{'prices':[{'instrument':'NONE','price':'1'}]}")
                .isError(400, "no instrument NONE");
        post("aliases", "{'instrument':'ACME','alias':'US0001'}");
        for (String path : List.of("/v1/stress", "/v1/accounts/THIN/what-if")) {
            for (String other : List.of("acme", "US0001")) {
                String prices =
                        "{'prices':[{'instrument':'" + other + "','price':'%d'},{'instrument':'ACME','price':'60'}]}";
                cluster.post("a1", path, prices.formatted(70))
                        .isError(400, "ACME and " + other + " are one instrument, which is given two prices");
                cluster.post("a1", path, prices.formatted(60)).ok();
            }
        }
        assertThat(get("accounts/THIN").get("excess").asText())
                .as("nothing has changed")
                .isEqualTo("1000.00");
    }

    private void everySiteGivesAPositionTheSameTime() throws Exception {
        Instant before = Instant.now();
        mark("BOLT", 50);
        JsonNode answer = get("accounts/THIN");
        assertThat(Instant.parse(answer.get("time").asText())).isBetween(before.minusMillis(1), Instant.now());
        for (String node : List.of("a1", "b1", "c2")) {
            assertThat(cluster.get(node, "/v1/accounts/THIN?at=" + answer.get("position"))
                            .ok()
                            .get("time"))
                    .isEqualTo(answer.get("time"));
        }
    }

    /** UNDER is short by 80,000 less 750 times the price. */
    private void aGrowingShortfallIsStreamed() throws Exception {
        String lastId;
        try (Events events = new Events(cluster, "b1", "", "?updates=0.2")) {
            assertThat(List.of(events.nextNews(), events.nextNews()))
                    .allMatch(list -> list.data().has("time"));
            mark("ACME", 99);
            // That is 15% more, and a list of shortfalls is taken every tenth of a second.
            for (int beats = 0; beats < 15; beats++) {
                assertThat(events.next().type()).isEqualTo("heartbeat");
            }
            mark("ACME", 98);
            List<Events.Event> news = List.of(events.nextNews(), events.nextNews());
            assertThat(news)
                    .map(event -> event.type() + " " + fields(event.data(), "account", "shortfall"))
                    .containsExactlyInAnyOrder("enter THIN 500.00", "update UNDER 6500.00");
            lastId = news.getLast().id();
        }
        try (Events events = new Events(cluster, "c2", lastId, "?updates=0.2")) {
            assertThat(List.of(events.nextNews(), events.nextNews()))
                    .map(event -> event.type() + " " + fields(event.data(), "account", "shortfall"))
                    .containsExactlyInAnyOrder("update THIN 500.00", "update UNDER 6500.00");
        }
        mark("ACME", 100);
    }

    /** SAFE buys 100 BOLT at 48, takes 700 in cash and sells 200 ACME at 95. ACME ends at 90, and BOLT at 52. */
    private void whatHappenedBetweenTwoTimes() throws Exception {
        String start = pause();
        post("fills", "{'source':'s','sequence':1,'account':'SAFE','instrument':'BOLT','quantity':100,'price':'48'}");
        post("cash", "{'source':'s','sequence':2,'account':'SAFE','amount':'700'}");
        String middle = pause();
        post(
                "fills",
                "{'source':'s','sequence':3,'account':'SAFE','book':'one','instrument':'ACME','quantity':-200,'price':'95'}");
        mark("ACME", 90);
        mark("BOLT", 52);

        assertThat(fields(get("accounts/SAFE?at=" + start), "equity", "requirement", "stale"))
                .isEqualTo("50000.00 25000.00 true");
        assertThat(fields(cluster.get("c1", "/v1/accounts/SAFE?at=" + middle).ok(), "equity", "requirement"))
                .isEqualTo("50900.00 27500.00");
        assertThat(rows(get("export?at=" + middle), "excess"))
                .containsExactlyInAnyOrder("UNDER -5000.00", "THIN 1000.00", "SAFE 23400.00", "BEAR 35000.00");
        assertThat(cluster.post("a1", "/v1/accounts/SAFE/what-if?at=" + start, "{'stock_move':'-0.2'}")
                        .ok()
                        .at("/supposed/equity")
                        .asText())
                .isEqualTo("30000.00");

        JsonNode why = get("accounts/SAFE/why?from=" + start);
        assertThat(fields(why, "before/excess", "after/excess", "other/equity", "other/requirement"))
                .isEqualTo("25000.00 21500.00 700.00 0.00");
        assertThat(why.get("instruments"))
                .map(mover -> fields(mover, "instrument", "equity", "requirement", "quantity_after", "mark_before"))
                .containsExactly("BOLT 400.00 2600.00 100 null", "ACME -9000.00 -7000.00 800 100");

        JsonNode activity = get("accounts/SAFE/activity?from=" + start);
        assertThat(activity.get("items"))
                .map(item -> fields(item, "kind", "amount"))
                .containsExactly("fill -4800", "cash 700", "fill 19000");
        assertThat(fields(
                        activity,
                        "items/2/book",
                        "items/2/quantity",
                        "items/2/price",
                        "cash_before/USD",
                        "cash_after/USD"))
                .isEqualTo("one -200 95 -50000 -35100");
        assertThat(get("accounts/SAFE/activity?from=" + start + "&to=" + middle)
                        .get("total")
                        .asInt())
                .isEqualTo(2);
        assertThat(get("accounts/SAFE/activity?from=1h&limit=1").get("items"))
                .as("the latest, from before the cluster began")
                .map(item -> fields(item, "amount"))
                .containsExactly("19000");

        cluster.get("a1", "/v1/accounts/SAFE?at=5m").isError(404, "no account");
        cluster.get("a1", "/v1/accounts/SAFE?at=2199-01-01T00:00:00Z").isError(400, "in the future");
        cluster.get("a1", "/v1/accounts/SAFE?at=2027-01-01T14:32").isError(400, "with its offset");
        cluster.get("a1", "/v1/export?at=7").isError(400, "give a time");
        post("fills", "{'source':'s','sequence':4,'account':'SAFE','instrument':'ACME','quantity':200,'price':'95'}");
        mark("ACME", 100);
    }

    /** A time that no input shares. */
    private static String pause() throws InterruptedException {
        Thread.sleep(2);
        Instant now = Instant.now();
        Thread.sleep(2);
        return now.toString();
    }

    private void optionsAreStressedAsByWhatIfAndCountAsExposure() throws Exception {
        post(
                "instruments",
                "{'instrument':'EUR','kind':'fx','price':'1.25','feed':'manual'},"
                        + "{'instrument':'SAP','kind':'stock','price':'80','currency':'EUR','feed':'manual'},"
                        + "{'instrument':'CL','kind':'future','price':'70','multiplier':1000,'contract_margin':'6000','feed':'manual'},"
                        + "{'instrument':'P95','kind':'put','underlying':'ACME','strike':'95','expiry':'2099-03-20','price':'3','feed':'manual'},"
                        + "{'instrument':'P90','kind':'put','underlying':'ACME','strike':'90','expiry':'2099-03-20','price':'2','feed':'manual'}");
        post(
                "accounts",
                "{'account':'SPREAD','cash':'9000','house_multiplier':'1.5'},{'account':'MODEL','cash':'9000','method':'portfolio'}");
        for (String account : List.of("SPREAD", "MODEL")) {
            post(
                    "positions",
                    ("{'account':'%1$s','instrument':'P95','quantity':-10},{'account':'%1$s','instrument':'P90','quantity':4},"
                                    + "{'account':'%1$s','instrument':'SAP','quantity':10},{'account':'%1$s','instrument':'CL','quantity':1,'price':'70'}")
                            .formatted(account));
        }
        post("unbooked-reports", "{'source':'drop','exec_id':'e1','account':'MODEL','cause':'it has no price'}");
        for (String shock : List.of(
                "{}",
                "{'stock_move':'-0.2'}",
                "{'stock_move':'0.1','prices':[{'instrument':'EUR','price':'2'},{'instrument':'P95','price':'9'}]}")) {
            JsonNode accounts = stress("", shock).get("accounts");
            assertThat(accounts).hasSize(6);
            for (JsonNode row : accounts) {
                JsonNode alone = cluster.post(
                                "b1", "/v1/accounts/" + row.get("account").asText() + "/what-if", shock)
                        .ok();
                assertThat(fields(row, "equity", "requirement", "incomplete"))
                        .isEqualTo(fields(alone.get("supposed"), "equity", "requirement", "incomplete"));
            }
        }

        JsonNode exposure = get("instruments/ACME/exposure");
        assertThat(rows(exposure, "quantity", "value"))
                .containsExactly(
                        "SAFE 1000 100000.00",
                        "THIN 1000 100000.00",
                        "UNDER 1000 100000.00",
                        "BEAR -500 -50000.00",
                        "MODEL 0 0.00",
                        "SPREAD 0 0.00");
        assertThat(fields(
                        exposure,
                        "long/quantity",
                        "short/value",
                        "net/value",
                        "accounts/4/options/0/value",
                        "accounts/4/incomplete"))
                .isEqualTo("3000 -50000.00 250000.00 -3000.00 true");
        assertThat(rows(get("instruments/SAP/exposure"), "value")).containsExactly("MODEL 1000.00", "SPREAD 1000.00");
        cluster.get("a1", "/v1/instruments/NONE/exposure").isError(400, "no instrument NONE");
    }

    private static List<String> rows(JsonNode list, String... paths) {
        return list.get("accounts")
                .valueStream()
                .map(row -> row.get("account").asText() + " " + fields(row, paths))
                .toList();
    }

    private static String fields(JsonNode object, String... paths) {
        return Stream.of(paths)
                .map(path -> object.requiredAt("/" + path).asText())
                .collect(Collectors.joining(" "));
    }

    private JsonNode stress(String query, String shock) throws Exception {
        return cluster.post("a1", "/v1/stress" + query, shock).ok();
    }

    private void mark(String instrument, int price) throws Exception {
        post("marks", "{'instrument':'%s','price':'%d'}".formatted(instrument, price));
    }

    private void post(String what, String rows) throws Exception {
        assertThat(cluster.post("a1", "/v1/" + what, "[" + rows + "]").ok().findValuesAsText("status"))
                .containsOnly("saved");
    }

    private JsonNode get(String path) throws Exception {
        return cluster.get("a1", "/v1/" + path).ok();
    }
}
