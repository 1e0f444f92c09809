package org.shortfall.consensus;

import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.shortfall.consensus.SiteMessage.FloorReport;

/**
 * Every rule that counts voters. Voters are numbered from 0 and dealt to the three sites in turn. The rules assume that all old, empty or
 * damaged disks are at one site until they are verified. {@code consensus/spec} has their models.
 */
record Quorum(int voters) {
    static final int SITES = 3;
    static final int VOTERS_AT_A_SITE = 3;
    static final int NINE = SITES * VOTERS_AT_A_SITE;

    static int siteOf(int voter) {
        return voter % SITES;
    }

    static boolean isWitness(int voter) {
        return voter >= SITES;
    }

    /** The witnesses at a replica's site. */
    IntStream witnessesOf(int replica) {
        return IntStream.iterate(replica + SITES, witness -> witness < voters, witness -> witness + SITES);
    }

    boolean hasWitnesses() {
        return voters > SITES;
    }

    int[] peersOf(int voter) {
        return IntStream.range(0, voters).filter(peer -> peer != voter).toArray();
    }

    boolean isMajority(int count) {
        return count > voters / 2;
    }

    boolean isMajority(IntPredicate includes) {
        int count = 0;
        for (int voter = 0; voter < voters; voter++) {
            count += includes.test(voter) ? 1 : 0;
        }
        return isMajority(count);
    }

    /** The highest value that a majority has reached, such as an index on their disks. This runs for every ack, so it does not sort. */
    long reachedByMajority(IntToLongFunction valueOf) {
        long highest = Long.MIN_VALUE;
        for (int voter = 0; voter < voters; voter++) {
            long value = valueOf.applyAsLong(voter);
            if (value > highest && isMajority(other -> valueOf.applyAsLong(other) >= value)) {
                highest = value;
            }
        }
        return highest;
    }

    /**
     * Whether a new boot that has heard these peers knows its term floor. One of them is then in any majority that its earlier boots were part
     * of. An unverified peer at its own site does not count, since its disk may be as old as the boot's own.
     */
    boolean givesFloorTo(int self, Map<Integer, Trust> heard) {
        return isMajority(peer -> peer != self
                && heard.containsKey(peer)
                && (heard.get(peer) == Trust.VERIFIED || siteOf(peer) != siteOf(self)));
    }

    /** The same among nine, where two verified voters of a pair of sites can vouch for a boot that has heard four peers in all. */
    boolean givesFloorAmongNine(int self, Map<Integer, FloorReport> reports) {
        Map<Integer, Trust> trusts = new HashMap<>();
        reports.forEach((peer, report) -> trusts.put(peer, report.trust()));
        return givesFloorTo(self, trusts)
                || (isMajority(1 + reports.size())
                        && reports.values().stream()
                                .filter(report -> report.trust() == Trust.VERIFIED)
                                .anyMatch(report -> canVouch(peer -> report.equals(reports.get(peer)), report.mode())));
    }

    /**
     * The restart rule: these voters may elect if a majority remains without the unverified ones of any one site. Disks that are known to be
     * damaged count from one site only. With three voters, that takes two verified ones, or all three with at most one damaged.
     */
    boolean mayElect(Map<Integer, Trust> trusts) {
        return IntStream.range(0, SITES)
                .anyMatch(damagedSite -> IntStream.range(0, SITES)
                        .allMatch(oldSite -> isMajority(voter -> switch (trusts.get(voter)) {
                            case null -> false;
                            case VERIFIED -> true;
                            case UNVERIFIED -> siteOf(voter) != oldSite;
                            case DAMAGED -> siteOf(voter) != oldSite && siteOf(voter) == damagedSite;
                        })));
    }

    /** The rule for nine voters, which allows for the site pair. */
    boolean mayElect(Map<Integer, Trust> trusts, Message.Claim claim) {
        return isMajority(voter -> trusts.containsKey(voter)
                        && (claim.isOverridden() || claim.mode().counts(voter)))
                && (canVouch(voter -> trusts.get(voter) == Trust.VERIFIED, claim.mode()) || mayElect(trusts));
    }

    /** Whether every quorum of a pair of sites includes one of these voters. */
    boolean canVouch(IntPredicate isVerified, SiteMode mode) {
        return mode.stage() == SiteMode.Stage.PAIRED
                && !isMajority(voter -> mode.counts(voter) && !isVerified.test(voter));
    }

    /** How far these verified disks commit a log that ends in this mode. Opening the mode does not lower the bar for earlier entries. */
    long copiedIndex(IntToLongFunction durableIndexOf, SiteMode mode) {
        long index = reachedByMajority(voter -> mode.counts(voter) ? durableIndexOf.applyAsLong(voter) : 0);
        return mode.stage() == SiteMode.Stage.OPEN && index < mode.index() ? 0 : index;
    }
}
