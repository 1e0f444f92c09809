package org.shortfall.consensus;

import static org.shortfall.consensus.Sequencer.NOBODY;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.shortfall.consensus.Message.Ack;
import org.shortfall.consensus.Message.Canvass;
import org.shortfall.consensus.Message.FromLeader;
import org.shortfall.consensus.Message.Vote;

/** Moves a voter between leading, following and looking for a leader, and gives each role its messages. */
final class Roles {
    private final Voter voter;
    private final Standing standing;
    private final SnapshotServer snapshots;
    private final SnapshotFetch fetch;
    private final Election election;
    private @Nullable Leadership leadership;

    /** Outlasts a suspicion, in case it was a false alarm. */
    private @Nullable Following following;

    private int leader = NOBODY;

    /** A term whose leader is known to have left office. Its delayed messages must not bring it back. */
    private long vacatedTerm;

    Roles(Voter voter, SnapshotServer snapshots, SnapshotFetch fetch) {
        this.voter = voter;
        this.standing = voter.standing();
        this.snapshots = snapshots;
        this.fetch = fetch;
        this.election = new Election(voter, this::enterTerm);
    }

    int leader() {
        return leader;
    }

    @Nullable
    Leadership leadership() {
        return leadership;
    }

    List<Progress> followers() {
        return leadership == null ? List.of() : leadership.followers();
    }

    void enterTerm(long term) {
        standing.enterTerm(term);
        leaveRole();
        election.onNewTerm();
    }

    /** Nothing that the peer's earlier boot said may count from now on: its disk may no longer back it. */
    void onPeerRestarted(int peer) {
        election.onPeerRestarted(peer);
        voter.detector().forget(peer);
        if (leadership != null) {
            leadership.onPeerRestarted(peer);
        }
        if (follows(peer)) {
            vacateTerm();
        }
    }

    void onCanvass(int from, Canvass canvass) {
        election.onCanvass(from, canvass);
        if (follows(from) && canvass.forTerm() > standing.term()) {
            vacateTerm();
        }
    }

    void onVote(int from, Vote vote) {
        election.onVote(from, vote);
    }

    void onAck(int from, Ack ack) {
        if (leadership != null) {
            leadership.onAck(from, ack);
        }
    }

    void onLeaderMessage(int from, FromLeader message) {
        if (vacatedTerm == standing.term()) {
            return;
        }
        if (following == null) {
            following = new Following(voter, voter.link(from), fetch, snapshots);
            standing.spendTerm();
        }
        Invariant.check(leadership == null && following.leader() == from, "a term has two leaders");
        leader = from;
        election.onLeaderFound();
        voter.detector().heardLeader(from);
        following.onMessage(message);
    }

    /** Only a tick suspects the leader, so that messages that were queued behind one another all count first. */
    void checkTimers() {
        if (leadership != null && leadership.isolated()) {
            voter.host().onEvent("stepping down: no follower answers");
            vacateTerm();
        } else if (following != null && leader != NOBODY && voter.detector().suspects()) {
            leader = NOBODY;
        }
    }

    void advance() {
        if (following != null) {
            following.advance();
        }
        if (leadership != null) {
            leadership.advance();
            handOverIfReady(leadership.handOver());
        }
        if (leader == NOBODY && election.advance(!fetch.installing())) {
            takeOffice();
        }
    }

    long deadline() {
        if (leadership != null) {
            return leadership.deadline();
        }
        if (following != null && leader != NOBODY) {
            return Math.min(following.deadline(), voter.detector().deadline());
        }
        return election.deadline();
    }

    private void takeOffice() {
        fetch.abandon();
        voter.becomeVerified("all three members elected this node");
        voter.host().onEvent("leading in term " + standing.term());
        leader = voter.self();
        leadership = new Leadership(voter, snapshots, election.votes());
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
            election.voteFor(successor, standing.term() + 1);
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
