package org.shortfall.consensus;

import static org.shortfall.consensus.AwakeClock.MS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.shortfall.consensus.Message.Ack;
import org.shortfall.consensus.Message.Heartbeat;
import org.shortfall.consensus.Message.HistoryReply;
import org.shortfall.consensus.Message.Notice;
import org.shortfall.consensus.Message.SnapshotOffer;
import org.shortfall.consensus.Message.Vote;
import org.shortfall.consensus.SiteMessage.PollEcho;
import org.shortfall.consensus.SiteMessage.SiteNotice;

/** One term in office: appends entries, counts copies, and sends heartbeats. */
final class Leadership {
    private static final long ISOLATED_AFTER_NS = 300 * MS;

    /** A link that is only narrow delivers a batch sooner than this. */
    private static final long UNDELIVERED_AFTER_NS = 5000 * MS;

    /**
     * A notice is held back for up to this long after an entry, so that in busy times it shares a packet with the next
     * entry.
     */
    private static final long NOTICE_WAIT_NS = MS;

    /** Among nine, a follower's read needs a fifth voter beside the leader and its own site's three, so the leader asks its witnesses. However many reads there are, it asks this seldom. */
    private static final long PROOF_INTERVAL_NS = MS;

    /** From this stamp until the next one that is recorded, no entry after {@code readIndex} was committed anywhere. */
    private record Stamped(long stamp, long readIndex) {}

    private final Voter voter;
    private final EntryLog log;
    private final DiskLog disk;
    private final AwakeClock clock;
    private final SnapshotServer snapshots;
    private final long firstIndex;
    private final LogEnd endBeforeTerm;
    private final List<Progress> followers = new ArrayList<>();
    private final HandOver handOver;
    private final SiteRelay relay;
    private final SitePair sitePair;
    private final long[] answeredAt;
    private final Map<Integer, PollEcho> pollEchoes = new HashMap<>();
    private final ArrayDeque<Stamped> stamps = new ArrayDeque<>();
    private long heartbeatAt = AwakeClock.NEVER;
    private boolean isProofWanted;
    private long askedWitnessesAt = AwakeClock.NEVER;
    private List<Long> announcedCopies = List.of();
    private long highestAnnouncedCopy;
    private long announcedIndex;
    private long noticeHeldUntil;
    private long echoedReadIndex;

    Leadership(Voter voter, SnapshotServer snapshots, Map<Integer, Vote> votes, boolean endsSitePair) {
        this.voter = voter;
        this.log = voter.log();
        this.disk = voter.disk();
        this.clock = voter.clock();
        this.snapshots = snapshots;
        this.handOver = new HandOver(voter, followers);
        this.relay = new SiteRelay(voter);
        this.sitePair = new SitePair(voter);
        this.answeredAt = new long[voter.quorum().voters()];
        Arrays.fill(answeredAt, clock.now());
        this.endBeforeTerm = log.end();
        this.firstIndex = log.lastIndex() + 1;
        this.echoedReadIndex = firstIndex;
        append(new byte[0], endsSitePair ? sitePair.next(SiteMode.Stage.OPEN, 0) : null);
        for (Link link : voter.links()) {
            followers.add(new Progress(voter, link, relay));
        }
        votes.forEach(this::onVote);
    }

    /** A vote shows where to start its voter's stream. Among nine, several arrive just after the election. */
    void onVote(int from, Vote vote) {
        if (!follower(from).knowsItsFloor()
                && Eras.areOneHistory(vote.logEnd(), voter.standing().term())
                && vote.logEnd().compareTo(endBeforeTerm) <= 0) {
            follower(from).startAfter(vote.commitIndex());
        }
    }

    boolean hasRoom() {
        Settings settings = voter.settings();
        long settledIndex = Math.min(log.commitIndex(), disk.durableIndex());
        return !handOver.draining()
                && !Quorum.isWitness(voter.self())
                && log.bytesAfter(settledIndex) < settings.maxUncommittedBytes()
                && log.bytesAfter(snapshots.latest().index()) < settings.maxLogBytes();
    }

    /** Writes and sends at once: the leader's own disk is only one of the three that may supply the two copies. */
    void append(byte[] payload) {
        append(payload, null);
    }

    private void append(byte[] payload, @Nullable SiteMode newMode) {
        announceProgress();
        noticeHeldUntil = clock.now() + (disk.quietNs() < 2 * NOTICE_WAIT_NS ? NOTICE_WAIT_NS : 0);
        disk.append(new Entry(log.lastIndex() + 1, voter.standing().term(), payload, newMode));
        followers.forEach(Progress::sendNew);
        relay.flush();
    }

    void sendAgain(int peer) {
        follower(peer).sendAgain();
        relay.flush();
    }

    void onAck(int from, Ack ack) {
        Progress follower = follower(from);
        if (!follower.onAck(ack)) {
            return;
        }
        // An ack from any follower, even an unverified one, keeps the leader in office. Otherwise the leader would step
        // down while its only follower was still catching up from it.
        answeredAt[from] = clock.now();
        countCopies();
        if (ack.stage().verified() && voter.quorum().hasWitnesses()) {
            follower.proofs().onAck(ack.stamp(), ack.wantsReply(), clock.nextStamp());
            isProofWanted |= ack.wantsReply();
            proveOffice();
        } else if (ack.stage().verified()) {
            voter.reads().onProof(ack.echoedStamp(), readIndexAt(ack.echoedStamp()));
            if (ack.wantsReply()) {
                sendHeartbeat(follower);
            }
        }
    }

    void onPollEcho(int from, PollEcho echo) {
        pollEchoes.put(from, echo);
        proveOffice();
    }

    void onHistoryQuery(int from, LogEnd committed) {
        voter.link(from)
                .send(new HistoryReply(committed.term() == 0 || log.holds(committed.index(), committed.term())));
    }

    void onPeerRestarted(int peer) {
        followers.replaceAll(old -> old.link().peer() == peer ? new Progress(voter, old.link(), relay) : old);
    }

    void advance() {
        countCopies();
        SiteMode newMode = voter.quorum().hasWitnesses()
                        && !handOver.draining()
                        && !voter.standing().isWithdrawn()
                ? sitePair.nextMode(firstIndex)
                : null;
        if (newMode != null) {
            append(new byte[0], newMode);
        }
        followers.forEach(Progress::sendNew);
        relay.flush();
        followers.forEach(Progress::repairIfDue);
        if (clock.since(heartbeatAt) >= disk.heartbeatNs()) {
            heartbeatAt = clock.now();
            isProofWanted = false;
            voter.reads().takeAsk();
            followers.forEach(this::sendHeartbeat);
            followers.forEach(this::offerSnapshotIfNeeded);
        } else if (voter.reads().takeAsk()) {
            followers.forEach(this::sendHeartbeat);
        } else if (clock.now() >= proofDeadline()) {
            isProofWanted = false;
            askedWitnessesAt = clock.now();
            voter.quorum().witnessesOf(voter.self()).forEach(witness -> sendHeartbeat(follower(witness)));
        }
        if (clock.now() >= noticeHeldUntil) {
            announceProgress();
        }
    }

    long deadline() {
        long deadline = Math.min(
                heartbeatAt + disk.heartbeatNs(),
                Math.min(proofDeadline(), voter.reads().askDeadline()));
        return announcedIndex < knownIndex() ? Math.min(deadline, noticeHeldUntil) : deadline;
    }

    boolean isolated() {
        return clock.since(voter.quorum()
                        .reachedByMajority(member -> member == voter.self() ? clock.now() : answeredAt[member]))
                >= Math.max(ISOLATED_AFTER_NS, 2 * voter.detector().timeoutNs()) + clock.slackNs();
    }

    /** Whether both followers hear its heartbeats and neither gets its entries, as when its large packets are dropped. */
    boolean cannotDeliver() {
        return voter.partnership().partner() == Sequencer.NOBODY
                && voter.quorum()
                        .isMajority(member ->
                                member != voter.self() && follower(member).starvedNs() >= UNDELIVERED_AFTER_NS);
    }

    /** The last entry that enough members have received to commit it, whether or not their disks have it yet. */
    long receivedIndex() {
        return Math.max(log.commitIndex(), voter.quorum().reachedByMajority(this::receivedIndexOf));
    }

    private long receivedIndexOf(int member) {
        if (member == voter.self()) {
            return log.lastIndex();
        }
        Progress follower = follower(member);
        return follower.stage().verified() && voter.partnership().worksWith(member) ? follower.matchIndex() : 0;
    }

    HandOver handOver() {
        return handOver;
    }

    List<Progress> followers() {
        return followers;
    }

    Progress follower(int peer) {
        return followers.get(peer < voter.self() ? peer : peer - 1);
    }

    private long proofDeadline() {
        return isProofWanted ? askedWitnessesAt + PROOF_INTERVAL_NS : Long.MAX_VALUE;
    }

    private void proveOffice() {
        long stamp = voter.quorum()
                .reachedByMajority(member -> member == voter.self()
                        ? Long.MAX_VALUE
                        : follower(member).echoedStamp());
        voter.reads().onProof(stamp, readIndexAt(stamp));
        for (Progress follower : followers) {
            if (follower.proofs()
                    .prove(waiting ->
                            voter.quorum().isMajority(member -> followedAfter(member, follower.link(), waiting)))) {
                sendHeartbeat(follower);
            }
        }
    }

    private boolean followedAfter(int member, Link asker, LeaderProofs.Waiting stamps) {
        PollEcho echo = pollEchoes.get(member);
        return member == voter.self()
                || member == asker.peer()
                || follower(member).echoedStamp() >= stamps.leaderStamp()
                || (echo != null && echo.replicaBoot() == asker.peerBoot() && echo.stamp() >= stamps.followerStamp());
    }

    private long countedIndex(int member) {
        return member == voter.self() ? disk.durableIndex() : follower(member).countedIndex();
    }

    /** By voter. It is empty in a shard of three, and until the term's first entry has been appended. */
    private List<Long> copiesAtOwnSite() {
        if (!voter.quorum().hasWitnesses() || followers.isEmpty()) {
            return List.of();
        }
        int first = Quorum.siteOf(voter.self());
        return List.of(countedIndex(first), countedIndex(first + Quorum.SITES), countedIndex(first + 2 * Quorum.SITES));
    }

    private void countCopies() {
        long copiedIndex = voter.quorum().copiedIndex(this::countedIndex, log.mode());
        int partner = voter.partnership().partner();
        if (partner != Sequencer.NOBODY) {
            copiedIndex = Math.min(copiedIndex, follower(partner).countedIndex());
        }
        if (copiedIndex >= firstIndex) {
            log.commitThrough(copiedIndex);
        }
    }

    /** A follower that has fsynced an entry, and hears that the leader has too, needs nothing more to commit it. */
    private void announceProgress() {
        List<Long> copies = copiesAtOwnSite();
        if (!copies.equals(announcedCopies)) {
            announcedCopies = copies;
            highestAnnouncedCopy = Math.max(highestAnnouncedCopy, Collections.max(copies));
            for (int replica = 0; replica < Quorum.SITES; replica++) {
                if (replica != Quorum.siteOf(voter.self())
                        && follower(replica).knowsItsFloor()
                        && voter.link(replica).audible()) {
                    voter.link(replica).send(new SiteNotice(copies));
                }
            }
        }
        if (announcedIndex < knownIndex()) {
            announcedIndex = knownIndex();
            for (Progress follower : followers) {
                // Nobody waits for a witness to learn of a commit, which it does from the next entry or heartbeat.
                if (follower.link().audible()
                        && !Quorum.isWitness(follower.link().peer())) {
                    follower.link().send(noticeFor(follower));
                }
            }
        }
    }

    private long knownIndex() {
        return Math.max(log.commitIndex(), disk.durableIndex());
    }

    /** Followers can commit what is durable here before this node knows, so a read must wait for that too. */
    private long readIndex() {
        long index = Math.max(firstIndex, knownIndex());
        return Math.max(index, highestAnnouncedCopy);
    }

    /**
     * Returns the read index as it was when the echoed stamp was sent. The present one would be safe too, but waiting
     * for it to commit would cost the read a second round trip.
     */
    private long readIndexAt(long echoedStamp) {
        while (!stamps.isEmpty() && stamps.getFirst().stamp() <= echoedStamp) {
            echoedReadIndex = stamps.removeFirst().readIndex();
        }
        return echoedReadIndex;
    }

    /**
     * A follower that is left out of a pair must not count its own copy and the leader's as a majority. Nor is a boot told
     * before it knows its floor, as the leader might yet be replaced by a boot that it has not met.
     */
    private Notice noticeFor(Progress follower) {
        boolean mayInfer = follower.knowsItsFloor()
                && voter.quorum().isMajority(2)
                && voter.partnership().worksWith(follower.link().peer());
        return new Notice(log.commitIndex(), mayInfer ? disk.durableIndex() : 0);
    }

    private void sendHeartbeat(Progress follower) {
        long stamp = clock.stamp();
        if (readIndex() > (stamps.isEmpty() ? echoedReadIndex : stamps.getLast().readIndex())) {
            stamps.add(new Stamped(stamp, readIndex()));
        }
        follower.link()
                .sendRoutine(new Heartbeat(
                        noticeFor(follower), follower.barrierIndex(), stamp, follower.trustedStamp(), readIndex()));
    }

    private void offerSnapshotIfNeeded(Progress follower) {
        if (follower.needsSnapshot() && follower.link().audible()) {
            offerSnapshot(follower.link().peer(), log.baseIndex());
        }
    }

    /** Offers a snapshot from this index on, if there is one. */
    void offerSnapshot(int peer, long leastIndex) {
        if (snapshots.latest().index() >= leastIndex) {
            voter.link(peer).send(new SnapshotOffer(snapshots.offerTo(peer, leastIndex), log.baseIndex()));
        }
    }
}
