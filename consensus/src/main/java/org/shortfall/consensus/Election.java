package org.shortfall.consensus;

import static org.shortfall.consensus.AwakeClock.HEARTBEAT_NS;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.consensus.Message.Claim;
import org.shortfall.consensus.Message.PreVote;
import org.shortfall.consensus.Message.Vote;
import org.shortfall.consensus.Message.VoteScope;

/**
 * Finds a leader in one round trip. A voter without a leader sends pre-votes, which disturbs nobody. A voter that has
 * lost the leader too, and sees a better candidate than itself, enters a new term and gives it a binding vote. So a
 * term begins only when two voters have lost the leader, or when the leader hands over.
 *
 * <p>While the leader may yet come back, the vote is a pledge: the voter stays in its term, but does nothing more for
 * the leader. The candidate either uses the pledge, or releases it by saying that it will never stand in that term.
 */
final class Election {
    private static final int MAX_DOUBLINGS = 4;

    /** Among nine, a voter that chose from the first five pre-votes could split the vote. It waits this long for the rest. */
    private static final long STRAGGLERS_NS = 3 * HEARTBEAT_NS;

    /** A running peer greets more often than this. */
    private static final long GREETED_WITHIN_NS = 55 * AwakeClock.MS;

    private record Heard(PreVote preVote, long at) {}

    private final Voter voter;
    private final SiteVoting sites;
    private final Standing standing;
    private final Partnership partnership;
    private final AwakeClock clock;
    private final LongConsumer enterTerm;
    private final Map<Integer, Heard> preVotes = new TreeMap<>();
    private final Map<Integer, Vote> votes = new TreeMap<>();
    private @Nullable Ballot ballot;
    private boolean won;
    private int failedBallots;
    private int claimant = Sequencer.NOBODY;
    private long spokeAt = AwakeClock.NEVER;
    private long hadNoChoiceAt;

    /** This node's vote, repeated until the winner is heard from or time runs out. For a later term it is a pledge. */
    private static final class Ballot {
        final Link candidate;
        final long term;

        @Nullable
        Claim claim;

        long firstSentAt = AwakeClock.NEVER;

        Ballot(Link candidate, long term) {
            this.candidate = candidate;
            this.term = term;
        }
    }

    Election(Voter voter, SiteVoting sites, LongConsumer enterTerm) {
        this.sites = sites;
        this.voter = voter;
        this.standing = voter.standing();
        this.partnership = voter.partnership();
        this.clock = voter.clock();
        this.enterTerm = enterTerm;
    }

    /** Remembers the pre-vote even while this node has a leader, so that it can vote as soon as its own timer fires. */
    void onPreVote(int from, PreVote preVote) {
        preVotes.put(from, new Heard(preVote, clock.now()));
        if (ballot != null && ballot.candidate.peer() == from && preVote.forTerm() > ballot.term) {
            // The candidate has moved on to a later term without winning this ballot's. If it had won, its message
            // would have carried that term and this node would have entered it.
            ballot = null;
        }
    }

    void onVote(int from, Vote vote) {
        votes.put(from, vote);
    }

    /** The votes of this term, which tell the winner where each voter's log can be picked up. */
    Map<Integer, Vote> votes() {
        return votes;
    }

    /** The term of a pledge that has not been released, or 0. */
    long pledgedTerm() {
        return ballot != null && ballot.term > standing.term() ? ballot.term : 0;
    }

    /** The voter for whose disk the election waits, or {@link Sequencer#NOBODY}. See {@link Candidate#loneClaimant}. */
    int claimant() {
        return claimant;
    }

    /** Releases any pledge to this node, made or on its way, for that term or an earlier one. */
    void decline(long term) {
        standing.spendThrough(term);
        voter.links().forEach(link -> link.send(ownPreVote(false)));
    }

    void onNewTerm() {
        votes.clear();
        if (ballot != null && ballot.term < standing.term()) {
            ballot = null;
        }
        won = false;
    }

    /** A restored voter may already have won with these votes, and would then lead the same term twice. */
    void forgetPeers() {
        preVotes.clear();
        votes.clear();
        won = false;
    }

    void onPeerRestarted(int peer) {
        preVotes.remove(peer);
        votes.remove(peer);
        if (ballot != null && ballot.candidate.peer() == peer) {
            abandonBallot();
        }
    }

    void onLeaderFound() {
        if (pledgedTerm() != 0) {
            return;
        }
        ballot = null;
        hadNoChoiceAt = clock.now();
        failedBallots = 0;
        spokeAt = AwakeClock.NEVER;
    }

    /** Does what is due while there is no trusted leader, or a pledge stands. Returns whether this node may now lead. */
    boolean advance(boolean canLead, boolean leaderMayReturn) {
        if (!won && hasWinningVotes()) {
            won = true;
            standing.spendTerm();
        }
        if (won) {
            boolean ready = canLead && standing.termIsDurable();
            won = !ready;
            return ready;
        }
        if (standing.isUntraced() && peersCanDoWithoutDisk()) {
            voter.giveUpHistory();
        }
        // A replica that is not heard may yet bring the snapshot that makes these entries usable.
        if (isStrandedWitness() && replicasLogEnds().count() == Quorum.SITES) {
            voter.giveUpHistory();
        }
        if (ballot != null) {
            repeat(ballot);
        }
        if (ballot == null) {
            sendPreVoteIfDue();
            voteIfOutranked(leaderMayReturn);
        }
        return false;
    }

    long deadline() {
        boolean waitingForDisk = won || (ballot != null && !standing.termIsDurable());
        return waitingForDisk ? Long.MAX_VALUE : spokeAt + HEARTBEAT_NS;
    }

    void handOverTo(int successor) {
        Heard heard = preVotes.get(successor);
        voteFor(
                successor,
                Math.max(
                        standing.firstFreeTerm(),
                        heard == null ? 0 : heard.preVote().forTerm()),
                false);
    }

    private void voteFor(int candidate, long term, boolean asPledge) {
        Invariant.check(term >= standing.firstFreeTerm(), "a node would vote twice in a term");
        Invariant.check(partnership.worksWith(candidate), "a node would vote without its partner");
        standing.oweNoFirstVote();
        if (asPledge) {
            standing.storePledge(term);
        } else if (term > standing.term()) {
            enterTerm.accept(term);
        }
        standing.spendThrough(term);
        ballot = new Ballot(voter.link(candidate), term);
        Heard heard = preVotes.get(candidate);
        ballot.claim = heard == null ? null : heard.preVote().claim();
        spokeAt = AwakeClock.NEVER;
        repeat(ballot);
    }

    /**
     * Gives up the ballot. If it was a pledge that the candidate never released, the candidate may have won with it, so
     * this node must enter the pledged term.
     */
    private void abandonBallot() {
        if (pledgedTerm() != 0) {
            enterTerm.accept(pledgedTerm());
        }
        ballot = null;
    }

    /** An entry of any leader's shows that the beginning is on record. */
    boolean awaitsFounding() {
        return standing.awaitsFounding()
                && voter.log().end().term() == 0
                && preVotes.values().stream()
                        .allMatch(heard -> heard.preVote().logEnd().term() == 0);
    }

    /** In a recovery, whether no replica's log reaches the start of this witness's. If it won, nobody could take its entries. */
    private boolean isStrandedWitness() {
        return voter.isWitness()
                && !Eras.areOneHistory(voter.log().end(), standing.term())
                && replicasLogEnds().allMatch(end -> end.index() < voter.log().baseIndex());
    }

    private Stream<LogEnd> replicasLogEnds() {
        return preVotes.entrySet().stream()
                .filter(heard -> !Quorum.isWitness(heard.getKey())
                        && clock.since(heard.getValue().at()) < voter.detector().doubtNs())
                .map(heard -> heard.getValue().preVote().logEnd());
    }

    private boolean peersCanDoWithoutDisk() {
        return partnership.partner() != Sequencer.NOBODY
                || voter.links().stream().allMatch(link -> link.everHeard() && link.peerTrust() != Trust.DAMAGED);
    }

    private boolean hasWinningVotes() {
        if (votes.isEmpty() || !standing.floorKnown() || standing.firstFreeTerm() > standing.term()) {
            return false;
        }
        if (voter.quorum().hasWitnesses()) {
            return sites.wins(votes);
        }
        LogEnd own = voter.log().end();
        Map<Integer, Trust> supporters = new TreeMap<>(Map.of(voter.self(), standing.trust()));
        boolean partnerSupports = partnership.partner() == Sequencer.NOBODY;
        boolean vouched = false;
        for (Map.Entry<Integer, Vote> cast : votes.entrySet()) {
            int from = cast.getKey();
            Vote vote = cast.getValue();
            // A node that vouches for a voter has every committed entry. Any further entries of that voter's were never
            // committed, so its longer log does not void its vote.
            boolean excused = vouchesFor(from, vote.trust())
                    && !standing.mayBeRestored()
                    && vote.logEnd().term() <= own.term();
            if (excused || vote.logEnd().compareTo(own) <= 0) {
                supporters.put(from, vote.trust());
                partnerSupports |= from == partnership.partner();
                vouched |= isVouchedPair(from, vote.trust());
            }
        }
        return partnerSupports && (vouched || voter.quorum().mayElect(supporters));
    }

    private boolean vouchesFor(int peer, Trust peerTrust) {
        return peerTrust != Trust.VERIFIED && partnership.vouchesFor(peer);
    }

    /** The pair rule: a verified voter and an unverified one elect by themselves if the first vouches for the second. */
    private boolean isVouchedPair(int peer, Trust peerTrust) {
        return vouchesFor(peer, peerTrust) || partnership.isVouchedForBy(peer);
    }

    private void repeat(Ballot cast) {
        if (!standing.termIsDurable()) {
            return;
        }
        if (cast.firstSentAt == AwakeClock.NEVER) {
            cast.firstSentAt = clock.now();
        }
        if (clock.since(cast.firstSentAt) >= (3 * voter.detector().doubtNs()) << failedBallots) {
            failedBallots = Math.min(failedBallots + 1, MAX_DOUBLINGS);
            abandonBallot();
        } else if (takeTurnToSpeak()) {
            VoteScope scope = cast.claim == null ? null : sites.scopeFor(cast.claim);
            cast.candidate.send(
                    new Vote(sites.leastLogEnd(), voter.log().commitIndex(), standing.trust(), scope), cast.term);
            if (voter.quorum().hasWitnesses()) {
                // The voters that have yet to choose need this one in their count of who has lost the leader.
                voter.links().forEach(link -> link.send(ownPreVote(link.audible(), cast.term)));
            }
        }
    }

    private void sendPreVoteIfDue() {
        if (takeTurnToSpeak()) {
            voter.links().forEach(link -> link.send(ownPreVote(link.audible() && partnership.worksWith(link.peer()))));
        }
    }

    private boolean takeTurnToSpeak() {
        boolean due = clock.since(spokeAt) >= HEARTBEAT_NS;
        if (due) {
            spokeAt = clock.now();
        }
        return due;
    }

    private void voteIfOutranked(boolean asPledge) {
        Candidate self = candidate(voter.self(), ownPreVote(true));
        List<Candidate> candidates = new ArrayList<>(List.of(self));
        preVotes.forEach((peer, heard) -> {
            if (heard.preVote().standing()
                    && partnership.worksWith(peer)
                    && clock.since(heard.at()) < voter.detector().doubtNs()) {
                candidates.add(candidate(peer, heard.preVote()));
            }
        });
        if (voter.quorum().hasWitnesses()) {
            voteAmongNine(self, candidates, asPledge);
            return;
        }
        List<Candidate> electorate = Candidate.electorate(candidates, voter.quorum());
        Comparator<Candidate> rank = Candidate.RANK;
        if (electorate.isEmpty()) {
            electorate = vouchedPair(self, candidates);
            // A voucher that may have been restored says that it is unverified, and then the longer log wins.
            if (electorate.stream().anyMatch(each -> each.preVote().trust() == Trust.VERIFIED)) {
                rank = Candidate.VOUCHER_FIRST;
            }
        }
        if (waitsForClaimant(electorate)) {
            return;
        }
        Candidate best = electorate.stream().max(rank).orElse(self);
        if (self.preVote().standing() && electorate.contains(self) && best.id() != self.id()) {
            long term = electorate.stream()
                    .mapToLong(c -> c.preVote().forTerm())
                    .max()
                    .orElseThrow();
            if (electorate.size() > 2) {
                // The other voters may need this node's pre-vote to reach the same choice.
                voter.links().forEach(link -> link.send(self.preVote()));
            }
            voteFor(best.id(), term, asPledge);
        }
    }

    private boolean waitsForClaimant(List<Candidate> electorate) {
        claimant = Candidate.loneClaimant(electorate).map(Candidate::id).orElse(Sequencer.NOBODY);
        // If it is the one bad disk, the others have every committed entry.
        if (claimant == voter.self() && standing.trust() == Trust.DAMAGED) {
            voter.giveUpHistory();
        }
        return claimant != Sequencer.NOBODY;
    }

    private void voteAmongNine(Candidate self, List<Candidate> candidates, boolean asPledge) {
        List<Candidate> electorate = sites.electorate(candidates);
        Candidate best = sites.bestOf(electorate).orElse(self);
        if (waitsForClaimant(electorate)
                || best.id() == self.id()
                || !self.preVote().standing()) {
            hadNoChoiceAt = clock.now();
            return;
        }
        boolean hasHeardAll = voter.links().stream()
                .allMatch(link -> link.silentNs() >= GREETED_WITHIN_NS
                        || candidates.stream().anyMatch(each -> each.id() == link.peer()));
        if (hasHeardAll || clock.since(hadNoChoiceAt) >= STRAGGLERS_NS) {
            voteFor(
                    best.id(),
                    candidates.stream()
                            .mapToLong(each -> each.preVote().forTerm())
                            .max()
                            .orElseThrow(),
                    asPledge);
        }
    }

    private List<Candidate> vouchedPair(Candidate self, List<Candidate> candidates) {
        for (Candidate other : candidates) {
            if (other.id() != self.id()
                    && isVouchedPair(other.id(), other.preVote().trust())) {
                return List.of(self, other);
            }
        }
        return List.of();
    }

    private PreVote ownPreVote(boolean worksWithRecipient) {
        return ownPreVote(worksWithRecipient, standing.firstFreeTerm());
    }

    private PreVote ownPreVote(boolean worksWithRecipient, long forTerm) {
        boolean able = worksWithRecipient
                && standing.floorKnown()
                && !voter.disk().stalled()
                && !standing.abstains()
                && !standing.isUntraced()
                && !awaitsFounding()
                && !isStrandedWitness();
        return new PreVote(
                forTerm,
                sites.leastLogEnd(),
                standing.trust(),
                able,
                standing.willingToLead(),
                sites.claimIfElectable());
    }

    private Candidate candidate(int id, PreVote preVote) {
        return new Candidate(id, voter.settings().priority(id), preVote);
    }
}
