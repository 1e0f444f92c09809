package org.shortfall.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import org.jspecify.annotations.Nullable;
import org.shortfall.consensus.Sequencer;

/** Tells the leader's {@link Admission} how this replica's ledger is keeping up. */
final class FlowControl {
    // A little longer than the queue that the leader keeps.
    private static final long ASK_BEYOND_NS = Admission.QUEUE_NS + MILLISECONDS.toNanos(10);
    // By now clients have left this replica, and it can only get back by catching up.
    private static final long GIVE_UP_BEYOND_NS = MILLISECONDS.toNanos(500);
    private static final long ASK_EVERY_NS = Admission.EASE_LASTS_NS / 3;
    private static final Backlog.Rates RATED =
            new Backlog.Rates(Admission.RATED_BYTES_PER_NS, Admission.RATED_BYTES_PER_NS);

    private final Sequencer sequencer;
    private final Admission admission;
    private final Surroundings surroundings;
    private long askedNs;

    FlowControl(Sequencer sequencer, Admission admission, Surroundings surroundings, long nowNs) {
        this.sequencer = sequencer;
        this.admission = admission;
        this.surroundings = surroundings;
        askedNs = nowNs;
    }

    /** @param backlog null while the ledger catches up, when it must not hold back the other sites' inputs */
    void review(@Nullable Backlog backlog, long nowNs) {
        long commitIndex = sequencer.commitIndex();
        if (backlog == null) {
            admission.onProgress(commitIndex, commitIndex, RATED, nowNs);
        } else if (sequencer.isLeader()) {
            admission.onProgress(commitIndex, backlog.appliedIndex(), backlog.rates(), nowNs);
        } else if (sequencer.leader() != Sequencer.NOBODY && needsEase(backlog.ageNs(nowNs), nowNs)) {
            askedNs = nowNs;
            surroundings.send(sequencer.leader(), Topic.EASE.wrap(new byte[0]), true);
        }
    }

    private boolean needsEase(long behindNs, long nowNs) {
        return behindNs > ASK_BEYOND_NS && behindNs < GIVE_UP_BEYOND_NS && nowNs - askedNs >= ASK_EVERY_NS;
    }
}
