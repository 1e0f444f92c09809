package org.shortfall.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.cli.Shell.output;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.provision.Topologies;

/** The example's files, through real node processes. */
@Timeout(240)
class ExampleIT {
    private static final Path EXAMPLE = Shell.ROOT.resolve("example");
    private static final List<String> KINDS =
            List.of("instruments", "scenarios", "accounts", "positions", "fills", "prices");

    @TempDir
    Path folder;

    private final List<ProcessHandle> started = new ArrayList<>();
    private Path cluster;
    private Path log;
    private List<String> expected;

    @BeforeEach
    void readExpected() throws IOException {
        cluster = folder.resolve("a cluster");
        log = folder.resolve("up.log");
        expected = Files.readAllLines(EXAMPLE.resolve("expected.csv"));
    }

    @AfterEach
    void stopProcesses() {
        started.forEach(ProcessHandle::destroyForcibly);
        started.forEach(process -> process.onExit().join());
    }

    @Test
    void everySiteAndEveryRecomputationAgreeOverTwoShards() throws Exception {
        Process up = startAndLoad(2);
        assertEverySiteHasTheExpectedAnswers();
        assertThat(output("get", "HEDGED", "--cluster", cluster)).contains("2,200.00", "BETA", "down5");
        assertThat(output("shortfalls", "--cluster", cluster)).containsSubsequence("OIL", "PENNY", "BOOKS", "CALLS");

        KINDS.forEach(this::load);
        assertThat(load("fills")).startsWith("fills: 0 saved, 1 duplicate");
        assertThat(loadFills("x,1,LONG,ALPHA,5,1\nx,2,LONG,ALPHA,5,-1").err())
                .contains("nothing was loaded", "line 3: price -1 is negative");
        assertThat(loadFills("nymex-20200420,1,OIL,CL,2,10").err()).contains("line 2: it was saved before");
        assertEverySiteHasTheExpectedAnswers();

        up.destroy();
        up.waitFor();
        assertThat(started).noneMatch(ProcessHandle::isAlive);
        for (String site : List.of("a", "b", "c")) {
            String shards = output("recompute", cluster.resolve("data/" + site + 1))
                    + output("recompute", cluster.resolve("data/" + site + 2));
            assertThat(firstColumns(shards).stream().distinct()).containsExactlyInAnyOrderElementsOf(expected);
        }
    }

    @Test
    void analystAsksWhatIfAndWhy() throws Exception {
        startAndLoad(1);
        assertThat(output("what-if", "LONG", "--fill", "ALPHA=-100@40", "--cash", "-500", "--cluster", cluster))
                .containsSubsequence("Equity", "12,500.00", "11,500.00", "Requirement", "5,625.00", "4,500.00");
        long before = answer("LONG").get("position").asLong();

        Path cash = Files.writeString(
                folder.resolve("cash.csv"), "source;sequence;account;amount\nbank;1;LONG;1.000,50\nbank;2;NEW;5");
        output("load", "cash", cash, "--cluster", cluster);
        JsonNode after = answer("LONG");
        assertThat(after.get("equity").textValue()).isEqualTo("13500.50");
        assertThat(output("get", "LONG", "--at", before, "--cluster", cluster)).contains("12,500.00");
        assertThat(output("why", "LONG", "--from", before, "--to", after.get("position"), "--cluster", cluster))
                .containsPattern("Cash +1,000.50");
        assertThat(output("suspense", "--cluster", cluster)).contains("account NEW");
    }

    @Test
    void operatorSplitsExpiresAndOverridesInTwoCurrencies() throws Exception {
        startAndLoad(2);
        String splits = "source,sequence,instrument,new_shares,old_shares\nactions,1,ALPHA,7,1\nactions,2,BETA,3,2";
        assertThat(load("splits", splits)).startsWith("splits: 2 saved");
        assertThat(load("splits", splits)).startsWith("splits: 0 saved, 2 duplicate");
        KINDS.stream().filter(kind -> !kind.equals("prices")).forEach(this::load);
        // 3,500 shares at 6.42857142 are charged 1.60714286 each.
        assertThat(figures("LONG")).isEqualTo("12500.00 5625.01");
        // At -15% the 150 shares lose 750, and 150 units of the put gain 3.73333333 each.
        assertThat(figures("HEDGED")).isEqualTo("2200.00 190.01");

        load(
                "splits",
                "source,sequence,instrument,new_shares,old_shares,effective\nold,2,PENNY,1,5,2021-01-04T14:30:00Z\nold,1,PENNY,1,2,2020-01-06T14:30:00Z");
        assertThat(figures("PENNY")).isEqualTo("100000.00 25000.00");

        load("expiries", "instrument,price\nCL,-20");
        assertThat(figures("OIL")).isEqualTo("-20000.00 0.00");

        load("cash", "source,sequence,account,amount,currency\nbank,1,OIL,30000,EUR");
        load("instruments", "instrument,kind,price,long_rate\nEUR,fx,1.1,0.05");
        assertThat(figures("OIL")).isEqualTo("13000.00 1650.00");

        output("override", "EUR", "1.2", "--reason", "bad fix", "--operator", "ann", "--cluster", cluster);
        assertThat(figures("OIL")).isEqualTo("16000.00 1800.00");
        assertThat(output("get", "OIL", "--cluster", cluster)).contains("OVERRIDDEN");
        assertThat(output("actions", "--cluster", cluster))
                .contains("1.2 in place of 1.1, by ann", "bad fix", "7 for 1", "at -20");
        String exported = output("export", "--cluster", cluster);
        assertThat(exported.lines().filter(line -> line.endsWith(",true")))
                .singleElement()
                .asString()
                .startsWith("OIL,");
        Shell.await(
                "the files to agree",
                () -> firstColumns(output("recompute", cluster.resolve("data/c1"))
                                + output("recompute", cluster.resolve("data/c2")))
                        .containsAll(firstColumns(exported)));

        output("release", "EUR", "--reason", "it was right", "--cluster", cluster);
        assertThat(figures("OIL")).isEqualTo("13000.00 1650.00");
    }

    @Test
    void killedLeaderComesBackWithAnEmptyDisk() throws Exception {
        Process up = startAndLoad(1);
        String leader = leader();
        Matcher pid = Pattern.compile(leader + " +pid ([0-9]+)").matcher(Files.readString(log));
        assertThat(pid.find()).isTrue();
        ProcessHandle process = ProcessHandle.of(Long.parseLong(pid.group(1))).orElseThrow();
        process.destroyForcibly();
        process.onExit().join();

        assertThat(firstColumns(output("export", "--cluster", cluster))).containsExactlyInAnyOrderElementsOf(expected);
        assertThat(up.isAlive()).isTrue();

        Files.move(cluster.resolve("data/" + leader), folder.resolve("lost"));
        started.add(Shell.start(folder.resolve("node.log"), "node", leader, "--cluster", cluster)
                .toHandle());
        Shell.await(
                "the rebuilt node",
                () -> status().findValues("serving").stream()
                                .filter(JsonNode::asBoolean)
                                .count()
                        == 3);
        assertEverySiteHasTheExpectedAnswers();

        assertThat(Shell.run("up", "--cluster", cluster).err()).contains("is running already");
        Process twin = Shell.start(folder.resolve("twin.log"), "node", leader, "--cluster", cluster);
        started.add(twin.toHandle());
        assertThat(twin.waitFor()).isOne();
        assertThat(folder.resolve("twin.log")).content().contains("in use").hasLineCount(1);
    }

    private Process startAndLoad(int shards) throws Exception {
        output("init", cluster, "--local", "--shards", shards, "--base-port", Topologies.freeBasePort());
        Process up = Shell.start(log, "up", "--cluster", cluster);
        started.add(up.toHandle());
        Shell.await("the cluster", () -> !up.isAlive() || Files.readString(log).contains("is ready"));
        up.children().forEach(started::add);
        assertThat(log).content().contains("is ready");
        KINDS.forEach(this::load);
        return up;
    }

    private String load(String kind) {
        return output("load", kind, EXAMPLE.resolve(kind + ".csv"), "--cluster", cluster);
    }

    private String load(String kind, String csv) throws IOException {
        return output("load", kind, Files.writeString(folder.resolve(kind + ".csv"), csv), "--cluster", cluster);
    }

    private String figures(String account) throws IOException {
        JsonNode answer = answer(account);
        return answer.get("equity").asText() + " " + answer.get("requirement").asText();
    }

    private Shell.Result loadFills(String rows) throws IOException {
        Path file = Files.writeString(
                folder.resolve("fills.csv"), "source,sequence,account,instrument,quantity,price\n" + rows);
        Shell.Result result = Shell.run("load", "fills", file, "--cluster", cluster);
        assertThat(result.exitCode()).isOne();
        return result;
    }

    private void assertEverySiteHasTheExpectedAnswers() {
        for (String site : List.of("a", "b", "c")) {
            assertThat(firstColumns(output("export", "--site", site, "--cluster", cluster)))
                    .containsExactlyInAnyOrderElementsOf(expected);
        }
    }

    private JsonNode answer(String account) throws IOException {
        return new ObjectMapper().readTree(output("get", account, "--json", "--cluster", cluster));
    }

    private JsonNode status() throws IOException {
        return new ObjectMapper().readTree(output("status", "--json", "--cluster", cluster));
    }

    private String leader() throws IOException {
        return status().get("nodes")
                .valueStream()
                .filter(node -> node.at("/shards/0/role").asText().equals("leader"))
                .findFirst()
                .orElseThrow()
                .get("name")
                .asText();
    }

    private static List<String> firstColumns(String csv) {
        return csv.lines()
                .map(line -> String.join(",", List.of(line.split(",", -1)).subList(0, 5)))
                .toList();
    }
}
