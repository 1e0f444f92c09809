package org.shortfall.consensus;

import static org.shortfall.consensus.Sequencer.NOBODY;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.shortfall.consensus.Message.Ack;
import org.shortfall.consensus.Message.FromLeader;
import org.shortfall.consensus.Message.PreVote;
import org.shortfall.consensus.Message.Vote;

/** Moves a voter between leading, following and looking for a leader, and gives each role its messages. */
final class Roles {
    /** A vote for a later term, which this node holds while its leader may yet come back. */
    private record Pledge(int from, long term, Vote vote) {}

    private final Voter voter;
    private final Standing standing;
    private final SnapshotServer snapshots;
    private final SnapshotFetch fetch;
    private final SiteVoting sites;
    private final Election election;
    private @Nullable Leadership leadership;

    /** This is kept while the leader is suspected, so that following can resume if that was a false alarm. */
    private @Nullable Following following;

    private final Map<Integer, Pledge> pledges = new TreeMap<>();
    private int leader = NOBODY;

    /** A term whose leader is known to have left office. Its delayed messages must not bring it back. */
    private long vacatedTerm;

    Roles(Voter voter, SnapshotServer snapshots, SnapshotFetch fetch) {
        this.voter = voter;
        this.standing = voter.standing();
        this.snapshots = snapshots;
        this.fetch = fetch;
        this.sites = new SiteVoting(voter);
        this.election = new Election(voter, sites, this::enterTerm);
    }

    int leader() {
        return leader;
    }

    @Nullable
    Leadership leadership() {
        return leadership;
    }

    long leaderCommitIndex() {
        return following == null ? 0 : following.leaderCommitIndex();
    }

    List<Progress> followers() {
        return leadership == null ? List.of() : leadership.followers();
    }

    void enterTerm(long term) {
        long era = Eras.of(standing.term());
        standing.enterTerm(Math.max(term, election.pledgedTerm()));
        if (Eras.of(standing.term()) != era) {
            // What the replicas have reported may be of a history that the recovery gives up.
            voter.links().forEach(link -> snapshots.onReport(link.peer(), Snapshot.NONE));
        }
        pledges.clear();
        leaveRole();
        election.onNewTerm();
    }

    /** @param unixSeconds the time, or 0 if it is not known */
    void beginEra(long unixSeconds) {
        enterTerm(Eras.firstTermAfter(standing.term(), unixSeconds, voter.random()));
        standing.noteNewEra(true);
        voter.fencing().onEraBegun(Eras.of(standing.term()), voter.random());
        voter.links().forEach(Link::announce);
    }

    boolean awaitsFounding() {
        return election.awaitsFounding();
    }

    int claimant() {
        return election.claimant();
    }

    /** Nothing that the peer's earlier boot said may count from now on: its disk may no longer back it. */
    void onPeerRestarted(int peer) {
        pledges.remove(peer);
        election.onPeerRestarted(peer);
        sites.onPeerRestarted(peer);
        voter.partnership().onPeerRestarted(peer);
        voter.detector().forget(peer);
        if (leadership != null) {
            leadership.onPeerRestarted(peer);
        }
        if (follows(peer)) {
            vacateTerm();
        }
    }

    /**
     * An operator has attested that the partner has stopped. The term is ended too, so that if the operator was wrong,
     * this node's later entries outrank the partner's.
     */
    void onPartnerStopped() {
        voter.partnership().onPartnerStopped();
        vacateTerm();
    }

    void onStoodStill() {
        pledges.clear();
        election.forgetPeers();
    }

    /** A leader that may have been restored must append nothing more in its term, since it may have forgotten entries at those indexes. */
    void leaveOffice() {
        if (leadership != null) {
            vacateTerm();
        }
    }

    void onPairedSiteStopped() {
        sites.overridePair();
        vacateTerm();
    }

    SiteVoting sites() {
        return sites;
    }

    boolean hasPledged() {
        return election.pledgedTerm() != 0;
    }

    void onSitePoll(int from, long stamp) {
        if (following != null && !hasPledged()) {
            following.onPoll(voter.link(from), stamp);
        }
    }

    void onPollEcho(int from, SiteMessage.PollEcho echo) {
        if (leadership != null) {
            leadership.onPollEcho(from, echo);
        }
    }

    void onSiteAck(int from, long durableIndex) {
        if (following != null) {
            following.noteCopy(from, durableIndex);
        }
    }

    void onPreVote(int from, PreVote preVote) {
        election.onPreVote(from, preVote);
        if (follows(from) && preVote.forTerm() > standing.term()) {
            vacateTerm();
        }
    }

    /**
     * Whether a vote from this peer for a later term is a pledge, which this node may use or release. A vote from the
     * leader is not: it hands over leadership.
     */
    boolean takesPledgeFrom(int peer) {
        return following != null && !follows(peer);
    }

    void onPledge(int from, long term, Vote vote) {
        if (isLeaderTrusted() || term < standing.firstFreeTerm()) {
            decline(term);
        } else {
            pledges.put(from, new Pledge(from, term, vote));
        }
    }

    void onVote(int from, Vote vote) {
        election.onVote(from, vote);
        if (leadership != null && voter.quorum().hasWitnesses()) {
            leadership.onVote(from, vote);
        }
    }

    void onAck(int from, Ack ack) {
        if (leadership != null) {
            leadership.onAck(from, ack);
        }
    }

    void onLeaderMessage(int from, FromLeader message) {
        if (vacatedTerm == standing.term() || !voter.partnership().worksWith(from)) {
            return;
        }
        if (following == null) {
            following = new Following(voter, voter.link(from), fetch, snapshots);
            standing.spendTerm();
        } else if (voter.detector().doubts()) {
            // The leader is back, but this node has already sent a pre-vote. A peer that answered it with a pledge does
            // nothing more for the leader until it is released, so release it now.
            decline(latestPledgedTerm().orElse(standing.firstFreeTerm()));
        }
        Invariant.check(leadership == null && following.leader() == from, "a term has two leaders");
        leader = from;
        election.onLeaderFound();
        voter.detector().heardLeader(from, voter.disk().heartbeatNs());
        following.onMessage(message);
    }

    /**
     * Checks for silence. This is done on a tick and not after each message, so that every message already queued is
     * counted before the leader is suspected.
     */
    void checkTimers() {
        if (leadership != null && leadership.isolated()) {
            voter.host().onEvent("stepping down: no follower answers");
            vacateTerm();
        } else if (leadership != null && leadership.cannotDeliver()) {
            voter.host().onEvent("stepping down: its entries reach neither follower");
            standing.noteUndelivered();
            vacateTerm();
        } else if (following != null && leader != NOBODY && voter.detector().findsLeaderLost()) {
            leader = NOBODY;
        }
    }

    void advance() {
        if (following != null && !voter.partnership().worksWith(following.leader())) {
            // Only a boot that has just been vouched for gets here, and it has taken nothing from that leader yet.
            leaveRole();
        }
        if (!pledges.isEmpty() && leader == NOBODY) {
            redeemPledges();
        }
        if (following != null && election.pledgedTerm() == 0) {
            following.advance();
        }
        if (leadership != null) {
            leadership.advance();
            handOverIfReady(leadership.handOver());
        }
        boolean canLead =
                !fetch.installing() && !voter.partnership().hasMadeFinalPromise() && !standing.awaitsFirstState();
        if (isElecting() && election.advance(canLead, following != null)) {
            if (standing.mayLeadInEra(voter.log().end())) {
                takeOffice();
            } else {
                beginEra(0);
            }
        }
        if (!voter.quorum().hasWitnesses()) {
            voter.partnership().advance(isElecting() ? NOBODY : leader);
        }
    }

    long deadline() {
        if (leadership != null) {
            return leadership.deadline();
        }
        if (following == null || leader == NOBODY) {
            return election.deadline();
        }
        return Math.min(
                isElecting() ? election.deadline() : following.deadline(),
                voter.detector().deadline());
    }

    boolean isLeaderTrusted() {
        return leadership != null || (leader != NOBODY && !voter.detector().doubts());
    }

    private boolean isElecting() {
        return !isLeaderTrusted() || election.pledgedTerm() != 0;
    }

    private void decline(long term) {
        pledges.clear();
        election.decline(term);
    }

    private OptionalLong latestPledgedTerm() {
        return pledges.values().stream().mapToLong(Pledge::term).max();
    }

    private void redeemPledges() {
        List<Pledge> held = List.copyOf(pledges.values());
        enterTerm(latestPledgedTerm().orElseThrow());
        held.stream()
                .filter(pledge -> pledge.term() == standing.term())
                .forEach(pledge -> election.onVote(pledge.from(), pledge.vote()));
    }

    private void takeOffice() {
        fetch.abandon();
        voter.becomeVerified("its peers elected this node");
        voter.host().onEvent("leading in term " + standing.term());
        leader = voter.self();
        leadership =
                new Leadership(voter, snapshots, election.votes(), sites.claim().isOverridden());
        election.onLeaderFound();
        leadership.advance();
    }

    private void handOverIfReady(HandOver handOver) {
        int successor = handOver.advance();
        if (successor == NOBODY) {
            return;
        }
        if (handOver.diskIsSlow()) {
            // A vote would have to wait for that disk. The followers elect one of themselves instead.
            voter.host().onEvent("stepping down: the disk is slower than both followers");
            vacateTerm();
        } else {
            voter.host().onEvent("handing over to " + voter.host().nameOf(successor));
            if (voter.quorum().hasWitnesses()) {
                // One vote elects nobody among nine. The successor has the whole log, so it outranks this voter.
                vacateTerm();
            } else {
                election.handOverTo(successor);
            }
        }
    }

    private boolean follows(int peer) {
        return following != null && following.leader() == peer;
    }

    private void vacateTerm() {
        vacatedTerm = standing.term();
        leaveRole();
    }

    private void leaveRole() {
        leadership = null;
        following = null;
        leader = NOBODY;
        voter.detector().stopWatching();
        voter.reads().dropProofs();
    }
}
