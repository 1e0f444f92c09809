package org.shortfall.consensus;

import static org.shortfall.consensus.AwakeClock.MS;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.shortfall.consensus.Message.Ack;
import org.shortfall.consensus.Message.Append;
import org.shortfall.consensus.Message.Stage;

/**
 * The leader's stream of entries to one boot of one follower.
 *
 * <p>It starts at the follower's commit index, where any two logs agree, so there is no search for a match. Entries
 * are resent only on evidence: a broken link, or a gap that the follower reports after seeing the current pass. Each resend ends with an
 * empty append that opens the next pass, so a slow link is never sent the same entries twice.
 */
final class Progress {
    private static final long REORDERING_NS = 4 * MS;
    private static final long PROBE_MARGIN_NS = 15 * MS;
    private static final long UNKNOWN = -1;

    private final Link link;
    private final EntryLog log;
    private final AwakeClock clock;
    private final Settings settings;
    private final long barrierIndex;
    private @Nullable Ack ack;
    private long ackedAt = AwakeClock.NEVER;
    private long matchIndex = UNKNOWN;
    private long durableIndex;
    private long sentIndex = UNKNOWN;
    private long pass;
    private long roundTripNs;
    private long quietSince;
    private long movedAt;

    Progress(Voter voter, Link link) {
        this.link = link;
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
                    || !latest.stage().verified()) {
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
            sentIndex = sendBatch(sentIndex, log.lastIndex());
        }
    }

    /**
     * Resends every entry that the follower has not acknowledged, unless some are still waiting to be sent. A follower
     * that is a whole window behind would gain nothing, and its link may be overloaded already.
     */
    void sendAgain() {
        if (sentIndex == log.lastIndex()) {
            sentIndex = matchIndex;
            sendNew();
        }
    }

    void repairIfDue() {
        Ack latest = ack;
        if (latest == null || !streaming() || matchIndex == sentIndex || !link.audible()) {
            return;
        }
        boolean lost = hasGap(latest) && latest.gapEnd() > matchIndex;
        if (clock.since(quietSince) < (lost ? REORDERING_NS : roundTripNs + PROBE_MARGIN_NS)) {
            return;
        }
        if (lost) {
            long through = Math.min(latest.gapEnd(), sentIndex);
            for (long after = matchIndex; after < through; ) {
                after = sendBatch(after, through);
            }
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
        return ack != null && ack.stage().verified() ? ack.stamp() : 0;
    }

    Stage stage() {
        return ack == null ? Stage.PROBING : ack.stage();
    }

    Link link() {
        return link;
    }

    long barrierIndex() {
        return barrierIndex;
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
        return report.pass() == pass && report.gapEnd() > report.matchIndex();
    }

    private long sendBatch(long after, long through) {
        List<Entry> entries = log.batch(after, through, settings.batchBytes());
        link.send(new Append(log.endAt(after), log.commitIndex(), pass, entries));
        return after + entries.size();
    }
}
