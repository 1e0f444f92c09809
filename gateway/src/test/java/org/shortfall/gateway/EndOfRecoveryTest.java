package org.shortfall.gateway;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.shortfall.model.Decimals.ONE;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.client.ClientOptions;
import org.shortfall.client.Consistency;
import org.shortfall.client.ShortfallClient;
import org.shortfall.model.Clock;
import org.shortfall.model.GapDismissal;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.InstrumentChange;
import org.shortfall.model.RatesChange;
import org.shortfall.protocol.service.Query;
import org.shortfall.testing.Waits;

/** The second of two real shards loses two sites, and with them a margin rate. */
@Timeout(240)
@Tag("network")
class EndOfRecoveryTest {
    @TempDir
    Path folder;

    @Test
    void itStaysMarkedUntilTheRateIsBack() throws Exception {
        try (HttpCluster cluster = new HttpCluster(folder.resolve("cluster"), 2, false);
                ShortfallClient admin =
                        ShortfallClient.open(ClientOptions.of(cluster.folder, "b", cluster.folder.adminToken())
                                .withTimeout(Duration.ofMinutes(1)))) {
            String account = cluster.nameIn(2, "A");
            String path = "/v1/accounts/" + account;
            admin.submit(Instrument.stock("ELM", 100 * ONE)).join();
            cluster.save("/v1/accounts", "[{\"account\": \"%s\"}]".formatted(account));
            Waits.await(() -> cluster.get("a2", path).status() == 200);
            long saved = admin.queryNode("b2", new Query.Status()).join().position();
            Waits.await(() -> admin.queryNode("a2", new Query.Status()).join().position() >= saved);
            cluster.stopNode("a2");
            Input rate = InstrumentChange.ofRates("ELM", RatesChange.of(ONE / 2, null))
                    .statedAt(Clock.SYSTEM.wallNs());
            admin.submit(rate).join().requireNotRefused();
            Waits.await(() -> admin.query(1, new Query.Propagation(0), Consistency.CONFIRMED)
                    .join()
                    .value()
                    .awaited()
                    .isEmpty());

            for (String node : List.of("b2", "c2")) {
                cluster.stopNode(node);
                Files.move(folder.resolve("cluster/data").resolve(node), folder.resolve(node));
            }
            List.of("a2", "b2", "c2").forEach(cluster::startNode);
            for (String node : List.of("a2", "b2")) {
                Waits.await(() -> admin.queryNode(node, new Query.Attest("kim", "two sites are lost"))
                        .handle((_, failure) -> failure == null)
                        .join());
            }
            Waits.await(() -> cluster.get("a2", path).text().contains("\"recovered\""));

            Input end = new GapDismissal(GapDismissal.RECOVERY, "kim", "all was sent again");
            admin.submit(Instrument.stock("OAK", ONE)).join();
            assertThatThrownBy(admin.submit(end)::join).hasMessageContainingAll("shards 1 and 2 still differ", "ELM");
            admin.submit(rate).join();
            admin.submit(end).join();
            Waits.await(() -> !cluster.get("a2", path).text().contains("\"recovered\""));
        }
    }
}
