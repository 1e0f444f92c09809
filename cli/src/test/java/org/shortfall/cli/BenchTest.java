package org.shortfall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.shortfall.client.ShortfallClient;
import org.shortfall.harness.bench.Bench;
import org.shortfall.harness.bench.Outage;
import org.shortfall.harness.command.HarnessMain;
import org.shortfall.harness.demo.Demo;
import org.shortfall.harness.demo.Screen;
import org.shortfall.harness.local.LocalCluster;
import org.shortfall.harness.report.BenchReport;
import org.shortfall.harness.results.FillRoute;
import org.shortfall.harness.results.ResultFiles;
import org.shortfall.harness.results.Results;
import org.shortfall.harness.results.Sample;
import org.shortfall.harness.wan.WanProfile;
import org.shortfall.harness.workload.BookShape;
import org.shortfall.harness.workload.Day;
import org.shortfall.harness.workload.Schedule;
import org.shortfall.harness.workload.Source;
import org.shortfall.harness.workload.Workload;
import org.shortfall.model.Account;
import org.shortfall.model.Decimals;
import org.shortfall.model.Fill;
import org.shortfall.model.Margin;
import org.shortfall.model.Method;

/** The benchmark and the demo at their smallest, on real node processes. Nothing here asserts on a time. */
@Timeout(240)
@Tag("network")
class BenchTest {
    private static final BookShape BOOK = new BookShape(0.002, 1, false, true);

    @TempDir
    Path folder;

    private LocalCluster.Options cluster(int shards) {
        List<String> shortfall = List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-Xmx256m",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName());
        return new LocalCluster.Options(shortfall, folder.resolve("scratch"), shards, true, WanProfile.KESTREL);
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "PUSHED_REALISTIC_FIX")
    @Tag("realtime")
    void killingTheLeadersSiteLosesAndDoublesNothing(FillRoute route) throws IOException {
        Workload workload = new Workload(BOOK);
        Schedule schedule = new Schedule(1, Day.PEAK, true, 0, 9, List.of(BOOK.peak()));

        BenchReport report =
                BenchReport.of(new Bench(workload, schedule, route, _ -> {}).onLocalCluster(cluster(1), Outage.KILL));

        assertThat(report.checks().firstWrongs()).isEmpty();
        assertThat(report.wrong()).isZero();
        assertThat(report.acknowledgedFills())
                .isEqualTo(Source.all().stream()
                        .mapToLong(source -> workload.fills(schedule, source).count())
                        .sum());
        assertThat(report.checks().finalAnswers()).isEqualTo(3L * BOOK.accounts());
        assertThat(report.checks().recomputedSamples()).isPositive();
        assertThat(report.checks().samplesPastHistory()).isZero();
        assertThat(report.leaderChanges()).isNotEmpty();
        assertThat(folder.resolve("scratch")).isEmptyDirectory();
    }

    @Test
    void separatePartsAddUpToARunWhoseCheckCatchesWhatIsWrong() throws IOException {
        try (LocalCluster cluster = LocalCluster.start(cluster(2))) {
            String on = " --cluster " + cluster.folder().path();
            String book = " --scale " + BOOK.scale() + on;
            assertThat(shortfall(
                            1, "bench --site a --start-at " + (Instant.now().getEpochSecond() + 60) + book))
                    .contains("bench load");
            shortfall(0, "bench load" + book);
            assertThat(shortfall(1, "bench load --seed 2" + book)).contains("already holds another book");
            assertThat(shortfall(1, "bench --via fix" + book)).contains("BENCH1 to BENCH6");
            shortfall(0, "bench --seconds 1 --warm-up 0 --via http" + book);

            String files = runInParts(book, List.of("a --part 1/2", "a --part 2/2", "b", "c"));
            JsonNode report = new ObjectMapper().readTree(shortfall(0, "bench report --json " + files + on));
            assertThat(report.get("wrong").asLong(-1)).isZero();
            assertThat(report.get("every_part").asBoolean()).isTrue();
            assertThat(report.get("acknowledged_fills").asLong()).isBetween(2_250L, 2_400L);

            Path forged = forgeASample(folder.resolve("part3.json"));
            assertThat(shortfall(1, "bench report " + forged + on)).contains("Wrong: 1.", "but recomputation gives");

            try (ShortfallClient client = cluster.openClient("a")) {
                client.submit(new Fill("stray", 1, "ACC7", "", "STK3", 1, Decimals.ONE, 1))
                        .join();
            }
            assertThat(shortfall(1, "bench report " + files + on)).contains("Wrong: 3.", "ACC7 ended at site c");
        }
    }

    @Test
    void daysOfDoubtsAndOfNewTermsFollowEachOtherAndAreChecked() throws IOException {
        try (LocalCluster cluster = LocalCluster.start(cluster(1))) {
            String bench = "bench --seconds 4 --warm-up 0 --scale " + BOOK.scale() + " --cluster "
                    + cluster.folder().path();
            shortfall(0, bench + " --day doubts");
            try (ShortfallClient client = cluster.openClient("a")) {
                assertThat(client.read("ACC0").join().orElseThrow().margin().incomplete())
                        .isTrue();
            }
            shortfall(0, bench + " --day terms");
            assertThat(shortfall(1, bench)).contains("load a new cluster");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "--vectors none,no-vectors",
        "--long-chains,long-chains",
        "--grouped-stocks,grouped-stocks",
        "--schedules,schedules"
    })
    void aBookWithOtherInstrumentsIsCheckedThroughACrash(String option, String name) throws IOException {
        try (LocalCluster cluster = LocalCluster.start(cluster(1))) {
            String book = " --scale " + BOOK.scale() + " --cluster "
                    + cluster.folder().path();

            assertThat(shortfall(0, "bench --seconds 3 --warm-up 0 --day crash " + option + book))
                    .contains("Instruments: " + name + ".", "Wrong: 0.");
            assertThat(shortfall(
                            1, "bench --site a --start-at " + (Instant.now().getEpochSecond() + 60) + book))
                    .as("the standard book is not taken for this one")
                    .contains("does not hold this book");
        }
    }

    @Test
    void theCheckerLeavesARealBookAlone() throws IOException {
        try (LocalCluster cluster = LocalCluster.start(cluster(1));
                ShortfallClient client = cluster.openClient("a")) {
            String check = "check --seconds 1 --cluster " + cluster.folder().path();
            shortfall(0, check);
            shortfall(0, check);
            client.submit(Account.complete("ALICE", Method.RULES, BigDecimal.TEN))
                    .join();
            assertThat(shortfall(1, check)).contains("needs a cluster of its own");
        }
    }

    @Test
    @Tag("realtime")
    void theDemoTellsOfADarkSiteAndChecksItself() {
        StringWriter shown = new StringWriter();
        List<String> opened = new ArrayList<>();

        boolean right = new Demo(BOOK, new Screen(new PrintWriter(shown), false), opened::add).play(cluster(1), 6);

        assertThat(right).isTrue();
        assertThat(shown.toString())
                .contains("goes dark", "accounts in shortfall", "is back", "Nothing was lost or doubled")
                .doesNotContain("\033");
        assertThat(opened).singleElement().asString().matches("https://[0-9.:]+");
        assertThat(shown.toString()).containsPattern("Sign in with: [0-9a-f]{64}");
    }

    private String runInParts(String book, List<String> parts) {
        String run =
                "bench --seconds 2 --warm-up 1 --start-at " + (Instant.now().getEpochSecond() + 8) + book;
        List<String> files = IntStream.range(0, parts.size())
                .mapToObj(i -> folder.resolve("part" + i + ".json").toString())
                .toList();
        try (ExecutorService hosts = Executors.newCachedThreadPool()) {
            IntStream.range(0, parts.size())
                    .mapToObj(i -> CompletableFuture.supplyAsync(
                            () -> shortfall(0, run + " --site " + parts.get(i) + " --out " + files.get(i)), hosts))
                    .toList()
                    .forEach(part -> assertThat(part.join()).contains("Wrong: not known"));
        }
        return String.join(" ", files);
    }

    private Path forgeASample(Path file) {
        Results results = ResultFiles.read(file, Results.class);
        List<Sample> samples = results.sites().get("c").samples();
        Sample real = samples.getLast();
        Margin aCentMore = new Margin(
                real.margin().equity().add(new BigDecimal("0.01")),
                real.margin().requirement(),
                false,
                false);
        samples.clear();
        samples.add(new Sample(real.account(), real.tag(), aCentMore));
        ResultFiles.write(folder.resolve("forged.json"), results);
        return folder.resolve("forged.json");
    }

    /** Returns what it printed, with its errors if it is to fail. */
    private static String shortfall(int exitCode, String arguments) {
        StringWriter out = new StringWriter();
        StringWriter err = new StringWriter();
        int found =
                HarnessMain.PROGRAM.run(new PrintWriter(out, true), new PrintWriter(err, true), arguments.split(" "));
        assertThat(found).as("%s%n%s%s", arguments, out, err).isEqualTo(exitCode);
        return exitCode == 0 ? out.toString() : out.toString() + err;
    }
}
