package org.shortfall.replica.inputs;

import java.util.HashMap;
import java.util.Map;
import org.shortfall.consensus.Sequencer;
import org.shortfall.consensus.Settings;
import org.shortfall.model.Timing;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;
import org.shortfall.replica.Environment;
import org.shortfall.replica.ReplicaState;
import org.shortfall.replica.peers.Topic;

/**
 * Makes every site's answers stale while a live trade has waited over a second to be journaled. Prices pass such trades, so the answers would
 * otherwise look fresh. Only a batch's own node knows how long it has waited, and only the leader knows whether it is in the journal: a node
 * with a slow ledger also has old batches pending, and must not make the others stale. So the node names its old batches to the leader.
 */
public final class LateInputs {
    static final long LONGEST_WAIT_NS = Timing.BACKLOG_AGE_NS;

    /**
     * What one node tells another.
     *
     * @param isLate the sender knows that live trades wait
     * @param overdue for each of the origin's connections, the request number of its latest batch that has been pending too long
     */
    private record Notice(boolean isLate, long origin, Map<Long, Long> overdue) {
        byte[] encode() {
            ByteWriter out = new ByteWriter().bool(isLate).i64(origin);
            overdue.forEach((connection, request) -> out.varint(connection).varint(request));
            return out.toArray();
        }

        static Notice decode(byte[] content) {
            ByteReader in = new ByteReader(content);
            Notice notice = new Notice(in.bool(), in.i64(), new HashMap<>());
            while (in.remaining() > 0) {
                notice.overdue.put(in.varint(), in.varint());
            }
            return notice;
        }
    }

    private final int self;
    private final long origin;
    private final Sequencer sequencer;
    private final Submissions submissions;
    private final Intake intake;
    private final ReplicaState progress;
    private final Environment environment;
    private boolean hasFoundLateBatch;

    public LateInputs(
            int self,
            long origin,
            Sequencer sequencer,
            Submissions submissions,
            Intake intake,
            ReplicaState progress,
            Environment environment) {
        this.self = self;
        this.origin = origin;
        this.sequencer = sequencer;
        this.submissions = submissions;
        this.intake = intake;
        this.progress = progress;
        this.environment = environment;
    }

    /** Call several times within {@link Timing#FRESH_NS}, which is how long each finding holds. */
    public void review(long nowNs) {
        Map<Long, Long> overdue = submissions.liveTradesPendingSince(nowNs - LONGEST_WAIT_NS);
        boolean isLate = submissions.isAnySenderBehind(nowNs) || hasFoundLateBatch || lacksAny(origin, overdue);
        hasFoundLateBatch = false;
        if (isLate) {
            progress.noteLateInputs(nowNs);
        }
        for (int peer = 0; peer < Settings.VOTERS; peer++) {
            if (peer != self && (isLate || (peer == sequencer.leader() && !overdue.isEmpty()))) {
                Notice notice = new Notice(isLate, origin, isLate ? Map.of() : overdue);
                environment.send(peer, Topic.LATE_INPUTS.wrap(notice.encode()), true);
            }
        }
    }

    public void onNotice(byte[] content, long nowNs) {
        Notice notice = Notice.decode(content);
        hasFoundLateBatch |= lacksAny(notice.origin, notice.overdue);
        if (notice.isLate) {
            progress.noteLateInputs(nowNs);
        }
    }

    private boolean lacksAny(long ofOrigin, Map<Long, Long> overdue) {
        return sequencer.isLeader()
                && overdue.entrySet().stream()
                        .anyMatch(batch -> intake.hasYetToJournal(ofOrigin, batch.getKey(), batch.getValue()));
    }
}
