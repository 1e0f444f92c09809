package org.shortfall.fix;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.shortfall.client.ClusterDirectory;
import org.shortfall.client.Consistency;
import org.shortfall.client.ShortfallClient;
import org.shortfall.client.ShortfallException;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.fix.reports.Booker;
import org.shortfall.fix.reports.Texts;
import org.shortfall.protocol.service.Query;
import org.shortfall.provision.Topologies;

/** No shard but the first answers a look-up. */
@Timeout(60)
class DownShardTest {
    private static final String UP = VenueRun.ACCOUNTS.getFirst();
    private static final String ALSO_UP = VenueRun.ACCOUNTS.get(1);
    private static final String DOWN = VenueRun.ACCOUNTS.getLast();

    private final Timeline time = new Timeline(1);
    private final SimulatedCluster cluster = new SimulatedCluster(time);
    private final CompletableFuture<Boolean> isBack = new CompletableFuture<Boolean>().orTimeout(30, TimeUnit.SECONDS);
    private Booker booker;

    @AfterEach
    void close() {
        booker.stop();
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBustForItHoldsUpOnlyItsOwnLaterReports(boolean failsAtOnce) {
        start(failsAtOnce);
        book(report(DOWN, "17=1")).join();
        var first = book(report(DOWN, "17=2|150=H|19=1"), report(UP, "17=3"), report(UP, "17=4|150=0"));
        var second =
                book(report(DOWN, "17=5"), report(UP, "17=6|150=G|19=3|32=7"), report(DOWN, "17=7|150=G|19=5|32=3"));
        assertThat(book(report(UP, "17=8")).join()).containsExactly(Result.SAVED);
        assertThat(cluster.shardOf(UP).figures(UP)).containsEntry("ELM", 8L);
        assertThat(List.of(first, second)).noneMatch(CompletableFuture::isDone);

        isBack.complete(true);
        assertThat(first.join()).containsExactly(Result.SAVED, Result.SAVED, Result.IGNORED);
        assertThat(second.join()).containsOnly(Result.SAVED);
        assertThat(cluster.shardOf(DOWN).figures(DOWN)).containsEntry("ELM", 3L);
        assertThat(cluster.shardOf(DOWN).margin(DOWN).reasons()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"17=3|97=Y, true, 2", "17=3|97=Y, false, 2", "17=3|150=H|19=4, false, 0"})
    void aReportThatNeedsEveryShardHoldsUpOnlyItsOwnAccount(String fields, boolean followsABust, long held) {
        start(true);
        if (followsABust) {
            var _ = book(report(DOWN, "17=2|150=H|19=1"));
        }
        var first = book(report(UP, fields), report(ALSO_UP, "17=5"));
        var second = book(report(UP, "17=4"));
        assertThat(book(report(ALSO_UP, "17=6"), report(ALSO_UP, "17=5|97=Y")).join())
                .containsExactly(Result.SAVED, Result.DUPLICATE);
        assertThat(cluster.shardOf(ALSO_UP).figures(ALSO_UP)).containsEntry("ELM", 2L);
        assertThat(List.of(first, second)).noneMatch(CompletableFuture::isDone);

        isBack.complete(true);
        assertThat(first.join()).containsOnly(Result.SAVED);
        assertThat(second.join()).containsOnly(Result.SAVED);
        assertThat(cluster.shardOf(UP).figures(UP).getOrDefault("ELM", 0L)).isEqualTo(held);
    }

    @Test
    void aTradeThatIsSentAgainForAnotherAccountFlagsBothOnceTheShardIsBack() {
        start(true);
        book(report(DOWN, "17=1")).join();
        var again = book(report(UP, "17=1|97=Y"));
        isBack.complete(true);
        again.join();
        assertThat(List.of(UP, DOWN))
                .allMatch(account -> cluster.shardOf(account).margin(account).incomplete());
    }

    @Test
    @ExpectedToFail(
            value = "Only the first shard that fails to answer gets a backlog",
            withExceptions = CompletionException.class)
    void bustsForTwoShardsThatAreDownHoldUpNoFillForAThird() {
        ClusterConfig three = Topologies.local(3, Topologies.DEFAULT_BASE_PORT, false);
        start(true, three);
        var _ = book(report(accountOf(three, 2), "17=3|150=H|19=1"));
        var _ = book(report(accountOf(three, 3), "17=4|150=H|19=2"));
        assertThat(book(report(accountOf(three, 1), "17=5")).join()).containsExactly(Result.SAVED);
    }

    private static String accountOf(ClusterConfig config, int shard) {
        return IntStream.range(0, 99)
                .mapToObj(number -> "A" + number)
                .filter(name -> config.shardOf(name) == shard)
                .findFirst()
                .orElseThrow();
    }

    private void start(boolean failsAtOnce) {
        start(failsAtOnce, VenueRun.CLUSTER);
    }

    /** @param config the shards as the booker sees them */
    private void start(boolean failsAtOnce, ClusterConfig config) {
        ShortfallClient client = cluster.start("a1", VenueRun.SESSION, new SimulatedNode.Disk(VenueRun.SESSION))
                .client();
        InvocationHandler handler = (_, method, args) -> {
            if (method.getName().equals("cluster")) {
                return config;
            }
            if (isBack.isDone()
                    || args == null
                    || args.length != 3
                    || args[0].equals(1)
                    || !(args[1] instanceof Query.Reported query)) {
                return method.invoke(client, args);
            }
            return failsAtOnce
                    ? CompletableFuture.failedFuture(
                            new ShortfallException(ShortfallException.Reason.UNAVAILABLE, "it is down"))
                    : isBack.thenCompose(_ -> client.query(2, query, Consistency.CONFIRMED));
        };
        var partly = (ShortfallClient)
                Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {ShortfallClient.class}, handler);
        booker = new Booker(VenueRun.SESSION, partly, new ClusterDirectory(client, 1));
    }

    private CompletableFuture<List<Result>> book(String... messages) {
        return booker.book(List.of(messages))
                .thenApply(all -> all.stream().map(Booker.Settled::result).toList());
    }

    private String report(String account, String fields) {
        return Texts.message(
                "35=8|37=O|150=F|55=ELM|54=1|32=1|31=50|1=" + account + "|60=" + ModelTrades.TIME.format(time.now()),
                fields);
    }
}
