package org.shortfall.consensus;

import java.util.List;
import org.shortfall.consensus.Message.Ack;
import org.shortfall.consensus.Message.Append;
import org.shortfall.consensus.Message.FromLeader;
import org.shortfall.consensus.Message.Heartbeat;
import org.shortfall.consensus.Message.HistoryQuery;
import org.shortfall.consensus.Message.HistoryReply;
import org.shortfall.consensus.Message.Notice;
import org.shortfall.consensus.Message.SnapshotOffer;
import org.shortfall.consensus.Message.SnapshotWanted;
import org.shortfall.consensus.Message.Stage;
import org.shortfall.consensus.SiteMessage.PollEcho;
import org.shortfall.consensus.SiteMessage.SiteAck;
import org.shortfall.consensus.SiteMessage.SiteNotice;
import org.shortfall.consensus.SiteMessage.SitePoll;

/** Following one leader for one term: takes its entries, learns what is committed, and becomes verified. */
final class Following {
    /** Whether what is committed here is a prefix of the leader's log. Only a recovery puts that in doubt. */
    private enum History {
        IN_DOUBT,
        SHARED,
        GIVEN_UP
    }

    private final Voter voter;
    private final EntryLog log;
    private final Standing standing;
    private final Link leader;
    private final SnapshotFetch fetch;
    private final SnapshotServer snapshots;
    private final EarlyAppends early;

    /** Among nine, how far each verified disk at the leader's site and at this one is known to have come in this term. */
    private final long[] copies = new long[Quorum.NINE];

    private History history;
    private long matchIndex;
    private long leaderBaseIndex;
    private long leaderCommitIndex;
    private long leaderDurableIndex;
    private long barrierIndex = Long.MAX_VALUE;
    private long leaderStamp;
    private long pass;
    private boolean provenInTerm;
    private boolean ackOwed;
    private boolean pollOwed;
    private boolean copyOwed;
    private long ackedDurableIndex;
    private long ackedGapEnd;

    Following(Voter voter, Link leader, SnapshotFetch fetch, SnapshotServer snapshots) {
        this.voter = voter;
        this.log = voter.log();
        this.standing = voter.standing();
        this.leader = leader;
        this.fetch = fetch;
        this.snapshots = snapshots;
        this.early = new EarlyAppends(2 * voter.settings().windowBytes());
        this.matchIndex = log.commitIndex();
        this.history = Eras.areOneHistory(log.end(), standing.term()) ? History.SHARED : History.IN_DOUBT;
        if (standing.isUntraced()) {
            history = History.GIVEN_UP;
            voter.giveUpHistory();
        }
    }

    int leader() {
        return leader.peer();
    }

    long leaderCommitIndex() {
        return leaderCommitIndex;
    }

    void onMessage(FromLeader message) {
        if (message instanceof Heartbeat heartbeat) {
            leaderStamp = Math.max(leaderStamp, heartbeat.stamp());
            ackOwed = true;
            pollOwed = true;
            if (fetch.wantsLater()) {
                leader.send(new SnapshotWanted(log.handedOutIndex()));
            }
        }
        if (!standing.floorKnown()) {
            // Until the peers' terms are known, this leader can't be followed: an earlier boot of this node may have
            // voted to depose it, and the disk may have lost that vote.
            return;
        }
        if (history != History.SHARED) {
            settleHistory(message);
            return;
        }
        switch (message) {
            case HistoryReply _ -> {}
            case Append append -> onAppend(append);
            case Notice notice -> onNotice(notice);
            case SiteNotice(List<Long> indexes) -> {
                for (int place = 0; place < indexes.size(); place++) {
                    noteCopy(Quorum.siteOf(leader.peer()) + place * Quorum.SITES, indexes.get(place));
                }
            }
            case Heartbeat heartbeat -> onHeartbeat(heartbeat);
            case SnapshotOffer offer -> {
                if (!standing.isPaused() && (matchIndex < offer.baseIndex() || fetch.wantsLater())) {
                    takeOffer(offer);
                }
            }
        }
    }

    void onPoll(Link replica, long stamp) {
        if (stage().verified()) {
            leader.send(new PollEcho(replica.peerBoot(), stamp));
        }
    }

    void noteCopy(int member, long durableIndex) {
        copies[member] = Math.max(copies[member], durableIndex);
    }

    void advance() {
        matchIndex = Math.max(matchIndex, log.commitIndex());
        standing.setOutOfReach(matchIndex < leaderBaseIndex);
        if (!fetch.installing()) {
            takeEntries();
            copyFromWitnesses();
            verifyIfPastBarrier();
            commit();
        }
        boolean asking = standing.verified() && voter.reads().takeAsk();
        if (ackOwed || asking || durableIndex() > ackedDurableIndex || (ackedGapEnd == 0 && gapEnd() > 0)) {
            sendAck(asking);
        }
    }

    long deadline() {
        return standing.verified() ? voter.reads().askDeadline() : Long.MAX_VALUE;
    }

    private void settleHistory(FromLeader message) {
        if (history == History.GIVEN_UP) {
            return;
        }
        if (message instanceof Heartbeat) {
            leader.send(new HistoryQuery(log.endAt(log.commitIndex())));
        } else if (message instanceof HistoryReply(boolean shared)) {
            history = shared ? History.SHARED : History.GIVEN_UP;
            ackOwed = true;
            if (!shared) {
                voter.giveUpHistory();
            }
        }
    }

    private void takeOffer(SnapshotOffer offer) {
        if (Quorum.isWitness(voter.self())) {
            leaderBaseIndex = offer.baseIndex();
            Snapshot start = snapshots.ofReplicas().reachedAtTwoSites();
            if (start.index() >= offer.baseIndex()) {
                fetch.onOffer(leader, start);
            } else {
                copyOwed = true;
                // The next checkpoint may never be committed without this witness.
                voter.links().stream()
                        .filter(link -> !Quorum.isWitness(link.peer()))
                        .forEach(link -> link.send(new SnapshotWanted(offer.baseIndex() - 1)));
            }
        } else if (Quorum.isWitness(leader.peer())) {
            voter.links().stream()
                    .filter(link -> !Quorum.isWitness(link.peer()) && link.audible())
                    .filter(link -> snapshots.ofReplicas().of(link.peer()).index() >= offer.baseIndex())
                    .findFirst()
                    .ifPresent(
                            link -> fetch.onOffer(link, snapshots.ofReplicas().of(link.peer())));
        } else {
            fetch.onOffer(leader, offer.snapshot());
        }
    }

    /** While fewer than two sites have whole snapshots, a witness may skip no entry that the other witnesses still keep. */
    private void copyFromWitnesses() {
        if (copyOwed
                && matchIndex < leaderBaseIndex
                && hasRoom()
                && !fetch.entries().isBusy()
                && log.bytesBetween(durableIndex(), matchIndex)
                        < voter.settings().windowBytes()) {
            copyOwed = false;
            long term = standing.term();
            fetch.entries().begin(matchIndex, result -> {
                if (result.entries() != null) {
                    early.add(result.entries());
                    copyOwed = true;
                } else if (result.earliestStart() != null && standing.term() == term) {
                    fetch.onOffer(leader, result.earliestStart());
                }
            });
        }
    }

    private void onAppend(Append append) {
        leaderCommitIndex = Math.max(leaderCommitIndex, append.commitIndex());
        ackOwed |= append.entries().isEmpty();
        pass = Math.max(pass, append.pass());
        early.add(append);
    }

    private void onNotice(Notice notice) {
        leaderCommitIndex = Math.max(leaderCommitIndex, notice.commitIndex());
        leaderDurableIndex = Math.max(leaderDurableIndex, notice.durableIndex());
    }

    private void onHeartbeat(Heartbeat heartbeat) {
        onNotice(heartbeat.notice());
        barrierIndex = heartbeat.barrierIndex();
        if (voter.isWitness() && standing.isPaused()) {
            // A later start for its log is what gives a full witness room.
            fetch.onOffer(leader, snapshots.ofReplicas().reachedAtTwoSites());
        }
        if (heartbeat.echoedStamp() > 0) {
            provenInTerm = true;
            voter.reads().onProof(heartbeat.echoedStamp(), heartbeat.readIndex());
        }
    }

    private void takeEntries() {
        Append next;
        while (hasRoom() && (next = early.takeNext(matchIndex)) != null) {
            LogEnd previous = next.previous();
            Invariant.check(
                    previous.index() < log.baseIndex() || log.holds(previous.index(), previous.term()),
                    "the leader's log differs from entries committed here");
            next.entries().forEach(this::take);
        }
    }

    /** A state machine that falls behind takes no snapshots, and must not fill the memory meanwhile. */
    private boolean hasRoom() {
        Settings settings = voter.settings();
        long mostUnappliedBytes = standing.isShortOfMemory()
                ? Math.min(settings.windowBytes(), settings.maxRetainedBytes())
                : settings.maxRetainedBytes();
        return !standing.isPaused()
                && log.bytesBetween(log.handedOutIndex(), log.commitIndex()) < mostUnappliedBytes
                && !snapshots.isLogFull();
    }

    private void take(Entry entry) {
        if (entry.index() > matchIndex) {
            if (!log.holds(entry.index(), entry.term())) {
                voter.disk().append(entry);
            }
            matchIndex = entry.index();
            fetch.onEntryTaken();
        }
    }

    private void verifyIfPastBarrier() {
        if (!standing.verified() && durableIndex() >= barrierIndex && standing.termIsDurable()) {
            voter.becomeVerified("the disk holds everything that the leader had when it met this boot");
            ackOwed = true;
        }
    }

    private void commit() {
        log.commitThrough(Math.min(leaderCommitIndex, matchIndex));
        if (voter.isWitness()) {
            return;
        }
        copies[voter.self()] = durableIndex();
        long copiedIndex = voter.quorum().hasWitnesses()
                ? voter.quorum().copiedIndex(member -> Math.min(copies[member], matchIndex), log.modeAt(matchIndex))
                : Math.min(leaderDurableIndex, durableIndex());
        if (standing.verified() && log.holds(copiedIndex, standing.term())) {
            log.commitThrough(copiedIndex);
        }
    }

    private long durableIndex() {
        return Math.min(matchIndex, voter.disk().durableIndex());
    }

    private long gapEnd() {
        return early.gapEnd() > matchIndex ? early.gapEnd() : 0;
    }

    private void sendAck(boolean asking) {
        ackOwed = false;
        int replica = Quorum.siteOf(voter.self());
        if (replica != voter.self()
                && replica != Quorum.siteOf(leader.peer())
                && stage().verified()
                && durableIndex() > ackedDurableIndex) {
            voter.link(replica).send(new SiteAck(durableIndex()));
        }
        ackedDurableIndex = durableIndex();
        ackedGapEnd = gapEnd();
        long stamp = voter.clock().stamp();
        if ((pollOwed || asking) && voter.quorum().hasWitnesses() && !voter.isWitness()) {
            pollOwed = false;
            voter.quorum()
                    .witnessesOf(replica)
                    .forEach(witness -> voter.link(witness).send(new SitePoll(stamp)));
        }
        leader.sendRoutine(new Ack(
                stamp,
                leaderStamp,
                matchIndex,
                ackedDurableIndex,
                ackedGapEnd,
                pass,
                stage(),
                asking || !provenInTerm));
    }

    private Stage stage() {
        if (!standing.floorKnown() || history != History.SHARED) {
            return Stage.PROBING;
        } else if (!standing.verified()) {
            return Stage.UNVERIFIED;
        }
        boolean keepingUp = log.bytesBetween(log.handedOutIndex(), log.commitIndex())
                < voter.settings().windowBytes();
        boolean fit = keepingUp
                && standing.readyToLead()
                && standing.willingToLead()
                && !voter.disk().stalled()
                && !fetch.installing()
                && (!voter.quorum().hasWitnesses() || voter.quorum().isMajority(voter::countsOn));
        return fit ? Stage.FIT_TO_LEAD : Stage.VERIFIED;
    }
}
