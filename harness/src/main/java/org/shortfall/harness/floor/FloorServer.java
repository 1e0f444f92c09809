package org.shortfall.harness.floor;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Limits;
import org.shortfall.transport.ClientPort;
import org.shortfall.transport.Connection;
import org.shortfall.transport.NetworkLoop;

/**
 * Stands in for a node that does no work. As a leader would, it passes a client's message to its partner at the other
 * metro site. As a follower would, it writes its partner's message over a block that is already on disk, syncs, and
 * replies.
 */
public final class FloorServer implements AutoCloseable {
    private static final int BLOCK_BYTES = 4096;
    private static final int BLOCKS = 256;

    private final NetworkLoop loop = new NetworkLoop("floor-server");
    private final ExecutorService disk = new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(1024),
            Thread.ofPlatform().daemon().name("floor-disk").factory(),
            new ThreadPoolExecutor.DiscardPolicy());
    private final FileChannel file;
    private final Line partner;
    private final ClientPort port;
    private @Nullable Connection client;
    private long writes;

    /** Its scratch file lies beside the node's data folder, and so on the same disk. */
    public FloorServer(ClusterFolder floor, NodeConfig node) throws IOException {
        List<NodeConfig> others = new ArrayList<>(FloorCluster.servers(floor.config()));
        if (!others.remove(node) || others.isEmpty()) {
            throw new InvalidInputException(
                    "the floor is measured between the first shard's nodes at two preferred sites, and " + node.name()
                            + " is not one");
        }
        Path folder =
                Files.createDirectories(floor.dataFolder(node).toAbsolutePath().getParent());
        file = FileChannel.open(
                Files.createTempFile(folder, "floor", ".tmp"),
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
        file.write(ByteBuffer.allocate(BLOCKS * BLOCK_BYTES));
        file.force(true);
        partner = new Line(floor, node.site(), others.getFirst(), loop, this::returnToClient);
        port = ClientPort.listen(floor, node, List.of(loop), Caller::new);
    }

    private void returnToClient(byte[] message) {
        if (client != null) {
            client.send(message);
        }
    }

    private void save(byte[] message) {
        try {
            file.write(ByteBuffer.wrap(Arrays.copyOf(message, BLOCK_BYTES)), writes++ % BLOCKS * BLOCK_BYTES);
            file.force(false);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() throws IOException {
        port.close();
        loop.close();
        disk.close();
        file.close();
    }

    private final class Caller implements Connection.Listener {
        private final Connection connection;

        Caller(Connection connection) {
            this.connection = connection;
        }

        @Override
        public void onMessage(byte[] message) {
            Limits.whole(
                    "the length of a floor message",
                    message.length,
                    FloorClient.MESSAGE_BYTES,
                    FloorClient.MESSAGE_BYTES);
            if (message[0] == FloorClient.FROM_CLIENT) {
                client = connection;
                message[0] = FloorClient.FROM_PARTNER;
                partner.send(message);
            } else {
                // On a thread of its own, or the sync would hold up the messages that travel the other way.
                disk.execute(() -> {
                    save(message);
                    connection.send(message);
                });
            }
        }

        @Override
        public void onClosed(String reason) {}
    }
}
