package org.shortfall.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.model.Decimals.ONE;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.client.Ack;
import org.shortfall.client.ClientOptions;
import org.shortfall.client.ShortfallClient;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.harness.command.HarnessMain;
import org.shortfall.model.Instrument;
import org.shortfall.model.InstrumentChange;
import org.shortfall.model.Outcome;
import org.shortfall.model.RatesChange;
import org.shortfall.model.Stated;
import org.shortfall.node.Node;
import org.shortfall.provision.Provisioner;
import org.shortfall.provision.Topologies;

/** Files, commands and Java calls that change what is stored say as of when, or are dated as one edit. */
@Tag("network")
class StatedAtTest {
    private static final List<AutoCloseable> RUNNING = new ArrayList<>();

    private static ClusterFolder folder;
    private static ShortfallClient client;

    @TempDir
    Path files;

    @BeforeAll
    static void start(@TempDir Path path) {
        Provisioner.create(path.resolve("cluster"), Topologies.local(1, Topologies.freeBasePort(), false));
        folder = ClusterFolder.open(path.resolve("cluster"));
        for (NodeConfig config : folder.config().nodes()) {
            Node.initialise(folder, config);
            RUNNING.add(Node.start(folder, config.name()));
        }
        client = ShortfallClient.open(
                ClientOptions.of(folder, "a", folder.adminToken()).withTimeout(Duration.ofMinutes(1)));
        RUNNING.add(client);
        client.submitAll(List.of(
                        Instrument.stock("ASH", ONE), Instrument.stock("OAK", ONE), Instrument.stock("YEW", ONE)))
                .join();
    }

    @AfterAll
    static void stop() throws Exception {
        for (AutoCloseable each : RUNNING.reversed()) {
            each.close();
        }
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aLastLineThatIsNoRowDoesNotBecomeASchedule() throws IOException {
        String file = "schedule,instrument,long_rate\nGOLD,,0.3\nGOLD,ASH,0.555\n";
        for (String last : List.of("Total,,0.855", "```")) {
            assertThat(load("schedules", file + last).err()).contains("nothing was loaded", "line 4");
        }

        assertThat(load("schedules", file).out()).contains("1 saved");
    }

    @Test
    void anOldFileIsNamedAndChangesNothing() throws IOException {
        String old = "instrument,kind,price,long_rate\nELM,stock,50,0.25";
        LocalDate yesterday = LocalDate.now(ZoneOffset.UTC).minusDays(1);
        assertThat(load("instruments", old, "--stated-at", yesterday).exitCode())
                .isZero();
        String today = "instrument,long_rate\nELM,0.5";
        assertThat(load("instruments", today, "--stated-at", "now").out()).contains("1 saved");

        Shell.Result dated = load("instruments", old, "--stated-at", yesterday);
        Shell.Result undated = load("instruments", old);
        Shell.Result inPart = load(
                "instruments", "instrument,long_rate,short_rate,stated_at\nELM,0.25,0.6," + yesterday + "T12:00:00Z");

        assertThat(List.of(dated, undated, inPart)).allMatch(result -> result.exitCode() == 1);
        assertThat(dated.err()).contains("line 2", "superseded", "long_rate");
        assertThat(undated.err()).contains("line 2", "--stated-at");
        assertThat(inPart.err()).contains("line 2", "the rest was saved", "keeps its long_rate");
        assertThat(load("instruments", "instrument,long_rate,short_rate\nELM,0.5,0.6")
                        .out())
                .contains("1 duplicate");
    }

    @Test
    void aJavaChangeIsDeclaredAnEditOrStatesItsTime() {
        Instant before = Instant.now().minusMillis(1);
        assertThat(client.submit(rate("ASH", 50)).join().outcome()).isEqualTo(Outcome.REFUSED);
        assertThat(client.submit(Stated.asEdit(rate("ASH", 50))).join().outcome())
                .isEqualTo(Outcome.SAVED);

        List<Ack> undated =
                client.submitAll(List.of(rate("ASH", 30), rate("OAK", 30))).join();
        List<Ack> dated = client.submitAll(List.of(
                        rate("ASH", 30).statedAt(before), rate("OAK", 30).statedAt(before)))
                .join();

        assertThat(undated)
                .allMatch(
                        ack -> ack.outcome() == Outcome.REFUSED && ack.reason().contains("stated_at"));
        assertThat(dated.getFirst().isSuperseded()).isTrue();
        assertThat(dated.getLast().outcome()).isEqualTo(Outcome.SAVED);
    }

    @Test
    void anOldFileOfOverridesDoesNotUndoARelease() throws IOException {
        String overrides = "instrument,price,operator,reason\nYEW,2,kim,halted";
        assertThat(load("overrides", overrides).out()).contains("1 saved");
        assertThat(Shell.output("release", "YEW", "--reason", "open", "--cluster", folder.path()))
                .contains("follows its ticks");

        assertThat(load("overrides", overrides).err()).contains("--stated-at");
        assertThat(load("overrides", overrides, "--stated-at", "2199-01-01").err())
                .contains("nothing was loaded", "future");
        assertThat(load("overrides", overrides, "--stated-at", "now").out()).contains("1 saved");
    }

    @Test
    void aFileWithAnIndexOptionThatLacksSettlesLoadsNothing() throws IOException {
        String file = "instrument,kind,price,underlying,strike,expiry\nI,index,400,,,\nC,call,5,I,400,2040-01-20";

        assertThat(load("instruments", file).err()).contains("nothing was loaded", "needs settles");
    }

    @Test
    void theBenchmarksOwnFileOfInstrumentsLoads() {
        Path book = files.resolve("book");
        PrintWriter quiet = new PrintWriter(Writer.nullWriter());
        assertThat(HarnessMain.PROGRAM.run(quiet, quiet, "bench", "csv", "--scale", "0.005", book.toString()))
                .isZero();

        assertThat(Shell.output("load", "instruments", book.resolve("instruments.csv"), "--cluster", folder.path()))
                .contains("0 conflict, 0 refused");
    }

    private static InstrumentChange rate(String stock, int percent) {
        return InstrumentChange.ofRates(stock, RatesChange.of(percent * ONE / 100, null));
    }

    private Shell.Result load(String kind, String text, Object... options) throws IOException {
        Path file = Files.writeString(files.resolve("rows.csv"), text + "\n");
        return Shell.run(Stream.concat(Stream.of("load", kind, file, "--cluster", folder.path()), Stream.of(options))
                .toArray());
    }
}
