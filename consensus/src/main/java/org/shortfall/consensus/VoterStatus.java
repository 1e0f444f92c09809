package org.shortfall.consensus;

import static org.shortfall.consensus.Sequencer.NOBODY;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Puts a voter's state into words. */
record VoterStatus(
        Voter voter,
        Roles roles,
        SnapshotServer snapshots,
        SnapshotFetch fetch,
        Standstill standstill,
        RestoreGuard restoreGuard,
        ReplacedPartners replacedPartners) {
    private static final String OVERRIDE =
            "an operator who is sure that its disk is not an old copy, and that any partner it can't reach has stopped,"
                    + " can attest to that";

    Status build() {
        Standing standing = voter.standing();
        return new Status(
                role(),
                standing.term(),
                roles.leader(),
                isOfNine() ? sites().partner() : voter.partnership().partner(),
                isOfNine() ? sites().isPaired() : voter.partnership().isPaired(),
                standing.trust() == Trust.VERIFIED
                        && standing.repairIsDurable()
                        && !standing.logIsFull()
                        && !standing.isPaused()
                        && !voter.disk().stalled(),
                standing.trust() == Trust.DAMAGED,
                voter.log().lastIndex(),
                voter.disk().durableIndex(),
                voter.log().commitIndex(),
                snapshots.latest().index(),
                voter.detector().timeoutNs(),
                voter.links().stream().map(this::peer).toList(),
                waitingFor());
    }

    private Status.Role role() {
        if (roles.leader() == NOBODY) {
            return Status.Role.CANDIDATE;
        }
        return roles.leader() == voter.self() ? Status.Role.LEADER : Status.Role.FOLLOWER;
    }

    private boolean caughtUp() {
        return voter.log().handedOutIndex() >= voter.reads().caughtUpIndex();
    }

    private Status.Peer peer(Link link) {
        Leadership leadership = roles.leadership();
        return new Status.Peer(
                link.peer(),
                link.everHeard() ? link.silentNs() : -1,
                leadership == null ? 0 : leadership.follower(link.peer()).durableIndex(),
                link.isVerifiedAndInTouch());
    }

    private @Nullable String waitingFor() {
        Download download = fetch.download();
        if (voter.disk().stalled()) {
            return "its disk, which has stopped completing writes";
        }
        if (voter.standing().logIsFull()) {
            return "a snapshot of its own to be written: its log is full";
        }
        if (standstill.refused() != NOBODY) {
            return ("an operator: this process stood still, and only the disk that %s has lost could show that it was not replaced meanwhile."
                            + " If it was, turn it off. If not, attest %s")
                    .formatted(
                            voter.host().nameOf(standstill.refused()),
                            voter.host().nameOf(Quorum.siteOf(voter.self())));
        }
        if (replacedPartners.refused() != NOBODY) {
            return ("the process that has replaced %1$s: the one that answers is older."
                            + " Turn that machine off for good, and do not restart its node")
                    .formatted(voter.host().nameOf(replacedPartners.refused()));
        }
        String missingPartner = isOfNine() ? sites().whyThePairWaits() : whyThePairWaits();
        if (missingPartner != null) {
            return missingPartner;
        }
        if (voter.standing().isWithdrawn()) {
            return ("%s: this process stood still, and only they could show that it was not restored from an image of its memory."
                            + " An operator who is sure that it was only paused can attest %s")
                    .formatted(restoreGuard.namesOfAwaited(), voter.host().nameOf(Quorum.siteOf(voter.self())));
        }
        if (voter.links().stream().anyMatch(link -> voter.fencing().isOfOtherHistory(link.peer()))
                && !voter.standing().verified()) {
            return "an operator: this disk and that of %s have been through different recoveries. Start the node whose disk was given up with an empty folder"
                    .formatted(voter.namesOf(link -> voter.fencing().isOfOtherHistory(link.peer())));
        }
        if (!voter.standing().floorKnown() && isOfNine()) {
            return sites().whyNoFloor();
        } else if (!voter.standing().floorKnown()) {
            return voter.namesOf(link -> !link.everHeard() || !voter.fencing().isConfirmedBy(link.peer()))
                    + ": after a start this node must hear from both other members, or from a partner that kept running; "
                    + OVERRIDE;
        }
        if (!voter.standing().repairIsDurable()) {
            return "its disk, to record that it has been repaired";
        }
        if (download != null) {
            return "a snapshot from %s: %d of %d bytes have come"
                    .formatted(
                            voter.host().nameOf(download.source()),
                            download.writtenBytes(),
                            download.snapshot().sizeBytes());
        }
        if (roles.leader() == NOBODY) {
            return whyNoLeader();
        }
        if (roles.leadership() != null && isOfNine() && sites().whyNothingIsSaved() != null) {
            return sites().whyNothingIsSaved();
        } else if (roles.leadership() != null && !hearsVerifiedPeer()) {
            return "a verified follower: nothing can be saved until one has caught up, or "
                    + voter.namesOf(link -> !link.audible()) + " can be heard";
        }
        return caughtUp() ? null : "the entries that it missed: it is catching up with the leader";
    }

    private @Nullable String whyThePairWaits() {
        Partnership partnership = voter.partnership();
        for (Link link : voter.links()) {
            if (partnership.partner() == link.peer() && !link.audible()) {
                return lostPartner(link.peer(), voter.self());
            }
            if (partnership.isLeftOutBy(link)) {
                Link other = partnership.otherThan(link.peer());
                return other.audible()
                        ? "the other two members to end the pair that they formed while this node was dark"
                        : lostPartner(other.peer(), link.peer());
            }
        }
        return null;
    }

    private String lostPartner(int lost, int survivor) {
        return "%1$s, which %2$s paired with while the third member was dark. Start %1$s, with any disk; or an operator who is sure that it has stopped can attest %2$s"
                .formatted(voter.host().nameOf(lost), voter.host().nameOf(survivor));
    }

    private String whyNoLeader() {
        List<Link> links = voter.links();
        if (!isOfNine() && links.stream().noneMatch(Link::audible)) {
            return "either other member: this node is cut off from both";
        }
        if (voter.standing().awaitsFirstState() && voter.standing().verified()) {
            return "a peer or the parent shard to give it the accounts: a forked shard never begins without them";
        }
        if (roles.claimant() != NOBODY) {
            return ("an operator: only %1$s's disk has been through the recovery with the latest time, and a clock may have been wrong."
                            + " If that disk is from before the shard's last recovery, start %1$s with an empty folder; otherwise attest it")
                    .formatted(voter.host().nameOf(roles.claimant()));
        }
        long damaged =
                links.stream().filter(link -> link.peerTrust() == Trust.DAMAGED).count()
                        + (voter.standing().trust() == Trust.DAMAGED ? 1 : 0);
        if (!isOfNine() && damaged >= 2) {
            return "an operator: two or more disks are empty or damaged, so saved entries may be lost";
        }
        if (roles.awaitsFounding()) {
            return "its parent shard to record that this one begins, which takes "
                    + (isOfNine() ? "this one's voters at all three sites" : "two of this one's nodes");
        }
        if (isOfNine() && voter.standing().verified() && standstill.mayHoldUpAWitness()) {
            return "%s. If this lasts, a witness at this site may have stood still while the paired site lost its disks. Unless it was replaced meanwhile, attest %s"
                    .formatted(sites().whyNoLeader(), voter.host().nameOf(Quorum.siteOf(voter.self())));
        } else if (isOfNine()) {
            return sites().whyNoLeader();
        }
        if (links.stream().allMatch(Link::audible)
                || links.stream().anyMatch(this::isVouchedPair)
                || (voter.standing().trust() == Trust.VERIFIED && hearsVerifiedPeer())) {
            return "an election, or word from the leader";
        }
        return voter.namesOf(link -> !link.audible()) + ": a member has restarted, so an election needs all three; "
                + OVERRIDE;
    }

    private boolean isVouchedPair(Link link) {
        Partnership partnership = voter.partnership();
        return link.audible() && (partnership.vouchesFor(link.peer()) || partnership.isVouchedForBy(link.peer()));
    }

    private boolean hearsVerifiedPeer() {
        return voter.links().stream().anyMatch(link -> link.audible() && link.peerTrust() == Trust.VERIFIED);
    }

    private SiteStatus sites() {
        return new SiteStatus(voter, roles.sites());
    }

    private boolean isOfNine() {
        return voter.quorum().hasWitnesses();
    }
}
