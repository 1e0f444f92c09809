package org.shortfall.ledger.backoffice.flags;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.shortfall.model.ExecutionId;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;
import org.shortfall.protocol.Smile;

/** The orders whose summaries have come ahead of their legs. That is usual for a moment, so none is flagged at once. */
public final class AwaitedLegs {
    /** When each began to wait, oldest first. */
    private final SequencedMap<ExecutionId, Long> sinceNs = new LinkedHashMap<>();

    /** Returns whether no other waits. */
    boolean add(ExecutionId order, long nowNs) {
        sinceNs.putIfAbsent(order, nowNs);
        return sinceNs.size() == 1;
    }

    public void remove(ExecutionId order) {
        sinceNs.remove(order);
    }

    /** A wait also ends if the clock has stepped back by as much. */
    void takeOverdue(long nowNs, Consumer<ExecutionId> action) {
        while (!sinceNs.isEmpty() && Math.abs(nowNs - sinceNs.firstEntry().getValue()) >= Connection.LEASE_NS) {
            action.accept(sinceNs.pollFirstEntry().getKey());
        }
    }

    long dueNs() {
        return sinceNs.isEmpty() ? Long.MAX_VALUE : sinceNs.firstEntry().getValue() + Connection.LEASE_NS;
    }

    /** It must come last in its item. */
    void writeTo(ByteWriter out) {
        sinceNs.forEach((order, timeNs) -> out.bytes(Smile.encode(order)).i64(timeNs));
    }

    void restore(ByteReader in) {
        while (in.remaining() > 0) {
            sinceNs.put(Smile.decode(in.bytes(), ExecutionId.class), in.i64());
        }
    }

    boolean isEmpty() {
        return sinceNs.isEmpty();
    }
}
