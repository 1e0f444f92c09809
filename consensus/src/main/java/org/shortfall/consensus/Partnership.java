package org.shortfall.consensus;

import static org.shortfall.consensus.Sequencer.NOBODY;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The pair rule, which lets either survivor restart with any disk while the third site is dark.
 *
 * <p>Nine voters make no promises, and have the {@link SitePair} instead.
 *
 * <p>Each survivor promises the other to form no majority without it: it is then <i>bound</i> to its partner. A voter that
 * <i>holds</i> such a promise is in every majority, so it knows the latest term and has every committed entry. It can
 * therefore vouch for its partner's next boot, which then need not hear from the third member, and is bound in turn.
 *
 * <p>A promise is held in memory only, where no old disk can bring it back. It stays binding until its holder confirms
 * that it has let go, or is found to have restarted. A voter has one partner at a time: it is never bound to one peer
 * while it holds a promise from the other.
 *
 * <p>The promise of a voter that is stopping is <i>final</i>: that boot holds none, is never freed and wins no election.
 * Its holder is free, and stays in every majority, so it may vouch for the third member too.
 */
final class Partnership {
    /** A message can come this long after its sender has gone dark. */
    private static final long IN_FLIGHT_NS = 100 * AwakeClock.MS;

    private final List<Link> links;
    private final Standing standing;
    private final EntryLog log;
    private final Host host;
    private final long pairAfterNs;

    /** By peer, the state with the highest serial from its current boot. */
    private final PairState[] heard = new PairState[Quorum.NINE];

    private final boolean[] dark = new boolean[Quorum.NINE];

    private int partner = NOBODY;
    private @Nullable LogEnd offer;
    private long serial;
    private int heldFrom = NOBODY;
    private boolean heldFromHasStopped;
    private boolean holdsNoMore;
    private boolean saidPaired;

    Partnership(List<Link> links, Standing standing, EntryLog log, Host host, long pairAfterNs) {
        this.links = links;
        this.standing = standing;
        this.log = log;
        this.host = host;
        this.pairAfterNs = pairAfterNs;
        Arrays.fill(heard, PairState.NONE);
        Arrays.fill(dark, true);
    }

    /** The peer without which this voter forms no majority, or {@link Sequencer#NOBODY}. */
    int partner() {
        return partner;
    }

    /** How many offers and withdrawals this boot has made. */
    long serial() {
        return serial;
    }

    /** Whether each of a pair holds the other's promise. Only then may either restart. */
    boolean isPaired() {
        return partner != NOBODY && heldFrom == partner && heard[partner].vouches();
    }

    /** Whether this voter and that peer may be a majority by themselves. */
    boolean worksWith(int peer) {
        return partner == NOBODY || partner == peer;
    }

    /** The third member may then restart without meeting this voter, which would go on counting its earlier votes. */
    boolean hasMadeFinalPromise() {
        return holdsNoMore && partner != NOBODY && !isWithdrawing();
    }

    /** Whether that peer could let a later boot of this member start without the third. */
    boolean mayVouchForNextBoot(int peer) {
        return partner == peer || heard[peer].vouches();
    }

    boolean vouchesFor(int peer) {
        return heldFrom == peer || heldFromHasStopped;
    }

    /** An unverified voter makes no promise, so it can be bound only to one that has vouched for it. */
    boolean isVouchedForBy(int peer) {
        return partner == peer && !standing.verified();
    }

    /** Whether that peer has said that it and the other one are paired. */
    boolean isLeftOutBy(Link link) {
        return link.audible() && heard[link.peer()].leavesOut();
    }

    PairState pairStateFor(int peer) {
        return new PairState(
                serial,
                partner == peer ? offer : null,
                holdsNoMore ? PairState.HOLDS_NO_MORE : heard[peer].serial(),
                vouchesFor(peer),
                leavesOut(peer),
                dark[otherThan(peer).peer()]);
    }

    /**
     * Call once this voter has entered the term of the greeting.
     *
     * @param mayVouch whether the peer refuses this member's earlier boots, and has missed no recovery
     */
    void onPairState(int from, PairState pairState, boolean mayVouch) {
        if (pairState.vouches() && mayVouch && !standing.floorKnown()) {
            standing.fixFloor();
            partner = from;
            host.onEvent(host.nameOf(from) + " vouches for this node, which need not hear from the third member");
            announce();
        }
        boolean changed = pairState.serial() > heard[from].serial();
        if (pairState.serial() >= heard[from].serial()) {
            heard[from] = pairState;
        }
        if (changed) {
            if (heldFrom == from) {
                hold(NOBODY);
            }
            announce();
        }
        if (partner == from
                && (pairState.seenSerial() > serial || (isWithdrawing() && pairState.seenSerial() == serial))) {
            unbind(host.nameOf(from) + " has let go of this node's promise");
        }
    }

    /**
     * The peer has restarted, so it no longer holds this voter's promise, and this voter is free of it. A promise that
     * the peer made still binds its new boot.
     */
    void onPeerRestarted(int peer) {
        heard[peer] = PairState.NONE;
        heldFromHasStopped &= heldFrom != peer;
        if (partner == peer) {
            unbind(host.nameOf(peer) + " has restarted");
        }
    }

    /** @param leader the one that this voter trusts, if it has pledged no vote; otherwise {@link Sequencer#NOBODY} */
    void advance(int leader) {
        if (serial == 0 && partner == NOBODY && standing.floorKnown()) {
            // Nobody has vouched for this boot, so it has inherited no promise. It says so, in case a peer still holds
            // one from an earlier boot.
            withdraw();
        }
        review(links.getFirst(), links.getLast(), leader);
        review(links.getLast(), links.getFirst(), leader);
        if (isPaired() && !saidPaired) {
            saidPaired = true;
            host.onEvent("paired with %s, because %s is dark"
                    .formatted(
                            host.nameOf(partner), host.nameOf(otherThan(partner).peer())));
        }
    }

    /** A voter that is about to stop lets go, and any promise of its own becomes final. */
    void retire() {
        holdsNoMore = true;
        hold(NOBODY);
        announce();
    }

    /** Whether its final promise is held, or no peer can take one, or both have been heard since it retired. */
    boolean mayStop(long retiredForNs) {
        boolean isHeld = partner != NOBODY && heard[partner].vouches();
        boolean hasTaker = standing.verified()
                && links.stream()
                        .anyMatch(link -> link.audible() && heard[link.peer()].seenSerial() != PairState.HOLDS_NO_MORE);
        return isHeld || !hasTaker || links.stream().allMatch(link -> link.silentNs() + IN_FLIGHT_NS < retiredForNs);
    }

    /** The partner, or the peer whose promise this voter holds, if it can't be heard. Else {@link Sequencer#NOBODY}. */
    int missingPartner() {
        for (Link link : links) {
            boolean awaited = partner == link.peer() || (heldFrom == link.peer() && !heldFromHasStopped);
            if (awaited && !link.audible()) {
                return link.peer();
            }
        }
        return NOBODY;
    }

    /**
     * The missing partner holds no promise any more, and its next boot is given no vote and no word of what is durable
     * before it has met this voter. Until then this voter stays in every majority, so it may vouch for the third member too.
     */
    void onPartnerStopped() {
        heldFromHasStopped = heldFrom != NOBODY;
        if (partner != NOBODY) {
            unbind("an operator attested that " + host.nameOf(partner) + " has stopped");
        }
        announce();
    }

    /** How long ago this voter lost the member that is neither itself nor this peer. Among nine, it is the latest one that it has lost. */
    long thirdLostNs(int peer) {
        return links.stream()
                .filter(link -> link.peer() != peer && (links.size() < Settings.VOTERS || !link.audible()))
                .mapToLong(link -> link.stamps().lostNs())
                .min()
                .orElse(Settings.PAIR_AFTER_NS);
    }

    Link otherThan(int peer) {
        return links.getFirst().peer() == peer ? links.getLast() : links.getFirst();
    }

    private boolean leavesOut(int peer) {
        Link other = otherThan(peer);
        boolean otherIsBound = heldFrom == other.peer() || heard[other.peer()].offer() != null;
        return partner == other.peer() || (otherIsBound && other.audible());
    }

    private void review(Link peer, Link third, int leader) {
        int id = peer.peer();
        boolean isDark = !third.everHeard() || third.outOfTouchNs() >= pairAfterNs;
        if (isDark != dark[third.peer()]) {
            dark[third.peer()] = isDark;
            peer.announce();
        }
        if (partner == id && !isWithdrawing() && !holdsNoMore && third.inTouch()) {
            withdraw();
        }
        if (standing.trust() != Trust.VERIFIED || !worksWith(id)) {
            return;
        }
        LogEnd offered = heard[id].offer();
        // A promise that is held already may be all that lets its maker restart, so another does not displace it.
        if (offered != null && heldFrom == NOBODY && !holdsNoMore && log.end().compareTo(offered) >= 0) {
            hold(id);
            announce();
        }
        boolean peerIsStopping = heard[id].seenSerial() == PairState.HOLDS_NO_MORE;
        if (heldFrom == id && peerIsStopping && !heldFromHasStopped) {
            heldFromHasStopped = true;
            announce();
        }
        // A voter that was cut off itself, and hears one peer before the other, must not take the second for dark. One
        // that is stopping does not wait, as its promise costs nothing and lets it start again.
        boolean thirdIsAway = holdsNoMore ? !third.inTouch() : dark[third.peer()] && heard[id].missesThird();
        boolean needed = offer == null && thirdIsAway && peer.audible();
        // A paused voter takes no entries, so it can't wait for one of the current term.
        boolean isInTerm = log.end().term() == standing.term() || standing.isPaused();
        if (needed && leader != NOBODY && leader != third.peer() && isInTerm && !peerIsStopping) {
            promise(id);
        }
    }

    private void promise(int peer) {
        if (heldFrom != peer) {
            hold(NOBODY);
        }
        partner = peer;
        // Once the partner has an entry of the current term, no vote that this voter gave earlier can elect a leader
        // without it.
        offer = Collections.max(List.of(log.end(), new LogEnd(standing.term(), 0)));
        serial++;
        announce();
    }

    private boolean isWithdrawing() {
        return offer == null && serial > 0;
    }

    private void withdraw() {
        offer = null;
        serial++;
        announce();
    }

    private void unbind(String why) {
        if (hasMadeFinalPromise()) {
            return;
        }
        partner = NOBODY;
        saidPaired = false;
        host.onEvent("no longer paired: " + why);
        withdraw();
    }

    private void hold(int peer) {
        heldFrom = peer;
        heldFromHasStopped = false;
    }

    private void announce() {
        links.forEach(Link::announce);
    }
}
