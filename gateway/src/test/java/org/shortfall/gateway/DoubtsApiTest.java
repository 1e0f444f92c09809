package org.shortfall.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.client.ClientOptions;
import org.shortfall.client.ShortfallClient;
import org.shortfall.client.StreamEvent;
import org.shortfall.model.Answer;
import org.shortfall.model.Dismissal;
import org.shortfall.model.Outcome;
import org.shortfall.model.Reason;
import org.shortfall.model.UnbookedReport;
import org.shortfall.testing.Waits;

/** Reasons as each interface gives them, on two shards. */
@Timeout(120)
@Tag("network")
class DoubtsApiTest {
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
    void aDoubtShowsInEveryReadUntilItIsDismissed() throws Exception {
        post(
                "accounts",
                "{'complete':true,'account':'RICH','cash':'100'},{'complete':true,'account':'CLEAN','cash':'100'}");
        post("unbooked-reports", "{'source':'drop','exec_id':'e1','account':'RICH','cause':'it has no price'}");

        JsonNode answer = get("accounts/RICH");
        JsonNode reasons = answer.get("reasons");
        assertThat(reasons.toString().replace('"', '\''))
                .isEqualTo("[{'reason':'rejected_report','flag':'incomplete','input':'execution e1 of source drop',"
                        + "'message':'execution e1 of source drop: a trade was reported and could not be booked"
                        + " (it has no price)'}]");
        JsonNode whatIf = cluster.post("b1", "/v1/accounts/RICH/what-if", "{}").ok();
        JsonNode list = get("shortfalls");
        assertThat(List.of(
                        get("accounts/RICH/detail").get("reasons"),
                        whatIf.at("/actual/reasons"),
                        whatIf.at("/supposed/reasons"),
                        named(list.get("doubtful"), "RICH").get("reasons"),
                        named(get("export").get("accounts"), "RICH").get("reasons")))
                .map(DoubtsApiTest::withoutStallMarks)
                .containsOnly(reasons);
        assertThat(list.get("incomplete").asBoolean()).isTrue();
        assertThat(list.get("reasons")).contains(reasons.get(0));
        assertThat(get("accounts/CLEAN").get("reasons")).isEmpty();

        JsonNode doubt = named(get("doubts").get("doubts"), "RICH");
        post(
                "dismissals",
                "{'account':'RICH','position':%s,'operator':'ann','reason':'a test'}".formatted(doubt.get("position")));
        assertThat(get("accounts/RICH").get("incomplete").asBoolean()).isFalse();
        assertThat(get("accounts/RICH?at=" + answer.get("position")).findValuesAsText("reason"))
                .containsExactly("rejected_report", "past");
        cluster.post("a1", "/v1/dismissals", "[{'account':'RICH','operator':'ann','reason':'a test'}]")
                .isError(400, "position");
    }

    @Test
    void aDeadFeedIsNamedAndSoAreItsHolders() throws Exception {
        post("instruments", "{'instrument':'ACME','kind':'stock','price':'10','feed':'silent'}");
        post("accounts", "{'complete':true,'account':'HOLDER','cash':'100'}");
        post("fills", "{'source':'s','sequence':1,'account':'HOLDER','instrument':'ACME','quantity':1,'price':'10'}");

        assertThat(get("accounts/HOLDER").get("reasons")).anySatisfy(DoubtsApiTest::namesTheFeed);
        assertThat(get("doubts").get("doubts")).anySatisfy(doubt -> {
            namesTheFeed(doubt);
            assertThat(doubt.get("holders")).map(JsonNode::asText).containsExactly("HOLDER");
        });
    }

    @Test
    void theLargestDoubtComesFirstOnceForAllShardsWithWhoWouldBeShort() throws Exception {
        post("instruments", rows(10, "{'instrument':'TINY%d','kind':'stock','price':'8','feed':'manual'}"));
        post(
                "instruments",
                "{'instrument':'WHALE','kind':'stock','price':'100','feed':'manual'},"
                        + "{'instrument':'ALONE','kind':'stock','price':'100','feed':'manual'},"
                        + "{'instrument':'CHF','kind':'fx','price':'1.25','feed':'manual'},"
                        + "{'instrument':'PUT','kind':'put','price':'2','underlying':'WHALE','strike':'50',"
                        + "'expiry':'2099-12-18','feed':'manual'}");
        // Each pod has 10,000 of the stock against a debit of 8,000 and a charge of 2,500, so it is 500 short.
        post(
                "accounts",
                rows(6, "{'complete':true,'account':'POD%d','cash':'-8000'}")
                        + ",{'complete':true,'account':'BEAR','cash':'20000'}");
        post(
                "accounts",
                "{'complete':true,'account':'PUTS','cash':'0'},{'complete':true,'account':'SWISS','cash':'0'}");
        post("cash", "{'source':'bank','sequence':1,'account':'SWISS','amount':'400','currency':'CHF'}");
        post(
                "positions",
                rows(6, "{'account':'POD%d','instrument':'WHALE','quantity':100}") + ","
                        + rows(10, "{'account':'BEAR','instrument':'TINY%d','quantity':1}")
                        + ",{'account':'BEAR','instrument':'WHALE','quantity':-100}"
                        + ",{'account':'PUTS','instrument':'PUT','quantity':1}");
        assertThat(IntStream.range(0, 6).map(pod -> cluster.folder.config().shardOf("POD" + pod)))
                .contains(1, 2);
        post(
                "marks",
                rows(10, "{'instrument':'TINY%d','price':'13'}")
                        + ",{'instrument':'WHALE','price':'1000'},{'instrument':'ALONE','price':'1000'}"
                        + ",{'instrument':'CHF','price':'0.8'},{'instrument':'PUT','price':'200'}");

        List<JsonNode> doubts = get("doubts?holders=2")
                .get("doubts")
                .valueStream()
                .filter(doubt -> doubt.get("reason").asText().equals("suspect_mark"))
                .toList();
        // A rise of its stock explains none of the put's, so 100 x (200 - 2) is at stake.
        assertThat(doubts)
                .map(doubt -> doubt.get("instrument").asText() + " "
                        + doubt.path("at_stake").asText())
                .hasSize(14)
                .startsWith("WHALE 630000.00", "PUT 19800.00", "CHF 180.00", "TINY0 5.00")
                .endsWith("ALONE ");
        JsonNode whale = doubts.getFirst();
        assertThat(whale.get("trusted_price").asText()).isEqualTo("100");
        assertThat(whale.get("holder_count").asInt()).isEqualTo(8);
        assertThat(whale.get("short_if_trusted_count").asInt()).isEqualTo(6);
        assertThat(whale.get("short_if_trusted").valueStream())
                .map(each -> each.get("account").asText() + " "
                        + each.get("shortfall").asText())
                .containsExactly("POD0 500.00", "POD1 500.00");

        // The answer's own ten reasons are all of small doubts.
        JsonNode bear = get("accounts/BEAR/detail");
        assertThat(bear.at("/stakes/0/instrument").asText()).isEqualTo("WHALE");
        assertThat(bear.at("/stakes/0/at_stake").asText()).isEqualTo("90000.00");
        assertThat(bear.at("/if_trusted/equity").asText()).isEqualTo("10080.00");
        assertThat(get("accounts/SWISS/detail").at("/if_trusted/equity").asText())
                .isEqualTo("500.00");
    }

    @Test
    void theLargestSuspectFillComesFirstInTheListAndInItsAnswer() throws Exception {
        post(
                "instruments",
                "{'instrument':'GBP','kind':'fx','price':'1.5','feed':'manual'},"
                        + "{'instrument':'BP','kind':'stock','price':'4','currency':'GBP','feed':'manual'}");
        post("accounts", "{'complete':true,'account':'PENCE','cash':'0'}");
        String fill =
                "{'source':'pence','sequence':%s,'account':'PENCE','instrument':'BP','quantity':%d,'price':'400'}";
        post("fills", rows(10, fill.formatted("%d", 1)) + "," + fill.formatted(99, -10_000));

        // 10,000 x (400 - 4) pounds at 1.5.
        JsonNode largest = get("doubts?limit=1").at("/doubts/0");
        assertThat(largest.get("at_stake").asText()).isEqualTo("5940000.00");
        assertThat(largest.has("short_if_trusted")).isFalse();
        assertThat(get("accounts/PENCE")
                        .get("reasons")
                        .findValuesAsText("message")
                        .getFirst())
                .contains("number 99", "5940000.00 USD at stake");
    }

    @Test
    void bookingAReportThatNamedNoAccountEndsItsGapInEveryShard() throws Exception {
        List<String> accounts = IntStream.rangeClosed(1, 2)
                .mapToObj(shard -> IntStream.iterate(0, i -> i + 1)
                        .mapToObj(i -> "ANY" + i)
                        .filter(name -> cluster.folder.config().shardOf(name) == shard)
                        .findFirst()
                        .orElseThrow())
                .toList();
        post("instruments", "{'instrument':'NAMELESS','kind':'stock','price':'10','feed':'manual'}");
        for (String account : accounts) {
            post("accounts", "{'complete':true,'account':'%s','cash':'100'}".formatted(account));
        }
        String report =
                "'source':'hub','exec_id':'e9','side':'buy','trade_date':'%s'".formatted(LocalDate.now(ZoneOffset.UTC));

        post("unbooked-reports", "{%s,'cause':'it names no account'}".formatted(report));
        for (String account : accounts) {
            assertThat(get("accounts/" + account).findValuesAsText("input")).contains("gap rejected-hub");
        }
        assertThat(get("doubts").findValuesAsText("input"))
                .filteredOn(input -> input.contains("e9"))
                .hasSize(1);

        post(
                "executions",
                "{%s,'account':'%s','instrument':'NAMELESS','quantity':1,'price':'10'}"
                        .formatted(report, accounts.getFirst()));
        Waits.await(
                () -> !get("accounts/" + accounts.getLast()).get("incomplete").asBoolean());
        assertThat(get("accounts/" + accounts.getFirst()).get("incomplete").asBoolean())
                .isFalse();
    }

    @Test
    void aSubscriberHearsOfAFlagThatChangesOnOneSideOfZero() throws Exception {
        post("accounts", "{'complete':true,'account':'WATCHED','cash':'100'}");
        BlockingQueue<StreamEvent> events = new LinkedBlockingQueue<>();
        try (ShortfallClient client =
                ShortfallClient.open(ClientOptions.of(cluster.folder, "b", cluster.folder.adminToken()))) {
            Answer acked = client.submitAndRead(new UnbookedReport("drop", null, "e2", "WATCHED", null, "", "why"))
                    .join()
                    .answer();
            assertThat(acked.reasons()).map(Reason::cause).containsExactly(Reason.Cause.REJECTED_REPORT);

            var _ = client.subscribe(events::add);
            assertThat(nextNews(events).margin()).isEqualTo(acked.margin());
            // An answer may be of a later position than its input, as when that was sent twice.
            long position = named(get("doubts").get("doubts"), "WATCHED")
                    .get("position")
                    .asLong();
            assertThat(client.submit(new Dismissal("WATCHED", position, "ann", "a test"))
                            .join()
                            .outcome())
                    .isEqualTo(Outcome.SAVED);
            assertThat(nextNews(events).margin().incomplete()).isFalse();
        }
    }

    private static Answer nextNews(BlockingQueue<StreamEvent> events) throws InterruptedException {
        while (true) {
            List<Answer> flagged = switch (events.take()) {
                case StreamEvent.Listed list -> list.doubtful();
                case StreamEvent.Changed change -> change.flagged();
                default -> List.of();
            };
            for (Answer answer : flagged) {
                if (answer.account().equals("WATCHED")) {
                    return answer;
                }
            }
        }
    }

    private static void namesTheFeed(JsonNode reason) {
        assertThat(reason.path("reason").asText()).isEqualTo("late_feed");
        assertThat(reason.path("feed").asText()).isEqualTo("silent");
    }

    private static JsonNode named(JsonNode rows, String account) {
        return rows.valueStream()
                .filter(row -> row.path("account").asText().equals(account))
                .findFirst()
                .orElseThrow();
    }

    private static String rows(int count, String row) {
        return IntStream.range(0, count).mapToObj(row::formatted).collect(Collectors.joining(","));
    }

    private static JsonNode get(String path) throws Exception {
        return cluster.getUnstalled("c1", "/v1/" + path);
    }

    private static void post(String kind, String rows) throws Exception {
        cluster.post("a1", "/v1/" + kind, "[" + rows + "]").ok();
    }

    /** A first call of its kind can take over 250 ms on a small machine, and rightly says so. */
    private static JsonNode withoutStallMarks(JsonNode reasons) {
        return ((ArrayNode) reasons.deepCopy())
                .removeIf(reason ->
                        HttpCluster.STALL_MARKS.contains(reason.get("reason").asText()));
    }
}
