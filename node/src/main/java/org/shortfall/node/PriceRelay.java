package org.shortfall.node;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.replica.Replica;
import org.shortfall.replica.SharedPrices;

/** Carries committed price epochs from a price node to its site's other nodes, by plain TCP on its unused FIX port. */
final class PriceRelay {
    private static final long REDIAL_NS = 20_000_000;

    private PriceRelay() {}

    static void start(ClusterConfig cluster, NodeConfig node, Replica replica) {
        if (node.shard() == SharedPrices.PRICE_SHARD) {
            spawn(() -> serve(node, replica.sharedPrices()));
        } else if (SharedPrices.isUsedBy(node.shard())) {
            spawn(() -> follow(cluster.members(SharedPrices.PRICE_SHARD), cluster.memberNumber(node), replica));
        }
    }

    private static void spawn(Runnable job) {
        Thread.ofPlatform().daemon().name("price-relay").start(job);
    }

    private static int port(NodeConfig node) {
        return node.peerAddress().port() + 3;
    }

    private static void serve(NodeConfig node, SharedPrices prices) {
        try (ServerSocket server = new ServerSocket(port(node), 50, InetAddress.getLoopbackAddress())) {
            while (true) {
                Socket socket = server.accept();
                spawn(() -> push(socket, prices));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void push(Socket socket, SharedPrices prices) {
        try (socket) {
            socket.setTcpNoDelay(true);
            DataOutputStream out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream(), 1 << 18));
            for (long number = new DataInputStream(socket.getInputStream()).readLong(); ; number++) {
                byte[] epoch = prices.await(number);
                out.writeInt(epoch.length);
                out.write(epoch);
                out.flush();
            }
        } catch (IOException | InterruptedException _) {
            // The other end dials again.
        }
    }

    /** From its own site, and from the next once a source that has worked is lost. */
    private static void follow(List<NodeConfig> sources, int home, Replica replica) {
        long number = 1;
        for (int source = home; ; ) {
            try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port(sources.get(source)))) {
                new DataOutputStream(socket.getOutputStream()).writeLong(number);
                DataInputStream in = new DataInputStream(new BufferedInputStream(socket.getInputStream(), 1 << 18));
                for (; ; number++) {
                    byte[] epoch = new byte[in.readInt()];
                    in.readFully(epoch);
                    replica.onPriceEpoch(number, epoch);
                }
            } catch (IOException _) {
                if (number > 1) {
                    source = source == 0 ? 1 : 0;
                } else {
                    LockSupport.parkNanos(REDIAL_NS);
                }
            }
        }
    }
}
