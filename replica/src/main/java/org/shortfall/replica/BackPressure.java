package org.shortfall.replica;

import java.util.ArrayDeque;
import java.util.Deque;
import org.shortfall.consensus.Sequencer;
import org.shortfall.model.Timing;

/**
 * Tells the leader this follower's {@link Pace} at every beat, from when its ledger or link lags until it has time to spare.
 * A follower that keeps up says nothing, because the far one's word comes a round trip late and would slow every burst.
 */
final class BackPressure {
    private static final int MOST_COMMITS = 2048;

    private record Commit(long index, long knownAtNs) {}

    private final Sequencer sequencer;
    private final Admission admission;
    private final ReplicaState progress;
    private final Environment environment;
    private final StatusReport report;

    /** One for each beat, so the lag is known to within that. */
    private final Deque<Commit> unapplied = new ArrayDeque<>();

    private long beatAtNs;
    private boolean isLagging;

    BackPressure(
            Sequencer sequencer,
            Admission admission,
            ReplicaState progress,
            Environment environment,
            StatusReport report,
            long nowNs) {
        this.sequencer = sequencer;
        this.admission = admission;
        this.progress = progress;
        this.environment = environment;
        this.report = report;
        beatAtNs = nowNs;
    }

    /** @param appliedIndex negative while a snapshot loads, when slowing the shard would not help */
    void onProgress(long appliedIndex, long nowNs) {
        if (nowNs - beatAtNs < Timing.BEAT_NS) {
            return;
        }
        if (appliedIndex < 0 || sequencer.isLeader()) {
            unapplied.clear();
        } else {
            tellLeader(admission.pace(lagNs(appliedIndex, nowNs)), nowNs - beatAtNs);
        }
        beatAtNs = nowNs;
    }

    private void tellLeader(Pace pace, long elapsedNs) {
        isLagging = pace.lagNs() > (isLagging ? Timing.QUEUE_NS : Timing.LAG_NS);
        if (isLagging && sequencer.leader() != Sequencer.NOBODY && Priority.BACKLOG.waitsFor(pace.lagNs())) {
            environment.send(sequencer.leader(), Topic.BACK_PRESSURE.wrap(pace.encode()), true);
        }
        if (isLagging && Priority.LIVE.waitsFor(pace.lagNs())) {
            report.add("back_pressure_ns", elapsedNs);
        }
    }

    private long lagNs(long appliedIndex, long nowNs) {
        long knownIndex = sequencer.knownCommitIndex();
        if (unapplied.isEmpty() || knownIndex > unapplied.getLast().index) {
            unapplied.add(
                    new Commit(knownIndex, unapplied.size() < MOST_COMMITS ? nowNs : unapplied.removeLast().knownAtNs));
        }
        while (!unapplied.isEmpty() && unapplied.element().index <= appliedIndex) {
            unapplied.remove();
        }
        long lagNs = unapplied.isEmpty() ? 0 : nowNs - unapplied.element().knownAtNs;
        // A replica that has been away has only just heard of commits that are old.
        boolean isLeftBehind = progress.readable() == null || progress.isLeftBehind(nowNs);
        return isLeftBehind && lagNs > Timing.QUEUE_NS ? Math.max(lagNs, Timing.LEFT_BEHIND_NS) : lagNs;
    }
}
