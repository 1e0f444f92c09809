package org.shortfall.replica;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.shortfall.consensus.Sequencer;
import org.shortfall.model.Clock;
import org.shortfall.model.Spacing;
import org.shortfall.protocol.Parcel;

/** The leader's queue of parcels, packed into entries in the order in which they came. */
final class Intake {
    private static final int ENTRY_BYTES = 256 << 10;
    // Each entry costs about ten packets and three fsyncs, whatever its size.
    private static final long ENTRY_SPACING_NS = 750_000;
    private static final long MOST_WAITING_BYTES = 4 * Submissions.MOST_PENDING_BYTES;

    private final Sequencer sequencer;
    private final Deque<Parcel> waiting = new ArrayDeque<>();
    private final Spacing spacing;
    private long waitingBytes;

    Intake(Sequencer sequencer, Clock clock, Spacing.Timer timer) {
        this.sequencer = sequencer;
        spacing = new Spacing(clock, timer, this::proposeNow);
    }

    /** A parcel that is dropped here is sent again by its origin, or by its client. */
    void offer(Parcel parcel) {
        if (sequencer.isLeader() && waitingBytes < MOST_WAITING_BYTES) {
            add(parcel);
        }
    }

    /** An epoch builds on those before it in its term, so none may be dropped while the term lasts. */
    void addEpoch(long term, byte[] epoch) {
        if (sequencer.isLeader() && sequencer.term() == term) {
            add(new Parcel(Parcel.NO_ORIGIN, 0, ByteBuffer.wrap(epoch)));
        }
    }

    private void add(Parcel parcel) {
        waiting.add(parcel);
        waitingBytes += parcel.sizeBytes();
    }

    void onLeaderChanged() {
        waiting.clear();
        waitingBytes = 0;
    }

    void propose() {
        if (!waiting.isEmpty() && sequencer.canPropose()) {
            spacing.request();
        }
    }

    private long proposeNow() {
        while (!waiting.isEmpty() && sequencer.canPropose()) {
            List<Parcel> parcels = new ArrayList<>();
            long stopAtBytes = waitingBytes - ENTRY_BYTES;
            while (!waiting.isEmpty() && waitingBytes > stopAtBytes) {
                Parcel parcel = waiting.remove();
                waitingBytes -= parcel.sizeBytes();
                parcels.add(parcel);
            }
            if (sequencer.propose(Parcel.pack(parcels)) != Sequencer.Proposal.ACCEPTED) {
                throw new IllegalStateException("the sequencer refused an entry that it had room for");
            }
        }
        return ENTRY_SPACING_NS;
    }
}
