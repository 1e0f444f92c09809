package org.shortfall.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.testing.Waits;

/** A gateway's connections outlive the ids that they have looked up. */
@Tag("network")
class ForgottenContractTest {
    private HttpCluster cluster;
    private int sequence;

    @Test
    void aLateFillOrTickOnAnOldConnectionNeverReachesTheIdsNextOwner(@TempDir Path path) throws Exception {
        try (HttpCluster started = new HttpCluster(path, 1, false)) {
            cluster = started;
            post("accounts", "[{'account':'A'}]");
            Instant firstDay = Instant.now();
            for (int day = 0; day < 10; day++) {
                define("F" + day, day);
                // The node learns a name's id when the connection uses it after the shard has it.
                fill("F" + day);
                tick("F" + day, "50");
                post("expiries", "[{'instrument':'F" + day + "','price':'51'}]");
            }
            long forgottenAt = get("accounts/A").get("epoch").asLong();
            Waits.await(() -> {
                tick("F9", "50");
                return get("accounts/A").get("epoch").asLong() > forgottenAt + 50;
            });
            define("HEIR", 20_000);
            fill("HEIR");

            fill("F0");
            tick("F0", "55");
            post("marks", "[{'instrument':'F9','price':'50'}]");

            JsonNode detail = get("accounts/A/detail");
            assertThat(detail.get("equity").asText()).isEqualTo("10.00");
            assertThat(detail.get("incomplete").asBoolean()).isTrue();
            assertThat(detail.get("positions")).hasSize(1);
            assertThat(detail.at("/positions/0/quantity").asText()).isEqualTo("1");
            assertThat(get("suspense").at("/items/0/waits_for").asText()).isEqualTo("instrument F0");
            assertThat(get("instruments").get("instruments").findValuesAsText("instrument"))
                    .containsExactlyInAnyOrder("HEIR", "F2", "F3", "F4", "F5", "F6", "F7", "F8", "F9");
            cluster.post(
                            "a1",
                            "/v1/reconcile",
                            "{'positions':[],'cash':[{'account':'A','amount':'0'}],'as_of':'" + firstDay + "'}")
                    .isError(400, "forgotten");
        }
    }

    private void define(String name, int day) throws Exception {
        post(
                "instruments",
                "[{'instrument':'%s','kind':'future','price':'50','multiplier':1,'contract_margin':'5','expiry':'%s'}]"
                        .formatted(name, LocalDate.of(2020, 1, 1).plusDays(day)));
    }

    private void fill(String name) throws Exception {
        post(
                "fills",
                "[{'source':'v','sequence':%d,'account':'A','instrument':'%s','quantity':1,'price':'50'}]"
                        .formatted(++sequence, name));
    }

    private void tick(String name, String price) throws Exception {
        post(
                "prices",
                "{'sequence':%d,'image':true,'time':'%4$s','ticks':[{'instrument':'%s','price':'%s','time':'%4$s'}]}"
                        .formatted(++sequence, name, price, Instant.now()));
    }

    private void post(String call, String body) throws Exception {
        cluster.post("a1", "/v1/" + call, body).ok();
    }

    private JsonNode get(String call) throws Exception {
        return cluster.get("a1", "/v1/" + call).ok();
    }
}
