package org.shortfall.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.shortfall.client.Caller;
import org.shortfall.client.ClientOptions;
import org.shortfall.client.Reconciler;
import org.shortfall.client.ShortfallClient;
import org.shortfall.client.Statement;
import org.shortfall.model.Clock;
import org.shortfall.model.CutOff;
import org.shortfall.model.Decimals;
import org.shortfall.model.Fill;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Outcome;
import org.shortfall.model.Times;
import org.shortfall.testing.Waits;

/** Statements against two shards. Each test has accounts of its own. */
@Tag("network")
class StatementApiTest {
    private static HttpCluster cluster;

    @BeforeAll
    static void start(@TempDir Path path) throws Exception {
        cluster = new HttpCluster(path, 2, false);
        post("instruments", """
            [{'instrument':'X','kind':'stock','price':'10'},
             {'instrument':'ES','kind':'future','price':'5900','multiplier':50,'contract_margin':'15000'}]""");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aLongExportIsSentInChunks(@TempDir Path path) throws Exception {
        int lots = StatementEndpoints.SHORT_EXPORT_BYTES / 5;
        try (HttpCluster own = new HttpCluster(path, 1, false)) {
            own.post("a1", "/v1/instruments", "[{'instrument':'X','kind':'stock','price':'10'}]")
                    .ok();
            own.post("a1", "/v1/accounts", "[{'account':'A'}]").ok();
            String rows = IntStream.range(0, lots)
                    .mapToObj(book -> "{'account':'A','instrument':'X','quantity':1,'book':'B" + book + "'}")
                    .collect(Collectors.joining(",", "[", "]"));
            own.post("a1", "/v1/positions", rows).ok();
            for (int call = 0; call <= LongReplies.MOST_AT_ONCE; call++) {
                var reply = own.http.send(
                        own.request("a1", "/v1/export/positions", "read").build(), BodyHandlers.ofString());
                assertThat(reply.headers().firstValue("transfer-encoding")).contains("chunked");
                assertThat(Json.MAPPER.readTree(reply.body()).get("positions")).hasSize(lots);
            }
        }
    }

    @Test
    void aStatementIsComparedBookedAndExported() throws Exception {
        post("accounts", "[{'complete':true,'account':'A','cash':'1000'},{'account':'B','cash':'5'}]");
        cluster.post("a1", "/v1/positions", "[{'account':'A','instrument':'ES','quantity':1}]")
                .isError(422, "price");
        post("positions", "[{'account':'A','instrument':'ES','quantity':1,'price':'5890'}]");
        assertThat(post("positions", "[{'account':'A','instrument':'ES','quantity':2,'price':'5890'}]")
                        .toString())
                .contains("conflict", "reconcile");

        String statement = """
            {'positions':[{'account':'B','instrument':'X','quantity':'0.5'}],
             'cash':[{'account':'A','amount':'1400'}],'operator':'ann','reason':'Monday'}""";
        cluster.post("a1", "/v1/reconcile/apply", statement).isError(400, "as_of is missing");
        statement = statement.replace("'operator'", "'as_of':'" + Instant.now() + "','operator'");
        cluster.post("a1", "/v1/reconcile/apply", statement).isError(400, "no cash for account B");
        statement = statement.replace("'operator'", "'positions_only':true,'operator'");
        // The statement lacks the future, which has gained 500 by its mark.
        assertThat(post("reconcile", statement).findValuesAsText("difference")).containsExactly("-1", "-100", "0.5");
        assertThat(post("reconcile/apply", statement).get("breaks")).hasSize(3);
        assertThat(post("reconcile", statement).get("breaks")).isEmpty();
        assertThat(get("accounts/A").get("equity").asText()).isEqualTo("1400.00");
        assertThat(get("export/positions").get("positions").toString())
                .contains("{\"account\":\"B\",\"book\":\"\",\"instrument\":\"X\",\"quantity\":\"0.5\"}");
        assertThat(get("export/cash").get("cash").toString())
                .contains("{\"account\":\"A\",\"amount\":\"1400\",\"currency\":\"USD\"}");
        cluster.post("a1", "/v1/reconcile/apply", statement.replace("'X'", "'Z'"))
                .isError(400, "not a defined");
    }

    @ParameterizedTest
    @CsvSource({"0", "1"})
    void aStatementWhoseCallerHasGoneBooksNothing(int looksWhileItWaits) throws Exception {
        String account = "GONE" + looksWhileItWaits;
        post("accounts", "[{'complete':true,'account':'%s','cash':'1000'}]".formatted(account));
        AtomicInteger looks = new AtomicInteger();
        Caller leaving = new Caller() {
            @Override
            public long sinceNs() {
                return System.nanoTime();
            }

            @Override
            public CompletionStage<Boolean> isWaiting() {
                return CompletableFuture.completedFuture(looks.getAndIncrement() < looksWhileItWaits);
            }
        };
        Statement statement = Statement.withoutBooks();
        statement.positionsOnly();
        statement.add(new OpeningPosition(account, "", "X", 20));
        try (ShortfallClient client =
                ShortfallClient.open(ClientOptions.of(cluster.folder, "a", cluster.folder.adminToken()))) {
            assertThatThrownBy(() -> new Reconciler(client, 10, leaving).apply(statement, Instant.now(), "ann", "late"))
                    .hasMessageContaining("the caller has gone");
        }
        assertThat(get("accounts/" + account).get("equity").asText()).isEqualTo("1000.00");
    }

    @Test
    void aStatementIsJournaledUnderItsTokensName() throws Exception {
        post("accounts", "[{'complete':true,'account':'SIGNED'}]");
        String secret = post("tokens", "{'name':'clerk','roles':['admin']}")
                .get("secret")
                .asText();
        String statement = """
            {"positions":[{"account":"SIGNED","instrument":"X","quantity":5}],"positions_only":true,"as_of":"%s","operator":"zoe","reason":"r"}""".formatted(Instant.now());
        cluster.send(cluster.request("a1", "/v1/reconcile/apply", secret).POST(BodyPublishers.ofString(statement)))
                .ok();
        Path data =
                cluster.folder.path().resolve("data/a" + cluster.folder.config().shardOf("SIGNED"));
        Waits.await(() -> journalIn(data).contains("zoe"));
        assertThat(journalIn(data).contains("zoe (token clerk)")).isTrue();
    }

    private static String journalIn(Path data) throws IOException {
        StringBuilder text = new StringBuilder();
        try (DirectoryStream<Path> segments = Files.newDirectoryStream(data, "journal-*")) {
            for (Path segment : segments) {
                text.append(Files.readString(segment, ISO_8859_1));
            }
        }
        return text.toString();
    }

    @Test
    void aRowsCutOffCoversEveryKindOfInput() throws Exception {
        post(
                "accounts",
                "[{'account':'DATED','cash':'500','as_of':'2025-03-03T21:00:00Z'},{'account':'UNDATED','cash':'500'}]");
        for (String account : List.of("DATED", "UNDATED")) {
            String row = "[{'source':'%s','account':'%1$s',".formatted(account);
            post("cash", row + "'sequence':1,'amount':'7','time':'2025-03-03T15:00:00Z'}]");
            post(
                    "executions",
                    row
                            + "'trade_date':'2025-03-03','exec_id':'e','side':'buy','instrument':'X','quantity':1,'price':'9'}]");
        }

        assertThat(get("accounts/DATED").get("equity").asText()).isEqualTo("500.00");
        assertThat(get("accounts/UNDATED").get("equity").asText()).isEqualTo("508.00");
        assertThat(get("accounts/UNDATED").findValuesAsText("reason")).containsOnlyOnce("undated_opening");
        cluster.post("a1", "/v1/accounts", "[{'account':'SOON','as_of':'2199-01-01T00:00:00Z'}]")
                .isError(400, "in the future");

        post(
                "reconcile/apply",
                "{'cash':[{'account':'UNDATED','amount':'498'}],'positions':[{'account':'UNDATED','instrument':'X','quantity':1}],"
                        + "'as_of':'2025-03-03T21:00:00Z','operator':'ann','reason':'Monday'}");
        assertThat(get("accounts/UNDATED").get("incomplete").asBoolean()).isFalse();
    }

    /**
     * An account with 1,000 of cash buys, and an amendment of that trade arrives after the cut-off of 21:00. The account must end up
     * with it once. If it has no time, nothing shows whether the statement has it, so the account is also flagged.
     */
    @ParameterizedTest
    @CsvSource({
        // account, instrument, price, new quantity, new price, stated quantity, stated cash, breaks, equity, made, held
        // back, flagged
        "HAS_BUST,        X,  9,    0,  0,    0,  1000, 0, 1000, 20:00, false, false",
        "LACKS_BUST,      X,  9,    0,  0,    40, 640,  0, 1000, 22:00, false, false",
        "BUST_AND_FEE,    X,  9,    0,  0,    0,  995,  1, 995, 20:00, false, false",
        "HAS_QUANTITY,    X,  9,    30, 9,    30, 730,  0, 1030, 20:00, false, false",
        "HAS_PRICE,       X,  9,    40, 8,    40, 680,  0, 1080, 20:00, false, false",
        "LACKS_PRICE,     X,  9,    40, 8,    40, 640,  0, 1080, 22:00, false, false",
        "FUTURE_BUSTED,   ES, 5899, 0,  0,    0,  1000, 0, 1000, 20:00, false, false",
        "FUTURE_REDUCED,  ES, 5899, 10, 5899, 10, 1500, 0, 1500, 20:00, false, false",
        "HAS_BUST2,       X,  9,    0,  0,    0,  1000, 0, 1000, , false, true",
        "LACKS_BUST2,     X,  9,    0,  0,    40, 640,  0, 1000, , false, true",
        "BUST_AND_FEE2,   X,  9,    0,  0,    0,  995,  1, 995, , false, true",
        "UNCLEAR,         X,  9,    0,  0,    5,  955,  2, 1000, , true, true",
        "HAS_QUANTITY2,   X,  9,    30, 9,    30, 730,  0, 1030, , false, true",
        "HAS_PRICE2,      X,  9,    40, 8,    40, 680,  0, 1080, , false, true",
        "LACKS_PRICE2,    X,  9,    40, 8,    40, 640,  0, 1080, , false, true",
        "UNCLEAR_PRICE,   X,  9,    40, 8,    40, 675,  1, 1080, , true, true",
        "FUTURE_BUSTED2,  ES, 5899, 0,  0,    0,  1000, 0, 1000, , false, true",
        "FUTURE_REDUCED2, ES, 5899, 10, 5899, 10, 1500, 0, 1500, , false, true"
    })
    void aLaterAmendmentCountsOnce(
            String account,
            String instrument,
            int price,
            int newQuantity,
            int newPrice,
            int stated,
            int cash,
            int breaks,
            int equity,
            String made,
            boolean isHeldBack,
            boolean flagged)
            throws Exception {
        post(
                "accounts",
                "[{'complete':true,'account':'%s','cash':'1000','as_of':'2025-03-03T21:00:00Z'}]".formatted(account));
        String trade = "[{'source':'%s','account':'%1$s','instrument':'%s','quantity':40,'price':'%d',"
                .formatted(account, instrument, price);
        post("fills", trade + "'sequence':1,'time':'2025-03-04T15:00:00Z'}]");
        String amendment = trade + "'sequence':2,'fill_sequence':1,'fill_time':'2025-03-04T15:00:00Z'"
                + (made == null ? "" : ",'time':'2025-03-04T%s:00Z'".formatted(made));
        if (newQuantity == 0) {
            post("busts", amendment + "}]");
        } else {
            post("corrections", amendment + ",'new_quantity':%d,'new_price':'%d'}]".formatted(newQuantity, newPrice));
        }

        JsonNode reply = post("reconcile/apply", """
                {'positions':[{'account':'%s','instrument':'%s','quantity':%d,'price':'%d'}],
                 'cash':[{'account':'%1$s','amount':'%d'}],'as_of':'2025-03-04T21:00:00Z','operator':'ann','reason':'Tuesday'}""".formatted(
                        account, instrument, stated, instrument.equals("ES") ? 5900 : 10, cash));
        assertThat(reply.get("breaks")).hasSize(breaks);
        assertThat(reply.get("held_back")).hasSize(isHeldBack ? 1 : 0);
        assertThat(get("accounts/" + account).get("equity").asText()).isEqualTo(equity + ".00");
        assertThat(get("accounts/" + account).get("incomplete").asBoolean()).isEqualTo(flagged);
    }

    @Test
    void spacesAroundANameAreDroppedAsInAFile() throws Exception {
        post("accounts", "[{'complete':true,'account':' PADDED\u00A0'}]");
        post("positions", "[{'account':'PADDED  ','book':' ','instrument':'X ','quantity':3}]");

        assertThat(get("export/positions").get("positions").toString())
                .contains("{\"account\":\"PADDED\",\"book\":\"\",\"instrument\":\"X\",\"quantity\":\"3\"}");
    }

    @Test
    void noReadFindsHalfOfALargeCallUnflagged() throws Exception {
        post("accounts", "[{'account':'WIDE','cash':'-30000'}]");
        String rows = IntStream.range(0, 5000)
                .mapToObj("{'complete':true,'account':'WIDE','book':'%d','instrument':'X','quantity':1}"::formatted)
                .collect(Collectors.joining(",", "[", "]"));
        CompletableFuture<?> loading = CompletableFuture.runAsync(() -> post("positions", rows));
        while (!loading.isDone()) {
            JsonNode answer = get("accounts/WIDE");
            assertThat(answer.get("incomplete").asBoolean()
                            || answer.get("equity").asText().equals("20000.00"))
                    .as("%s", answer)
                    .isTrue();
        }
        loading.join();
        assertThat(get("accounts/WIDE").get("incomplete").asBoolean()).isFalse();
    }

    @Test
    void aDividendThatTheStatementLacksStaysOwedUntilItIsPaid() throws Exception {
        String opened = "'as_of':'" + hoursAgo(100) + "'";
        post("instruments", """
            [{'instrument':'D1','kind':'stock','price':'50'},{'instrument':'D2','kind':'stock','price':'50'}]""");
        post("accounts", "[{'complete':true,'account':'DIV','cash':'10000'," + opened + "}]");
        post("positions", "[{'account':'DIV','instrument':'D1','quantity':-1000," + opened + "}]");
        String dividend = "[{'source':'div','sequence':%d,'instrument':'D%1$d','amount':'%s','ex_time':'%s'}]";
        String fill =
                "[{'source':'div','sequence':%d,'account':'DIV','instrument':'D%1$d','quantity':%d,'price':'50','time':'%s'}]";
        // The short is covered after its ex time, and the purchase is reported after its own.
        post("fills", fill.formatted(1, 1000, hoursAgo(80)));
        Object first = hoursAgo(90);
        Object second = hoursAgo(85);
        post("dividends", dividend.formatted(1, "0.8", first));
        post("dividends", dividend.formatted(2, "0.5", second));
        post("fills", fill.formatted(2, 100, hoursAgo(95)));
        String owed = "-45750";

        // With no pay dates, not even a statement that agrees shows which of them it has.
        assertThat(reconcileDividends(70, owed)).hasSize(1);
        assertThat(get("accounts/DIV").findValuesAsText("reason")).contains("half_loaded");

        String dated =
                "[{'source':'div','sequence':%d,'instrument':'D%1$d','amount':'%s','ex_time':'%s','pay_date':'%s'}]";
        post("dividends", dated.formatted(1, "0.8", first, hoursAgo(35)));
        post("dividends", dated.formatted(2, "0.5", second, hoursAgo(65)));
        assertThat(reconcileDividends(70, "-45000")).isEmpty();
        assertThat(reconcileDividends(60, "-44950")).isEmpty();
        assertThat(cashOfDividends()).isEqualTo(owed);
        assertThat(get("accounts/DIV").findValuesAsText("reason")).doesNotContain("half_loaded");

        // A withdrawal that nobody sent is not taken for the first dividend, although it has just that amount.
        assertThat(reconcileDividends(50, "-45750").findValuesAsText("difference"))
                .containsExactly("-800");
        assertThat(reconcileDividends(30, "-46550")).isEmpty();
        assertThat(cashOfDividends()).isEqualTo("-46550");
        assertThat(get("accounts/DIV").findValuesAsText("reason")).doesNotContain("half_loaded");
    }

    @Test
    void aDividendsPaymentThatIsLoadedAsCashIsFlaggedUntilItIsTakenOut() throws Exception {
        String opened = "'account':'TWICE','as_of':'" + hoursAgo(100) + "'";
        post("instruments", "[{'instrument':'D3','kind':'stock','price':'50'}]");
        post("accounts", "[{'complete':true,'cash':'0'," + opened + "}]");
        post("positions", "[{'instrument':'D3','quantity':333," + opened + "}]");
        post(
                "dividends",
                "[{'source':'div','sequence':3,'instrument':'D3','amount':'0.125','ex_time':'%s','pay_date':'%s'}]"
                        .formatted(hoursAgo(90), hoursAgo(20)));
        cluster.post(
                        "a1",
                        "/v1/cash",
                        "[{'source':'bank','sequence':1,'account':'TWICE','amount':'41.63','purpose':'dividend'}]")
                .isError(400, "leave the payment out");
        post(
                "cash",
                "[{'source':'bank','sequence':1,'account':'TWICE','amount':'41.63','time':'%s'}]"
                        .formatted(hoursAgo(20)));

        assertThat(get("accounts/TWICE/detail").findValuesAsText("reason")).contains("no_purpose");

        post("reconcile/apply", """
            {'positions':[{'account':'TWICE','instrument':'D3','quantity':333}],'cash':[{'account':'TWICE','amount':'41.63'}],
             'as_of':'%s','operator':'ann','reason':'nightly'}""".formatted(hoursAgo(1)));
        assertThat(get("accounts/TWICE").get("equity").asText()).isEqualTo("16691.63");
        assertThat(get("accounts/TWICE").findValuesAsText("reason")).doesNotContain("no_purpose");
    }

    @Test
    void aCurrencyAmongPositionsNeedsTheBalances() throws Exception {
        post("instruments", "[{'instrument':'CHF','kind':'fx','price':'1.1'}]");
        post("accounts", "[{'complete':true,'account':'SWISS'}]");

        cluster.post("a1", "/v1/reconcile", "{'positions':[{'account':'SWISS','instrument':'CHF','quantity':5}]}")
                .isError(400, "which is cash");
    }

    @Test
    void aFutureThatIsFlatAcrossBooksIsNoBreak() throws Exception {
        post("accounts", "[{'complete':true,'account':'FLAT','cash':'0'}]");
        post("positions", """
            [{'account':'FLAT','instrument':'ES','quantity':1,'price':'5890'},
             {'account':'FLAT','book':'hedge','instrument':'ES','quantity':-1,'price':'5910'}]""");

        assertThat(post("reconcile", "{'cash':[{'account':'FLAT','amount':'1000'}]}")
                        .get("breaks"))
                .isEmpty();
    }

    @Test
    void aMergerHoldsBackOnlyTheAccountsThatItLeavesInDoubt() throws Exception {
        post("instruments", """
            [{'instrument':'TARGET','kind':'stock','price':'25'},{'instrument':'BUYER','kind':'stock','price':'50'}]""");
        for (String account : List.of("AGREES", "DIFFERS", "OTHER")) {
            String opened = "'account':'%s','as_of':'2025-03-03T21:00:00Z'".formatted(account);
            post("accounts", "[{'complete':true," + opened + "}]");
            post(
                    "positions",
                    "[{%s,'instrument':'%s','quantity':100}]"
                            .formatted(opened, account.equals("OTHER") ? "X" : "TARGET"));
        }
        post(
                "splits",
                "[{'source':'merger','sequence':1,'instrument':'TARGET','new_shares':1,'old_shares':2,'effective':'%s'}]"
                        .formatted(hoursAgo(10)));
        post("symbol-changes", "[{'instrument':'TARGET','new_symbol':'BUYER','type':'merger'}]");

        JsonNode reply = post("reconcile/apply", """
            {'positions':[{'account':'AGREES','instrument':'TARGET','quantity':100},
                          {'account':'DIFFERS','instrument':'TARGET','quantity':90},{'account':'OTHER','instrument':'X','quantity':200}],
             'positions_only':true,'as_of':'%s','operator':'ann','reason':'nightly'}""".formatted(hoursAgo(20)));
        assertThat(reply.get("breaks").findValuesAsText("instrument")).containsExactly("TARGET", "X");
        assertThat(reply.get("held_back").toString()).isEqualTo("[\"DIFFERS\"]");
        assertThat(get("accounts/OTHER").get("equity").asText()).isEqualTo("2000.00");
    }

    @Test
    void tradesUnderAnEarlierMultiplierHoldBackTheirAccount() throws Exception {
        post(
                "instruments",
                "[{'instrument':'FUT','kind':'future','price':'50','multiplier':10,'contract_margin':'10'}]");
        post("accounts", "[{'complete':true,'account':'TERMS','as_of':'%s'}]".formatted(hoursAgo(100)));
        post("fills", """
            [{'source':'terms','sequence':1,'account':'TERMS','instrument':'FUT','quantity':10,'price':'50','time':'%s'},
             {'source':'terms','sequence':2,'account':'TERMS','instrument':'FUT','quantity':-10,'price':'55','time':'%1$s'}]""".formatted(hoursAgo(5)));
        cluster.save("/v1/instruments", "[{'instrument':'FUT','multiplier':100}]");

        post(
                "reconcile/apply",
                "{'cash':[{'account':'TERMS','amount':'0'}],'as_of':'%s','operator':'ann','reason':'nightly'}"
                        .formatted(hoursAgo(10)));
        assertThat(get("accounts/TERMS").get("equity").asText()).isEqualTo("500.00");
    }

    @Test
    void aTickAfterASplitChangesNoExportedCash() throws Exception {
        post("instruments", "[{'instrument':'THIRDS','kind':'stock','price':'100','feed':'manual'}]");
        post("accounts", "[{'complete':true,'account':'ROUNDED'}]");
        post("positions", "[{'account':'ROUNDED','instrument':'THIRDS','quantity':1000}]");
        post(
                "splits",
                "[{'source':'thirds','sequence':1,'instrument':'THIRDS','new_shares':3,'old_shares':2,'effective':'%s'}]"
                        .formatted(Instant.now()));

        assertThat(get("export/cash").get("cash").toString()).contains("{\"account\":\"ROUNDED\",\"amount\":\"0\"");
    }

    @Test
    void positionsWithNoCutOffAreFlaggedByASplitSinceTheAccounts() throws Exception {
        post("instruments", "[{'instrument':'MOVED','kind':'stock','price':'10'}]");
        post("accounts", "[{'complete':true,'account':'TRANSFER','as_of':'%s'}]".formatted(hoursAgo(100)));
        post("positions", "[{'account':'TRANSFER','instrument':'MOVED','quantity':100}]");
        post(
                "splits",
                "[{'source':'moved','sequence':1,'instrument':'MOVED','new_shares':2,'old_shares':1,'effective':'%s'}]"
                        .formatted(hoursAgo(10)));

        assertThat(get("accounts/TRANSFER").findValuesAsText("reason")).contains("undated_opening");
    }

    @Test
    void oneRefusedCutOffLeavesTheOthersUnset() throws Exception {
        post(
                "accounts",
                "[{'complete':true,'account':'FIRST'},{'account':'SECOND','cash':'5','as_of':'2025-03-03T21:00:00Z'}]");
        long timeNs = Times.toNs(hoursAgo(10));
        try (ShortfallClient client =
                ShortfallClient.open(ClientOptions.of(cluster.folder, "a", cluster.folder.adminToken()))) {
            List<CutOff> both = List.of(CutOff.ofOpening("FIRST", timeNs), CutOff.ofOpening("SECOND", timeNs));
            assertThatThrownBy(() -> new Reconciler(client).cutOff(both)).hasMessageContaining("SECOND");
            assertThat(client.submit(both.getFirst()).join().outcome()).isEqualTo(Outcome.SAVED);
        }
    }

    private static JsonNode reconcileDividends(int hours, String cash) {
        return post("reconcile/apply", """
            {'positions':[{'account':'DIV','instrument':'D2','quantity':100}],'cash':[{'account':'DIV','amount':'%s'}],
             'as_of':'%s','operator':'ann','reason':'nightly'}""".formatted(cash, hoursAgo(hours))).get("breaks");
    }

    private static String cashOfDividends() throws Exception {
        return get("export/cash")
                .get("cash")
                .valueStream()
                .filter(row -> row.get("account").asText().equals("DIV"))
                .findFirst()
                .orElseThrow()
                .get("amount")
                .asText();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
        fills       | 'instrument':'X','quantity':1,'price':'10'
        cash        | 'amount':'5'
        exercises   | 'instrument':'X-C','quantity':1
        assignments | 'instrument':'X-P','quantity':1
        """)
    void aRowWithNoTimeIsFlaggedAndOneFromBeforeTheCutOffCanBeBooked(String kind, String fields) throws Exception {
        post("instruments", """
            [{'instrument':'X-C','kind':'call','price':'1','underlying':'X','strike':'10'},
             {'instrument':'X-P','kind':'put','price':'1','underlying':'X','strike':'10'}]""");
        Instant opened = hoursAgo(10);
        String account = "'account':'%s','as_of':'%s'".formatted(kind, opened);
        post("accounts", "[{'complete':true," + account + "}]");
        post(
                "positions",
                "[{%s,'instrument':'X-C','quantity':9},{%1$s,'instrument':'X-P','quantity':-9}]".formatted(account));
        String row = "[{'source':'%s','account':'%1$s',%s,'sequence':".formatted(kind, fields);

        post(kind, row + "1,'time':'" + hoursAgo(11) + "'}]");
        Matcher command = Pattern.compile("shortfall book \\w+ --position (\\d+)")
                .matcher(get("accounts/" + kind).toString());
        assertThat(command.find()).isTrue();
        post(
                "bookings",
                "[{'account':'%s','position':%s,'operator':'ann','reason':'late'}]".formatted(kind, command.group(1)));
        String asOpened = """
            {'positions':[{'account':'%s','instrument':'X-C','quantity':9},{'account':'%1$s','instrument':'X-P','quantity':-9}],
             'cash':[{'account':'%1$s','amount':'0'}],'as_of':'%s'}""".formatted(kind, opened);
        Waits.await(() -> !get("accounts/" + kind).get("incomplete").asBoolean());
        assertThat(post("reconcile", asOpened).get("breaks")).isEmpty();
        post(kind, row + "2,'time':'" + hoursAgo(9) + "'}]");
        assertThat(get("accounts/" + kind).findValuesAsText("reason")).doesNotContain("suspense", "undated_opening");

        assertThat(post(kind, row + "3}]").findValuesAsText("status")).containsExactly("saved");
        assertThat(get("accounts/" + kind).findValuesAsText("reason")).contains("undated_opening");
    }

    private static Instant hoursAgo(int hours) {
        return Instant.now().minus(Duration.ofHours(hours));
    }

    @Test
    void racingFillsAndASecondOperatorLeaveExactlyTheStatementAndTheLaterFills() throws Exception {
        post("accounts", "[{'complete':true,'account':'RACE'}]");
        Instant cutOff = Instant.now().minusSeconds(1);
        Statement statement =
                Statement.withoutBooks().positionsOnly().add(new OpeningPosition("RACE", "", "X", 1_000_000));
        AtomicBoolean done = new AtomicBoolean();
        try (ShortfallClient client =
                ShortfallClient.open(ClientOptions.of(cluster.folder, "a", cluster.folder.adminToken()))) {
            CompletableFuture<Long> laterFills = CompletableFuture.supplyAsync(
                    () -> {
                        long sent = 0;
                        for (; !done.get(); sent++) {
                            Fill earlier = fill(2 * sent + 1, Times.toNs(cutOff));
                            client.submitAll(List.of(earlier, fill(2 * sent + 2, Clock.SYSTEM.wallNs())))
                                    .join();
                        }
                        return sent;
                    },
                    Thread::startVirtualThread);
            Runnable apply = () -> new Reconciler(client).apply(statement, cutOff, "ann", "Monday");
            CompletableFuture<?> other = CompletableFuture.runAsync(apply, Thread::startVirtualThread);
            apply.run();
            other.join();
            done.set(true);
            long expected = 1_000_000 + laterFills.join();
            assertThat(get("accounts/RACE/detail").findValuesAsText("quantity")).containsOnly("" + expected);
        }
    }

    private static Fill fill(long sequence, long timeNs) {
        return new Fill("race", sequence, "RACE", "", "X", 1, 10 * Decimals.ONE, timeNs);
    }

    private static JsonNode get(String path) throws Exception {
        return cluster.get("a1", "/v1/" + path).ok();
    }

    private static JsonNode post(String path, String body) {
        try {
            return cluster.post("a1", "/v1/" + path, body).ok();
        } catch (Exception e) {
            throw new AssertionError(e);
        }
    }
}
