package org.shortfall.consensus;

import java.util.Collections;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.consensus.SiteMessage.Attestation;

/**
 * The operator's override. Among nine voters it is given to a replica and covers that replica's whole site, so an operator takes the same
 * steps as with three members.
 */
final class Attestations {
    /** A replica repeats the override to its witnesses for this long, in case a message is lost. */
    private static final long REPEATED_FOR_NS = 2000 * AwakeClock.MS;

    private final Voter voter;
    private final Standing standing;
    private final Roles roles;
    private final Standstill standstill;
    private final RestoreGuard restoreGuard;

    /** The operator has vouched only for the disks under these boots. */
    private final Set<Long> witnessBoots = new HashSet<>();

    private @Nullable Attestation passedOn;
    private long passedOnAt = AwakeClock.NEVER;
    private @Nullable Attestation taken;

    Attestations(Voter voter, Roles roles, Standstill standstill, RestoreGuard restoreGuard) {
        this.restoreGuard = restoreGuard;
        this.standstill = standstill;
        this.voter = voter;
        this.standing = voter.standing();
        this.roles = roles;
    }

    boolean wouldChangeAnything() {
        return standing.trust() != Trust.VERIFIED
                || voter.partnership().missingPartner() != Sequencer.NOBODY
                || roles.sites().missesPairedSite()
                || standstill.isInDoubt()
                || (roles.leader() == Sequencer.NOBODY
                        && (hasWitnessThatIs(Trust.UNVERIFIED) || standstill.mayHoldUpAWitness()))
                || needsDamagedWitness();
    }

    void attest(long unixSeconds) {
        boolean isRecovery = standing.trust() == Trust.DAMAGED || needsDamagedWitness();
        if (isRecovery) {
            roles.beginEra(unixSeconds);
        }
        apply();
        if (voter.quorum().hasWitnesses()) {
            passedOn = new Attestation(
                    voter.random().nextLong(), isRecovery, voter.log().end());
            passedOnAt = voter.clock().now();
            witnessBoots.clear();
            audibleWitnesses().forEach(link -> {
                witnessBoots.add(link.peerBoot());
                repeatTo(link);
            });
        }
    }

    void repeatTo(Link link) {
        if (passedOn != null
                && voter.clock().since(passedOnAt) < REPEATED_FOR_NS
                && witnessBoots.contains(link.peerBoot())) {
            link.send(passedOn);
        }
    }

    /** Without a recovery, a witness that is known to have lost entries must still catch up. */
    void onReplicaAttested(Attestation attestation) {
        if (!attestation.equals(taken) && (attestation.isRecovery() || standing.trust() != Trust.DAMAGED)) {
            taken = attestation;
            if (attestation.isRecovery()) {
                roles.sites().standInFor(attestation.logEnd());
            }
            apply();
        }
    }

    private void apply() {
        standstill.end();
        restoreGuard.end();
        if (!standing.verified()) {
            voter.fencing().onAttested();
            standing.fixFloor();
            voter.becomeVerified("an operator attested that the disk is current");
        }
        if (voter.partnership().missingPartner() != Sequencer.NOBODY) {
            roles.onPartnerStopped();
        }
        if (roles.sites().missesPairedSite()) {
            roles.onPairedSiteStopped();
        }
    }

    /** Whether enough voters are running to elect, but too few of them have sound disks. */
    private boolean needsDamagedWitness() {
        Map<Integer, Trust> heard = voter.trustsOf(Link::audible);
        int running = 1 + heard.size();
        return roles.leader() == Sequencer.NOBODY
                && hasWitnessThatIs(Trust.DAMAGED)
                && voter.quorum().isMajority(running)
                && !voter.quorum().isMajority(running - Collections.frequency(heard.values(), Trust.DAMAGED));
    }

    private boolean hasWitnessThatIs(Trust trust) {
        return audibleWitnesses().anyMatch(link -> link.peerTrust() == trust);
    }

    private Stream<Link> audibleWitnesses() {
        return voter.quorum().witnessesOf(voter.self()).mapToObj(voter::link).filter(Link::audible);
    }
}
