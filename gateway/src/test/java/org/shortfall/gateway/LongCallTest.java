package org.shortfall.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.client.Ack;
import org.shortfall.client.ClientOptions;
import org.shortfall.model.Decimals;
import org.shortfall.model.Fill;
import org.shortfall.model.Input;
import org.shortfall.model.Token;

@Tag("network")
class LongCallTest {
    private static final int ROWS = 60_000;
    private static final int LONG_CALL = 8193;

    @Test
    @Tag("timed")
    void aFillPassesTheRestOfALongCallThatChangesTerms(@TempDir Path path) throws Exception {
        try (HttpCluster cluster = new HttpCluster(path, 1, false)) {
            cluster.post("a1", "/v1/instruments", "[{'instrument':'ACME','kind':'stock','price':'50'}]")
                    .ok();
            cluster.post("a1", "/v1/accounts", "[{'account':'W'}]").ok();
            String rows = IntStream.rangeClosed(1, ROWS)
                    .mapToObj(row -> "{'account':'A" + row + "','house_multiplier':'1.5'}")
                    .collect(Collectors.joining(",", "[", "]"));
            FutureTask<HttpCluster.Result> longCall = new FutureTask<>(() -> cluster.post("a1", "/v1/accounts", rows));
            Thread.startVirtualThread(longCall);
            HttpCluster.await(() -> cluster.get("a1", "/v1/accounts/A1").status() == 200);

            String fill = "[{'source':'s','sequence':1,'account':'W','instrument':'ACME','quantity':1,'price':'50'}]";
            long ofFill = position(cluster.post("a1", "/v1/fills", fill));
            assertThat(ofFill).isLessThan(position(longCall.get()));
            cluster.get("a1", "/v1/accounts/A" + ROWS + "?at=" + ofFill).isError(404, "no account");
        }
    }

    @Test
    void aFillPassesTheRestOfALongCallOfFills(@TempDir Path path) throws Exception {
        try (HttpCluster cluster = new HttpCluster(path, 1, false)) {
            cluster.save("/v1/instruments", "[{'instrument':'ACME','kind':'stock','price':'50'}]");
            cluster.save("/v1/accounts", "[{'account':'W'},{'account':'L'}]");
            cluster.save("/v1/fills", "[" + fill(0, "W") + "]");
            String rows = IntStream.rangeClosed(2, 200_000)
                    .mapToObj(row -> fill(row, "L"))
                    .collect(Collectors.joining(",", "[", "]"));
            FutureTask<HttpCluster.Result> longCall = new FutureTask<>(() -> cluster.post("a1", "/v1/fills", rows));
            Thread.startVirtualThread(longCall);
            HttpCluster.await(
                    () -> cluster.read("/v1/accounts/L").get("requirement").asDouble() > 0);

            long ofFill = position(cluster.post("a1", "/v1/fills", "[" + fill(1, "W") + "]"));

            assertThat(ofFill).isLessThan(position(longCall.get()));
        }
    }

    @Test
    void aLongCallOfFillsPassesTheRestOfALongCallThatChangesTerms(@TempDir Path path) throws Exception {
        try (HttpCluster cluster = new HttpCluster(path, 1, false)) {
            cluster.save("/v1/instruments", "[{'instrument':'ACME','kind':'stock','price':'50'}]");
            cluster.save("/v1/accounts", "[{'account':'W'}]");
            cluster.save("/v1/fills", longCallOfFills(0, "W"));
            String fills = longCallOfFills(LONG_CALL, "W");
            String rows = IntStream.rangeClosed(1, 200_000)
                    .mapToObj(row -> "{'account':'A" + row + "','house_multiplier':'1.5'}")
                    .collect(Collectors.joining(",", "[", "]"));
            FutureTask<HttpCluster.Result> longCall = new FutureTask<>(() -> cluster.post("a1", "/v1/accounts", rows));
            Thread.startVirtualThread(longCall);
            HttpCluster.await(() -> cluster.get("a1", "/v1/accounts/A1").status() == 200);

            long ofFills = position(cluster.post("a1", "/v1/fills", fills));

            assertThat(ofFills).isLessThan(position(longCall.get()));
        }
    }

    /** Together they have more rows than a client may have in flight. */
    @Test
    void theLongestCallsAreAllSavedThoughTheyComeAtOnce(@TempDir Path path) throws Exception {
        try (HttpCluster cluster = new HttpCluster(path, 1, false);
                InputClients clients =
                        InputClients.open(ClientOptions.of(cluster.folder, "a", cluster.folder.adminToken()))) {
            cluster.save("/v1/instruments", "[{'instrument':'ACME','kind':'stock','price':'50'}]");
            cluster.save("/v1/accounts", "[{'account':'W'}]");
            List<List<Input>> calls = Stream.of("history", "venue", "branch")
                    .map(source -> IntStream.range(0, 200_000)
                            .<Input>mapToObj(row -> new Fill(source, row, "W", "", "ACME", 1, 50 * Decimals.ONE, 1))
                            .toList())
                    .toList();

            List<CompletableFuture<List<Ack>>> sent = calls.stream()
                    .map(rows -> clients.forCall(rows).submitAll(rows))
                    .toList();

            assertThat(sent).map(acks -> acks.join().size()).containsOnly(200_000);
        }
    }

    /** The shards tell each other their numbers too, but not as soon as the second call comes. */
    @Test
    void longAndShortCallsKnowEachOthersNumbers(@TempDir Path path) throws Exception {
        try (HttpCluster cluster = new HttpCluster(path, 2, false)) {
            String one = cluster.nameIn(1, "A");
            String two = cluster.nameIn(2, "A");
            cluster.save("/v1/instruments", "[{'instrument':'ACME','kind':'stock','price':'50'}]");
            cluster.save("/v1/accounts", "[{'account':'%s'},{'account':'%s'}]".formatted(one, two));
            for (int first = 0; first < 2_000_000; first += 100_000) {
                cluster.save("/v1/fills", longCallOfFills(first, one));
                assertThat(firstStatus(cluster, "[" + fill(first + LONG_CALL - 1, two) + "]"))
                        .isEqualTo("conflict");

                String repeat = longCallOfFills(first + 50_000, two);
                cluster.save("/v1/fills", "[" + fill(first + 50_000, one) + "]");
                assertThat(firstStatus(cluster, repeat)).isEqualTo("conflict");
            }
        }
    }

    private static String firstStatus(HttpCluster cluster, String fills) throws Exception {
        return cluster.save("/v1/fills", fills).at("/results/0/status").asText();
    }

    private static String longCallOfFills(int first, String account) {
        return IntStream.range(first, first + LONG_CALL)
                .mapToObj(row -> fill(row, account))
                .collect(Collectors.joining(",", "[", "]"));
    }

    private static String fill(int sequence, String account) {
        return "{'source':'s','sequence':%d,'account':'%s','instrument':'ACME','quantity':1,'price':'50'}"
                .formatted(sequence, account);
    }

    private static long position(HttpCluster.Result reply) throws Exception {
        return Token.parse(reply.ok().get("token").asText()).position(1);
    }
}
