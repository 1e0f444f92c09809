package org.shortfall.consensus;

import static org.shortfall.consensus.AwakeClock.MS;

import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.shortfall.consensus.Message.Stage;

/**
 * Decides when a leader should give way, and to whom: to a preferred voter that has caught up, or to any fit one if
 * the leader is stopping, replaying or stuck, or its disk is slow. Proposals pause until the successor has the whole log.
 */
final class HandOver {
    /** The disk is slow if both followers, the far one included, have kept ahead of it for this long. */
    private static final long SLOW_DISK_NS = 500 * MS;

    /**
     * Among nine, the witnesses can commit ahead of every replica. So the disk is slow only if it takes this long over an entry that another
     * replica has synced within {@link #SLOW_DISK_NS}. Equal disks can differ by a factor of two, as an entry waits for the sync under way.
     */
    private static final long SLOW_DISK_AMONG_NINE_NS = 2 * SLOW_DISK_NS + 100 * MS;

    /** A preferred voter must stay fit for this long, so that one on a flapping link isn't handed the shard. */
    private static final long PROBATION_NS = 1000 * MS;

    private static final long LONGEST_DRAIN_NS = 200 * MS;
    private static final long RETRY_NS = 1000 * MS;

    private final Voter voter;
    private final AwakeClock clock;
    private final List<Progress> followers;
    private @Nullable Progress successor;
    private long chosenAt;
    private boolean draining;
    private long drainStartedAt = AwakeClock.NEVER;
    private long diskKeptUpAt;

    /** The commit index at that time. */
    private long awaitedIndex;

    HandOver(Voter voter, List<Progress> followers) {
        this.voter = voter;
        this.clock = voter.clock();
        this.followers = followers;
        this.diskKeptUpAt = clock.now();
    }

    boolean draining() {
        return draining;
    }

    boolean diskIsSlow() {
        return clock.since(diskKeptUpAt) - clock.slackNs()
                >= (voter.quorum().hasWitnesses() ? SLOW_DISK_AMONG_NINE_NS : SLOW_DISK_NS);
    }

    /** Returns the voter that is ready to take over now, or {@link Sequencer#NOBODY}. */
    int advance() {
        watchDisk();
        Progress chosen = choose();
        if (chosen == null || clock.since(drainStartedAt) >= LONGEST_DRAIN_NS) {
            draining = false;
        }
        if (chosen == null) {
            return Sequencer.NOBODY;
        }
        boolean proven = voter.standing().mustGiveWay() || clock.since(chosenAt) >= PROBATION_NS;
        if (!draining && proven && clock.since(drainStartedAt) >= RETRY_NS) {
            draining = true;
            drainStartedAt = clock.now();
        }
        return draining && chosen.matchIndex() == voter.log().lastIndex()
                ? chosen.link().peer()
                : Sequencer.NOBODY;
    }

    private void watchDisk() {
        if (diskKeepsUp()) {
            awaitedIndex = voter.log().commitIndex();
            diskKeptUpAt = clock.now();
        } else if (diskIsSlow()) {
            voter.standing().noteSlowDisk();
        }
    }

    private boolean diskKeepsUp() {
        if (!voter.quorum().hasWitnesses()) {
            return voter.disk().durableIndex() >= voter.log().commitIndex();
        }
        return voter.disk().durableIndex() >= awaitedIndex
                || (clock.since(diskKeptUpAt) >= SLOW_DISK_NS
                        && followers.stream()
                                .noneMatch(follower ->
                                        !Quorum.isWitness(follower.link().peer())
                                                && follower.durableIndex() >= awaitedIndex));
    }

    private @Nullable Progress choose() {
        Progress best = followers.stream()
                .filter(this::shouldSucceed)
                .max(Comparator.comparingInt(this::priority))
                .orElse(null);
        if (best != null && !best.equals(successor)) {
            chosenAt = clock.now();
        }
        successor = best;
        return best;
    }

    private boolean shouldSucceed(Progress follower) {
        boolean better = priority(follower) > voter.settings().priority(voter.self())
                || !voter.standing().willingToLead();
        return better
                && voter.partnership().worksWith(follower.link().peer())
                && (follower.stage() == Stage.FIT_TO_LEAD || mayRelieveWitness(follower))
                && follower.silentNs() < voter.detector().doubtNs()
                && voter.log().bytesAfter(follower.durableIndex())
                        < voter.settings().windowBytes();
    }

    /** No replica becomes ready while a witness leads, as that takes price epochs. So any replica with the whole log will do. */
    private boolean mayRelieveWitness(Progress follower) {
        return voter.isWitness()
                && !Quorum.isWitness(follower.link().peer())
                && follower.countedIndex() == voter.log().lastIndex()
                && voter.log().commitIndex() == voter.log().lastIndex();
    }

    private int priority(Progress follower) {
        return voter.settings().priority(follower.link().peer());
    }
}
