package org.shortfall.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.testing.Waits;

/** SPAN files and house schedules on two real shards, loaded while a site is down. */
@Timeout(120)
@Tag("network")
class MarginFilesTest {
    @TempDir
    Path folder;

    @Test
    void theyReachEveryShardThroughTheLossOfEachSite() throws Exception {
        try (HttpCluster cluster = new HttpCluster(folder, 2, false)) {
            List<String> accounts = List.of(cluster.nameIn(1, "A"), cluster.nameIn(2, "A"));
            cluster.save("/v1/instruments", """
          [{"instrument": "OIL", "kind": "future", "price": 70, "multiplier": 10, "contract_margin": 1, "span_series": "X:OIL:202703"},
                     {"instrument": "X", "kind": "stock", "price": 100}]""");
            loadSchedule(cluster, "a1", 29).ok();
            for (String account : accounts) {
                cluster.save("/v1/accounts", "[{\"account\": \"%s\", \"schedule\": \"S\"}]".formatted(account));
                cluster.save("/v1/fills", """
          [{"source": "%s", "sequence": 1, "account": "%<s", "instrument": "OIL", "quantity": 1, "price": 70, "time": "%s"},
                         {"source": "%1$s", "sequence": 2, "account": "%1$s", "instrument": "X", "quantity": 1000, "price": 100, "time": "%2$s"}]""".formatted(account, Instant.now()));
            }
            String today = LocalDate.now(ZoneOffset.UTC).format(DateTimeFormatter.BASIC_ISO_DATE);
            loadSpan(cluster, "a1", "<html/>").isError(400, "not a SPAN file");

            for (int round = 0; round < 3; round++) {
                List<String> lost = List.of("abc".charAt(round) + "1", "abc".charAt(round) + "2");
                lost.forEach(cluster::stopNode);
                // Each file is later than the last, and has another delivery charge.
                String file = SpanFileTest.FILE
                        .replace("202703011800", today + "180" + round)
                        .replace("20270301", today)
                        .replace("<outr>70", "<outr>" + round);
                loadSpan(cluster, "bca".charAt(round) + "2", file).ok();
                loadSchedule(cluster, "bca".charAt(round) + "1", 30 + round).ok();
                lost.forEach(cluster::startNode);

                for (String node : lost) {
                    Waits.await(() -> cluster.get(node, "/readyz").status() == 200);
                }
                for (String account : accounts) {
                    JsonNode answer = HttpCluster.patiently(
                                    () -> cluster.get(lost.getFirst(), "/v1/accounts/" + account + "/detail"))
                            .ok();
                    assertThat(answer.findValue("requirement").asText())
                            .isEqualTo(1000 * (30 + round) + 900 + round + ".00");
                    assertThat(answer.get("regulatory_requirement").asText()).isEqualTo(25_000 + 900 + round + ".00");
                    assertThat(answer.toString()).doesNotContain("span_");
                }
            }
        }
    }

    @Test
    void eachRowHasTheOutcomeOfItsSchedule() throws Exception {
        try (HttpCluster cluster = new HttpCluster(folder, 1, false)) {
            cluster.save("/v1/instruments", "[{'instrument':'PINE','kind':'stock','price':100}]");

            HttpCluster.Result reply = HttpCluster.patiently(() -> cluster.post("a1", "/v1/schedules", """
                    [{"schedule": "GOLD", "long_rate": 0.3},
                     {"schedule": "GOLD", "instrument": "PINE", "long_rate": 0.4},
                     {"schedule": "RETAIL", "instrument": "PINEE", "long_rate": 0.5},
                     {"schedule": "GOLD", "minimum_equity": 5}]"""));

            reply.isError(422, "row 3");
            assertThat(reply.json().findValuesAsText("status"))
                    .map("refused"::equals)
                    .containsExactly(false, false, true, false);
        }
    }

    private static HttpCluster.Result loadSpan(HttpCluster cluster, String node, String file) throws Exception {
        return HttpCluster.patiently(() -> cluster.send(
                cluster.request(node, "/v1/span", cluster.folder.adminToken()).POST(BodyPublishers.ofString(file))));
    }

    private static HttpCluster.Result loadSchedule(HttpCluster cluster, String node, int percent) throws Exception {
        String rows =
                "[{\"schedule\": \"S\", \"long_rate\": 0.%d, \"stated_at\": \"%s\"}]".formatted(percent, Instant.now());
        return HttpCluster.patiently(() -> cluster.post(node, "/v1/schedules", rows));
    }
}
