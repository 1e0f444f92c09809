package org.shortfall.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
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
import org.openqa.selenium.Keys;
import org.openqa.selenium.WindowType;

/** Whatever the console shows that is old, partial or overridden says so, and every row can be reached. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Tag("network")
class ConsoleMarksTest {
    private static final String SEARCH = "#search input";
    private static final int SHORT = 1500;

    private static Browser browser;
    private static HttpCluster cluster;

    /** Each of the accounts is short by its number, until ELM is worth more. */
    @BeforeAll
    static void start(@TempDir Path folder) throws Exception {
        browser = new Browser();
        cluster = new HttpCluster(folder, 2, false);
        stock("ELM");
        save("accounts", rows(SHORT, "{'complete':true,'account':'short-%d'}"));
        save("positions", rows(SHORT, "{'account':'short-%d','instrument':'ELM','quantity':100}"));
        save(
                "cash",
                IntStream.rangeClosed(1, SHORT)
                        .mapToObj(i -> "{'source':'loans','sequence':%1$d,'account':'short-%1$d','amount':'-%2$d'}"
                                .formatted(i, 7500 + i))
                        .collect(Collectors.joining(",")));
    }

    @AfterAll
    static void close() {
        try (Browser _ = browser;
                HttpCluster _ = cluster) {
            // Closes those that were started, last first.
        }
    }

    @AfterEach
    void noScriptFailed() {
        assertThat(browser.complaints()).isEmpty();
    }

    @Test
    @Order(1)
    void rowsFarDownAreWorstFirst() throws Exception {
        open("");
        browser.seesPart("#shortfalls-title", "1,500 in shortfall");
        // It is under a tenth, so no event tells of it.
        save("cash", "{'source':'gift','sequence':1,'account':'short-705','amount':'9.5'}");

        browser.driver.executeScript(
                "const list = document.getElementById('list'); list.scrollTop = 795 * list.querySelector('.row').getBoundingClientRect().height");

        browser.await(
                "#list-rows .name",
                names -> names.containsSequence("short-697", "short-696", "short-705", "short-695"));
    }

    @Test
    @Order(2)
    void anOverrideThatEmptiesTheListIsShownThereAndInTheTotalsUntilItIsReleased() throws Exception {
        open("#account=short-1");
        String before = cluster.read("/v1/accounts/short-1").get("position").asText();
        save("overrides", "{'instrument':'ELM','price':'140','operator':'kim','reason':'a test'}");
        try {
            browser.seesPart("#shortfalls-title", "0 in shortfall");
            browser.sees("#page-flags .overridden", "OVERRIDDEN: 1 PRICE");
            browser.seesPart("#list-overrides", "An operator's price stands for ELM");
            tab("exposure");
            browser.submit("#exposure [name=instrument]", "ELM");
            browser.sees("#exposure .about .overridden", "OVERRIDDEN");
            tab("why");
            browser.submit("#why [name=from]", before);
            browser.sees("#why .about .overridden", "OVERRIDDEN");
            browser.seesPart("#why .prose", "An operator's price stands for ELM");
        } finally {
            save("releases", "{'instrument':'ELM','operator':'kim','reason':'done'}");
        }
        browser.sees("#page-flags .overridden");
    }

    @Test
    @Order(3)
    void aLongTableIsShownAPageAtATimeAndSaysItsAge() {
        open("");
        tab("stress");
        browser.submit("#stress [name=rows]", "2000");

        browser.await("#stress tbody tr", rows -> rows.hasSize(500));
        // The mark of the table's age can appear at any moment and move the button, so a click could miss it.
        browser.find("#stress .pager button:last-child").sendKeys(Keys.ENTER);
        browser.seesPart("#stress .pager", "501–1,000 of 1,500");
        browser.seesPart("#stress .about .stale", "STALE: READ ");
    }

    @Test
    @Order(4)
    void anOpenDoubtFollowsItsPriceAndItsEnd() throws Exception {
        stock("OAK");
        holder("oak-holder", "OAK");
        save("marks", "{'instrument':'OAK','price':'1000'}");
        open("");
        browser.find("#doubts button").click();
        browser.seesPart("#doubt .result", "to 1000");

        save("marks", "{'instrument':'OAK','price':'2000'}");
        browser.seesPart("#doubt .result", "to 2000");
        save("marks", "{'instrument':'OAK','price':'100'}");
        browser.seesPart("#doubt .result", "That doubt has ended.");
    }

    @Test
    @Order(5)
    void asOfNowHasTheFlagsOfTheLiveAnswer() throws Exception {
        save("instruments", "{'instrument':'FIR','kind':'stock','price':'100','feed':'dead'}");
        holder("fir-holder", "FIR");
        open("#account=fir-holder");
        tab("as-of");

        browser.submit("#as-of input", "now");

        browser.await("#as-of tbody tr", rows -> rows.hasSize(4));
        assertThat(browser.find("#as-of .stale").getDomProperty("title")).contains("feed dead");
    }

    @Test
    @Order(6)
    void figuresKeepTheirOrderAfterARightToLeftNameAndAHyphenIsNoOption() {
        open("");
        Object seen = browser.driver.executeScript("""
                const { element } = await import("./dom.js");
                const { adviseOnDoubt } = await import("./advice.js");
                const line = element("p", {}, "\\u05d0\\u05d1: 100 \\u2192 80");
                document.body.append(line);
                const leftOf = (figure) => {
                  const range = new Range();
                  range.setStart(line.lastChild, line.lastChild.data.indexOf(figure));
                  range.setEnd(line.lastChild, range.startOffset + 1);
                  return range.getBoundingClientRect().left;
                };
                return (leftOf("100") < leftOf("80")) + adviseOnDoubt({ reason: "late_split", instrument: "-X" });""");

        assertThat(seen).asString().startsWith("true").endsWith("shortfall confirm --reason TEXT -- '-X'");
    }

    @Test
    @Order(7)
    void aPageThatIsOpenedAsLocalhostAndCannotConnectOffersOnlyOtherSitesNodes() {
        try (Browser own = new Browser()) {
            own.driver.executeCdpCommand("Page.addScriptToEvaluateOnNewDocument", Map.of("source", """
                    const direct = fetch;
                    window.fetch = (url, options) => url.includes("/stream") ? Promise.reject(new TypeError()) : direct(url, options);"""));
            String url = cluster.folder.config().url(cluster.folder.config().node("a1"));
            own.signIn(url.replace("127.0.0.1", "localhost"), "read");

            own.sees("#health", "CONNECTING");
            own.await("#other-nodes a", offers -> offers.isNotEmpty().noneMatch(offer -> offer.matches(".*a[12].*")));
            own.sees("#own-node", "Node a1, site a");
        }
    }

    @Test
    @Order(7)
    void aPageWhoseReadsGetNoConnectionSaysSo() {
        open("");
        browser.sees("#own-node", "Node a1, site a");

        browser.driver.executeScript("""
                const headers = { Authorization: "Bearer read" };
                window.others = [1, 2, 3, 4, 5, 6].map(() => fetch("v1/shortfalls/stream", { headers }).then((it) => it.text()).catch(() => ""));""");

        browser.sees("#health", "STALE: READS HELD UP");
        browser.seesPart("#health-reason", "Close a window");
    }

    /** The read has five seconds, which the page counts in small steps so that a stall uses up only one. */
    @Test
    @Order(7)
    @Tag("timed")
    void sixWindowsAtOneNodeCanRead() {
        try (Browser own = new Browser()) {
            for (int window = 1; window <= 6; window++) {

                own.driver.switchTo().newWindow(WindowType.WINDOW);
                own.signIn(cluster.folder.config().url(cluster.folder.config().node("a1")), "read");
                own.seesPart("#shortfalls-title", "in shortfall");
            }

            assertThat(own.driver.executeAsyncScript("""
                    const late = new AbortController();
                    const count = (steps) => (steps === 0 ? late.abort() : setTimeout(count, 50, steps - 1));
                    count(100);
                    fetch("v1/accounts/short-1", { headers: { Authorization: "Bearer read" }, signal: late.signal })
                        .then(() => "answered", (error) => error.name).then(arguments[0]);""")).isEqualTo("answered");
        }
    }

    @Test
    @Order(7)
    void behindAProxyThatWantsCookiesTheStreamSendsThem() {
        try (Browser own = new Browser()) {
            own.driver.executeCdpCommand("Page.addScriptToEvaluateOnNewDocument", Map.of("source", """
                    const direct = fetch;
                    window.fetch = (url, options) => options?.credentials === "omit"
                        ? Promise.resolve(Response.json({ error: "sign in" }, { status: 401 }))
                        : direct(url, options);"""));
            own.signIn(cluster.folder.config().url(cluster.folder.config().node("a1")), "read");

            own.seesPart("#shortfalls-title", "in shortfall");
        }
    }

    @Test
    @Order(7)
    void aTokenIsNotKeptInTheHistory() {
        try (Browser own = new Browser()) {
            own.signIn(cluster.folder.config().url(cluster.folder.config().node("a1")), "read");
            own.sees("#own-node", "Node a1, site a");

            assertThat(own.history()).noneMatch(address -> address.contains("read"));
        }
    }

    @Test
    @Order(0)
    void aStreamThatQueuesOnASlowLinkIsNotLive() throws Exception {
        try (Relay relay = new Relay(cluster.folder.config().node("a1").httpPort())) {
            browser.signIn(relay.url(), "read");
            browser.sees("#health", "Live");

            relay.setSpeed(2000);
            browser.sees("#health", "STALE: SLOW LINK");

            relay.setSpeed(0);
            browser.sees("#health", "Live");
        }
    }

    @Test
    @Order(8)
    void everyDoubtCanBeReached() throws Exception {
        save("accounts", "{'complete':true,'account':'unbooked','cash':'1'}");
        save(
                "unbooked-reports",
                rows(150, "{'source':'drop','exec_id':'e%d','account':'unbooked','cause':'no price'}"));
        open("");

        browser.find("#more-doubts").click();

        browser.await(
                "#doubts .link",
                doubts -> doubts.filteredOn(doubt -> doubt.contains("no price")).hasSize(150));
        browser.driver.executeScript(
                "[...document.querySelectorAll('#doubts .link')].find((it) => it.innerText.includes('e150 ')).click()");
        browser.seesPart("#doubt .result", "execution e150 of source drop");
    }

    @Test
    @Order(9)
    void aShardThatIsOutOfTouchOrSilentMakesEveryQuestionPartial() throws Exception {
        String silent = cluster.nameIn(2, "FUND");
        String longer = cluster.nameIn(1, silent);
        stock("ASH");
        holder(silent, "ASH");
        holder(longer, "ASH");
        save("marks", "{'instrument':'ASH','price':'1000'}");
        save("overrides", "{'instrument':'OAK','price':'99','operator':'kim','reason':'a test'}");
        save("positions", "{'account':'%s','instrument':'OAK','quantity':1}".formatted(longer));
        save(
                "unbooked-reports",
                "{'source':'drop','exec_id':'lone','account':'%s','cause':'unread'}".formatted(silent));
        stop("b2", "c2");
        open("");
        browser.find("#more-doubts").click();
        browser.await("#doubts .link", doubts -> doubts.anyMatch(doubt -> doubt.contains("unread")));
        Object doubtInShardTwo = browser.driver.executeScript(
                "return [...document.querySelectorAll('#doubts .link')].find((it) => it.innerText.includes('unread')).dataset.key");
        browser.sees("#health", "STALE: SHARD 2 DOWN");
        String partial = "Partial: shard 2 is out of touch";

        browser.await("#doubts tbody tr", rows -> rows.anyMatch(row -> row.contains("ASH") && row.contains("≥")));
        tab("near");
        browser.seesPart("#near-note", partial);
        browser.sees("#near-error");
        tab("stress");
        browser.submit("#stress [name=rows]", "5");
        browser.seesPart("#stress .about", partial);

        stop("a2");
        browser.driver.executeScript("""
                document.getElementById("doubt").elements.key.value = arguments[0];""", doubtInShardTwo);
        tab("doubt");
        browser.seesPart("#doubt .result", "That doubt may still be open");
        browser.type(SEARCH, silent);
        browser.seesPart("#found-count", "every account of shard 2 is left out");
        browser.find(SEARCH).sendKeys(Keys.ENTER);
        browser.sees("#account-name", silent);
        browser.seesPart("#account-problem", "No node of shard 2 answers");
        browser.submit(SEARCH, longer);
        browser.await(
                "#account-reasons li", lines -> lines.anyMatch(line -> line.contains("OAK is overridden at 99.00")));
    }

    @Test
    @Order(10)
    void aNodeThatHasLongBeenAloneKeepsItsLastRepliesAndSaysWhyItRefusesTheToken(@TempDir Path folder)
            throws Exception {
        try (HttpCluster own = new HttpCluster(folder, 1, false)) {
            own.save("/v1/accounts", "[{'account':'debtor','cash':'-5'}]");
            own.save("/v1/unbooked-reports", "[{'source':'drop','exec_id':'e','account':'debtor','cause':'unread'}]");
            String secret = own.save("/v1/tokens", "{'name':'desk','roles':['read']}")
                    .get("secret")
                    .asText();
            String url = own.folder.config().url(own.folder.config().node("a1"));
            browser.signIn(url, secret);
            browser.find("#doubts button").click();
            browser.seesPart("#doubt .result", "debtor");
            List.of("b1", "c1").forEach(own::stopNode);

            browser.seesPart("#doubt .error", "the API token may have been revoked");
            browser.seesPart("#doubt .result", "debtor");
            browser.seesPart("#doubt .about .stale", "STALE");
            browser.seesPart("#node-trouble", "b1, c1");
            browser.seesPart("#health-reason", "the API token may have been revoked");
            tab("list");
            browser.sees("#list-rows .name", "debtor");

            browser.open(url);
            browser.seesPart("#list-empty", "The accounts in shortfall are not known");
            browser.seesPart("#health-reason", "the API token may have been revoked");
            browser.seesPart("#node-trouble", "b1, c1");
            browser.driver.get("about:blank");
        }
    }

    @Test
    @Order(11)
    void aTokenForSomeAccountsGetsEveryWarningAndIsOfferedOtherNodes(@TempDir Path folder) throws Exception {
        try (HttpCluster own = new HttpCluster(folder, 2, false)) {
            String debtor = own.nameIn(2, "ALDER");
            own.save("/v1/instruments", "[{'instrument':'YEW','kind':'stock','price':'100'}]");
            own.save("/v1/schedules", "[{'schedule':'GOLD','long_rate':'0.5'}]");
            own.save("/v1/accounts", "[{'account':'%s','cash':'-5','schedule':'GOLD'}]".formatted(debtor));
            own.save(
                    "/v1/unbooked-reports",
                    "[{'source':'drop','exec_id':'e','account':'%s','cause':'unread'}]".formatted(debtor));
            String secret = own.save("/v1/tokens", "{'name':'alder','roles':['read'],'accounts':['ALDER*']}")
                    .get("secret")
                    .asText();
            String url = own.folder.config().url(own.folder.config().node("c1"));
            browser.signIn(url, secret);
            browser.sees("#list-rows .name", debtor);
            browser.seesPart("#account-schedule:not(.is-stale)", "GOLD");
            browser.seesPart("#node-troubles", "firm-wide token");
            browser.sees("#feeds-empty");
            tab("exposure");
            browser.submit("#exposure [name=instrument]", "YEW");
            browser.sees("#exposure tbody a", debtor);
            tab("why");
            browser.submit("#why [name=from]", "1");
            browser.sees("#why .about .flag", "STALE", "INCOMPLETE");
            tab("list");

            List.of("a2", "b2", "c2").forEach(own::stopNode);
            browser.seesPart("#list-gaps", "any account of shard 2 that has just fallen short");
            browser.seesPart("#account-schedule.is-stale", "GOLD");
            browser.open(url);
            browser.seesPart("#list-gaps", "every account of shard 2");
            browser.sees("#list-empty", "Waiting for the node.");

            own.gateways.remove("c1").close();
            browser.sees("#health", "NO CONNECTION");
            browser.await("#other-nodes a", names -> names.containsExactlyInAnyOrder("a1", "a2", "b1", "b2"));
            browser.driver.get("about:blank");
        }
    }

    private static void open(String fragment) {
        browser.signIn(cluster.folder.config().url(cluster.folder.config().node("a1")) + "/" + fragment, "read");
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

    private static void stock(String name) throws Exception {
        save("instruments", "{'instrument':'%s','kind':'stock','price':'100','feed':'manual'}".formatted(name));
        save("marks", "{'instrument':'%s','price':'100'}".formatted(name));
    }

    private static void holder(String account, String instrument) throws Exception {
        save("accounts", "{'complete':true,'account':'%s','cash':'1000'}".formatted(account));
        save("positions", "{'account':'%s','instrument':'%s','quantity':1}".formatted(account, instrument));
    }

    private static String rows(int count, String row) {
        return IntStream.rangeClosed(1, count).mapToObj(row::formatted).collect(Collectors.joining(","));
    }

    private static void save(String kind, String rows) throws Exception {
        cluster.save("/v1/" + kind, "[" + rows + "]");
    }
}
