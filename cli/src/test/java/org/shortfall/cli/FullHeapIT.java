package org.shortfall.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.client.Consistency;
import org.shortfall.client.ShortfallClient;
import org.shortfall.client.ShortfallException;
import org.shortfall.harness.local.LocalCluster;
import org.shortfall.harness.local.NodeProcess;
import org.shortfall.harness.wan.WanProfile;
import org.shortfall.model.Account;
import org.shortfall.model.Clock;
import org.shortfall.model.CloseSource;
import org.shortfall.model.Decimals;
import org.shortfall.model.Fill;
import org.shortfall.model.Instrument;
import org.shortfall.model.Margin;
import org.shortfall.model.Method;
import org.shortfall.model.Tick;
import org.shortfall.protocol.service.AccountAt;
import org.shortfall.protocol.service.Query;
import org.shortfall.testing.Waits;

/** Real processes with small heaps, which fills that are numbered far apart use up. */
@Timeout(240)
@Tag("network")
class FullHeapIT {
    private static final List<String> SHORTFALL = List.of(
            "env",
            "SHORTFALL_NO_BUILD=1",
            "SHORTFALL_JAVA_OPTS=-Xms256m -Xmx256m",
            Shell.ROOT.resolve("bin/shortfall").toString());
    private static final int BATCH = 50_000;

    private long sent;

    @Test
    void aFullShardRefusesFillsAnswersRestartsAndRecoversWhenASourceIsClosed(@TempDir Path folder) throws Exception {
        try (LocalCluster cluster =
                        LocalCluster.start(new LocalCluster.Options(SHORTFALL, folder, 1, false, WanProfile.KESTREL));
                ShortfallClient client = cluster.openClient("a")) {
            client.submitAll(List.of(
                            Instrument.stock("ACME", Decimals.ONE), new Account("A", Method.RULES, BigDecimal.ZERO)))
                    .join();
            String refusal = "";
            while (!refusal.contains("takes only prices")) {
                cluster.requireNoCrash();
                refusal = fills(client, "sparse", BATCH);
            }
            assertThat(refusal).contains("the heap is nearly full at");
            client.submit(new Tick("ACME", 2 * Decimals.ONE, Clock.SYSTEM.wallNs()))
                    .join();
            Margin full = margin(client);
            assertThat(full.equity()).isPositive();
            Waits.await(
                    "a stale answer",
                    () -> client.read("A", Consistency.CONFIRMED)
                            .join()
                            .value()
                            .orElseThrow()
                            .staleReasons()
                            .toString(),
                    reasons -> reasons.contains("SHARD_FULL"));
            assertThat(client.query(1, new Query.Detail("A", 1), Consistency.CONFIRMED)
                            .join()
                            .isBehind())
                    .isTrue();
            Query.AsOf past =
                    new Query.AsOf(List.of(new AccountAt("A", client.token().position(1) - 10)));
            assertThatThrownBy(client.query(1, past, Consistency.CONFIRMED)::join)
                    .hasMessageContaining("heap has no room for a replay");
            cluster.requireNoCrash();

            cluster.nodes().forEach(NodeProcess::kill);
            cluster.nodes().forEach(NodeProcess::start);
            cluster.awaitServing();
            assertThat(margin(client)).isEqualTo(full);

            client.submit(new CloseSource("sparse")).join();
            Waits.await("room", () -> fills(client, "next", 1), String::isEmpty);
            cluster.requireNoCrash();
        }
    }

    /** Returns why they failed, or nothing. */
    private String fills(ShortfallClient client, String source, int count) {
        List<Fill> fills = LongStream.range(sent, sent + count)
                .mapToObj(number -> new Fill(source, number << 20, "A", "", "ACME", 1, Decimals.ONE, 1))
                .toList();
        sent += count;
        try {
            client.submitAll(fills).join();
            return "";
        } catch (CompletionException e) {
            assertThat(e).hasCauseInstanceOf(ShortfallException.class);
            return e.getCause().getMessage();
        }
    }

    private static Margin margin(ShortfallClient client) {
        return client.read("A", Consistency.CONFIRMED)
                .join()
                .value()
                .orElseThrow()
                .margin();
    }
}
