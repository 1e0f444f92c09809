package org.shortfall.replica.inputs;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.shortfall.model.Timing;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;

/**
 * The batches that the other follower sends when it suspects the leader, in case this node wins the election. They can then be in the
 * term's first entry, which saves that follower's clients a round trip. journal/failover.md has the figures.
 */
final class StandbyBatches {
    private record Key(long origin, long request) {
        static Key of(Submission submission) {
            return new Key(submission.batch().origin(), submission.batch().request());
        }
    }

    /** Their origin sends every pending batch again when it hears of the new leader, and these need not be journaled twice. */
    private final Set<Key> taken = new HashSet<>();

    private List<Submission> held = List.of();
    private long heldAtNs;
    private long takenAtNs;

    /** The batches travel in one message, so that none can reach the journal without the earlier ones of its connection. */
    static byte[] encode(List<Submission> oldestFirst) {
        ByteWriter out = new ByteWriter();
        for (Submission submission : oldestFirst) {
            ByteWriter one = new ByteWriter();
            submission.encode().forEach(part -> one.raw(part, 0, part.length));
            out.bytes(one.toArray());
        }
        return out.toArray();
    }

    void hold(byte[] message, long nowNs) {
        List<Submission> decoded = new ArrayList<>();
        for (ByteReader in = new ByteReader(message); in.remaining() > 0; ) {
            decoded.add(Submission.decode(in.bytes(), 0));
        }
        held = decoded;
        heldAtNs = nowNs;
    }

    /** Returns what a new leader may queue. Batches from an earlier suspicion are dropped, as their callers may have given up. */
    List<Submission> take(long nowNs) {
        List<Submission> recent = nowNs - heldAtNs < Timing.FRESH_NS ? held : List.of();
        clear();
        takenAtNs = nowNs;
        recent.forEach(submission -> taken.add(Key.of(submission)));
        return recent;
    }

    /**
     * Whether this is the one expected copy of a batch that {@link #take} has returned. A later copy must be journaled, because its
     * origin may have skipped the first by loading a snapshot.
     */
    boolean absorbs(Submission submission, long nowNs) {
        return nowNs - takenAtNs < Timing.FRESH_NS && taken.remove(Key.of(submission));
    }

    void clear() {
        held = List.of();
        taken.clear();
    }
}
