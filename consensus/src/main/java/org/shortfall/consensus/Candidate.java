package org.shortfall.consensus;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.shortfall.consensus.Message.PreVote;

/**
 * A voter without a leader. All voters rank candidates alike and vote only for one that outranks them, so votes don't
 * split and need no random delay.
 */
record Candidate(int id, int priority, PreVote preVote) {
    static final Comparator<Candidate> RANK = Comparator.comparing((Candidate c) -> c.preVote.logEnd())
            .thenComparing(c -> c.preVote.willing())
            .thenComparingInt(Candidate::priority)
            .thenComparingInt(c -> -c.id);

    /**
     * The ranking when one voter vouches for the other. The verified one has every committed entry and is already
     * warmed up, so it wins unless the other's log ends in a later term.
     */
    static final Comparator<Candidate> VOUCHER_FIRST = Comparator.comparingLong(
                    (Candidate c) -> c.preVote.logEnd().term())
            .thenComparing(c -> c.preVote.trust() == Trust.VERIFIED);

    /** Those of the candidates who should settle the election between them; none if they can't. */
    static List<Candidate> electorate(List<Candidate> candidates, Quorum quorum) {
        List<Candidate> verified = candidates.stream()
                .filter(c -> c.preVote.trust() == Trust.VERIFIED)
                .toList();
        if (quorum.isMajority(verified.size())) {
            return verified;
        }
        return quorum.mayElect(candidates.stream().collect(Collectors.toMap(Candidate::id, c -> c.preVote.trust())))
                ? candidates
                : List.of();
    }

    /**
     * The unverified voter whose log alone ends in the latest era, if a sound one has been through another recovery. The eras'
     * order then rests on two clocks, and either log may be the one that was given up.
     */
    static Optional<Candidate> loneClaimant(List<Candidate> electorate) {
        return electorate.stream()
                .filter(claimant -> claimant.preVote.trust() != Trust.VERIFIED)
                .filter(claimant -> electorate.stream()
                        .allMatch(other -> other.isAsSuspectAs(claimant) || other.era() < claimant.era()))
                .filter(claimant -> electorate.stream()
                        .anyMatch(other -> !other.isAsSuspectAs(claimant)
                                && other.era() != 0
                                && other.preVote.trust() != Trust.DAMAGED))
                .findAny();
    }

    /** All of one site's disks may be from the same lost history. */
    private boolean isAsSuspectAs(Candidate claimant) {
        return Quorum.siteOf(id) == Quorum.siteOf(claimant.id) && preVote.trust() != Trust.VERIFIED;
    }

    private long era() {
        return Eras.of(preVote.logEnd().term());
    }
}
