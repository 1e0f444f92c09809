package org.shortfall.consensus;

import static org.shortfall.consensus.AwakeClock.MS;
import static org.shortfall.consensus.StampExchange.SHORTEST_RESTORE_NS;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.shortfall.consensus.Message.Hello;

/**
 * A voter that has stood still for a second can't tell a pause from a restore of its machine's memory, after which it would lack entries
 * that it has acknowledged. So it sends and takes only greetings and heartbeats until peers that would remember those acknowledgements have answered.
 * If the peers that answer have restarted, it takes part again but counts as unverified until it has caught up with a leader.
 * journal/memory-images.md has the cases.
 */
final class RestoreGuard {
    /** A running peer is heard more often than this. */
    private static final long LOST_AFTER_NS = 100 * MS;

    /** What this voter knew of a peer when it stood still. It had last heard the peer at these times, by the peer's clock and by its own {@link AwakeClock}. */
    private record Before(long boot, long heardAt, long heardAtAwake, boolean wasInTouch, boolean wasLost) {}

    /** A greeting that the peer sent after it had heard this voter again. */
    private record Answer(Hello hello, @Nullable Stamps stamps, long cameAtAwake) {}

    private interface Evidence {
        boolean test(Before known, Stamps stamps, long cameAtAwake);
    }

    private final Voter voter;
    private final Standing standing;
    private final Roles roles;
    private final Map<Integer, Before> before = new TreeMap<>();
    private final Map<Integer, Answer> answers = new TreeMap<>();
    private int partner = Sequencer.NOBODY;
    private long wokeAt;

    RestoreGuard(Voter voter, Roles roles) {
        this.voter = voter;
        this.standing = voter.standing();
        this.roles = roles;
    }

    /** Call with the real time between each two calls on the sequencer. */
    void onStep(long stepNs) {
        if (stepNs >= SHORTEST_RESTORE_NS + voter.clock().slackNs()) {
            onStoodStill();
        }
    }

    /** Call before the link takes the message. */
    void compareClocks(Link link, Envelope envelope) {
        Stamps stamps = envelope.stamps();
        long missedNs = stamps != null && link.isBetweenCurrentBoots(envelope)
                ? link.stamps().missedNs(stamps)
                : 0;
        if (missedNs >= SHORTEST_RESTORE_NS) {
            voter.links().forEach(each -> each.stamps().onClockMissed(missedNs));
            onStoodStill();
        }
    }

    /** Call once this voter has entered the greeting's term. */
    void onGreeting(int peer, Hello hello, @Nullable Stamps stamps) {
        boolean isAnswer = stamps == null ? !voter.link(peer).hasStamps() : stamps.echoed() >= wokeAt;
        if (!standing.mayBeRestored() || !isAnswer) {
            return;
        }
        answers.put(peer, new Answer(hello, stamps, voter.clock().now()));
        if (isEnough(this::remembers) || isClearedByAPartner() || wasOrdinaryPause() || wasShortPauseAlone()) {
            end();
        } else if (standing.isWithdrawn() && (isEnough(answers::containsKey) || isInEveryMajorityWith(peer))) {
            roles.leaveOffice();
            rejoin();
            voter.host()
                    .onEvent(
                            "this process stood still while a peer restarted: it counts as unverified until it has caught up");
        }
    }

    /** An entry of the leader's term follows every entry that an earlier leader committed, and this leader would remember any later one. */
    void endIfCaughtUp() {
        int leader = roles.leader();
        if (standing.mayBeRestored()
                && !standing.isWithdrawn()
                && (leader == voter.self() || answers.containsKey(leader))) {
            long index = Math.min(voter.log().commitIndex(), voter.disk().durableIndex());
            if (index >= voter.log().baseIndex() && voter.log().termAt(index) == standing.term()) {
                end();
            }
        }
    }

    void end() {
        if (standing.mayBeRestored()) {
            rejoin();
            standing.setMayBeRestored(false);
            voter.links().forEach(Link::announce);
        }
    }

    /** The peers that have not answered since this voter stood still. */
    String namesOfAwaited() {
        return voter.namesOf(link -> !answers.containsKey(link.peer()));
    }

    private void onStoodStill() {
        if (!standing.mayBeRestored()) {
            // A peer of release 0.6.0 sends no stamps, so it could not clear this voter after a short pause.
            if (!standing.floorKnown()
                    || voter.links().stream().anyMatch(link -> link.everHeard() && !link.hasStamps())) {
                return;
            }
            partner = voter.partnership().partner();
            for (Link link : voter.links()) {
                before.put(
                        link.peer(),
                        new Before(
                                link.peerBoot(),
                                link.stamps().heardAtByPeersClock(),
                                voter.clock().now() - link.silentNs(),
                                link.inTouch(),
                                link.silentNs() >= LOST_AFTER_NS));
            }
        }
        answers.clear();
        wokeAt = StampExchange.now(voter.clock());
        standing.setMayBeRestored(true);
        standing.setWithdrawn(true);
        roles.onStoodStill();
        voter.links().forEach(Link::announce);
    }

    /** A restored voter may already have voted or led in any term that its peers have told it of. */
    private void rejoin() {
        if (standing.isWithdrawn()) {
            standing.setWithdrawn(false);
            standing.spendTerm();
        }
    }

    private boolean remembers(int peer) {
        Answer answer = answers.get(peer);
        Before known = before.get(peer);
        return answer != null && known != null && answer.hello.boot() == known.boot;
    }

    /** Whether every majority that this voter could have been part of includes one of these peers. */
    private boolean isEnough(IntPredicate peers) {
        return voter.quorum().isMajority(peers)
                || answers.keySet().stream()
                        .map(this::modeOf)
                        .anyMatch(mode -> voter.quorum()
                                .canVouch(
                                        peer -> peers.test(peer) && modeOf(peer).equals(mode), mode));
    }

    private SiteMode modeOf(int peer) {
        Answer answer = answers.get(peer);
        Message.Provenance said = answer == null ? null : answer.hello.provenance();
        return said == null ? SiteMode.INITIAL : said.mode();
    }

    private boolean isInEveryMajorityWith(int peer) {
        return peer == partner || voter.partnership().vouchesFor(peer);
    }

    private boolean isClearedByAPartner() {
        return answers.entrySet().stream()
                .anyMatch(each -> remembers(each.getKey())
                        && (each.getKey() == partner
                                || each.getValue().hello.pairState().vouches()));
    }

    /**
     * The loss of a site and a pause at another must not stop the shard. Such a pause began with this voter in touch with the rest of
     * a majority, and those peers did not lose everyone else at that moment, as they would have if they had been cut off.
     */
    private boolean wasOrdinaryPause() {
        return isMajorityWith(peer -> holds(peer, (known, _, _) -> known.wasInTouch))
                && before.entrySet().stream()
                        .anyMatch(each ->
                                remembers(each.getKey()) ? keptHearingOthers(each.getKey()) : each.getValue().wasLost);
    }

    /**
     * Nor must pauses at both survivors, in which the later one finds its peer silent already. This voter had then lost every missing
     * peer too, so one of them would have had to return, save entries with it and be lost again, all within a short pause.
     */
    private boolean wasShortPauseAlone() {
        return isMajorityWith(this::sawShortPause)
                && before.entrySet().stream().allMatch(each -> remembers(each.getKey()) || each.getValue().wasLost);
    }

    private boolean keptHearingOthers(int peer) {
        return holds(
                peer,
                (known, stamps, _) -> known.wasInTouch
                        && stamps.sent() - stamps.thirdLostNs() - known.heardAt >= Link.AUDIBLE_FOR_NS);
    }

    /** The pause is the time that has passed by the peer's clock, less the time for which this voter has been awake. */
    private boolean sawShortPause(int peer) {
        return holds(
                peer,
                (known, stamps, cameAtAwake) ->
                        stamps.sent() - known.heardAt - (cameAtAwake - known.heardAtAwake) < Settings.PAIR_AFTER_NS);
    }

    private boolean isMajorityWith(IntPredicate peers) {
        return voter.quorum().isMajority(member -> member == voter.self() || peers.test(member));
    }

    /** It is false unless the boot that this voter knew before the pause has answered with stamps. */
    private boolean holds(int peer, Evidence evidence) {
        Before known = before.get(peer);
        Answer answer = answers.get(peer);
        return known != null
                && answer != null
                && answer.stamps != null
                && remembers(peer)
                && evidence.test(known, answer.stamps, answer.cameAtAwake);
    }
}
