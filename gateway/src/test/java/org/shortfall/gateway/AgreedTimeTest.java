package org.shortfall.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.cluster.Access;
import org.shortfall.model.Times;
import org.shortfall.testing.Waits;

@Tag("network")
class AgreedTimeTest {
    private static final String FILL =
            "[{'source':'s','sequence':%d,'account':'A','instrument':'OAK'," + "'quantity':1000,'price':'50'%s}]";

    @Test
    void anInputWithNoTimeIsDatedByTheAgreedClockOrNotAtAll(@TempDir Path path) throws Exception {
        try (HttpCluster cluster = new HttpCluster(path, 1, false)) {
            Instant now = Instant.now();
            AtomicReference<OptionalLong> agreedNs = new AtomicReference<>(OptionalLong.empty());
            cluster.gateways.remove("c1").close();
            cluster.startGateway("c1", Access.only("admin"), agreedNs::get);
            Waits.await(() -> cluster.get("c1", "/readyz").status() == 200);
            cluster.post("a1", "/v1/instruments", "[{'instrument':'OAK','kind':'stock','price':'100','feed':'manual'}]")
                    .ok();
            cluster.post("a1", "/v1/accounts", "[{'account':'A','as_of':'" + now.minusSeconds(7200) + "'}]")
                    .ok();
            String split = "[{'source':'splits','sequence':1,'instrument':'OAK','new_shares':2,'old_shares':1,"
                    + "'effective':'" + now.minusSeconds(600) + "'}]";
            cluster.post("a1", "/v1/splits", split).ok();

            cluster.post("c1", "/v1/fills", FILL.formatted(1, "")).isError(503, "needs the present time");
            cluster.post("c1", "/v1/fills", FILL.formatted(1, ",'time':'" + now + "'"))
                    .ok();
            // By this time the split is still to come, so it doubles these shares.
            agreedNs.set(OptionalLong.of(Times.toNs(now.minus(Duration.ofHours(1)))));
            cluster.post("c1", "/v1/fills", FILL.formatted(2, "")).ok();

            assertThat(cluster.get("c1", "/v1/accounts/A/detail")
                            .ok()
                            .at("/positions/0/quantity")
                            .asText())
                    .isEqualTo("3000");
        }
    }
}
