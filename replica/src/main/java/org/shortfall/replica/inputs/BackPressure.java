package org.shortfall.replica.inputs;

import java.util.ArrayDeque;
import java.util.Deque;
import org.shortfall.consensus.Sequencer;
import org.shortfall.model.Timing;
import org.shortfall.replica.Environment;
import org.shortfall.replica.ReplicaState;
import org.shortfall.replica.peers.Topic;
import org.shortfall.replica.queries.StatusReport;

/**
 * Tells the leader this follower's {@link Pace} at each beat, unless it has long had nothing to apply. The leader forgets a
 * follower after three silent beats, and one large entry can take longer than that to cross a narrow link.
 */
public final class BackPressure {
    private static final int MOST_COMMITS = 2048;

    private record Commit(long index, long knownAtNs) {}

    private final Sequencer sequencer;
    private final ReplicaState progress;
    private final Environment environment;
    private final StatusReport report;

    /** One for each beat, so the lag is known to within that. */
    private final Deque<Commit> unapplied = new ArrayDeque<>();

    private long beatAtNs;
    private long toldIndex;
    private long busyAtNs;

    public BackPressure(
            Sequencer sequencer, ReplicaState progress, Environment environment, StatusReport report, long nowNs) {
        this.sequencer = sequencer;
        this.progress = progress;
        this.environment = environment;
        this.report = report;
        beatAtNs = nowNs;
        busyAtNs = nowNs - Timing.PATIENCE_NS;
    }

    /** The applied index is negative while a snapshot loads, when slowing the shard would not help */
    public void onProgress(long appliedIndex, long epochNs, long nowNs) {
        if (nowNs - beatAtNs < Timing.BEAT_NS) {
            return;
        }
        if (appliedIndex < 0 || sequencer.isLeader()) {
            unapplied.clear();
        } else {
            tellLeader(new Pace(appliedIndex, lagNs(appliedIndex, nowNs), epochNs), nowNs);
        }
        beatAtNs = nowNs;
    }

    private void tellLeader(Pace pace, long nowNs) {
        if (pace.lagNs() > 0 || pace.appliedIndex() != toldIndex) {
            busyAtNs = nowNs;
        }
        toldIndex = pace.appliedIndex();
        boolean isIdle = nowNs - busyAtNs >= Timing.PATIENCE_NS;
        if (!isIdle && sequencer.leader() != Sequencer.NOBODY && Priority.BACKLOG.waitsFor(pace.lagNs())) {
            environment.send(sequencer.leader(), Topic.BACK_PRESSURE.wrap(pace.encode()), true);
        }
        if (pace.isLagging() && Priority.LIVE.waitsFor(pace.lagNs())) {
            report.add("back_pressure_ns", nowNs - beatAtNs);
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
