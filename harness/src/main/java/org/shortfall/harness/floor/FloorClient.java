package org.shortfall.harness.floor;

import java.nio.ByteBuffer;
import java.util.function.LongConsumer;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.transport.NetworkLoop;

/** Sends stamped messages to its site's floor server, and hears each stamp back once it is on the partner's disk. */
public final class FloorClient implements AutoCloseable {
    /** A byte that says how far the message has come, the stamp, and padding to the size of a raw fill. */
    static final int MESSAGE_BYTES = 48;

    static final byte FROM_CLIENT = 1;
    static final byte FROM_PARTNER = 2;

    private final NetworkLoop loop = new NetworkLoop("floor-client");
    private final Line line;

    public FloorClient(ClusterFolder floor, String site, LongConsumer stamps) {
        NodeConfig server = FloorCluster.servers(floor.config()).stream()
                .filter(node -> node.site().equals(site))
                .findFirst()
                .orElseThrow();
        line = new Line(
                floor,
                site,
                server,
                loop,
                reply -> stamps.accept(ByteBuffer.wrap(reply).getLong(1)));
    }

    public void send(long stamp) {
        byte[] message = ByteBuffer.allocate(MESSAGE_BYTES)
                .put(FROM_CLIENT)
                .putLong(stamp)
                .array();
        loop.execute(() -> line.send(message));
    }

    @Override
    public void close() {
        loop.close();
    }
}
