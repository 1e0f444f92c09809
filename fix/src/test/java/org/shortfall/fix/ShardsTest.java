package org.shortfall.fix;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.client.ClientOptions;
import org.shortfall.client.Consistency;
import org.shortfall.client.ShardSender;
import org.shortfall.cluster.FixDial;
import org.shortfall.cluster.FixSession;
import org.shortfall.model.Answer;
import org.shortfall.model.SessionBookmark;
import org.shortfall.model.SessionProgress;
import org.shortfall.node.Node;
import org.shortfall.protocol.Records;
import org.shortfall.protocol.service.Query;
import org.shortfall.testing.Waits;

/** What the shards are told of a connection whose node goes away. */
@Tag("network")
class ShardsTest {
    private static final FixSession SESSION = FixSession.of("venue", "4.4", "V");

    @Test
    void aShardThatMissedALogonHearsOfItFromTheOthers(@TempDir Path folder) throws Exception {
        try (FixCluster cluster = new FixCluster(folder, false, List.of(SESSION), 2);
                ShardSender gone = new ShardSender(ClientOptions.ofNode(
                        cluster.folder, cluster.folder.config().node("b2")))) {
            String account = accountOf(cluster, 1);
            gone.send(2, new Records(1, List.of(logonAt("b2")))).join();
            Waits.await(() -> cluster.margin(account).incomplete());
        }
    }

    @Test
    void aReturningShardIsStaleUntilItHasHeardOfTheLogon(@TempDir Path folder) throws Exception {
        try (FixCluster cluster = new FixCluster(folder, false, List.of(SESSION), 2);
                ShardSender gone = new ShardSender(ClientOptions.ofNode(
                        cluster.folder, cluster.folder.config().node("b1")))) {
            String account = accountOf(cluster, 2);
            List<String> returning = List.of("a2", "b2", "c2");
            returning.forEach(name -> cluster.nodes.remove(name).close());
            gone.send(1, new Records(1, List.of(logonAt("b1")))).join();
            returning.forEach(name -> cluster.nodes.put(name, Node.start(cluster.folder, name)));
            cluster.moveGateway("b2");
            Waits.await(() -> {
                Answer answer = cluster.client
                        .read(account, Consistency.STALE_OK)
                        .join()
                        .value()
                        .orElse(null);
                if (answer == null) {
                    // The node has yet to replay its journal as far as the account.
                    return false;
                }
                assertThat(answer.stale() || answer.margin().incomplete())
                        .as("stale or flagged")
                        .isTrue();
                return !answer.stale();
            });
        }
    }

    @Test
    void aBustForAShardThatIsDownHoldsUpNoFillForAnother(@TempDir Path folder) throws Exception {
        assertHoldsUpNoOtherShard(folder, "150=H|19=1", 0);
    }

    @Test
    void norDoesAFillForIt(@TempDir Path folder) throws Exception {
        assertHoldsUpNoOtherShard(folder, "150=F", 2);
    }

    private static void assertHoldsUpNoOtherShard(Path folder, String event, int fillsLeft) throws Exception {
        try (FixCluster cluster = new FixCluster(folder, false, List.of(SESSION), 2);
                RawVenue venue = new RawVenue(cluster, SESSION, 1, "")) {
            String up = accountOf(cluster, 1);
            String down = accountOf(cluster, 2);
            venue.send(2, "8", RawVenue.fill(down, "1"));
            venue.awaitSaved(3);
            List<String> returning = List.of("a2", "b2", "c2");
            returning.forEach(name -> cluster.nodes.remove(name).close());
            venue.send(4, "8", RawVenue.fill(down, "2").replace("150=F", event));
            venue.send(5, "8", RawVenue.fill(up, "3"));
            Waits.await(() -> cluster.margin(up).equity().signum() > 0);
            BigDecimal gain = cluster.margin(up).equity();
            // The first fill may have shared a batch with the report that waits. This one can't.
            venue.send(6, "8", RawVenue.fill(up, "4"));
            Waits.await(() -> cluster.margin(up).equity().compareTo(gain) > 0);

            returning.forEach(name -> cluster.nodes.put(name, Node.start(cluster.folder, name)));
            venue.awaitSaved(7);
            assertThat(cluster.margin(down).equity())
                    .isEqualByComparingTo(gain.multiply(BigDecimal.valueOf(fillsLeft)));
        }
    }

    private static String accountOf(FixCluster cluster, int shard) {
        String account = IntStream.range(0, 99)
                .mapToObj(number -> "A" + number)
                .filter(name -> cluster.folder.config().shardOf(name) == shard)
                .findFirst()
                .orElseThrow();
        cluster.buyer(SESSION, account);
        return account;
    }

    private static SessionProgress logonAt(String node) {
        return new SessionProgress(
                "venue", "V", node, 1, 1, SessionProgress.State.LOGGED_ON, SessionBookmark.START, List.of(), null);
    }

    @Test
    void aNodeThatStopsWhileItsLogonWaitsLeavesNoSession(@TempDir Path folder) throws Exception {
        try (ServerSocket mute = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            FixDial dial = new FixDial(
                    "127.0.0.1",
                    mute.getLocalPort(),
                    List.of("a1"),
                    null,
                    null,
                    30,
                    1,
                    false,
                    false,
                    null,
                    null,
                    null,
                    Map.of());
            try (FixCluster cluster = new FixCluster(folder, false, List.of(SESSION.withDial(dial)));
                    Socket call = mute.accept()) {
                assertThat(call.getInputStream().read()).isEqualTo('8');
                cluster.gateway.close();
                assertThat(cluster.client
                                .query(1, new Query.SessionCopies("V"), Consistency.CONFIRMED)
                                .join()
                                .value()
                                .copies())
                        .isEmpty();
            }
        }
    }
}
