package org.shortfall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.testing.Waits;

/** The example's files, through real node processes. */
@Timeout(240)
@Tag("network")
class ExampleIT {
    private static final Path EXAMPLE = Shell.ROOT.resolve("example");
    private static final List<String> KINDS =
            List.of("instruments", "scenarios", "accounts", "positions", "fills", "prices");

    @TempDir
    Path folder;

    private UpCluster cluster;

    @AfterEach
    void stopProcesses() {
        cluster.close();
    }

    @Test
    void everySiteAndEveryRecomputationAgreeOverTwoShards() throws Exception {
        startAndLoad(2);
        assertEverySiteHasTheExpectedAnswers();
        assertThat(cluster.output("get", "HEDGED")).contains("2,200.00", "BETA", "down5");
        assertThat(cluster.output("get", "CONDOR"))
                .containsSubsequence(
                        "DELTA",
                        "1,200.00",
                        "iron condor",
                        "+1 DELTA-P370 (370 put 2040-01-20) at 1",
                        "-1 DELTA-P380",
                        "maintenance 1,500.00");
        assertThat(cluster.output("shortfalls")).containsSubsequence("OIL", "PENNY", "BOOKS", "CALLS");

        KINDS.forEach(this::load);
        assertThat(load("fills")).startsWith("fills: 0 saved, 1 duplicate");
        assertThat(loadFills("x,1,LONG,ALPHA,5,1\nx,2,LONG,ALPHA,5,-1").err())
                .contains("nothing was loaded", "line 3: the price is negative");
        assertThat(loadFills("nymex-20200420,1,OIL,CL,2,10").err()).contains("line 2: it was saved before");
        assertEverySiteHasTheExpectedAnswers();

        cluster.down();
        for (String site : UpCluster.SITES) {
            assertThat(cluster.recomputed(site)).containsExactlyInAnyOrderElementsOf(expected());
        }
    }

    @Test
    void analystAsksWhatIfAndWhy() throws Exception {
        startAndLoad(1);
        assertThat(cluster.output("what-if", "LONG", "--fill", "ALPHA=-100@40", "--cash", "-500"))
                .containsSubsequence("Equity", "12,500.00", "11,500.00", "Requirement", "5,625.00", "4,500.00");
        // Without its far call the condor is a put spread that needs 1,000 - 100, and a naked call that needs 6,000.
        assertThat(cluster.output("what-if", "CONDOR", "--fill", "DELTA-C435=-1"))
                .containsSubsequence("Requirement", "1,200.00", "6,900.00");
        long before = answer("LONG").get("position").asLong();

        Path cash = Files.writeString(
                folder.resolve("cash.csv"), "source;sequence;account;amount\nbank;1;LONG;1.000,50\nbank;2;NEW;5");
        assertThat(cluster.run("load", "cash", cash).err()).contains("nothing was loaded", "--set date=");
        cluster.output("load", "cash", cash, "--set", "date=2020-04-21");
        JsonNode after = answer("LONG");
        assertThat(after.get("equity").textValue()).isEqualTo("13500.50");
        assertThat(cluster.output("get", "LONG", "--at", before)).contains("12,500.00");
        assertThat(cluster.output("why", "LONG", "--from", before, "--to", after.get("position")))
                .containsPattern("Cash +1,000.50");
        assertThat(cluster.output("suspense")).contains("account NEW");
    }

    @Test
    void operatorSplitsExpiresAndOverridesInTwoCurrencies() throws Exception {
        startAndLoad(2);
        String splits = "source,sequence,instrument,new_shares,old_shares\nactions,1,ALPHA,7,1\nactions,2,BETA,3,2";
        assertThat(cluster.load("splits", splits)).startsWith("splits: 2 saved");
        assertThat(cluster.load("splits", splits)).startsWith("splits: 0 saved, 2 duplicate");
        KINDS.stream().filter(kind -> !kind.equals("prices")).forEach(this::load);
        // 3,500 shares at 6.42857142 are charged 1.60714286 each.
        assertThat(figures("LONG")).isEqualTo("12500.00 5625.01");
        // At -15% the 150 shares lose 750. The put now delivers 150 shares, and its 100 units still gain 5.60 each.
        assertThat(figures("HEDGED")).isEqualTo("2200.00 190.00");

        cluster.load(
                "splits",
                "source,sequence,instrument,new_shares,old_shares,effective\nold,2,PENNY,1,5,2021-01-04T14:30:00Z\nold,1,PENNY,1,2,2020-06-08T14:30:00Z");
        assertThat(figures("PENNY")).isEqualTo("100000.00 25000.00");

        cluster.load("prices", "instrument,price\nCL,-22");
        cluster.load("expiries", "instrument,price\nCL,-20");
        assertThat(figures("OIL")).isEqualTo("-20000.00 0.00");

        cluster.load("cash", "source,sequence,account,amount,currency\nbank,1,OIL,30000,EUR");
        cluster.load("instruments", "instrument,kind,price,long_rate\nEUR,fx,1.1,0.05");
        assertThat(figures("OIL")).isEqualTo("13000.00 1650.00");

        Object beforeOverride = cluster.json("get", "OIL").get("position");
        cluster.output("override", "EUR", "1.2", "--reason", "bad fix", "--operator", "ann");
        assertThat(figures("OIL")).isEqualTo("16000.00 1800.00");
        assertThat(cluster.output("get", "OIL")).contains("OVERRIDDEN");
        assertThat(cluster.output("why", "OIL", "--from", beforeOverride))
                .contains("Prices and overrides", "an operator's price stands for EUR");
        assertThat(cluster.output("what-if", "LONG")).doesNotContain("OVERRIDDEN");
        assertThat(cluster.output("what-if", "LONG", "--fill", "EUR=100")).contains("OVERRIDDEN");
        assertThat(cluster.output("actions")).contains("1.2 in place of 1.1, by ann", "bad fix", "7 for 1", "at -20");
        String exported = cluster.output("export");
        int overridden = List.of(exported.lines().findFirst().orElseThrow().split(",", -1))
                .indexOf("overridden");
        assertThat(exported.lines().filter(line -> line.split(",", -1)[overridden].equals("true")))
                .singleElement()
                .asString()
                .startsWith("OIL,");
        Waits.await("the files to agree", () -> cluster.recomputed("c").containsAll(UpCluster.money(exported)));

        cluster.output("release", "EUR", "--reason", "it was right");
        assertThat(figures("OIL")).isEqualTo("13000.00 1650.00");
    }

    @Test
    void killedLeaderComesBackWithAnEmptyDisk() throws Exception {
        startAndLoad(1);
        String leader = cluster.leader();
        cluster.kill(leader);

        assertThat(UpCluster.money(cluster.output("export"))).containsExactlyInAnyOrderElementsOf(expected());
        assertThat(cluster.isUp()).isTrue();

        Files.move(cluster.data(leader), folder.resolve("lost"));
        cluster.start("node.log", "node", leader);
        Waits.await(
                "the rebuilt node",
                () -> cluster.json("status").findValues("serving").stream()
                                .filter(JsonNode::asBoolean)
                                .count()
                        == 3);
        assertEverySiteHasTheExpectedAnswers();

        assertThat(cluster.run("up").err()).contains("is running already");
        assertThat(cluster.path.resolve("logs/a1.log")).isNotEmptyFile();
        Process twin = cluster.start("twin.log", "node", leader);
        assertThat(twin.waitFor()).isOne();
        assertThat(folder.resolve("twin.log")).content().contains("in use").hasLineCount(1);
    }

    /** UNDER and THIN hold 1,000 ACME at 100, which needs 25,000. BEAR is short of 500, which needs 15,000. */
    @Test
    void theDesksQuestionsAreAnsweredByCommandOverTwoShards() throws Exception {
        cluster = new UpCluster(folder, 2);
        cluster.up();
        cluster.load("instruments", "instrument,kind,price,feed,good_until\nACME,stock,100,manual,2099-01-01");
        cluster.load("accounts", "account,cash\nUNDER,-80000\nTHIN,-74000\nBEAR,100000");
        cluster.load("positions", "account,instrument,quantity\nUNDER,ACME,1000\nTHIN,ACME,1000\nBEAR,ACME,-500");
        assertThat(cluster.json("exposure", "acme").findValuesAsText("shard")).contains("1", "2");
        assertThat(cluster.output("exposure", "acme")).containsPattern("Net +1500 +150,000.00");
        assertThat(cluster.output("shortfalls", "--within", "5%"))
                .containsSubsequence("UNDER", "-5,000.00", "THIN", "1,000.00")
                .doesNotContain("BEAR");
        // At 80 each needs 20,000, and they have 0 and 6,000.
        assertThat(cluster.output("stress", "--move", "-20%"))
                .contains("2 of 3 accounts would be in shortfall, by 34,000.00");
        for (String other : List.of("ACME=60", "acme=60")) {
            assertThat(cluster.run("stress", "--price", "ACME=70", "--price", other)
                            .err())
                    .contains("is given two prices");
        }
        assertThat(cluster.run("stress", "--move", "-20").err()).contains("--move -20 is outside -1 to 10");

        Instant before = Instant.now();
        cluster.load("fills", "source,sequence,account,instrument,quantity,price\ns,1,THIN,ACME,-200,95");
        cluster.load("prices", "instrument,price,good_until\nACME,90,2099-01-01");
        assertThat(cluster.output("get", "THIN", "--at", before)).containsPattern("Equity +26,000.00");
        // It lost 10 on each of 800 shares and 5 on each of 200, and now needs 25% of 72,000.
        assertThat(cluster.output("why", "THIN", "--from", before)).containsPattern("ACME +-9,000.00 +-7,000.00");
        assertThat(cluster.output("activity", "THIN", "--from", before)).containsPattern("-200 +95 +19,000.00");

        for (String site : UpCluster.SITES) {
            cluster.kill(site + 2);
        }
        assertThat(cluster.run("doubts", "--timeout", 1).err()).contains("--stale-ok");
        assertThat(cluster.output("doubts", "--stale-ok")).contains("every account of shard 2 is left out");
    }

    private void startAndLoad(int shards) throws Exception {
        cluster = new UpCluster(folder, shards);
        cluster.up();
        KINDS.forEach(this::load);
    }

    private String load(String kind) {
        return cluster.output("load", kind, EXAMPLE.resolve(kind + ".csv"));
    }

    private String figures(String account) throws IOException {
        JsonNode answer = answer(account);
        return answer.get("equity").asText() + " " + answer.get("requirement").asText();
    }

    private Shell.Result loadFills(String rows) throws IOException {
        Path file = Files.writeString(
                folder.resolve("fills.csv"), "source,sequence,account,instrument,quantity,price\n" + rows);
        Shell.Result result = cluster.run("load", "fills", file, "--set", "date=2020-04-20");
        assertThat(result.exitCode()).isOne();
        return result;
    }

    private void assertEverySiteHasTheExpectedAnswers() throws IOException {
        for (String site : UpCluster.SITES) {
            assertThat(cluster.exported(site)).containsExactlyInAnyOrderElementsOf(expected());
        }
    }

    private JsonNode answer(String account) throws IOException {
        return cluster.json("get", account);
    }

    private static List<String> expected() throws IOException {
        return UpCluster.money(Files.readString(EXAMPLE.resolve("expected.csv")));
    }
}
