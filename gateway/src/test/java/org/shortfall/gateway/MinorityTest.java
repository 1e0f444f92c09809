package org.shortfall.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.testing.Waits;

@Tag("network")
@Tag("realtime")
class MinorityTest {
    private static final String DEPOSIT = "[{'source':'bank','sequence':%d,'account':'A','amount':'5'}]";

    @Test
    void aNodeAnswersForAShardWhoseNodeAtItsSiteIsDown(@TempDir Path folder) throws Exception {
        try (HttpCluster cluster = new HttpCluster(folder, 2, false)) {
            String account = IntStream.iterate(0, i -> i + 1)
                    .mapToObj(i -> "A" + i)
                    .filter(name -> cluster.folder.config().shardOf(name) == 2)
                    .findFirst()
                    .orElseThrow();
            String body = "[{'account':'%s','cash':'5'}]".formatted(account);
            String token =
                    cluster.post("c1", "/v1/accounts", body).ok().get("token").asText();

            cluster.stopNode("c2");

            for (String query : new String[] {"", "?after=" + token}) {
                JsonNode answer = HttpCluster.patiently(() -> cluster.get("c1", "/v1/accounts/" + account + query))
                        .ok();
                assertThat(answer.get("equity").asText()).isEqualTo("5.00");
            }
            assertThat(HttpCluster.patiently(() -> cluster.get("c1", "/v1/export"))
                            .ok()
                            .get("total")
                            .asInt())
                    .isOne();
        }
    }

    @Test
    void overTlsALoneSiteRefusesInputsAndServesOnlyStaleReads(@TempDir Path folder) throws Exception {
        try (HttpCluster cluster = new HttpCluster(folder, 1, true)) {
            cluster.post("c1", "/v1/accounts", "[{'account':'A'}]").ok();
            cluster.stopNode("a1");
            // The gateway whose own replica is gone still saves, through another site.
            Waits.await(
                    () -> cluster.post("a1", "/v1/cash", DEPOSIT.formatted(1)).status() == 200);
            assertThat(cluster.get("a1", "/readyz").status()).isEqualTo(503);
            String token = HttpCluster.patiently(() -> cluster.get("c1", "/v1/accounts/A"))
                    .ok()
                    .get("token")
                    .asText();

            cluster.stopNode("b1");
            Waits.await(() -> cluster.get("c1", "/readyz").status() == 503);
            assertThat(cluster.post("c1", "/v1/cash", DEPOSIT.formatted(2)).status())
                    .isEqualTo(503);
            assertThat(cluster.get("c1", "/v1/accounts/A").status()).isEqualTo(503);
            for (String query : new String[] {"stale=ok", "after=" + token}) {
                JsonNode answer = cluster.get("c1", "/v1/accounts/A?" + query).ok();
                assertThat(answer.get("equity").asText()).isEqualTo("5.00");
                assertThat(answer.get("stale").booleanValue()).isTrue();
            }
            cluster.get("c1", "/healthz").ok();
        }
    }
}
