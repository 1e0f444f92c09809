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
import org.shortfall.testing.Waits;

@Tag("network")
class LongCallTest {
    private static final int ROWS = 60_000;
    private static final int LONG_CALL = 8193;
    private static final int ROUNDS = 3;

    @Test
    @Tag("timed")
    void aFillPassesTheRestOfALongCallThatChangesTerms(@TempDir Path path) throws Exception {
        try (HttpCluster cluster = new HttpCluster(path, 1, false)) {
            cluster.post("a1", "/v1/instruments", "[{'instrument':'ACME','kind':'stock','price':'50'}]")
                    .ok();
            cluster.post("a1", "/v1/accounts", "[{'account':'W'}]").ok();
            assertPasses(round -> {
                String prefix = "A" + round + "-";
                FutureTask<HttpCluster.Result> longCall = beginAccounts(cluster, prefix, ROWS);

                long ofFill = position(cluster.post("a1", "/v1/fills", "[" + fill(round, "W") + "]"));

                return ofFill < position(longCall.get()) && isAbsent(cluster, prefix + ROWS, ofFill);
            });
        }
    }

    @Test
    void aFillPassesTheRestOfALongCallOfFills(@TempDir Path path) throws Exception {
        try (HttpCluster cluster = new HttpCluster(path, 1, false)) {
            cluster.save("/v1/instruments", "[{'instrument':'ACME','kind':'stock','price':'50'}]");
            cluster.save("/v1/accounts", "[{'account':'W'}]");
            cluster.save("/v1/fills", "[" + fill(0, "W") + "]");
            assertPasses(round -> {
                String account = "L" + round;
                int first = round * 200_000;
                cluster.save("/v1/accounts", "[{'account':'" + account + "'}]");
                String rows = IntStream.rangeClosed(2, 200_000)
                        .mapToObj(row -> fill(first + row, account))
                        .collect(Collectors.joining(",", "[", "]"));
                FutureTask<HttpCluster.Result> longCall = new FutureTask<>(() -> cluster.post("a1", "/v1/fills", rows));
                Thread.startVirtualThread(longCall);
                Waits.await(() -> cluster.read("/v1/accounts/" + account)
                                .get("requirement")
                                .asDouble()
                        > 0);

                long ofFill = position(cluster.post("a1", "/v1/fills", "[" + fill(first + 1, "W") + "]"));

                return ofFill < position(longCall.get());
            });
        }
    }

    @Test
    void aLongCallOfFillsPassesTheRestOfALongCallThatChangesTerms(@TempDir Path path) throws Exception {
        try (HttpCluster cluster = new HttpCluster(path, 1, false)) {
            cluster.save("/v1/instruments", "[{'instrument':'ACME','kind':'stock','price':'50'}]");
            cluster.save("/v1/accounts", "[{'account':'W'}]");
            cluster.save("/v1/fills", longCallOfFills(0, "W"));
            assertPasses(round -> {
                String fills = longCallOfFills((round + 1) * LONG_CALL, "W");
                FutureTask<HttpCluster.Result> longCall = beginAccounts(cluster, "A" + round + "-", 200_000);

                long ofFills = position(cluster.post("a1", "/v1/fills", fills));

                return ofFills < position(longCall.get());
            });
        }
    }

    private interface Race {
        /** Sends a second call once the cluster has begun a long one, and says whether it passed that. */
        boolean run(int round) throws Exception;
    }

    /**
     * If this thread is held up, the long call ends before the second is sent, which shows nothing. A node that makes the second
     * call wait its turn loses every round.
     */
    private static void assertPasses(Race race) throws Exception {
        for (int round = 0; !race.run(round); round++) {
            assertThat(round + 1)
                    .as("rounds in which the second call came last")
                    .isLessThan(ROUNDS);
        }
    }

    /** Returns once the first of the accounts exists. */
    private static FutureTask<HttpCluster.Result> beginAccounts(HttpCluster cluster, String prefix, int count)
            throws Exception {
        String rows = IntStream.rangeClosed(1, count)
                .mapToObj(row -> "{'account':'" + prefix + row + "','house_multiplier':'1.5'}")
                .collect(Collectors.joining(",", "[", "]"));
        FutureTask<HttpCluster.Result> call = new FutureTask<>(() -> cluster.post("a1", "/v1/accounts", rows));
        Thread.startVirtualThread(call);
        Waits.await(() -> cluster.get("a1", "/v1/accounts/" + prefix + 1).status() == 200);
        return call;
    }

    private static boolean isAbsent(HttpCluster cluster, String account, long position) throws Exception {
        HttpCluster.Result reply = cluster.get("a1", "/v1/accounts/" + account + "?at=" + position);
        if (reply.status() != 200) {
            reply.isError(404, "no account");
        }
        return reply.status() == 404;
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
