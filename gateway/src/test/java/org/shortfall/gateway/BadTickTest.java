package org.shortfall.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.client.ClientOptions;
import org.shortfall.client.FeedPublisher;
import org.shortfall.client.ShortfallClient;
import org.shortfall.model.Account;
import org.shortfall.model.Answer;
import org.shortfall.model.Clock;
import org.shortfall.model.Decimals;
import org.shortfall.model.Instrument;
import org.shortfall.model.Method;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Reason;
import org.shortfall.testing.Waits;

@Tag("network")
class BadTickTest {
    @Test
    void aNegativeTickForAStockIsReportedAndCountedAndTheFeedStaysLive(@TempDir Path path) throws Exception {
        try (HttpCluster cluster = new HttpCluster(path, 1, false);
                ShortfallClient client =
                        ShortfallClient.open(ClientOptions.of(cluster.folder, "a", cluster.folder.adminToken()));
                FeedPublisher feed = client.feed(Instrument.MAIN_FEED)) {
            client.submitAll(List.of(
                            Instrument.stock("ACME", 50 * Decimals.ONE),
                            Account.complete("A", Method.RULES, BigDecimal.ZERO)))
                    .join();
            client.submit(new OpeningPosition("A", "", "ACME", 1)).join();

            long nowNs = Clock.SYSTEM.wallNs();
            feed.tick("ACME", 40 * Decimals.ONE, nowNs - 1);
            feed.tick("ACME", -Decimals.ONE, nowNs);
            Waits.await(() -> {
                feed.completeTo(Clock.SYSTEM.wallNs());
                Answer answer = client.read("A").join().orElseThrow();
                return answer.staleReasons().stream()
                                .map(Reason::cause)
                                .toList()
                                .equals(List.of(Reason.Cause.NEVER_PRICED))
                        && answer.margin().equity().intValueExact() == 40;
            });

            feed.tick("ACME", 41 * Decimals.ONE, Clock.SYSTEM.wallNs());
            Waits.await(() -> {
                feed.completeTo(Clock.SYSTEM.wallNs());
                Answer answer = client.read("A").join().orElseThrow();
                return !answer.stale() && answer.margin().equity().intValueExact() == 41;
            });

            assertThat(feed.lastRefusedTick().orElseThrow()).contains("ACME", "only a future");
            assertThat(feed.problem()).isEmpty();
            assertThat(cluster.get("a1", "/metrics").text()).containsPattern("feed_refused_total.feed=.main.. [1-9]");
        }
    }
}
