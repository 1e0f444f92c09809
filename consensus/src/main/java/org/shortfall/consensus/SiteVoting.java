package org.shortfall.consensus;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.consensus.Message.Claim;
import org.shortfall.consensus.Message.Vote;
import org.shortfall.consensus.Message.VoteScope;
import org.shortfall.consensus.SiteMessage.FloorReport;

/** What nine voters need beyond the {@link Election} of three: floors from a majority, lists of boots, and the site pair's quorums. */
final class SiteVoting {
    private record Support(int voter, Trust trust, List<Long> boots) {
        boolean agreesWith(Support other) {
            return boots.get(other.voter).equals(other.boots.get(other.voter))
                    && boots.get(voter).equals(other.boots.get(voter));
        }
    }

    private final Voter voter;
    private final Map<Integer, FloorReport> reports = new TreeMap<>();
    private @Nullable SiteMode overridden;
    private LogEnd replicasLogEnd = new LogEnd(0, 0);

    SiteVoting(Voter voter) {
        this.voter = voter;
    }

    /** Call once this voter has entered the report's term. Returns whether it now knows its floor. */
    boolean onFloorReport(int from, FloorReport report) {
        reports.put(from, report);
        // A boot that has been replaced does not know the terms in which its successor voted.
        reports.keySet().removeIf(peer -> voter.link(peer).isFencedOff());
        return voter.quorum().givesFloorAmongNine(voter.self(), reports);
    }

    void onPeerRestarted(int peer) {
        reports.remove(peer);
    }

    Claim claim() {
        SiteMode mode = voter.log().mode();
        return new Claim(mode, mode.equals(overridden));
    }

    /** A recovery can make five empty voters verified. So a witness then votes as if it had its replica's log, which they could otherwise outvote. */
    void standInFor(LogEnd logEnd) {
        replicasLogEnd = logEnd;
    }

    /** This voter votes for no log that ends before this. */
    LogEnd leastLogEnd() {
        LogEnd own = voter.log().end();
        return own.compareTo(replicasLogEnd) < 0 ? replicasLogEnd : own;
    }

    /** Null unless this voter is one of nine, and could win. */
    @Nullable
    Claim claimIfElectable() {
        return voter.quorum().hasWitnesses()
                        && leastLogEnd().equals(voter.log().end())
                        && !isEmptyWitness()
                        && voter.reachesAnElectorate(claim())
                ? claim()
                : null;
    }

    /** A witness leads only to hand over entries. It must not make the first, as only a replica knows what a forked shard begins with. */
    private boolean isEmptyWitness() {
        return voter.isWitness() && voter.log().end().term() == 0;
    }

    /** Whether this voter is at one site of a pair, and hears nobody at the other. */
    boolean missesPairedSite() {
        SiteMode mode = voter.log().mode();
        return voter.standing().verified()
                && mode.stage() != SiteMode.Stage.OPEN
                && mode.counts(voter.self())
                && voter.links().stream()
                        .filter(link ->
                                mode.counts(link.peer()) && Quorum.siteOf(link.peer()) != Quorum.siteOf(voter.self()))
                        .noneMatch(Link::audible);
    }

    /** An operator has turned the pair's other site off. Votes that were cast before this echo another claim, and so are void. */
    void overridePair() {
        overridden = voter.log().mode();
    }

    VoteScope scopeFor(Claim claim) {
        return new VoteScope(claim, boots(), voter.fencing().fences().syncedNumbers());
    }

    /** Those who should settle the election; none if they can't. Verified ones are preferred, as their state machines are likely to be ready. */
    List<Candidate> electorate(List<Candidate> candidates) {
        List<Candidate> verified = candidates.stream()
                .filter(each -> each.preVote().trust() == Trust.VERIFIED)
                .toList();
        return Stream.of(verified, candidates)
                .filter(each -> bestOf(each).isPresent())
                .findFirst()
                .orElse(List.of());
    }

    /**
     * Votes count together only if they name each other's boots. A voter's next boot takes its floor from a majority that need not include this
     * candidate, but one of that majority is among the voters, and names the new boot.
     */
    boolean wins(Map<Integer, Vote> votes) {
        List<Support> usable = new ArrayList<>();
        votes.forEach((from, vote) -> {
            VoteScope scope = vote.scope();
            if (scope != null
                    && !voter.link(from).isFencedOff()
                    && scope.claim().equals(claim())
                    && vote.logEnd().compareTo(voter.log().end()) <= 0) {
                usable.add(new Support(from, vote.trust(), scope.boots()));
            }
        });
        return voter.quorum().isMajority(1 + usable.size())
                && canWinWith(List.of(new Support(voter.self(), voter.standing().trust(), boots())), usable);
    }

    private boolean canWinWith(List<Support> chosen, List<Support> rest) {
        if (rest.isEmpty()) {
            return voter.quorum()
                    .mayElect(chosen.stream().collect(Collectors.toMap(Support::voter, Support::trust)), claim());
        }
        Support next = rest.getFirst();
        List<Support> withNext = new ArrayList<>(chosen);
        withNext.add(next);
        List<Support> later = rest.subList(1, rest.size());
        return (chosen.stream().allMatch(next::agreesWith) && canWinWith(withNext, later)) || canWinWith(chosen, later);
    }

    /** The best candidate that the others could elect. */
    Optional<Candidate> bestOf(List<Candidate> candidates) {
        if (!voter.quorum().isMajority(candidates.size())) {
            return Optional.empty();
        }
        return candidates.stream()
                .sorted(Candidate.RANK.reversed())
                .filter(each -> couldWin(each, candidates))
                .findFirst();
    }

    private boolean couldWin(Candidate candidate, List<Candidate> voters) {
        Claim claim = candidate.preVote().claim();
        Map<Integer, Trust> supporters = voters.stream()
                .filter(each ->
                        each.preVote().logEnd().compareTo(candidate.preVote().logEnd()) <= 0)
                .collect(Collectors.toMap(Candidate::id, each -> each.preVote().trust()));
        return claim != null && voter.quorum().mayElect(supporters, claim);
    }

    private List<Long> boots() {
        return IntStream.range(0, voter.quorum().voters())
                .mapToObj(member -> member == voter.self()
                        ? voter.links().getFirst().ownBoot()
                        : voter.link(member).peerBoot())
                .toList();
    }
}
