package org.shortfall.consensus;

import java.util.HashSet;
import java.util.Set;
import org.shortfall.consensus.Message.Hello;
import org.shortfall.consensus.Message.Provenance;

/**
 * A process that has stood still may have been replaced meanwhile. While a site is dark, only its partners would know, and a partner that has
 * lost its disk has forgotten. So the process meets no such boot until a partner that would remember has answered it, or an operator attests it.
 */
final class Standstill {
    /** No replacement starts, catches up and saves an entry in less. */
    private static final long LONG_ENOUGH_NS = 1000 * AwakeClock.MS;

    private final Voter voter;
    /** The peers that could have vouched for a successor, or for which this voter would vouch. */
    private final Set<Integer> partners = new HashSet<>();

    private int refused = Sequencer.NOBODY;

    Standstill(Voter voter) {
        this.voter = voter;
    }

    /** Call with the real time between each two calls on the sequencer. */
    void onStep(long stepNs) {
        if (stepNs < LONG_ENOUGH_NS) {
            return;
        }
        for (Link link : voter.links()) {
            if (isPartner(link.peer())) {
                partners.add(link.peer());
                // Greetings that have waited in a socket's buffer echo the old nonce, and so prove nothing.
                link.renewNonce();
                link.announce();
            }
        }
    }

    /** Takes any message, and returns whether this voter may act on it. */
    boolean admits(Link link, Message message) {
        if (!isInDoubt()) {
            return true;
        } else if (!partners.contains(link.peer())) {
            // Among three, the third member's answer would prove to a replaced leader that its reads are current.
            return partners.stream().noneMatch(voter.partnership()::mayVouchForNextBoot);
        }
        return !(message instanceof Hello hello) || admitsGreeting(link, hello);
    }

    boolean isInDoubt() {
        if (!partners.isEmpty()) {
            partners.removeIf(peer -> !isPartner(peer));
        }
        return !partners.isEmpty();
    }

    /** A witness does not tell its node that it has turned a partner away, so the node goes by the partners that it hears waiting. */
    boolean mayHoldUpAWitness() {
        return voter.quorum().hasWitnesses()
                && voter.links().stream()
                        .anyMatch(
                                link -> isPartner(link.peer()) && link.audible() && link.peerTrust() != Trust.VERIFIED);
    }

    private boolean admitsGreeting(Link link, Hello hello) {
        if (hello.boot() != link.peerBoot() && !hasDiskThatWouldRemember(link, hello)) {
            refused = link.peer();
            return false;
        } else if (link.isEchoedBy(hello)) {
            end();
        }
        return true;
    }

    void end() {
        partners.clear();
        refused = Sequencer.NOBODY;
    }

    /** The partner that has been turned away, or {@link Sequencer#NOBODY}. */
    int refused() {
        return isInDoubt() ? refused : Sequencer.NOBODY;
    }

    private boolean isPartner(int peer) {
        if (!voter.quorum().hasWitnesses()) {
            return voter.partnership().mayVouchForNextBoot(peer)
                    || voter.partnership().vouchesFor(peer);
        }
        SiteMode mode = voter.log().mode();
        return mode.stage() != SiteMode.Stage.OPEN
                && mode.counts(voter.self())
                && mode.counts(peer)
                && Quorum.siteOf(peer) != Quorum.siteOf(voter.self());
    }

    private boolean hasDiskThatWouldRemember(Link link, Hello hello) {
        Provenance said = hello.provenance();
        if (hello.trust() == Trust.DAMAGED) {
            return false;
        } else if (said == null) {
            return !voter.fencing().isOn();
        }
        // A member that has been dark since before this boot knows only an earlier one. It would know a successor too:
        // with the partner stopped, only an operator could have let one start without it.
        Incarnation known = said.latest(voter.self());
        return known.boot() == voter.fencing().ownBoot
                || (!link.everHeard() && known.number() != 0 && !voter.quorum().hasWitnesses());
    }
}
