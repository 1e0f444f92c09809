package org.shortfall.consensus;

import java.util.Collections;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Says in words what one of nine voters lacks for a majority. */
record SiteStatus(Voter voter, SiteVoting sites) {
    private static final String TOO_FEW_SOUND =
            "an operator: fewer than five running voters have sound disks, so saved entries may be lost";
    private static final String OVERRIDE =
            "an operator who is sure that no disk at a site is an old copy, and that any site which it paired with and can't reach"
                    + " has stopped, can attest that site's node";

    /** The replica at the other site of this voter's pair, or {@link Sequencer#NOBODY}. */
    int partner() {
        SiteMode mode = voter.log().mode();
        return mode.stage() == SiteMode.Stage.OPEN || !mode.counts(voter.self())
                ? Sequencer.NOBODY
                : 0 + 1 + 2 - mode.leftOutSite() - Quorum.siteOf(voter.self());
    }

    boolean isPaired() {
        SiteMode mode = voter.log().mode();
        return partner() != Sequencer.NOBODY
                && mode.stage() == SiteMode.Stage.PAIRED
                && mode.index() <= voter.log().commitIndex();
    }

    @Nullable
    String whyThePairWaits() {
        if (!sites.missesPairedSite() || sites.claim().isOverridden()) {
            return null;
        }
        return ("the site of %s, which this site paired with while the third was dark. Start its nodes, with any disks;"
                        + " or an operator who has turned all three off can attest %s, and must empty their folders before they return")
                .formatted(voter.host().nameOf(partner()), voter.host().nameOf(Quorum.siteOf(voter.self())));
    }

    String whyNoFloor() {
        Map<Integer, Trust> heard = voter.trustsOf(Link::audible);
        if (voter.quorum().isMajority(Collections.frequency(heard.values(), Trust.DAMAGED))) {
            return TOO_FEW_SOUND;
        }
        return voter.namesOf(link -> !link.audible())
                + ": after a start this node must hear from five voters that are verified or at other sites; "
                + OVERRIDE;
    }

    @Nullable
    String whyNothingIsSaved() {

        return voter.quorum().isMajority(voter::countsOn)
                ? null
                : "five verified voters: nothing can be saved while %s are down or catching up"
                        .formatted(voter.namesOf(link -> !voter.countsOn(link.peer())));
    }

    String whyNoLeader() {
        Map<Integer, Trust> heard = voter.trustsOf(Link::audible);
        heard.put(voter.self(), voter.standing().trust());
        String silent = voter.namesOf(link -> !link.audible());
        if (voter.quorum().mayElect(heard, sites.claim())) {
            boolean lacksReplica = IntStream.range(0, Quorum.SITES).anyMatch(replica -> !heard.containsKey(replica));
            return "an election, or word from the leader"
                    + (voter.standing().beganEra() && lacksReplica
                            ? ". A recovery may need all three nodes running, with any disks"
                            : "");
        } else if (!voter.quorum().isMajority(heard.size())) {
            return silent + ": an election takes five of the nine voters";
        } else if (!voter.quorum().isMajority(heard.size() - Collections.frequency(heard.values(), Trust.DAMAGED))) {
            return TOO_FEW_SOUND;
        } else if (!sites.claim().isOverridden()
                && !voter.quorum()
                        .isMajority(member ->
                                heard.containsKey(member) && voter.log().mode().counts(member))) {
            return silent
                    + ": two sites paired while the third was dark, and an election takes five of their six voters";
        }
        return (heard.size() == Quorum.NINE ? "an operator" : silent)
                + ": voters have restarted, so an election takes up to eight, whose damaged disks are all at one site; "
                + OVERRIDE;
    }
}
