package org.shortfall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.FixSession;
import org.shortfall.fix.Counterparty;
import org.shortfall.fix.Messages;
import org.shortfall.provision.Topologies;
import org.shortfall.testing.Waits;

/** Drop copies, busts and corrections on real processes, set up as the manual says. ACME is at 50. */
@Tag("network")
class DropCopyIT {
    private static final int FILLS = 3000;

    @TempDir
    static Path folder;

    private static UpCluster nodes;
    private static ClusterFolder cluster;
    private static String token;

    @BeforeAll
    static void start() throws Exception {
        nodes = new UpCluster(folder, 1);
        nodes.output(
                "fix-session",
                "old",
                "--resends=true",
                "--hours=none",
                "--trades-from=first-logon",
                "--sender",
                "OLD",
                "--fix-version",
                "4.2");
        nodes.output(
                "fix-session", "new", "--resends=true", "--hours=none", "--trades-from=first-logon", "--sender", "NEW");
        Path password = Files.writeString(nodes.path.resolve("exchange.password"), "sesame");
        nodes.output(
                "fix-session",
                "exchange",
                "--resends=true",
                "--hours=none",
                "--trades-from=first-logon",
                "--sender",
                "EXCHANGE",
                "--host",
                "127.0.0.1",
                "--port",
                Topologies.freeBasePort(),
                "--nodes",
                "b1",
                "--reconnect",
                "1",
                "--password-file",
                password.toString(),
                "--tag",
                "57=G");
        cluster = ClusterFolder.open(nodes.path);
        nodes.up();
        nodes.load("instruments", "instrument,kind,price\nACME,stock,50");
        nodes.load("accounts", "account\nKILLED\nTWICE\nFILES\nDIALLED");
        token = nodes.output("token", "issue", "venue", "--roles", "fills", "--sources", "*")
                .strip();
    }

    @AfterAll
    static void stop() {
        nodes.close();
    }

    @Test
    void killingTheGatewaysNodeInMidStreamLosesAndDoublesNothing() throws Exception {
        FixSession session = cluster.config().fixSessions().getFirst();
        Messages buy = Messages.buying("4.2", "KILLED", "ACME");
        try (Counterparty venue = Counterparty.logOn(cluster, "a1", session, token)) {
            for (int i = 0; i < FILLS; i++) {
                venue.send(buy.fill("E" + i, 1, "49"));
                if (i == FILLS / 3) {
                    venue.awaitSaved();
                } else if (i == 2 * FILLS / 3) {
                    nodes.kill("a1");
                }
            }
            venue.send(buy.bust("B", "E0"));
            nodes.start("a1.log", "node", "a1");
            venue.awaitSaved();
            assertThat(venue.logons()).isGreaterThan(1);
            assertThat(venue.rejects()).isEmpty();
        }
        assertAccount("KILLED", "2999.00,37487.50");
    }

    @Test
    void theSameCopyAtTwoSitesIsBookedOnce() throws Exception {
        FixSession session = cluster.config().fixSessions().get(1);
        Messages buy = Messages.buying("4.4", "TWICE", "ACME");
        try (Counterparty near = Counterparty.logOn(cluster, "b1", session, token);
                Counterparty far = Counterparty.logOn(cluster, "c1", session, token)) {
            far.send(buy.bust("B", "E0"), buy.correction("C", "E1", 11, "48"));
            for (int i = 0; i < FILLS; i++) {
                near.send(buy.fill("E" + i, 1, "49"));
                far.send(buy.fill("E" + (FILLS - 1 - i), 1, "49"));
            }
            near.send(buy.bust("B", "E0"), buy.correction("C", "E1", 11, "48"));
            near.awaitSaved();
            far.awaitSaved();
        }
        assertAccount("TWICE", "3020.00,37612.50");
        for (String node : List.of("b1", "c1")) {
            assertThat(counted(node, "saved") + counted(node, "duplicate")).isEqualTo(FILLS + 2);
        }
    }

    @Test
    void aDialledSessionBooksAndItsEndWithNoLogoutShowsInReadiness() throws Exception {
        try (Counterparty exchange =
                Counterparty.listen(cluster.config().fixSessions().getLast(), null)) {
            exchange.send(Messages.buying("4.4", "DIALLED", "ACME").fill("E", 4, "49"));
            exchange.awaitSaved();
            assertThat(readiness("b1")).contains("{\"source\":\"exchange\",\"state\":\"booking\"");
            exchange.vanish();
        }
        assertAccount("DIALLED", "4.00,50.00");
        Waits.await("the drop to show", () -> metrics("b1").contains("{sender=\"EXCHANGE\",state=\"dropped\"} 1.0"));
        assertThat(get("b1", "/readyz/fix").statusCode()).isEqualTo(503);
        assertThat(readiness("b1")).contains("degraded", "no Logout");
    }

    @Test
    void filesCarryBothKindsOfBustAndCorrection() throws Exception {
        String text = "source,trade_date,account,side,exec_id,";
        String restated = "source,sequence,fill_sequence,account,instrument,quantity,price,fill_time";
        for (int round = 0; round < 2; round++) {
            nodes.load("execution-busts", text + "ref_exec_id\ns,2026-03-02,FILES,buy,B,T1");
            nodes.load("busts", restated + "\nn,3,1,FILES,ACME,1000,1,2026-03-02T15:00:00Z");
            nodes.load(
                    "executions",
                    text
                            + "instrument,quantity,price\ns,2026-03-02,FILES,buy,T1,ACME,1000,1\ns,2026-03-02,FILES,sell,T1,ACME,5,50");
            nodes.load(
                    "fills",
                    "source,sequence,account,instrument,quantity,price\nn,1,FILES,ACME,1000,1\nn,2,FILES,ACME,9,50");
            nodes.load("execution-corrections", text + "ref_exec_id,quantity,price\ns,2026-03-02,FILES,sell,C,T1,4,52");
            nodes.load(
                    "corrections",
                    restated + ",new_quantity,new_price\nn,4,2,FILES,ACME,9,50,2026-03-02T15:00:00Z,10,49");
        }
        assertAccount("FILES", "18.00,75.00");
    }

    @Test
    void theAlertRulesUseOnlyFixMetricsThatExist() throws Exception {
        String rules = Files.readString(Shell.ROOT.resolve("deploy/prometheus-alerts.yml"));
        String metrics = metrics("b1");
        assertThat(Pattern.compile("shortfall_fix_\\w+").matcher(rules).results())
                .isNotEmpty()
                .allSatisfy(name -> assertThat(metrics).contains("\n" + name.group() + "{"));
    }

    private static void assertAccount(String account, String equityAndRequirement) throws Exception {
        String row = account + "," + equityAndRequirement + ",";
        assertThat(nodes.output("export")).contains(row);
        Waits.await(
                "the files to give " + row,
                () -> Shell.run("recompute", nodes.data("b1")).out().contains(row));
    }

    private static double counted(String node, String result) throws Exception {
        String series = "shortfall_fix_messages_total{result=\"" + result + "\",sender=\"NEW\"} ";
        return metrics(node)
                .lines()
                .filter(line -> line.startsWith(series))
                .mapToDouble(line -> Double.parseDouble(line.substring(series.length())))
                .sum();
    }

    /** A node is not ready during an election, which a starved machine brings at any time. No session may be the cause. */
    private static String readiness(String node) throws Exception {
        HttpResponse<String> reply = Waits.await(
                node + " to be ready",
                () -> get(node, "/readyz"),
                any -> any.statusCode() != 503 || any.body().contains("FIX session"));
        assertThat(reply.statusCode()).as(reply.body()).isEqualTo(200);
        return reply.body();
    }

    private static String metrics(String node) throws Exception {
        return get(node, "/metrics").body();
    }

    private static HttpResponse<String> get(String node, String path) throws Exception {
        URI uri = URI.create(cluster.config().url(cluster.config().node(node)) + path);
        HttpRequest request = HttpRequest.newBuilder(uri)
                .header("Authorization", "Bearer " + cluster.adminToken())
                .build();
        try (HttpClient http = HttpClient.newHttpClient()) {
            return http.send(request, HttpResponse.BodyHandlers.ofString());
        }
    }
}
