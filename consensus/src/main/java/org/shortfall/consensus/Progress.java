package org.shortfall.consensus;

import static org.shortfall.consensus.AwakeClock.MS;

import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.shortfall.consensus.Message.Ack;
import org.shortfall.consensus.Message.Append;
import org.shortfall.consensus.Message.Stage;

/**
 * The leader's stream of entries to one boot of one follower.
 *
 * <p>It starts at the follower's commit index, where any two logs agree, so there is no search for a match. Entries
 * are resent only on evidence: a broken link, or a gap that the follower reports after seeing the current pass. Each resend ends with an
 * empty append that opens the next pass, so a slow link is never sent the same entries twice. A gap beyond all that has been resent need not
 * wait for that append, which on a narrow link is behind a long queue.
 */
final class Progress {
    private static final long REORDERING_NS = 4 * MS;
    private static final long PROBE_MARGIN_NS = 15 * MS;
    private static final long UNKNOWN = -1;
    private static final long MOST_OVERTAKING_BYTES = 2 * Host.MOST_URGENT_BYTES;

    private final Link link;
    private final EntryLog log;
    private final AwakeClock clock;
    private final Settings settings;
    private final SiteRelay relay;
    private final boolean isMajorityWithLeader;
    private final LeaderProofs proofs = new LeaderProofs();

    /** Nothing may overtake these batches, or the follower would report a gap. */
    private final Set<EntryRead> reads = new HashSet<>();

    private final Host host;
    private final long barrierIndex;
    private @Nullable Ack ack;
    private long ackedAt = AwakeClock.NEVER;
    private long matchIndex = UNKNOWN;
    private long durableIndex;
    private long sentIndex = UNKNOWN;
    private long resentIndex;
    private long pass;
    private long roundTripNs;
    private long quietSince;
    private long movedAt;

    Progress(Voter voter, Link link, SiteRelay relay) {
        this.relay = relay;
        this.isMajorityWithLeader = voter.quorum().isMajority(2);
        this.link = link;
        this.host = voter.host();
        this.log = voter.log();
        this.clock = voter.clock();
        this.settings = voter.settings();
        this.movedAt = clock.now();
        // Whatever the follower's earlier boots acknowledged is in the log by now.
        this.barrierIndex = log.lastIndex();
    }

    /** A vote shows where to start, which saves the new leader a round trip. */
    void startAfter(long commitIndex) {
        matchIndex = commitIndex;
        sentIndex = commitIndex;
        durableIndex = commitIndex;
    }

    /** Returns false if a later ack has already been seen. */
    boolean onAck(Ack latest) {
        Ack previous = ack;
        if (previous != null && latest.stamp() <= previous.stamp()) {
            return false;
        }
        ack = latest;
        ackedAt = clock.now();
        if (latest.echoedStamp() > (previous == null ? 0 : previous.echoedStamp())) {
            roundTripNs = clock.ageNs(latest.echoedStamp());
        }
        if (latest.stage() != Stage.PROBING) {
            Invariant.check(
                    latest.matchIndex() <= log.lastIndex(), "a follower has committed entries that the leader lacks");
            boolean gapOpened = hasGap(latest) && (previous == null || !hasGap(previous));
            if (latest.matchIndex() > matchIndex || gapOpened) {
                quietSince = clock.now();
            }
            if (latest.matchIndex() > matchIndex
                    || matchIndex == sentIndex
                    || !latest.stage().verified()
                    // A full witness would take no entries from another leader either.
                    || (Quorum.isWitness(link.peer()) && !link.inTouch())) {
                movedAt = clock.now();
            }
            matchIndex = Math.max(matchIndex, latest.matchIndex());
            sentIndex = Math.max(sentIndex, matchIndex);
            durableIndex = Math.max(durableIndex, latest.durableIndex());
        }
        return true;
    }

    /** Sends what the window allows. It is measured from the follower's disk, so that its write queue is bounded. */
    void sendNew() {
        while (streaming()
                && sentIndex < log.lastIndex()
                && log.bytesBetween(durableIndex, sentIndex) < settings.windowBytes()) {
            if (sentIndex == matchIndex) {
                quietSince = clock.now();
            }
            if (sentIndex < log.evictedIndex()) {
                sentIndex = readBatch(sentIndex);
            } else if (reads.isEmpty()) {
                Append append = batch(sentIndex, log.lastIndex());
                relay.send(this, append);
                sentIndex += append.entries().size();
            } else {
                return;
            }
        }
    }

    void onRead(EntryRead read) {
        if (reads.remove(read) && read.isComplete()) {
            link.send(read.toAppend(log.commitIndex(), pass));
            quietSince = clock.now();
        }
    }

    /**
     * Resends every entry that the follower has not acknowledged, unless some are still waiting to be sent. A follower
     * that is a whole window behind would gain nothing, and its link may be overloaded already.
     */
    void sendAgain() {
        if (sentIndex == log.lastIndex()) {
            rewind();
            sendNew();
        }
    }

    void repairIfDue() {
        Ack latest = ack;
        if (latest == null || !streaming() || matchIndex == sentIndex || !link.audible() || !reads.isEmpty()) {
            return;
        }
        boolean lost = hasGap(latest) && latest.gapEnd() > matchIndex;
        if (clock.since(quietSince) < (lost ? REORDERING_NS : roundTripNs + PROBE_MARGIN_NS)) {
            return;
        }
        if (lost && matchIndex < log.evictedIndex()) {
            // The stream starts again at the gap, as the disk's batches would arrive after the probe.
            rewind();
            pass++;
            return;
        } else if (lost) {
            long through = Math.min(latest.gapEnd(), sentIndex);
            // The entries that fill a narrow link are of no use to the follower until it has these, so a small repair
            // overtakes them.
            boolean overtakes = log.bytesBetween(matchIndex, through) <= MOST_OVERTAKING_BYTES;
            for (long after = matchIndex; after < through; ) {
                after = overtakes ? sendAhead(after, through) : sendBatch(after, through);
            }
            resentIndex = Math.max(resentIndex, through);
            pass++;
        }
        sendBatch(sentIndex, sentIndex);
        quietSince = clock.now();
    }

    /** For how long it has answered without getting any of the entries that are on their way to it. */
    long starvedNs() {
        return link.audible() && streaming() ? Math.max(0, ackedAt - movedAt) : 0;
    }

    /** It has voted, or acknowledged past the stage of probing. */
    boolean knowsItsFloor() {
        return matchIndex != UNKNOWN;
    }

    boolean isFarBehind() {
        return !streaming() || log.bytesAfter(matchIndex) >= settings.windowBytes();
    }

    boolean needsSnapshot() {
        return matchIndex != UNKNOWN && matchIndex < log.baseIndex();
    }

    /** How far this follower's copy counts towards a commit. */
    long countedIndex() {
        return ack != null && ack.stage().verified() ? ack.durableIndex() : 0;
    }

    /**
     * The follower's latest stamp, or 0 if it is unverified. Only a verified follower's ack proves that no later term
     * had a leader at that time.
     */
    long trustedStamp() {
        if (!isMajorityWithLeader) {
            return proofs.provenStamp();
        }
        return ack != null && ack.stage().verified() ? ack.stamp() : 0;
    }

    /** The latest of the leader's stamps that the follower has echoed, or 0 if it is unverified. */
    long echoedStamp() {
        return ack != null && ack.stage().verified() ? ack.echoedStamp() : 0;
    }

    LeaderProofs proofs() {
        return proofs;
    }

    Stage stage() {
        return ack == null ? Stage.PROBING : ack.stage();
    }

    Link link() {
        return link;
    }

    /** A boot is not verified while its predecessor could still come back, and acknowledge later entries. */
    long barrierIndex() {
        return link.refusesEarlierBoots() ? barrierIndex : Long.MAX_VALUE;
    }

    long matchIndex() {
        return matchIndex;
    }

    long durableIndex() {
        return durableIndex;
    }

    long silentNs() {
        return clock.since(ackedAt);
    }

    private boolean streaming() {
        return matchIndex >= log.baseIndex();
    }

    private boolean hasGap(Ack report) {
        return report.gapEnd() > report.matchIndex() && (report.pass() == pass || report.matchIndex() >= resentIndex);
    }

    private void rewind() {
        resentIndex = Math.max(resentIndex, sentIndex);
        sentIndex = matchIndex;
    }

    private long readBatch(long after) {
        EntryRead read =
                new EntryRead(link.peer(), log, after, log.batchEnd(after, log.evictedIndex(), settings.batchBytes()));
        reads.add(read);
        host.readEntries(read);
        return read.lastIndex();
    }

    private long sendAhead(long after, long through) {
        Append append = batch(after, log.batchEnd(after, through, Host.MOST_URGENT_BYTES));
        long end = after + append.entries().size();
        link.send(append, log.bytesBetween(after, end) <= Host.MOST_URGENT_BYTES);
        return end;
    }

    private long sendBatch(long after, long through) {
        Append append = batch(after, through);
        link.send(append);
        return after + append.entries().size();
    }

    private Append batch(long after, long through) {
        return new Append(log.endAt(after), log.commitIndex(), pass, log.batch(after, through, settings.batchBytes()));
    }
}
