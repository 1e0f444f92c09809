package org.shortfall.transport;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import java.lang.management.ManagementFactory;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The connections that callers may hold on one port. All such ports also share a part of the files that the process may open. The rest is
 * kept for the journal and the peers, as a node stops when it can't open a file.
 */
public final class ConnectionRoom {
    private static final Logger LOG = LoggerFactory.getLogger(ConnectionRoom.class);
    private static final int MOST_ON_A_PORT = 4096;
    private static final int MOST_FILES_KEPT = 2048;
    private static final Semaphore OF_THE_PROCESS = new Semaphore(forCallers(mostOpenFiles()));

    private final Semaphore ofThePort;
    private final Semaphore shared;
    private final AtomicBoolean warned = new AtomicBoolean();

    public ConnectionRoom() {
        this(MOST_ON_A_PORT, OF_THE_PROCESS);
    }

    ConnectionRoom(int most, Semaphore shared) {
        ofThePort = new Semaphore(most);
        this.shared = shared;
    }

    static int forCallers(long mostOpenFiles) {
        return Math.clamp(mostOpenFiles - Math.min(mostOpenFiles / 2, MOST_FILES_KEPT), 0, Integer.MAX_VALUE);
    }

    private static long mostOpenFiles() {
        return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
                ? unix.getMaxFileDescriptorCount()
                : Long.MAX_VALUE;
    }

    /** Counts a new connection until it is closed. If there is no room it closes it, and returns false. */
    public boolean admit(Channel channel) {
        if (!ofThePort.tryAcquire()) {
            return turnAway(channel, "the port has as many connections as it may");
        } else if (!shared.tryAcquire()) {
            ofThePort.release();
            return turnAway(channel, "the process is near its limit on open files, which `ulimit -n` sets");
        }
        warned.set(false);
        channel.closeFuture().addListener(_ -> {
            shared.release();
            ofThePort.release();
        });
        return true;
    }

    private boolean turnAway(Channel channel, String reason) {
        if (!warned.getAndSet(true)) {
            LOG.warn("Turning callers away from {}: {}", channel.localAddress(), reason);
        }
        Sockets.close(channel);
        return false;
    }
}
