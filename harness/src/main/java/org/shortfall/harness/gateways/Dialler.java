package org.shortfall.harness.gateways;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.function.ToIntFunction;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.shortfall.cluster.NodeConfig;

/** Connects to one port of a list of nodes. After a connection has failed it tries the next node. For one thread. */
final class Dialler {
    private static final int CONNECT_TIMEOUT_MS = 1_000;

    private final List<NodeConfig> nodes;
    private final ToIntFunction<NodeConfig> port;
    private final @Nullable SSLContext tls;
    private int calls;

    Dialler(List<NodeConfig> nodes, ToIntFunction<NodeConfig> port, @Nullable SSLContext tls) {
        this.nodes = nodes;
        this.port = port;
        this.tls = tls;
    }

    /** @param silence after which a read fails */
    Socket next(Duration silence) throws IOException {
        NodeConfig node = nodes.get(calls++ % nodes.size());
        Socket socket = tls == null ? new Socket() : tls.getSocketFactory().createSocket();
        try {
            socket.setTcpNoDelay(true);
            socket.setSoTimeout((int) silence.toMillis());
            socket.connect(new InetSocketAddress(node.host(), port.applyAsInt(node)), CONNECT_TIMEOUT_MS);
            return socket;
        } catch (IOException e) {
            hangUp(socket);
            throw e;
        }
    }

    static void hangUp(@Nullable Socket socket) {
        try {
            if (socket != null) {
                socket.close();
            }
        } catch (IOException _) {
            // Whatever it had not delivered is sent again on the next connection.
        }
    }
}
