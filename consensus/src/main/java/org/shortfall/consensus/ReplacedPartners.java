package org.shortfall.consensus;

import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import org.shortfall.consensus.Message.Hello;
import org.shortfall.consensus.Message.Provenance;

/**
 * A process that was replaced while it was cut off still takes itself for this member's partner, and can't know better. If this member has
 * lost its disk since, only the {@link KnownBoots} show that, so a boot that starts does not meet a partner whose successor they name.
 */
final class ReplacedPartners {
    private final Voter voter;
    private final KnownBoots atStart;
    private final Set<Long> refusedBoots = new HashSet<>();
    private long[] keptNumbers = {};
    private long keptEra;
    private int refused = Sequencer.NOBODY;

    ReplacedPartners(Voter voter) {
        this.voter = voter;
        atStart = voter.host().knownBoots();
    }

    /** Takes any message, and returns whether this voter may act on it. Once it knows its floor, it has its peers' numbers to go by. */
    boolean admits(Link link, Message message) {
        if (voter.standing().floorKnown() || !(message instanceof Hello hello) || hello.boot() == link.peerBoot()) {
            return true;
        }
        Provenance said = hello.provenance();
        int peer = link.peer();
        if (said != null
                && said.settled()
                && claimsPair(hello, said)
                && atStart.hasOneAfter(peer, said.latest(peer).number(), said.logEra())) {
            refusedBoots.add(hello.boot());
            refused = peer;
        } else if (refused == peer && !refusedBoots.contains(hello.boot())) {
            refused = Sequencer.NOBODY;
        }
        return !refusedBoots.contains(hello.boot());
    }

    /** The partner that has been turned away, or {@link Sequencer#NOBODY}. */
    int refused() {
        return voter.standing().floorKnown() ? Sequencer.NOBODY : refused;
    }

    /** A boot that is not verified may know less than its machine does, so it leaves that as it is. */
    void keepIfChanged() {
        Fencing fencing = voter.fencing();
        if (fencing.isOn()
                && voter.standing().verified()
                && (keptEra != fencing.logEra() || !Arrays.equals(keptNumbers, fencing.syncedNumbers))) {
            keptEra = fencing.logEra();
            keptNumbers = fencing.syncedNumbers.clone();
            voter.host().keep(new KnownBoots(keptEra, fencing.fences().syncedNumbers()));
        }
    }

    private boolean claimsPair(Hello hello, Provenance said) {
        return hello.pairState().vouches()
                || (said.mode().stage() != SiteMode.Stage.OPEN && said.mode().counts(voter.self()));
    }
}
