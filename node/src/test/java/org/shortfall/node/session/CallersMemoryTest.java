package org.shortfall.node.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.node.session.FakeCluster.fill;
import static org.shortfall.testing.Waits.await;

import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.model.Role;
import org.shortfall.protocol.NameSpace;
import org.shortfall.protocol.wire.Request;
import org.shortfall.protocol.wire.RequestCodec;
import org.shortfall.protocol.wire.Wire;
import org.shortfall.transport.Connection;
import org.shortfall.transport.Dialer;
import org.shortfall.transport.NetworkLoop;

/** Each case offers the node a quarter of the heap, in connections that are each within their own limits. */
@Tag("network")
class CallersMemoryTest extends WithCluster {
    private static final long OFFERED_BYTES = Runtime.getRuntime().maxMemory() / 4;

    /** The loop writes these together. From another thread, each would wake it. */
    private static final int PINGS_AT_ONCE = 10_000;

    private final NetworkLoop loop = new NetworkLoop("greedy-client");
    private final Semaphore heard = new Semaphore(0);
    private final List<Connection> connections = new ArrayList<>();

    @AfterEach
    void disconnect() {
        loop.close();
    }

    @Test
    void sparseDictionariesAreCutOff() throws InterruptedException {
        for (long bytes = 0; bytes < OFFERED_BYTES && allAreOpen(); bytes += 8L * Wire.MAX_NAMES) {
            Connection connection = greeted();
            connection.send(RequestCodec.encode(define(Wire.MAX_NAMES - 1)));
            connection.send(RequestCodec.encode(new Request.Ping(0)));
            heard.acquire();
        }
        requireSomeCutOff();
    }

    /** It takes millions of replies, so each step has a limit, and the whole may take as long as the machine needs. */
    @Test
    @Timeout(value = 15, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void unreadShortRepliesAreCutOff() throws InterruptedException {
        byte[] ping = RequestCodec.encode(new Request.Ping(0));
        int pings = 500_000;
        for (long bytes = 0; bytes < OFFERED_BYTES && allAreOpen(); bytes += 128L * pings) {
            Connection connection = greeted();
            connection.setReading(false);
            for (int sent = 0; sent < pings && allAreOpen(); sent += PINGS_AT_ONCE) {
                await(() -> connection.isWritable() || !connection.isOpen());
                CompletableFuture.runAsync(
                                () -> IntStream.range(0, PINGS_AT_ONCE).forEach(_ -> connection.send(ping)), loop)
                        .join();
                // The node would close a silent connection too, whatever it holds.
                connections.forEach(each -> each.send(ping));
            }
        }
        // A connection that does not read hears of its end only when it writes.
        await(() -> {
            connections.forEach(connection -> connection.send(ping));
            return !allAreOpen();
        });
        requireSomeCutOff();
    }

    @Test
    void aStrangerThatAnnouncesALongFrameIsTurnedAwayAtOnce() throws IOException {
        NodeConfig node = cluster.folder.config().node("a1");
        try (Socket socket = new Socket(node.host(), node.clientPort())) {
            new DataOutputStream(socket.getOutputStream()).writeInt(1 << 20);
            assertThat(socket.getInputStream().readAllBytes()).asString().contains("another protocol");
        }
    }

    private void requireSomeCutOff() {
        assertThat(allAreOpen()).isFalse();
        cluster.pinned().submit(fill(1, first, 1)).join();
        assertThat(cluster.shard(1).saved()).hasSize(1);
    }

    private boolean allAreOpen() {
        return connections.stream().allMatch(Connection::isOpen);
    }

    private static Request define(int ref) {
        return new Request.Define(NameSpace.BOOK, List.of(ref), List.of("x"));
    }

    private Connection greeted() throws InterruptedException {
        cluster.roles.put("viewer", Set.of(Role.READ));
        Connection connection = new Dialer(cluster.folder, "a")
                .dial(cluster.folder.config().node("a1"), loop, _ -> new Connection.Listener() {
                    @Override
                    public void onMessage(byte[] message) {
                        heard.release();
                    }

                    @Override
                    public void onClosed(String reason) {
                        heard.release();
                    }
                })
                .join();
        connections.add(connection);
        connection.send(RequestCodec.encode(new Request.Hello("viewer", 0, 1)));
        heard.acquire();
        return connection;
    }
}
