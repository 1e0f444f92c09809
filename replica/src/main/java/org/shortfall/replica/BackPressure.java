package org.shortfall.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.Deque;
import org.shortfall.consensus.Sequencer;
import org.shortfall.model.Timing;

/** Tells the leader's {@link Admission} at every beat that this follower's ledger or link lags, for as long as it does. */
final class BackPressure {
    private static final int MOST_COMMITS = 2048;

    private record Commit(long index, long knownAtNs) {}

    private final Sequencer sequencer;
    private final ReplicaState progress;
    private final Environment environment;
    private final StatusReport report;

    /** One for each beat, so the lag is known to within that. */
    private final Deque<Commit> unapplied = new ArrayDeque<>();

    private long beatAtNs;
    private long appliedBytes;

    BackPressure(Sequencer sequencer, ReplicaState progress, Environment environment, StatusReport report, long nowNs) {
        this.sequencer = sequencer;
        this.progress = progress;
        this.environment = environment;
        this.report = report;
        beatAtNs = nowNs;
    }

    /** @param appliedIndex negative while a snapshot loads, when slowing the shard would not help */
    void onProgress(long appliedIndex, long moreBytes, long nowNs) {
        appliedBytes += moreBytes;
        if (nowNs - beatAtNs < Timing.BEAT_NS) {
            return;
        }
        if (appliedIndex < 0 || sequencer.isLeader()) {
            unapplied.clear();
        } else {
            tellLeader(new Lag(lagNs(appliedIndex, nowNs), appliedBytes), nowNs - beatAtNs);
        }
        beatAtNs = nowNs;
        appliedBytes = 0;
    }

    private void tellLeader(Lag lag, long elapsedNs) {
        if (sequencer.leader() != Sequencer.NOBODY && Priority.BACKLOG.waitsFor(lag.ns())) {
            environment.send(sequencer.leader(), Topic.BACK_PRESSURE.wrap(lag.encode()), true);
        }
        if (Priority.LIVE.waitsFor(lag.ns())) {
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
        boolean isLeftBehind = MILLISECONDS.toNanos(progress.outOfTouchMs(nowNs)) >= Timing.LEFT_BEHIND_NS;
        return isLeftBehind && lagNs > Timing.LAG_NS ? Math.max(lagNs, Timing.LEFT_BEHIND_NS) : lagNs;
    }
}
