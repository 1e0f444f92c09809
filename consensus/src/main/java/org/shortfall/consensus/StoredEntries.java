package org.shortfall.consensus;

import java.util.HashMap;
import java.util.Map;
import org.shortfall.consensus.Message.Append;
import org.shortfall.consensus.SiteMessage.LogStart;
import org.shortfall.consensus.SiteMessage.Stored;

/**
 * Serves a witness's committed entries to any voter in its term. Until two sites have whole snapshots, the witnesses' journals are the
 * shard's second copy, so they must be readable without a witness being elected.
 */
final class StoredEntries {
    /** One batch in each round trip must outrun the peak's inputs on the far link. */
    private static final int BATCHES_IN_WINDOW = 8;

    private final Voter voter;
    private final EntryLog log;
    private final SnapshotServer snapshots;
    private final Map<Integer, EntryRead> reads = new HashMap<>();

    StoredEntries(Voter voter, SnapshotServer snapshots) {
        this.voter = voter;
        this.log = voter.log();
        this.snapshots = snapshots;
    }

    void onWanted(Link asker, long after) {
        if (!voter.isWitness()
                || !voter.standing().verified()
                || !Eras.areOneHistory(log.end(), voter.standing().term())
                || reads.containsKey(asker.peer())) {
            return;
        }
        long maxBytes = voter.settings().windowBytes() / BATCHES_IN_WINDOW;
        if (after < snapshots.latest().index()) {
            asker.send(new LogStart(snapshots.latest()));
        } else if (after < log.evictedIndex()) {
            EntryRead read = new EntryRead(asker.peer(), log, after, log.batchEnd(after, log.evictedIndex(), maxBytes));
            reads.put(asker.peer(), read);
            voter.host().readEntries(read);
        } else if (after < log.commitIndex()) {
            asker.send(new Stored(
                    new Append(log.endAt(after), log.commitIndex(), 0, log.batch(after, log.commitIndex(), maxBytes))));
        }
    }

    void onRead(EntryRead read) {
        if (reads.remove(read.peer(), read)
                && read.isComplete()
                && Eras.areOneHistory(log.end(), voter.standing().term())) {
            voter.link(read.peer()).send(new Stored(read.toAppend(log.commitIndex(), 0)));
        }
    }
}
