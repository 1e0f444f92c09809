package org.shortfall.consensus;

import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.shortfall.consensus.SiteMode.Stage;

/**
 * Decides when a leader of nine voters leaves a dark site out of every quorum, and when it lets that site back in. Once the other two are
 * paired, either of them can lose power and start again with no operator.
 */
record SitePair(Voter voter) {
    /** With fewer, a site can't form a majority together with one other site. */
    private static final int USEFUL_MEMBERS = 2;

    /** The mode that the next entry should set, if any. Each step waits until the last, and an entry of this term, are committed. */
    @Nullable
    SiteMode nextMode(long firstIndexOfTerm) {
        SiteMode mode = voter.log().mode();
        if (voter.log().commitIndex() < Math.max(firstIndexOfTerm, mode.index())) {
            return null;
        }
        boolean isBack = inTouchAt(mode.leftOutSite(), 1) >= USEFUL_MEMBERS;
        return switch (mode.stage()) {
            case OPEN ->
                IntStream.range(0, Quorum.SITES)
                        .filter(this::mayBeLeftOut)
                        .mapToObj(site -> next(Stage.RESTRICTED, site))
                        .findFirst()
                        .orElse(null);
            case RESTRICTED -> isBack ? next(Stage.OPEN, 0) : next(Stage.PAIRED, mode.leftOutSite());
            case PAIRED -> isBack ? next(Stage.RESTRICTED, mode.leftOutSite()) : null;
        };
    }

    SiteMode next(Stage stage, int leftOutSite) {
        return new SiteMode(
                stage, leftOutSite, voter.standing().term(), voter.log().lastIndex() + 1);
    }

    /** A site's last member may be what keeps the shard going, so the other two sites must have a majority by themselves. */
    private boolean mayBeLeftOut(int site) {
        return site != Quorum.siteOf(voter.self())
                && inTouchAt(site, voter.settings().pairAfterNs()) < USEFUL_MEMBERS
                && voter.quorum().isMajority(member -> Quorum.siteOf(member) != site && wasInTouch(member, 1));
    }

    private int inTouchAt(int site, long withinNs) {
        int count = 0;
        for (int member = site; member < voter.quorum().voters(); member += Quorum.SITES) {
            count += wasInTouch(member, withinNs) ? 1 : 0;
        }
        return count;
    }

    private boolean wasInTouch(int member, long withinNs) {
        return member == voter.self() || voter.link(member).outOfTouchNs() < withinNs;
    }
}
