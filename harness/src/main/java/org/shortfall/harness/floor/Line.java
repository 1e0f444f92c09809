package org.shortfall.harness.floor;

import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.transport.Connection;
import org.shortfall.transport.Dialer;
import org.shortfall.transport.NetworkLoop;

/** A connection to a floor server, dialled whenever it is needed and down. Only its loop may use it. */
final class Line implements Connection.Listener {
    private final Dialer dialer;
    private final NodeConfig server;
    private final NetworkLoop loop;
    private final Consumer<byte[]> replies;
    private @Nullable Connection connection;
    private boolean dialing;

    Line(ClusterFolder floor, String fromSite, NodeConfig server, NetworkLoop loop, Consumer<byte[]> replies) {
        this.dialer = new Dialer(floor, fromSite);
        this.server = server;
        this.loop = loop;
        this.replies = replies;
    }

    /** Drops the message while there is no connection with room for it. */
    void send(byte[] message) {
        if (connection != null && connection.isWritable()) {
            connection.send(message);
        } else if (connection == null && !dialing) {
            dialing = true;
            var _ = dialer.dial(server, loop, _ -> this)
                    .orTimeout(5, TimeUnit.SECONDS)
                    .whenCompleteAsync(this::dialed, loop);
        }
    }

    private void dialed(@Nullable Connection opened, @Nullable Throwable failure) {
        connection = opened;
        var _ = loop.schedule(() -> dialing = false, failure == null ? 0 : 1_000_000_000);
    }

    @Override
    public void onMessage(byte[] message) {
        replies.accept(message);
    }

    @Override
    public void onClosed(String reason) {
        connection = null;
    }
}
