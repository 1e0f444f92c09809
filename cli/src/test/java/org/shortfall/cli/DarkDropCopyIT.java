package org.shortfall.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.cli.DayFigures.csv;
import static org.shortfall.cli.DayFigures.doubts;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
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
import org.shortfall.fix.Stalls;
import org.shortfall.harness.wan.WanProfile;
import org.shortfall.harness.wan.WanProxy;
import org.shortfall.testing.Waits;

/**
 * A venue has one drop copy, at the site that leads, and that site goes dark. The venue moves to another site, whose node
 * is then killed. Two shards of real processes with wide-area delays must give {@code dark-drop-copy/figures.md}.
 */
@Timeout(300)
@Tag("network")
@Tag("realtime")
class DarkDropCopyIT {
    private static final Path FILES = Shell.ROOT.resolve("cli/src/test/resources/dark-drop-copy");
    private static final FixSession SESSION = FixSession.of("venue", "4.4", "VENUE");
    private static final Duration FLAGGED_WITHIN = Duration.ofSeconds(5);
    private static final Duration FRESHNESS = Duration.ofMillis(250);

    private final Deque<AutoCloseable> opened = new ArrayDeque<>();
    private final Stalls stalls = closedAtTheEnd(new Stalls());
    private final List<DaySite> sites = new ArrayList<>();
    private final Messages fund = Messages.buying("4.4", "FUND", "OAK");
    private final Messages bear = Messages.buying("4.4", "BEAR", "ELM").onSide("5");
    private DayFigures figures;
    private UpCluster cluster;
    private WanProxy wan;
    private String token;

    @AfterEach
    void closeAll() throws Exception {
        while (!opened.isEmpty()) {
            opened.pop().close();
        }
    }

    @Test
    void theOtherSitesFlagTheVenuesAccountsUntilItHasCaughtUp(@TempDir Path folder) throws Exception {
        open(folder);
        expect("open", sites);
        String leader = cluster.leader();
        DaySite dark = sites.get(UpCluster.SITES.indexOf(leader.substring(0, 1)));
        List<DaySite> lit = sites.stream().filter(site -> !site.equals(dark)).toList();

        Counterparty venue = closedAtTheEnd(Counterparty.logOn(wan.folder(), leader, SESSION, token));
        venue.send(fund.fill("E1", 100, "99.75"), bear.fill("E2", 1000, "40.10"));
        venue.awaitSaved();
        expect("fills", sites);

        wan.darken(dark.name);
        venue.send(fund.fill("E3", 10_000, "100"), bear.bust("E4", "E2"));
        expectInTime("dark", lit);
        DaySite.tick(sites, "OAK", "98");
        expect("fall", lit);

        String second = lit.getFirst().name + 2;
        venue = closedAtTheEnd(venue.moveTo(wan.folder(), second, SESSION, token));
        awaitCaughtUp(venue, lit);
        expect("moved", lit);
        wan.restore(dark.name);
        expect("moved", sites);

        cluster.kill(second);
        venue.send(fund.onSide("2").fill("E5", 7000, "97.90"));
        expectInTime("killed", List.of(lit.getLast(), dark));
        cluster.start("second.log", "node", second);
        awaitCaughtUp(venue, sites);
        assertThat(venue.rejects()).isEmpty();

        venue.close();
        Thread.sleep(FLAGGED_WITHIN);
        expect("close", sites);
        // A stall makes the feed late or a shard out of touch for a moment, and the list says that too.
        assertThat(Waits.await(
                        "a fresh list",
                        () -> cluster.output("doubts"),
                        list -> list.contains("incomplete")
                                || !(list.contains("PARTIAL")
                                        || list.toLowerCase(Locale.ROOT).contains("stale"))))
                .contains("No doubt is open");
        assertThat(cluster.recomputed(dark.name))
                .containsExactlyInAnyOrderElementsOf(
                        figures.at("close").stream().map(Row::csv).toList());
    }

    private void open(Path folder) throws Exception {
        figures = new DayFigures(FILES.resolve("figures.md"));
        cluster = closedAtTheEnd(new UpCluster(folder, 2));
        cluster.output(
                "fix-session",
                SESSION.source(),
                "--sender",
                SESSION.senderCompId(),
                "--resends",
                "true",
                "--hours",
                "none",
                "--trades-from=first-logon");
        wan = closedAtTheEnd(WanProxy.start(ClusterFolder.open(cluster.path), WanProfile.KESTREL));
        assertThat(wan.folder().config().shardOf("FUND"))
                .isNotEqualTo(wan.folder().config().shardOf("BEAR"));
        cluster.up();
        cluster.output("load", "instruments", FILES.resolve("instruments.csv"));
        Instant lastClose = Instant.now().minus(Duration.ofHours(16));
        cluster.output("load", "accounts", FILES.resolve("accounts.csv"), "--as-of", lastClose, "--complete");
        cluster.output(
                "load",
                "positions",
                FILES.resolve("positions.csv"),
                "--as-of",
                lastClose,
                "--column=account=Acct",
                "--column=instrument=Symbol",
                "--column=quantity=Qty");
        token = cluster.output("token", "issue", "venue", "--roles", "fills", "--sources", "*")
                .strip();
        for (String name : UpCluster.SITES) {
            sites.add(closedAtTheEnd(new DaySite(wan.folder(), name)));
        }
        DaySite.tick(sites, "OAK", "100");
        DaySite.tick(sites, "ELM", "40");
    }

    /** The fault has just happened. */
    private void expectInTime(String moment, List<DaySite> where) throws Exception {
        long startNs = System.nanoTime();
        awaitFlags(true, where);
        assertThat(stalls.runSince(startNs)).as(moment).isLessThan(FLAGGED_WITHIN);
        expect(moment, where);
    }

    private static void awaitCaughtUp(Counterparty venue, List<DaySite> where) throws Exception {
        venue.awaitSaved();
        awaitFlags(false, where);
    }

    private static void awaitFlags(boolean flagged, List<DaySite> where) throws Exception {
        for (DaySite site : where) {
            for (String account : List.of("FUND", "BEAR")) {
                Waits.await(
                        account + "'s flag at " + site.name,
                        () -> site.get("/v1/accounts/" + account),
                        answer -> answer.get("incomplete").asBoolean() == flagged);
            }
        }
    }

    private void expect(String moment, List<DaySite> where) throws Exception {
        Thread.sleep(FRESHNESS);
        for (DaySite site : where) {
            for (Row row : figures.at(moment)) {
                JsonNode answer = site.freshAnswer(row.account());
                assertThat(csv(answer)).as(moment + " at " + site.name).isEqualTo(row.csv());
                assertThat(doubts(answer)).as(moment + " of " + row.account()).isEqualTo(row.reason());
            }
            Waits.await("the stream at " + site.name, site::inShortfall, figures.inShortfallAt(moment)::equals);
        }
    }

    private <T extends AutoCloseable> T closedAtTheEnd(T closeable) {
        opened.push(closeable);
        return closeable;
    }
}
