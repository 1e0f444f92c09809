package org.shortfall.gateway;

import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;

/** Stands between a caller and a node, and can go silent without closing anything, as a dead network does. */
final class Relay implements AutoCloseable {
    private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.ofLiteral("127.0.0.1"));
    private volatile boolean silent;
    private volatile int bytesPerSecond;

    Relay(int nodePort) throws IOException {
        Thread.startVirtualThread(() -> accept(nodePort));
    }

    String url() {
        return "http://127.0.0.1:" + listener.getLocalPort();
    }

    void setSilent(boolean silent) {
        this.silent = silent;
    }

    /** Zero for no limit. */
    void setSpeed(int bytesPerSecond) {
        this.bytesPerSecond = bytesPerSecond;
    }

    @Override
    public void close() throws IOException {
        silent = false;
        listener.close();
    }

    private void accept(int nodePort) {
        try {
            while (true) {
                Socket browser = listener.accept();
                try {
                    Socket node = new Socket(listener.getInetAddress(), nodePort);
                    Thread.startVirtualThread(() -> copy(browser, node));
                    Thread.startVirtualThread(() -> copy(node, browser));
                } catch (ConnectException _) {
                    browser.close();
                }
            }
        } catch (IOException _) {
            // The relay was closed.
        }
    }

    private void copy(Socket from, Socket to) {
        byte[] buffer = new byte[16_384];
        try (from;
                to) {
            InputStream in = from.getInputStream();
            for (int count; (count = in.read(buffer, 0, bytesPerSecond == 0 ? buffer.length : 128)) >= 0; ) {
                int limit = bytesPerSecond;
                if (limit != 0) {
                    Thread.sleep(1000L * count / limit);
                }
                while (silent) {
                    Thread.sleep(10);
                }
                to.getOutputStream().write(buffer, 0, count);
            }
        } catch (IOException | InterruptedException _) {
            // One side has hung up, and now both have.
        }
    }
}
