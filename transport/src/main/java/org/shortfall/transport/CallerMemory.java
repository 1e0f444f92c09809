package org.shortfall.transport;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The memory that a port's connections hold between them: unfinished frames, names, calls in flight and unsent replies. When
 * it runs out, the caller that holds most loses its largest connection, so no token can crowd out another. Safe on any thread.
 */
final class CallerMemory {
    private static final int SHARE_OF_HEAP = 8;

    /** The caller of every connection that has shown no token. */
    private static final String STRANGERS = "";

    private enum State {
        OPEN,
        /** It has been cut off, and most of what it holds is about to be freed. */
        LEAVING,
        /** Only calls that are still in flight are left. */
        CLOSED
    }

    /** What one connection holds. */
    final class Share {
        private final Runnable cutOff;
        private volatile String caller = STRANGERS;
        private volatile State state = State.OPEN;
        private long bytes;
        private boolean ended;

        private Share(Runnable cutOff) {
            this.cutOff = cutOff;
        }

        void belongTo(String name) {
            caller = name;
        }

        /** A negative count gives memory back. Returns false if the connection is to hold no more. */
        boolean hold(long change) {
            if (add(change) > mostBytes && change > 0) {
                makeRoom();
            }
            return state == State.OPEN;
        }

        boolean isScarce() {
            return heldBytes.get() > mostBytes / 2;
        }

        void onClosed() {
            state = State.CLOSED;
        }

        /** Gives back whatever is left, for good. */
        synchronized void end() {
            var _ = add(-bytes);
            ended = true;
            shares.remove(this);
        }

        private synchronized long add(long change) {
            if (ended) {
                return 0;
            }
            bytes += change;
            return heldBytes.addAndGet(change);
        }

        private synchronized long countedBytes() {
            return state == State.LEAVING ? 0 : bytes;
        }
    }

    private final long mostBytes;
    private final AtomicLong heldBytes = new AtomicLong();
    private final Set<Share> shares = ConcurrentHashMap.newKeySet();

    CallerMemory(long mostBytes) {
        this.mostBytes = mostBytes;
    }

    static CallerMemory ofHeap() {
        return new CallerMemory(Runtime.getRuntime().maxMemory() / SHARE_OF_HEAP);
    }

    /** @param cutOff closes the connection. It runs on the thread of whoever needs the room, and must not block */
    Share open(Runnable cutOff) {
        Share share = new Share(cutOff);
        shares.add(share);
        return share;
    }

    private void makeRoom() {
        for (Share largest = takeLargest(); largest != null; largest = takeLargest()) {
            largest.cutOff.run();
        }
    }

    /** Null if there is room, or if all that the heaviest caller holds is in connections that have closed. */
    private synchronized @Nullable Share takeLargest() {
        Map<Share, Long> sizes = new HashMap<>();
        Map<String, Long> byCaller = new HashMap<>();
        long total = 0;
        for (Share share : shares) {
            long bytes = share.countedBytes();
            sizes.put(share, bytes);
            byCaller.merge(share.caller, bytes, Long::sum);
            total += bytes;
        }
        if (total <= mostBytes) {
            return null;
        }
        String heaviest = Collections.max(byCaller.entrySet(), Map.Entry.comparingByValue())
                .getKey();
        Share largest = sizes.entrySet().stream()
                .filter(size -> size.getValue() > 0
                        && size.getKey().state == State.OPEN
                        && size.getKey().caller.equals(heaviest))
                .max(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey)
                .orElse(null);
        if (largest != null) {
            largest.state = State.LEAVING;
        }
        return largest;
    }
}
