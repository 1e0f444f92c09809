package org.shortfall.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Dimension;
import org.openqa.selenium.Keys;
import org.shortfall.model.Role;
import org.shortfall.testing.Waits;

/** The console in a real browser, against real nodes of two shards. Each test filters the list to its own accounts. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Tag("network")
class ConsoleTest {
    private static final String ROWS = "#list-rows .row";
    private static final String NAMES = ROWS + " .name";
    private static final String SEARCH = "#search input";
    private static final AtomicInteger SEQUENCE = new AtomicInteger();

    private static Browser browser;
    private static HttpCluster cluster;
    private static HttpFeed feed;

    @BeforeAll
    static void start(@TempDir Path folder) throws Exception {
        browser = new Browser();
        cluster = new HttpCluster(folder, 2, false);
        post(
                "instruments",
                "{'instrument':'ACME','kind':'stock','price':'40'}",
                "{'instrument':'LIFTED','kind':'stock','price':'40'}",
                "{'instrument':'MOVER','kind':'stock','price':'100'}",
                "{'instrument':'DESK','kind':'stock','price':'50'}");
        feed = new HttpFeed(cluster, Map.of("ACME", "40", "LIFTED", "40", "MOVER", "100", "DESK", "50"));
    }

    @AfterAll
    static void close() throws Exception {
        try (Browser _ = browser;
                HttpCluster _ = cluster;
                HttpFeed _ = feed) {
            // Closes those that were started, last first.
        }
    }

    @AfterEach
    void noScriptFailedAndThePolicyBlockedNothing() {
        assertThat(browser.complaints()).isEmpty();
    }

    @Test
    void anAccountOnAScheduleShowsTheRegulatoryRequirementToo() throws Exception {
        post("schedules", "{'schedule':'<b>GOLD</b>','long_rate':'0.5'}");
        account("on-terms", "9000", "ACME", 100);
        post("accounts", "{'account':'on-terms','schedule':'<b>GOLD</b>'}");

        browser.signIn(url("a1"), "read");
        browser.submit(SEARCH, "on-terms");

        browser.sees("#account-schedule", "Schedule <b>GOLD</b>: house requirement 2,000.00, regulatory 1,000.00");
    }

    @Test
    void aTokenInALinkDoesNotSignIn() {
        try (Browser own = new Browser()) {
            own.open(url("a1") + "/#token=read");

            own.find("#sign-in input");
            own.sees("#desk");
        }
    }

    @Test
    void aTokenForSomeAccountsStaysSignedInWithoutTheClustersStatus() throws Exception {
        String secret = cluster.save("/v1/tokens", "{'name':'portal','roles':['read'],'accounts':['nobody']}")
                .get("secret")
                .asText();
        browser.signIn(url("a1"), secret);

        browser.seesPart("#node-troubles", "needs a firm-wide token");
        browser.sees("#health", "Live");
        browser.sees("#list-rows .name");
    }

    @Test
    void signingInTakesAGoodTokenWhichLeavesNoTraceInTheUrlAndCanBeRevoked() {
        cluster.tokens.put("brief", Set.of(Role.READ));
        browser.signIn(url("b1"), "wrong");
        browser.seesPart("#sign-in-error", "unknown or revoked");
        browser.submit("#sign-in input", "fills");
        browser.seesPart("#sign-in-error", "lacks the role read");
        browser.submit("#sign-in input", "brief");
        browser.sees("#own-node", "Node b1, site b");

        browser.signIn(url("b1"), "brief");
        browser.sees("#health", "Live");
        assertThat(browser.driver.getCurrentUrl()).doesNotContain("brief");
        browser.await("#nodes tbody tr", rows -> rows.hasSize(2).allMatch(row -> row.contains("★ leader")));

        cluster.tokens.remove("brief");
        browser.seesPart("#sign-in-error", "unknown or revoked");
        browser.sees("#desk");
    }

    @Test
    void theListFollowsPricesAndCashWorstFirst() throws Exception {
        account("live-1", "-8000", "MOVER", 100);
        account("live-2", "-15400", "MOVER", 200);
        account("live-3", "-7000", "MOVER", 100);
        watch("live-");
        browser.sees(ROWS, "1 live-1 500.00 2,000.00 2,500.00", "2 live-2 400.00 4,600.00 5,000.00");

        feed.tick("MOVER", "90");
        browser.sees(
                ROWS,
                "1 live-2 1,900.00 2,600.00 4,500.00",
                "2 live-1 1,250.00 1,000.00 2,250.00",
                "3 live-3 250.00 2,000.00 2,250.00");
        deposit("live-2", "1900");
        browser.sees(NAMES, "live-1", "live-3");

        browser.find("#list").sendKeys(Keys.HOME, Keys.ARROW_DOWN);
        browser.sees("#account-name", "live-3");
        browser.submit(SEARCH, "live-2");
        browser.sees("#account-figures", "Excess, USD 0.00 Equity 4,500.00 Requirement 4,500.00");
    }

    @Test
    void anAccountShowsItsPartsAndAnswersWhatIf() throws Exception {
        post("accounts", "{'complete':true,'account':'fund','method':'portfolio','cash':'-15000'}");
        post(
                "positions",
                "{'account':'fund','book':'long','instrument':'ACME','quantity':1000}",
                "{'account':'fund','book':'short','instrument':'ACME','quantity':-600}");
        browser.signIn(url("c1") + "/#account=fund", "read");
        browser.sees("#account-figures", "Shortfall, USD 1,400.00 Equity 1,000.00 Requirement 2,400.00");
        browser.sees("#charges tbody tr", "ACME portfolio worst loss ▼ down 5/5 2,400.00");
        browser.find("#charges .opener").click();
        browser.sees("#charges .working tbody tr", "ACME 400 40.00 −2,400.00");
        tab("positions");
        browser.sees("#positions tbody tr", "ACME long 1,000 40.00 40,000.00", "ACME short −600 40.00 −24,000.00");
        tab("books");
        browser.sees("#books tbody tr", "Cash, USD −15,000.00", "Book long 1 40,000.00", "Book short 1 −24,000.00");

        tab("what-if");
        browser.type("#what-if [name=fills]", "acme -100 @ $38");
        browser.type("#what-if [name=deposit]", ".5");
        browser.type("#what-if [name=withdrawal]", "$1,001");
        browser.submit("#what-if [name=move]", "-2.5%");
        browser.sees(
                "#what-if tbody tr",
                "Equity 1,000.00 −500.50",
                "Requirement 2,400.00 1,755.00",
                "Excess −1,400.00 −2,255.50",
                "Shortfall 1,400.00 2,255.50");
        browser.submit("#what-if [name=withdrawal]", "1,5");
        browser.seesPart("#what-if .error", "'1,5' is not a number");
        browser.sees("#what-if table");
        browser.submit("#what-if [name=withdrawal]", "10%");
        browser.seesPart("#what-if .error", "'10%' is not a number");
        browser.submit("#what-if [name=move]", "-150");
        browser.seesPart("#what-if .error", "The move must be from −100% to 1,000%");

        post(
                "instruments",
                "{'instrument':'CL','kind':'future','price':'70','multiplier':1000,'contract_margin':'6000','feed':'manual','good_until':'2099-01-01T00:00:00Z'}");
        post("accounts", "{'complete':true,'account':'oil','cash':'10000'}");
        post("fills", "{'source':'oil','sequence':1,'account':'oil','instrument':'CL','quantity':1,'price':'70'}");
        browser.submit(SEARCH, "oil");
        browser.sees("#account-equity", "10,000.00");
        browser.type("#what-if [name=fills]", "");
        browser.type("#what-if [name=deposit]", "");
        browser.type("#what-if [name=withdrawal]", "");
        browser.submit("#what-if [name=move]", "-10%");
        browser.sees("#what-if tbody tr:first-child", "Equity 10,000.00 3,000.00");
    }

    @Test
    void theDeskSeesWhoIsNearWhoWouldBreakAndWhoHoldsAndThenWhatHappened() throws Exception {
        account("desk-near", "-3700", "DESK", 100);
        account("desk-short-seller", "4000", "DESK", -40);
        watch("");
        tab("near");
        browser.await("#near tbody tr", rows -> rows.contains("desk-near 50.00 4.00% 1,250.00"));
        browser.type("#near [name=within]", "3%");
        browser.seesPart("#near-note", " of ");
        browser.await("#near a", names -> names.doesNotContain("desk-near"));

        tab("stress");
        browser.type("#stress [name=prices]", "DESK = $40");
        // A stress is run once for each request, and a stall at that moment rightly marks its rows stale.
        Waits.await("a stress on fresh prices", () -> {
            browser.submit("#stress [name=move]", "0");
            browser.await(
                    "#stress tbody tr", rows -> rows.anyMatch(row -> row.matches("desk-near( STALE)? 700.00 none")));
            return browser.texts("#stress tbody tr").contains("desk-near 700.00 none");
        });
        browser.await("#stress a", names -> names.doesNotContain("desk-short-seller"));

        tab("exposure");
        browser.submit("#exposure [name=instrument]", " desk ");
        browser.sees(
                "#exposure tbody tr",
                "Long 100 5,000.00",
                "Short −40 −2,000.00",
                "Net 60 3,000.00",
                "desk-near 100 5,000.00",
                "desk-short-seller −40 −2,000.00");
        browser.find("#exposure a").click();
        browser.sees("#account-figures", "Excess, USD 50.00 Equity 1,300.00 Requirement 1,250.00");
        browser.await("#account-tag", tags -> tags.singleElement().asString().matches("\\d\\d:\\d\\d:\\d\\d .*"));

        String then = LocalDateTime.now(ZoneId.systemDefault())
                .format(DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss.SSS"));
        // The journal's times are not to the microsecond, so what follows must be clearly later.
        Thread.sleep(100);
        deposit("desk-near", "250");
        post(
                "fills",
                "{'source':'desk','sequence':1,'account':'desk-near','instrument':'DESK','quantity':-20,'price':'50'}");
        feed.tick("DESK", "48");
        browser.sees("#account-equity", "1,390.00");

        tab("as-of");
        browser.submit("#as-of input", then);
        browser.sees(
                "#as-of tbody tr",
                "Equity 1,300.00 1,390.00",
                "Requirement 1,250.00 960.00",
                "Excess 50.00 430.00",
                "Shortfall 0.00 0.00");
        tab("why");
        browser.submit("#why [name=from]", then);
        browser.sees(
                "#why tbody tr",
                "Before 1,300.00 1,250.00 50.00",
                "Prices −200.00 −50.00 −150.00",
                "Terms 0.00 0.00 0.00",
                "Cash +250.00 0.00 +250.00",
                "Trades +40.00 −240.00 +280.00",
                "After 1,390.00 960.00 430.00",
                "DESK: 100 → 80 at 50.00 → 48.00 −160.00 −290.00 +130.00",
                "Everything else +250.00 0.00 +250.00");
        tab("activity");
        browser.submit("#activity [name=from]", then);
        browser.sees("#activity table:first-of-type tbody tr", "USD −3,700.00 −2,450.00");
        browser.await(
                "#activity table + table tbody tr",
                rows -> rows.map(row -> row.substring(row.indexOf(' ') + 1))
                        .containsExactly("cash 250.00", "fill DESK −20 50.00 1,000.00"));
    }

    @Test
    void timesAreReadInTheBrowsersZoneOrRefused() {
        browser.open(url("a1"));
        Object read = browser.driver.executeScript("""
                const { parseMoment, clockTime } = await import("./moment.js");
                const days = (typed) => Math.round((Date.parse(parseMoment("9:05")) - Date.parse(parseMoment(typed))) / 864e5);
                const attempt = (typed) => { try { return parseMoment(typed); } catch { return "refused"; } };
                return [clockTime(parseMoment("9:05")), clockTime(parseMoment("2020-03-19 14:32")), days("yesterday 9:05"),
                    ...["2 h ago", "5 Min", "3 months", "1,042", "2027-02-30 10:00", "24:00", "3pm"].map(attempt)].join("|");""");
        assertThat(read).isEqualTo("09:05:00|2020-03-19 14:32:00|1|2h|5m|refused|1042|refused|refused|refused");
    }

    @Test
    void amountsThatAreOneFloatKeepTheirCentsAndTheirOrder() throws Exception {
        debtor("huge-a", "-900000000000000.01");
        debtor("huge-b", "-900000000000000.02");
        watch("huge-");
        browser.sees(NAMES, "huge-b", "huge-a");
        browser.sees(ROWS + " .strong", "900,000,000,000,000.02", "900,000,000,000,000.01");
    }

    @Test
    void namesStayTextAndSuspenseIsFlaggedUntilItClears() throws Exception {
        String name = "<img src=x onerror=alert(1)>&amp;/?#%2F+é";
        String unknown = "<script>alert(2)</script>";
        post("accounts", "{'complete':true,'account':'%s','cash':'-1'}".formatted(name));
        post("positions", "{'account':'%s','book':'<b>x</b>','instrument':'ACME','quantity':-1}".formatted(name));
        post(
                "fills",
                "{'source':'s','sequence':1,'account':'%s','instrument':'%s','quantity':3,'price':'1'}"
                        .formatted(name, unknown));
        watch("<img");
        browser.sees(NAMES, name);
        browser.find(ROWS).click();
        browser.sees("#account-name", name);
        tab("positions");
        browser.sees("#positions tbody tr", "ACME <b>x</b> −1 40.00 −40.00");
        String why = "number 1 of source s, %s: an input waits in suspense (it waits for instrument %s)"
                .formatted(unknown, unknown);
        browser.sees("#doubts tbody tr", name + " " + why);
        browser.sees("#account-reasons li", why);
        browser.sees(".flag.incomplete", "1 DOUBT", "INCOMPLETE", "INCOMPLETE", "1 DOUBT");
        assertThat(browser.driver.executeScript(
                        "return document.querySelectorAll('.panel :is(b, script, img[src=x])').length"))
                .isEqualTo(0L);

        post(
                "instruments",
                "{'instrument':'%s','kind':'stock','price':'1','feed':'manual','good_until':'2099-01-01T00:00:00Z'}"
                        .formatted(unknown));
        browser.sees(".flag.incomplete");
        browser.seesPart("#positions", unknown);
    }

    @Test
    void accountsThatAMisprintLiftsOutOfShortfallStayListedUntilTheDoubtEnds() throws Exception {
        account("lifted-short", "-4000", "LIFTED", 100);
        account("lifted-sound", "-1000", "LIFTED", 100);
        debtor("lifted-debtor", "-1");
        watch("lifted-");
        browser.sees(NAMES, "lifted-short", "lifted-debtor");

        feed.tick("LIFTED", "4000");
        try {
            browser.sees(
                    "#doubts tbody tr",
                    "2 LIFTED: the mark has moved too far to be trusted (from 40 to 4000) 792,000.00");
            assertNothingIsCutOnASmallScreen();
            browser.find("#doubts button").sendKeys(Keys.ENTER);
            browser.seesPart("#doubt .result", "If the move is real: shortfall confirm LIFTED --reason");
            browser.sees("#doubt tbody tr", "lifted-short 1,000.00", "lifted-short", "lifted-sound");
            browser.driver.switchTo().activeElement().sendKeys(Keys.TAB);
            browser.driver.switchTo().activeElement().sendKeys(Keys.ENTER);
            browser.await("#account-reasons li", lines -> lines.startsWith("At the trusted prices: short by 1,000.00"));
            browser.sees("#account-outcome.good");
            tab("near");
            browser.sees("#near-doubts", "2 more accounts are flagged. A doubt can keep an account off this list.");
            browser.sees("#near-flags .incomplete", "INCOMPLETE");
            browser.seesPart("#near-count", "+");
            tab("list");
            // The first pass hears of the doubt by leave and flag events, and the second from a new page's list.
            for (int pass = 0; pass < 2; pass++) {
                browser.sees(
                        ROWS,
                        "1 lifted-debtor 1.00 −1.00 0.00",
                        "2 lifted-short INCOMPLETE in doubt 396,000.00 100,000.00",
                        "3 lifted-sound INCOMPLETE in doubt 399,000.00 100,000.00");
                browser.seesPart("#shortfalls-title", " in shortfall, 2 more in doubt");
                browser.seesPart("#list-doubts", "A doubt can hide a shortfall");
                Waits.await(() -> String.valueOf(browser.driver.getTitle()).contains(" + 2 in doubt"));
                watch("lifted-");
            }
        } finally {
            feed.tick("LIFTED", "40");
        }
        browser.sees(ROWS + " .who", "lifted-short", "lifted-debtor");
        browser.sees("#list-doubts");
    }

    @Test
    void aDeadFeedMarksThePageAndTheAnswersThatDependOnIt() throws Exception {
        account("feed-holder", "-4000", "ACME", 100);
        debtor("feed-cash-only", "-1");
        watch("feed-");
        browser.submit(SEARCH, "feed-");
        feed.setDead(true);
        try {
            browser.sees("#health", "STALE: LATE FEED");
            browser.sees("#other-nodes a");
            browser.sees("#page-flags .incomplete, #doubts-flags", "1 DOUBT", "1 DOUBT");
            browser.sees(ROWS + " .who", "feed-holder STALE", "feed-cash-only");
            browser.sees("#account-flags", "STALE");
            browser.seesPart("#feeds tbody tr", "main ▲");
            Waits.await(() -> String.valueOf(browser.driver.getTitle()).startsWith("STALE"));
        } finally {
            feed.setDead(false);
        }
        browser.sees("#health", "Live");
        browser.sees(".flag.stale");
    }

    @Test
    void silenceAndSleepMarkEverythingStaleAndNothingIsMissed() throws Exception {
        debtor("quiet-1", "-1");
        try (Relay relay = new Relay(cluster.folder.config().node("a1").httpPort())) {
            browser.signIn(relay.url(), "read");
            browser.type(SEARCH, "quiet-");
            browser.sees(ROWS + " .who", "quiet-1");

            relay.setSilent(true);
            browser.seesPart("#health-reason", "the node is silent");
            browser.sees(ROWS + " .who", "quiet-1 STALE");
            debtor("quiet-2", "-2");
            deposit("quiet-1", "1");
            // All that a page sees of a laptop's sleep is that the wall clock has jumped.
            browser.driver.executeScript("const real = Date.now; Date.now = () => real() + 3_600_000");
            browser.seesPart("#health-reason", "this tab was asleep. Last heard 60 min ago");

            relay.setSilent(false);
            browser.sees("#health", "Live");
            browser.sees(ROWS + " .who", "quiet-2");
        }
    }

    @Test
    void aHiddenTabSaysThatItIsPausedAndCatchesUpWhenShown() throws Exception {
        watch("hidden-");
        Dimension size = browser.driver.manage().window().getSize();
        browser.driver.manage().window().minimize();
        Waits.await(() -> "PAUSED · Shortfall".equals(browser.driver.getTitle()));
        debtor("hidden-1", "-1");
        browser.driver.manage().window().setSize(size);
        browser.sees("#health", "Live");
        browser.sees(ROWS + " .who", "hidden-1");
    }

    @Test
    void anOverriddenPriceIsFlaggedUntilItIsReleased() throws Exception {
        post(
                "instruments",
                "{'instrument':'ODD','kind':'stock','price':'10','feed':'manual','good_until':'2099-01-01T00:00:00Z'}");
        account("odd-holder", "-1000", "ODD", 100);
        watch("odd-");
        browser.sees(NAMES, "odd-holder");
        browser.find(ROWS).click();
        post(
                "overrides",
                "{'instrument':'ODD','price':'8','operator':'kim','reason':'bad print','good_until':'2099-01-01T00:00:00Z'}");
        browser.sees("#account-outcome", "400.00");
        browser.sees(".flag.overridden", "OVERRIDDEN: 1 PRICE", "OVERRIDDEN", "OVERRIDDEN");
        post(
                "overrides",
                "{'instrument':'DESK','price':'50','operator':'kim','reason':'not held here','good_until':'2099-01-01T00:00:00Z'}");
        browser.sees(
                "#account-reasons li",
                "ODD is overridden at 8.00, and the market's price is 10.00 (kim: bad print)."
                        + " To end it: shortfall release ODD --reason TEXT");
        post("releases", "{'instrument':'DESK','operator':'kim','reason':'done'}");
        post("releases", "{'instrument':'ODD','operator':'kim','reason':'the feed is right again'}");
        browser.sees(".flag.overridden");
        browser.sees("#account-reasons li");
    }

    @Test
    void aDoubtedFillIsToBeCorrectedAndOnlyDismissedIfItIsRight() throws Exception {
        post("accounts", "{'complete':true,'account':'fat-finger','cash':'1000000'}");
        String fill = "'account':'fat-finger','instrument':'ACME','quantity':10,'price':'4000'";
        String time = "time':'" + Instant.now() + "'";
        post("fills", "{'source':'fat','sequence':1," + fill + ",'" + time + "}");
        try {
            watch("");
            browser.seesPart("#doubts tbody tr", "a fill's price is far from the mark");
            browser.find("#doubts button").click();
            browser.seesPart(
                    "#doubt .result",
                    "shortfall load corrections FILE, or shortfall load busts FILE"
                            + " Only if the fill is right as it stands: shortfall dismiss fat-finger");
        } finally {
            post("busts", "{'source':'fat','sequence':2,'fill_sequence':1," + fill + ",'fill_" + time + "}");
        }
        browser.sees("#doubts-empty", "No doubt is open.");
    }

    @Test
    void oldDoubtsSayTheirAge() throws Exception {
        watch("");
        browser.sees("#doubts-empty", "No doubt is open.");
        browser.driver.executeScript("""
                const real = fetch;
                window.fetch = async (url, options) => {
                  if (url.startsWith("v1/doubts")) await new Promise((resolve) => setTimeout(resolve, 700));
                  return real(url, options);
                };""");

        browser.seesPart("#doubts-flags .stale", "STALE: READ ");
        browser.sees("#doubts-empty");
    }

    @Test
    void aLostNodeOffersTheOthersAndThePageRecoversWhenItReturns() throws Exception {
        debtor("lost-1", "-1");
        browser.signIn(url("c2") + "/#account=lost-1", "read");
        browser.sees("#own-node", "Node c2, site c");
        browser.sees("#account-outcome", "1.00");

        browser.type(SEARCH, "lost");
        tab("what-if");
        browser.submit("#what-if [name=deposit]", "2");
        browser.seesPart("#what-if tbody tr:last-child", "Shortfall 1.00 0.00");
        browser.await("#nodes td", cells -> cells.hasSize(8).noneMatch(cell -> cell.contains("▲")));

        stop("c2");
        browser.sees("#health", "NO CONNECTION");
        browser.sees("#account-flags, #cluster-flags, #doubts-flags", "STALE", "STALE", "STALE");
        browser.await("#other-nodes a", links -> links.containsExactlyInAnyOrder("a1", "a2", "b1", "b2"));
        deposit("lost-1", "-4");

        String first = browser.driver.getWindowHandle();
        browser.find("#other-nodes a[href='" + url("b2") + "']").click();
        Waits.await(() -> browser.driver.getWindowHandles().size() == 2);
        browser.driver.getWindowHandles().stream()
                .filter(tab -> !tab.equals(first))
                .forEach(browser.driver.switchTo()::window);
        browser.sees("#own-node", "Node b2, site b");
        browser.sees("#account-outcome", "5.00");
        browser.sees("#what-if tbody tr:last-child", "Shortfall 5.00 3.00");
        browser.sees(NAMES, "lost-1");
        browser.await("#nodes td", cells -> cells.contains("▲ c2 no answer"));
        browser.driver.close();
        browser.driver.switchTo().window(first);

        cluster.startNode("c2");
        browser.sees("#health", "Live");
        browser.sees("#account-outcome", "5.00");
    }

    @Test
    @Order(Integer.MAX_VALUE - 1)
    void fortyThousandInShortfallDrawOnlyTheRowsInViewAndOneOutOfViewRisesByItself() throws Exception {
        post("accounts", rows(40_000, "{'complete':true,'account':'many-%d'}"));
        post("cash", rows(40_000, "{'source':'many','sequence':%1$d,'account':'many-%1$d','amount':'-%1$d'}"));
        watch("many-");
        browser.await(
                NAMES, names -> names.startsWith("many-40000", "many-39999").hasSizeLessThan(50));
        deposit("many-20000", "-30000");
        browser.await(NAMES, names -> names.startsWith("many-20000", "many-40000"));

        browser.find("#list").sendKeys(Keys.END);
        browser.await(
                ROWS, rows -> rows.endsWith("40,000 many-1 1.00 −1.00 0.00").hasSizeLessThan(50));
        browser.sees("#account-name", "many-1");
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void aLostShardMakesTheListPartialAndACutOffSiteOffersTheOthers() throws Exception {
        post(
                "instruments",
                "{'instrument':'HALF','kind':'stock','price':'10','feed':'manual','good_until':'2099-01-01T00:00:00Z'}");
        post("accounts", rows(20, "{'complete':true,'account':'half-%d'}"));
        post("positions", rows(20, "{'account':'half-%d','instrument':'HALF','quantity':1}"));
        post("marks", "{'instrument':'HALF','price':'10','good_until':'2099-01-01T00:00:00Z'}");
        post("marks", "{'instrument':'HALF','price':'1010','good_until':'2099-01-01T00:00:00Z'}");
        long served = IntStream.rangeClosed(1, 20)
                .filter(i -> cluster.folder.config().shardOf("half-" + i) == 1)
                .count();
        stop("c2", "b2", "a2");
        browser.signIn(url("a1"), "read");
        browser.sees("#health", "STALE: SHARD 2 DOWN");
        browser.seesPart("#shortfalls-title", "At least ");
        browser.sees("#list-gaps", "Partial list: it lacks every account of shard 2.");
        browser.sees("#other-nodes a");
        String lacks = "every account of shard 2 is left out";
        browser.seesPart("#doubts tbody tr:first-child", lacks);
        String stake = served + ",000.00";
        browser.await(
                "#doubts tbody tr:nth-child(2) td:not(.prose)",
                cells -> cells.containsExactly("≥ " + served, "≥ " + stake));
        browser.find("#doubts tbody tr:nth-child(2) button").click();
        for (String part : List.of(lacks, "At least " + stake + " USD is at stake", "Flagged: at least " + served)) {
            browser.await(
                    "#doubt .result", texts -> texts.singleElement().asString().containsIgnoringCase(part));
        }
        tab("list");
        browser.type(SEARCH, "many-");
        browser.seesPart("#found-count", lacks);
        browser.await("#found button", names -> names.isNotEmpty());
        tab("near");
        browser.seesPart("#near-note", lacks);
        tab("stress");
        browser.submit("#stress [name=rows]", "300");
        browser.seesPart("#stress .about", lacks);
        browser.await("#stress tbody tr", rows -> rows.hasSize(300));
        assertThat(cluster.get("a1", "/v1/doubts").status())
                .as("a caller that has not asked for stale answers")
                .isEqualTo(503);

        stop("c1", "b1");
        browser.sees("#health", "STALE: SITE CUT OFF");
        browser.await("#other-nodes a", links -> links.isNotEmpty().isSubsetOf("b1", "c1"));
    }

    @Test
    void searchTrimsIgnoresCaseAndFindsAccountsThatAreNotShort() throws Exception {
        debtor("ACC107", "-5");
        post("accounts", "{'complete':true,'account':'ACC1'}", "{'complete':true,'account':'Big Solvent Fund'}");
        watch(" acc1 ");
        browser.sees(NAMES, "ACC107");
        browser.sees("#found button", "ACC1", "ACC107");
        browser.find(SEARCH).sendKeys(Keys.ENTER);
        browser.sees("#account-name", "ACC1");
        browser.submit(SEARCH, "solvent");
        browser.sees("#account-name", "Big Solvent Fund");
    }

    @Test
    void everyPositionCanBeReachedAndNothingIsCutOnASmallScreen() throws Exception {
        String name = "Northgate Global Opportunities Master Fund II";
        post("accounts", "{'complete':true,'account':'%s','cash':'-9000000000'}".formatted(name));
        post(
                "positions",
                rows(101, "{'account':'" + name + "','book':'b%1$d','instrument':'ACME','quantity':%1$d0000}"));
        watch("Northgate");
        browser.sees(NAMES, name);
        browser.find(ROWS).click();
        tab("positions");
        browser.sees("#breakdown-tag", "1–100 of 101 · rules");
        assertNothingIsCutOnASmallScreen();

        browser.find("#later").click();
        browser.sees("#positions tbody tr", "ACME b1 10,000 40.00 400,000.00");
        browser.type("#pager [name=matching]", "B57");
        browser.sees("#positions tbody tr", "ACME b57 570,000 40.00 22,800,000.00");
    }

    @Test
    void relayedFeedsAndLongLagsCutNoPanelOnASmallScreen() {
        watch("");
        browser.await("#nodes tbody tr", rows -> rows.hasSize(2).allMatch(row -> row.contains("★ leader")));
        browser.seesPart("#feeds tbody tr", "main");
        // One script, so that the page can't draw over the words before they are measured.
        atSmallWidths(width -> assertThat(browser.driver.executeScript("""
                const write = (cells, text) => document.querySelectorAll(cells).forEach((cell) => cell.textContent = text);
                write("#feeds td + td", "relayed, 103 ms");
                write("#nodes td + td", "b1 follows, lag 1,234");
                return [...document.querySelectorAll("html, #bottom .scrolls")]
                    .filter((node) => node.scrollWidth > node.clientWidth)
                    .map((node) => node.parentNode.id).join();"""))
                .as("at %d pixels", width)
                .isEqualTo(""));
    }

    @Test
    void aPriceThatNeverCameMarksOnlyItsHolders() throws Exception {
        post("instruments", "{'instrument':'MUTE','kind':'stock','price':'10'}");
        account("mute-holder", "-1000", "MUTE", 100);
        account("mute-other", "-3100", "ACME", 100);
        watch("mute-");
        browser.sees(ROWS + " .who", "mute-holder STALE", "mute-other");
        browser.sees("#health, #page-flags .stale, #other-nodes a", "Live", "SOME ACCOUNTS STALE");
        feed.tick("MUTE", "10");
        browser.sees(".flag.stale");
    }

    @Test
    void focusFollowsAnAccountToItsNewRowAndLeavesOneThatHasGone() {
        watch("");
        Object focused = browser.driver.executeScript("""
                const { element, fillTable } = await import("./dom.js");
                const { accountCell } = await import("./account-cell.js");
                const table = element("table", {}, element("thead", {}, element("tr", {}, element("th"))));
                document.body.append(table);
                const show = (...names) => {
                    fillTable(table, names.map((account) => [accountCell({ account, reasons: [] })]));
                    return document.activeElement.dataset.key ?? "none";
                };
                show("a", "b");
                table.querySelector("a").focus();
                return [show("b", "a"), show("b", "c")].join();""");
        assertThat(focused).isEqualTo("a,none");
    }

    @Test
    void aRankingPutsOldFiguresBelowItsOwnButNotNewerOnes() {
        browser.open(url("a1"));
        Object order = browser.driver.executeScript("""
                const watchlist = new (await import("./watchlist.js")).Watchlist();
                const answer = (account, shortfall, position) => ({ account, shortfall, position, shard: 1 });
                watchlist.replaceShard(1, [answer("eased", "90", 1), answer("worst", "80", 1)], null);
                watchlist.place(answer("new", "70", 3), null);
                watchlist.applyRanking({ accounts: [answer("worst", "50", 2)], doubtful: [], tags: [{ shard: 1, position: 2 }] }, null);
                return watchlist.ranked("").map((entry) => entry.answer.account).join();""");
        assertThat(order).isEqualTo("new,worst,eased");
    }

    private static void watch(String filter) {
        browser.signIn(url("a1"), "read");
        browser.sees("#health", "Live");
        browser.type(SEARCH, filter);
    }

    private static void tab(String name) {
        browser.find(".tabs [value=" + name + "]").click();
    }

    private static void stop(String... nodes) {
        for (String node : nodes) {
            cluster.gateways.remove(node).close();
            cluster.stopNode(node);
        }
    }

    private static String url(String node) {
        return cluster.folder.config().url(cluster.folder.config().node(node));
    }

    private static void account(String name, String cash, String instrument, int quantity) throws Exception {
        post("accounts", "{'complete':true,'account':'%s','cash':'%s'}".formatted(name, cash));
        post("positions", "{'account':'%s','instrument':'%s','quantity':%d}".formatted(name, instrument, quantity));
    }

    /** An account that is defined with a debit would be flagged for a minute, as its positions may be to come. */
    private static void debtor(String name, String cash) throws Exception {
        post("accounts", "{'complete':true,'account':'%s'}".formatted(name));
        deposit(name, cash);
    }

    private static String rows(int count, String row) {
        return IntStream.rangeClosed(1, count).mapToObj(row::formatted).collect(Collectors.joining(","));
    }

    private static void deposit(String account, String amount) throws Exception {
        post(
                "cash",
                "{'source':'bank','sequence':%d,'account':'%s','amount':'%s'}"
                        .formatted(SEQUENCE.incrementAndGet(), account, amount));
    }

    /** Inputs are idempotent, and a busy machine may ask for them again. */
    private static void post(String kind, String... rows) throws Exception {
        String body = HttpCluster.statedNow("/v1/" + kind, "[" + String.join(",", rows) + "]");
        Waits.await(() -> {
            HttpCluster.Result result = cluster.post("a1", "/v1/" + kind, body);
            assertThat(result.status()).as(result.text()).isIn(200, 503);
            return result.status() == 200;
        });
    }

    private static void assertNothingIsCutOnASmallScreen() {
        atSmallWidths(width -> assertThat(
                        browser.overflowing("html, #list, .who .name, #account-figures, #breakdown, #bottom .scrolls"))
                .as(() -> "at " + width + " pixels, above "
                        + browser.find("#bottom").getText())
                .isEmpty());
    }

    private static void atSmallWidths(IntConsumer check) {
        Dimension size = browser.driver.manage().window().getSize();
        try {
            for (int width : List.of(1180, 1280)) {
                browser.driver.manage().window().setSize(new Dimension(width, 800));
                check.accept(width);
            }
        } finally {
            // The other cases share the window, and a small one hides a column.
            browser.driver.manage().window().setSize(size);
        }
    }
}
