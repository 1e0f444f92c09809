package org.shortfall.transport;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;

/** A path without TLS that can drop large packets, which stops a connection for good at its first large frame. */
final class NarrowPath implements AutoCloseable {
    private static final int MOST_BYTES = 1400;

    volatile boolean dropsLarge;
    private final ServerSocket server = new ServerSocket(0, 200, InetAddress.getLoopbackAddress());

    NarrowPath(int targetPort) throws IOException {
        Thread.startVirtualThread(() -> {
            while (!server.isClosed()) {
                try {
                    Socket near = server.accept();
                    Thread.startVirtualThread(() -> join(near, targetPort));
                } catch (IOException _) {
                    // It has been closed.
                }
            }
        });
    }

    int port() {
        return server.getLocalPort();
    }

    private void join(Socket near, int targetPort) {
        try (near;
                Socket far = new Socket(InetAddress.getLoopbackAddress(), targetPort)) {
            Thread.startVirtualThread(() -> pass(far, near));
            pass(near, far);
        } catch (IOException _) {
            // The caller dials again.
        }
    }

    private void pass(Socket from, Socket to) {
        try (from;
                to) {
            to.setTcpNoDelay(true);
            DataInputStream in = new DataInputStream(from.getInputStream());
            for (boolean stopped = false; ; ) {
                byte[] frame = in.readNBytes(in.readInt());
                stopped |= dropsLarge && frame.length > MOST_BYTES;
                if (!stopped) {
                    to.getOutputStream()
                            .write(ByteBuffer.allocate(Integer.BYTES + frame.length)
                                    .putInt(frame.length)
                                    .put(frame)
                                    .array());
                }
            }
        } catch (IOException _) {
            // One end has closed.
        }
    }

    @Override
    public void close() throws IOException {
        server.close();
    }
}
