package org.shortfall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.client.Consistency;
import org.shortfall.client.ShortfallClient;
import org.shortfall.harness.local.LocalCluster;
import org.shortfall.harness.local.NodeProcess;
import org.shortfall.harness.wan.WanProfile;
import org.shortfall.model.Account;
import org.shortfall.model.Clock;
import org.shortfall.model.CloseSource;
import org.shortfall.model.Decimals;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Expiry;
import org.shortfall.model.Fill;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.Method;
import org.shortfall.model.Quantity;
import org.shortfall.model.Side;
import org.shortfall.model.Tick;

/** Real processes live through trade dates that each have their own contracts, source and text identities. */
@Timeout(600)
@Tag("network")
class MonthIT {
    private static final List<String> SHORTFALL = List.of(
            "env",
            "SHORTFALL_NO_BUILD=1",
            "SHORTFALL_JAVA_OPTS=-Xmx1g -Dshortfall.snapshotEveryBytes=1000000",
            Shell.ROOT.resolve("bin/shortfall").toString());

    /** By then the first contracts and trade dates have been forgotten, and the recent fills fill their ring. */
    private static final int SETTLING_DAYS = 15;

    private static final int MONTH = 31;
    private static final int ACCOUNTS = 20;
    private static final int CALLS = 500;
    private static final int FILLS = 30_000;
    private static final int EXECUTIONS = 10_000;

    /** A forgotten contract's id rests for some epochs before it is used again. */
    private static final int EPOCHS = 12;

    /** Room for a day's contracts to have rested longer, and for the stream's history and the receipts to grow. */
    private static final long MOST_GROWTH_BYTES = 4 << 20;

    private static final long MOST_BYTES_BETWEEN_READINGS = 32 << 10;

    private final LocalDate first = LocalDate.now(ZoneOffset.UTC).minusDays(SETTLING_DAYS + MONTH);
    private long sent;

    @Test
    void noNodesHeapGrowsInAMonth(@TempDir Path folder) throws Exception {
        try (LocalCluster cluster =
                        LocalCluster.start(new LocalCluster.Options(SHORTFALL, folder, 1, false, WanProfile.KESTREL));
                ShortfallClient client = cluster.openClient("a")) {
            client.submit(Instrument.stock("ACME", 50 * Decimals.ONE)).join();
            submit(client, ACCOUNTS, account -> new Account("A" + account, Method.RULES, BigDecimal.ZERO));
            client.submit(new Account("before", Method.RULES, BigDecimal.ZERO)).join();
            fillBuffers(client);
            IntStream.range(0, SETTLING_DAYS).forEach(day -> live(client, day));
            List<Long> before = bytesAtRest(cluster, client, folder);

            IntStream.range(SETTLING_DAYS, SETTLING_DAYS + MONTH).forEach(day -> live(client, day));

            List<Long> after = bytesAtRest(cluster, client, folder);
            for (int node = 0; node < before.size(); node++) {
                assertThat(after.get(node)).isLessThan(before.get(node) + MOST_GROWTH_BYTES);
            }
            // Each call was bought at 1 and settled at 3, on 100 shares.
            assertThat(client.read("A0", Consistency.CONFIRMED)
                            .join()
                            .value()
                            .orElseThrow()
                            .margin()
                            .equity())
                    .isEqualByComparingTo(
                            BigDecimal.valueOf(200L * (SETTLING_DAYS + MONTH) * (FILLS + EXECUTIONS) / ACCOUNTS));
        }
    }

    /** These days' traffic would take months to fill the buffers that a busy node fills in seconds, such as its recent journal. */
    private void fillBuffers(ShortfallClient client) {
        Random random = new Random(1);
        for (int round = 0; round < 30; round++) {
            submit(
                    client,
                    100_000,
                    _ -> new Fill(
                            "before",
                            ++sent,
                            "before",
                            "",
                            "ACME",
                            random.nextInt(1, 1 << 20),
                            random.nextLong(50 * Decimals.ONE, 51 * Decimals.ONE),
                            Clock.SYSTEM.wallNs() - random.nextInt(1 << 28)));
        }
    }

    private void live(ShortfallClient client, int day) {
        LocalDate date = first.plusDays(day);
        IntFunction<String> call = number -> "C" + day + "-" + number % CALLS;
        IntFunction<String> account = number -> "A" + (number + number / CALLS) % ACCOUNTS;
        IntStream.range(0, EPOCHS)
                .forEach(_ -> client.submit(new Tick("ACME", 50 * Decimals.ONE, Clock.SYSTEM.wallNs()))
                        .join());
        submit(
                client,
                CALLS,
                number -> Instrument.option(call.apply(number), Kind.CALL, Decimals.ONE, "ACME", 49 * Decimals.ONE)
                        .withExpiry(date));
        long timeNs = Clock.SYSTEM.wallNs();
        submit(client, CALLS, number -> new Tick(call.apply(number), Decimals.ONE, timeNs));
        submit(
                client,
                FILLS,
                number -> new Fill(
                        "venue-" + day,
                        number,
                        account.apply(number),
                        "",
                        call.apply(number),
                        1,
                        Decimals.ONE,
                        timeNs));
        submit(
                client,
                EXECUTIONS,
                number -> new Execution(
                        new ExecutionId("fix", date, "E" + number, account.apply(number), Side.BUY),
                        "",
                        call.apply(number),
                        Quantity.of(1),
                        Decimals.ONE,
                        timeNs));
        client.submit(new CloseSource("venue-" + day)).join();
        client.submit(new Tick("ACME", 52 * Decimals.ONE, Clock.SYSTEM.wallNs()))
                .join();
        submit(client, CALLS, number -> new Expiry(call.apply(number), 3 * Decimals.ONE));
    }

    private static void submit(ShortfallClient client, int count, IntFunction<Input> input) {
        client.submitAll(IntStream.range(0, count).mapToObj(input).toList()).join();
    }

    /**
     * An input is acknowledged before the workers have booked it, and a snapshot or a merge that it starts holds megabytes until its
     * file is whole. A reading therefore counts only when no file is being written, and the reading before it agrees.
     */
    private static List<Long> bytesAtRest(LocalCluster cluster, ShortfallClient client, Path folder)
            throws IOException {
        List<Long> last = liveBytes(cluster);
        while (true) {
            // A worker gives back what a burst needed once an epoch has passed with no row for it.
            for (int epoch = 0; epoch < 2; epoch++) {
                client.submit(new Tick("ACME", 52 * Decimals.ONE, Clock.SYSTEM.wallNs()))
                        .join();
            }
            boolean wasWriting = hasPendingFile(folder.toFile());
            List<Long> earlier = last;
            List<Long> now = liveBytes(cluster);
            if (!wasWriting
                    && !hasPendingFile(folder.toFile())
                    && IntStream.range(0, now.size())
                            .allMatch(node ->
                                    Math.abs(now.get(node) - earlier.get(node)) < MOST_BYTES_BETWEEN_READINGS)) {
                System.out.println("Live bytes at rest: " + now);
                return now;
            }
            last = now;
        }
    }

    private static boolean hasPendingFile(File file) {
        File[] within = file.listFiles();
        return within == null
                ? file.getName().endsWith(".tmp")
                : Arrays.stream(within).anyMatch(MonthIT::hasPendingFile);
    }

    private static List<Long> liveBytes(LocalCluster cluster) throws IOException {
        String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
        List<Long> totals = new ArrayList<>();
        for (NodeProcess node : cluster.nodes()) {
            Process process = new ProcessBuilder(jcmd, Long.toString(node.pid().orElseThrow()), "GC.class_histogram")
                    .redirectErrorStream(true)
                    .start();
            String histogram = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8).strip();
            // The collector covers unused space with filler objects, whose size varies by megabytes.
            long fillerBytes = histogram
                    .lines()
                    .filter(line -> line.contains("jdk.internal.vm.Filler"))
                    .mapToLong(line -> Long.parseLong(line.strip().split(" +", -1)[2]))
                    .sum();
            totals.add(Long.parseLong(histogram.substring(histogram.lastIndexOf(' ') + 1)) - fillerBytes);
        }
        return totals;
    }
}
