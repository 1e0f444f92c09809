package org.shortfall.replica.files;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.shortfall.ledger.Ledger;
import org.shortfall.protocol.Restoration;
import org.shortfall.protocol.service.Reply;
import org.shortfall.replica.ReplicaState;
import org.shortfall.replica.Stages;
import org.shortfall.replica.inputs.Submissions;
import org.shortfall.storage.RecoveryMarkers;

/** Sees to it that the journal hears of each time that this node's damaged disk was attested. Confined to the sequencer's thread. */
public final class Restorations {
    private static final long RETRY_NS = TimeUnit.MILLISECONDS.toNanos(20);

    private final RecoveryMarkers markers;
    private final ReplicaState progress;
    private final Submissions submissions;
    private final Stages stages;
    private final long newId;
    private final Queue<Long> unjournaled;
    private boolean submitted;
    private long lastTryNs;

    /** {@code boot} must differ at each start. A disk is attested at most once in each. */
    public Restorations(
            RecoveryMarkers markers,
            ReplicaState progress,
            Submissions submissions,
            Stages stages,
            long boot,
            long nowNs) {
        this.markers = markers;
        this.progress = progress;
        this.submissions = submissions;
        this.stages = stages;
        newId = boot;
        unjournaled = new ArrayDeque<>(markers.list());
        lastTryNs = nowNs - RETRY_NS;
    }

    /** Call before the disk counts as sound. It waits for the disk, as the audit record of the same command does. */
    public void begin() {
        markers.add(newId);
        unjournaled.add(newId);
    }

    public void review(long nowNs) {
        Long id = unjournaled.peek();
        if (id == null || submitted || nowNs - lastTryNs < RETRY_NS) {
            return;
        }
        Ledger ledger = progress.latest();
        if (ledger != null && ledger.recoveries().has(id)) {
            unjournaled.remove();
            stages.snapshots().execute(() -> markers.remove(id));
        } else {
            submitted = true;
            lastTryNs = nowNs;
            Runnable ended = () -> stages.sequencer().execute(() -> submitted = false);
            submissions.add(new Restoration(id).encode(), Reply.of(_ -> ended.run(), _ -> ended.run()), nowNs);
        }
    }
}
