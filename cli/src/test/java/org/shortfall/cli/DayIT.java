package org.shortfall.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.cli.DayFigures.csv;
import static org.shortfall.cli.DayFigures.doubts;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.cli.DayFigures.Row;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.FixSession;
import org.shortfall.fix.Counterparty;
import org.shortfall.fix.Messages;
import org.shortfall.harness.wan.WanProfile;
import org.shortfall.harness.wan.WanProxy;
import org.shortfall.model.Answer;
import org.shortfall.testing.Waits;
import quickfix.Message;

/**
 * A prime broker's Monday and Tuesday, on two shards of real processes with wide-area delays. After each moment every site must give the
 * figures in {@code day/figures.md}, which shows their arithmetic. After the close, so must the audit.
 */
@Timeout(400)
@Tag("network")
class DayIT {
    private static final Path FILES = Shell.ROOT.resolve("cli/src/test/resources/day");
    private static final Duration FRESHNESS = Duration.ofMillis(250);
    private static final FixSession STOCKS = FixSession.of("stocks", "4.4", "STOCKS");
    private static final FixSession FUTURES = FixSession.of("futures", "4.2", "FUTURES");
    private static final String VECTOR =
            "instrument,underlying_price,down5,down4,down3,down2,down1,up1,up2,up3,up4,up5\nACME-PUT,";
    private static final List<String> BROKERS_COLUMNS = List.of(
            "--column=account=Acct", "--column=instrument=Symbol", "--column=quantity=Qty", "--column=price=Settle");
    private static final String SELL = "2";
    private static final String SELL_SHORT = "5";

    private final Deque<AutoCloseable> opened = new ArrayDeque<>();
    private final List<DaySite> sites = new ArrayList<>();
    /** The stock exchange sends the same drop copy to every site. */
    private final Map<DaySite, Counterparty> stockCopies = new LinkedHashMap<>();
    /** The first site's answer for each moment and account. */
    private final Map<String, Map<String, JsonNode>> answers = new LinkedHashMap<>();

    /** The day on which the options and the future expire. */
    private final LocalDate tuesday = LocalDate.now(ZoneOffset.UTC);

    private LocalDate tradeDate = tuesday.minusDays(1);
    private Path scratch;
    private DayFigures figures;
    private UpCluster cluster;
    private WanProxy wan;
    private String token;
    private Counterparty futuresVenue;
    private List<DaySite> litSites = sites;

    @AfterEach
    void closeAll() throws Exception {
        while (!opened.isEmpty()) {
            opened.pop().close();
        }
    }

    @Test
    void everyAnswerOfTwoDaysAndTheirAuditAreAsWorkedOut(@TempDir Path folder) throws Exception {
        figures = new DayFigures(FILES.resolve("figures.md"));
        scratch = folder;
        open();
        trade();
        payIn();
        misprint();

        Instant mondaysClose = startTuesday();
        reconcile(mondaysClose);
        confirmAFall();
        splitAndLoseTheSender();
        raiseRates();
        DaySite returned = loseTheLeadersSite();
        expire();

        assertThat(answers.keySet()).containsExactlyElementsOf(figures.moments());
        auditEarlierAnswers(returned);
        auditCauses(returned);
        auditStreams(returned);
        auditExportsAndFiles();
    }

    private void open() throws Exception {
        cluster = closedAtTheEnd(new UpCluster(scratch, 2));
        // Both days pass in minutes, and the night between them must lie outside the venues' hours.
        int opens = LocalTime.now(ZoneOffset.UTC).plusHours(8).getHour();
        String hours = "Mon-Fri %d:00-%d:00 UTC".formatted(opens, (opens + 8) % 24);
        for (FixSession session : List.of(STOCKS, FUTURES)) {
            cluster.output(
                    "fix-session",
                    session.source(),
                    "--resends=true",
                    "--hours=" + hours,
                    "--sender",
                    session.senderCompId(),
                    "--fix-version",
                    session.fixVersion());
        }
        wan = closedAtTheEnd(WanProxy.start(ClusterFolder.open(cluster.path), WanProfile.KESTREL));
        cluster.up();
        cluster.load(
                "instruments",
                Files.readString(FILES.resolve("instruments.csv"))
                        .replace("TUESDAY", tuesday.toString())
                        // The test may start at any hour, and the contracts must trade until it ends.
                        .replace("LAST_TRADE", tuesday.plusDays(1) + "T06:00:00Z"));
        cluster.load("scenarios", VECTOR + "140,7.70,5.60,3.50,2.10,0.70,-0.70,-1.40,-2.10,-2.80,-3.15");
        cluster.output("load", "accounts", FILES.resolve("accounts.csv"), "--complete");
        cluster.output(
                onBrokersFile("load", "positions", FILES.resolve("friday-positions.csv"), "--column=book=Strategy"));
        token = cluster.output("token", "issue", "venues", "--roles", "fills", "--sources", "*")
                .strip();
        for (String name : UpCluster.SITES) {
            sites.add(closedAtTheEnd(new DaySite(wan.folder(), name)));
            stockCopies.put(sites.getLast(), closedAtTheEnd(new Counterparty(wan.folder(), name + 1, STOCKS, token)));
        }
        for (String row : Files.readAllLines(FILES.resolve("instruments.csv")).stream()
                .skip(1)
                .toList()) {
            String[] nameKindAndPrice = row.split(",", 4);
            DaySite.tick(sites, nameKindAndPrice[0], nameKindAndPrice[2]);
        }
        futuresVenue = closedAtTheEnd(new Counterparty(wan.folder(), "c2", FUTURES, token));
        awaitSaved();
        expect("open");
        assertThat(answers.get("open").values().stream()
                        .map(answer -> answer.get("shard").asInt()))
                .contains(1, 2);

        DaySite.tick(sites, "ACME", "147");
        DaySite.tick(sites, "ACME-CALL", "4.20");
        DaySite.tick(sites, "ACME-PUT", "2.10");
        awaitTicks();
        cluster.loadAsOfNow("scenarios", VECTOR + "147,5.60,3.85,2.45,1.40,0.70,-0.35,-0.70,-1.05,-1.40,-1.75");
        expect("ticks");
    }

    private void trade() throws Exception {
        Messages fund = buying("FUND", "ACME");
        Messages oil = Messages.buying(FUTURES.fixVersion(), "OIL", "CL");
        String frontMonth = "167=FUT|541=" + tuesday.format(DateTimeFormatter.BASIC_ISO_DATE) + "|" + tradeDateTag();
        report(fund.fill("S1", 2000, "147.10"));
        report(fund.fill("S2", 300, "146.90"));
        report(buying("BEAR", "THIN").onSide(SELL_SHORT).fill("S3", 1000, "8.05"));
        report(ofCalls("154", buying("WRITER", "ACME").onSide(SELL).fill("O1", 2, "4.20")));
        report(Messages.with(buying("RETAIL", "ACME").fill("R1", 0, "147"), "32=0.25"));
        futuresVenue.send(Messages.with(oil.fill("F1", 1, "70.25"), frontMonth));
        awaitSaved();
        expect("fills");

        report(fund.bust("S4", "S1"));
        futuresVenue.send(Messages.with(oil.correction("F2", "F1", 1, "70.20"), frontMonth));
        awaitSaved();
        expect("bust");
    }

    private void payIn() throws Exception {
        String deposit =
                "[{\"source\": \"bank\", \"sequence\": 1, \"account\": \"BEAR\", \"amount\": \"30000\", \"time\": \"%s\"}]"
                        .formatted(Instant.now());
        sites.getFirst().post("/v1/cash", deposit);
        assertThat(sites.getLast()
                        .post("/v1/cash", deposit)
                        .at("/results/0/status")
                        .asText())
                .isEqualTo("duplicate");
        expect("deposit");

        cluster.load("cash", "source,sequence,account,amount,currency\nbank,2,EURO,10000,EUR");
        report(buying("EURO", "BERG").fill("S5", 100, "199.50"));
        DaySite.tick(sites, "EUR", "1.0837");
        awaitSaved();
        expect("euros");
    }

    private void misprint() throws Exception {
        DaySite.tick(sites, "THIN", "80");
        expect("misprint");
        DaySite.tick(sites, "THIN", "8");
        expect("good print");
    }

    /** Each venue's schedule ends its day, and it starts again from 1 with no word of that. Returns Monday's close. */
    private Instant startTuesday() throws Exception {
        Instant close = Instant.now();
        for (Counterparty venue : venues()) {
            venue.nextDay();
        }
        tradeDate = tuesday;
        report(ofCalls("154", buying("WRITER", "ACME").fill("O1", 2, "4.00")));
        awaitSaved();
        expect("morning");
        return close;
    }

    /** The statement comes after Tuesday's first fill, which is no break. */
    private void reconcile(Instant mondaysClose) throws Exception {
        Path positions = FILES.resolve("monday-positions.csv");
        Object[] compare = onBrokersFile(
                "reconcile", positions, "--cash", FILES.resolve("monday-cash.csv"), "--as-of", mondaysClose);
        Shell.Result compared = cluster.run(compare);
        assertThat(compared.out().lines().skip(1))
                .as(compared.err())
                .containsExactly("RETAIL,,ACME,,12.75,13.75,1", "RETAIL,,,USD,-1036.75,-1183,-146.25");
        assertThat(compared.exitCode()).isOne();
        cluster.output(Stream.concat(Stream.of(compare), Stream.of("--apply")).toArray());
        assertThat(cluster.output(compare).lines().skip(1)).isEmpty();
        expect("statement");
    }

    private void confirmAFall() throws Exception {
        DaySite.tick(sites, "BERG", "90");
        expect("warning");
        cluster.output("confirm", "BERG", "--reason", "profit warning");
        expect("confirmed");
    }

    /** Shard 2 is frozen until the sender is dead, so only the cluster can have brought it the splits. */
    private void splitAndLoseTheSender() throws Exception {
        Messages inOldShares = buying("FUND", "ACME");
        Path splits = Files.writeString(
                scratch.resolve("splits.csv"), """
                source,sequence,instrument,new_shares,old_shares,effective
                actions,1,ACME,7,1,%1$s
                actions,2,THIN,1,3,%1$s
                """.formatted(Instant.now().plusMillis(1)));
        cluster.signalShard(2, "STOP");
        cluster.output("attest-down");
        Process sender = cluster.start("sender.log", "load", "splits", splits, "--timeout", 60);
        Waits.await("shard 1's splits", () -> sites.getFirst().splitsIn(1) == 2);
        assertThat(sender.isAlive()).as("the sender still waits for shard 2").isTrue();
        sender.destroyForcibly().waitFor();
        cluster.signalShard(2, "CONT");
        Waits.await("shard 2's splits", () -> sites.getFirst().splitsIn(2) == 2);
        // The futures' only drop copy was frozen too, which rightly flags its accounts if that took 4 s.
        awaitSaved();
        Waits.await("the sessions to catch up", () -> !cluster.output("doubts").contains("gap "));
        expect("splits");

        report(buying("FUND", "ACME").onSide(SELL).fill("S7", 800, "21.05"));
        // This ExecID was another trade's on Monday.
        report(inOldShares.fill("S2", 100, "147"));
        awaitSaved();
        expect("late fill");
    }

    private void raiseRates() throws Exception {
        cluster.loadAsOfNow("instruments", "instrument,kind,price,long_rate,move_down\nACME,stock,21,0.45,0.25");
        cluster.loadAsOfNow("scenarios", VECTOR + "21,2.10,1.30,0.70,0.30,0.10,-0.05,-0.10,-0.15,-0.20,-0.25");
        expect("rates");
    }

    private DaySite loseTheLeadersSite() throws Exception {
        DaySite dark = sites.get(UpCluster.SITES.indexOf(cluster.leader().substring(0, 1)));
        litSites = sites.stream().filter(site -> !site.equals(dark)).toList();
        if (dark.name.equals("c")) {
            // DarkDropCopyIT loses a venue's only copy.
            futuresVenue = closedAtTheEnd(futuresVenue.moveTo(wan.folder(), "a2", FUTURES, token));
            futuresVenue.awaitSaved();
        }
        Messages selling = buying("FUND", "ACME").onSide(SELL);
        for (int fill = 0; fill < 25; fill++) {
            if (fill == 10) {
                wan.darken(dark.name);
            }
            report(selling.fill("D" + fill, 100, "21"));
        }
        stockCopies
                .get(dark)
                .send(Messages.with(
                        ofCalls("22", buying("WRITER", "ACME").fill("only at the dark site", 10, "0.65")),
                        tradeDateTag()));
        DaySite.tick(sites, "CL-FRONT", "62");
        for (DaySite site : litSites) {
            stockCopies.get(site).awaitSaved();
        }
        expect("dark");

        assertThat(stockCopies.get(dark).isSavedWithin(FRESHNESS)).isFalse();
        assertThat(dark.statusOf("/v1/accounts/OIL")).isEqualTo(503);
        JsonNode old = dark.get("/v1/accounts/OIL?stale=ok");
        assertThat(old.get("stale").asBoolean()).isTrue();
        assertThat(csv(old)).isEqualTo(csv(answers.get("rates").get("OIL")));

        wan.restore(dark.name);
        litSites = sites;
        awaitSaved();
        expect("return");
        return dark;
    }

    private void expire() throws Exception {
        cluster.load("expiries", "instrument,price\nCL-FRONT,61.50\nACME-CALL,0\nACME-PUT,0");
        DaySite.tick(sites, "CL-FRONT", "55");
        expect("close");
    }

    /** A vector is for the marks of the moment at which it is journaled. */
    private void awaitTicks() throws Exception {
        Thread.sleep(FRESHNESS);
        sites.getFirst().freshAnswer("HEDGER");
    }

    /** All that was saved shows in a read without a token, and all ticks 250 ms old in one that isn't stale. */
    private void expect(String moment) throws Exception {
        Thread.sleep(FRESHNESS);
        Map<String, JsonNode> first = new HashMap<>();
        answers.put(moment, first);
        for (DaySite site : litSites) {
            for (Row row : figures.at(moment)) {
                JsonNode answer = site.freshAnswer(row.account());
                assertThat(csv(answer)).as(moment + " at " + site.name).isEqualTo(row.csv());
                assertThat(doubts(answer)).as("%s: %s", moment, answer).isEqualTo(row.reason());
                first.putIfAbsent(row.account(), answer);
            }
            Waits.await(
                    "the stream at " + site.name + " after: " + moment,
                    site::inShortfall,
                    figures.inShortfallAt(moment)::equals);
        }
    }

    private void auditEarlierAnswers(DaySite site) throws Exception {
        for (String moment : figures.moments()) {
            for (Row row : figures.at(moment)) {
                JsonNode given = answers.get(moment).get(row.account());
                JsonNode replayed = site.get("/v1/accounts/" + row.account() + "?at=" + given.get("position"));
                assertThat(csv(replayed)).as(moment).isEqualTo(row.csv());
                assertThat(doubts(replayed)).as(moment).isEqualTo(row.reason());
                assertThat(replayed.get("epoch")).isEqualTo(given.get("epoch"));
            }
            JsonNode fund = answers.get(moment).get("FUND");
            Path files = cluster.data(site.name + fund.get("shard"));
            assertThat(UpCluster.money(Shell.output("recompute", files, "--position", fund.get("position"))))
                    .contains(csv(fund));
        }
    }

    private void auditCauses(DaySite site) throws Exception {
        assertThat(figures.causes()).isNotEmpty();
        for (Row row : figures.causes()) {
            JsonNode from = answers.get("open").get(row.account()).get("position");
            JsonNode to = answers.get("close").get(row.account()).get("position");
            JsonNode change = site.get("/v1/accounts/%s/why?from=%s&to=%s".formatted(row.account(), from, to))
                    .get(row.label());
            assertThat(change.get("equity").asText() + " "
                            + change.get("requirement").asText())
                    .as(row.account() + "'s " + row.label())
                    .isEqualTo(row.equity() + " " + row.requirement());
        }
    }

    /** A site that was away may have been told of a gap in place of some events. */
    private void auditStreams(DaySite returned) throws Exception {
        for (DaySite site : sites.stream().filter(any -> !any.equals(returned)).toList()) {
            List<String> crossings = new ArrayList<>();
            for (Answer event : site.crossings) {
                if (event.tag().position()
                        > answers.get("open")
                                .get(event.account())
                                .get("position")
                                .asLong()) {
                    crossings.add(DayFigures.crossing(
                            event.account(), event.margin().shortfall().signum() > 0));
                    JsonNode then = returned.get("/v1/accounts/" + event.account() + "?at="
                            + event.tag().position());
                    assertThat(event.margin().excess())
                            .isEqualTo(then.get("excess").asText());
                }
            }
            assertThat(crossings).containsExactlyInAnyOrderElementsOf(figures.crossings());
        }
    }

    private void auditExportsAndFiles() throws Exception {
        List<String> close = figures.at("close").stream().map(Row::csv).toList();
        for (String site : UpCluster.SITES) {
            assertThat(cluster.exported(site)).containsExactlyElementsOf(close);
        }
        assertThat(cluster.json("doubts").get("doubts").valueStream())
                .noneMatch(doubt -> doubt.get("flag").asText().equals("incomplete"));
        cluster.down();
        for (String site : UpCluster.SITES) {
            assertThat(cluster.recomputed(site)).containsExactlyInAnyOrderElementsOf(close);
        }
    }

    private static Messages buying(String account, String symbol) {
        return Messages.buying(STOCKS.fixVersion(), account, symbol);
    }

    /** Names the contract as a venue does: by its root in the Symbol, and its terms. */
    private Message ofCalls(String strike, Message report) {
        return Messages.with(
                report, "167=OPT|201=1|202=" + strike + "|541=" + tuesday.format(DateTimeFormatter.BASIC_ISO_DATE));
    }

    private String tradeDateTag() {
        return "75=" + tradeDate.format(DateTimeFormatter.BASIC_ISO_DATE);
    }

    private static Object[] onBrokersFile(Object... arguments) {
        return Stream.concat(Stream.of(arguments), BROKERS_COLUMNS.stream()).toArray();
    }

    private void report(Message message) {
        Messages.with(message, tradeDateTag());
        stockCopies.values().forEach(copy -> copy.send((Message) message.clone()));
    }

    private void awaitSaved() throws InterruptedException {
        for (Counterparty venue : venues()) {
            venue.awaitSaved();
            assertThat(venue.rejects()).isEmpty();
        }
    }

    private List<Counterparty> venues() {
        return Stream.concat(stockCopies.values().stream(), Stream.of(futuresVenue))
                .toList();
    }

    private <T extends AutoCloseable> T closedAtTheEnd(T resource) {
        opened.push(resource);
        return resource;
    }
}
