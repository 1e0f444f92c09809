package org.shortfall.consensus;

import static org.shortfall.consensus.AwakeClock.MS;

import java.util.HashSet;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.shortfall.consensus.Message.Hello;
import org.shortfall.consensus.Message.NewEra;
import org.shortfall.consensus.Message.Provenance;

/**
 * The conversation with one peer, between one boot of it and this boot of ours.
 *
 * <p>A boot becomes current only by echoing our latest nonce, which we then replace, so a delayed greeting from a dead
 * boot can't displace its successor. Every message names both boots, and those for any other pair are dropped. So once
 * a message from the peer is admitted, the peer has forgotten what our earlier boots told it.
 */
final class Link {
    private static final long GREETING_INTERVAL_NS = 50 * MS;
    static final long AUDIBLE_FOR_NS = 6 * GREETING_INTERVAL_NS;
    private static final long BUSY_GREETING_INTERVAL_NS = 500 * MS;
    private static final long URGENT_EVERY_NS = 24 * MS;
    /**
     * For this long after a term begins, every heartbeat and ack is sent as urgent, because backlogs of bulk traffic
     * are then on their way in both directions.
     */
    private static final long ALL_URGENT_FOR_NS = 250 * MS;

    /**
     * The high half of every nonce, by which a peer knows that this boot reads {@link Steps} and serves {@link StoredEntries}. A release that
     * does neither echoes a nonce unread, and would refuse a greeting with one more field.
     */
    private static final long NONCE_MARK = 0x53746570L;

    /**
     * A boot that reads {@link Stamps} adds this to its count of steps until it sends stamps itself. Release 0.6.0 echoes the count unread.
     */
    private static final long STEPS_MARK = 1L << 48;

    private final int peer;
    private final long ownBoot;
    private final Host host;
    private final AwakeClock clock;
    private final Standing standing;
    private final DiskLog disk;
    private final Partnership partnership;
    private final Fencing fencing;
    private final RandomGenerator random;
    private final StampExchange stamps;

    /** The boots that a later one has displaced. They are not taken again unless {@link Fencing} shows that they are the later. */
    private final Set<Long> replacedBoots = new HashSet<>();

    private long ownNonce;
    private long peerBoot;
    private long peerNonce;
    private boolean peerIsMarked;
    private boolean peerReadsStamps;
    private long peerSteps;
    private Trust peerTrust = Trust.UNVERIFIED;
    private long heardAt = AwakeClock.NEVER;
    private long offeredVoteAt = AwakeClock.NEVER;
    private long greetedAt = AwakeClock.NEVER;
    private boolean peerAble;
    private boolean isOwedVouchingStep;
    private boolean wasMetBeforeFencing;
    private boolean saidAble;
    private long inTouchAtUpNs;
    private long newsAt = AwakeClock.NEVER;
    private long sentUrgentAt = AwakeClock.NEVER;

    Link(
            int peer,
            long ownBoot,
            Host host,
            AwakeClock clock,
            Standing standing,
            DiskLog disk,
            Partnership partnership,
            Fencing fencing,
            RandomGenerator random) {
        this.peer = peer;
        this.ownBoot = ownBoot;
        this.host = host;
        this.clock = clock;
        this.standing = standing;
        this.disk = disk;
        this.partnership = partnership;
        this.fencing = fencing;
        this.random = random;
        stamps = new StampExchange(clock);
        renewNonce();
    }

    int peer() {
        return peer;
    }

    long ownBoot() {
        return ownBoot;
    }

    /** It is 0 until a boot of the peer has been met. */
    long peerBoot() {
        return peerBoot;
    }

    StampExchange stamps() {
        return stamps;
    }

    boolean hasStamps() {
        return peerReadsStamps;
    }

    boolean isBetweenCurrentBoots(Envelope envelope) {
        return envelope.linkId() == linkId(peerBoot, ownBoot);
    }

    long outgoingId() {
        return linkId(ownBoot, peerBoot);
    }

    /** Like {@link #admits}, for a message that another voter has passed on, and that so says nothing about this link. */
    boolean admitsRelayed(long linkId) {
        return everHeard() && linkId == linkId(peerBoot, ownBoot) && !isFencedOff() && !standing.isWithdrawn();
    }

    /** Whether the boot that this link has met is known to have been replaced. */
    boolean isFencedOff() {
        return !fencing.admits(peer, peerBoot);
    }

    /** Whether this link can no longer go back to an earlier boot of the peer. */
    boolean refusesEarlierBoots() {
        return fencing.refusesBootsBefore(peer, peerBoot);
    }

    void send(Message message) {
        send(message, standing.term());
    }

    void send(Message message, boolean urgent) {
        send(message, standing.term(), urgent);
    }

    void send(Message message, long term) {
        send(message, term, message.urgent());
    }

    /**
     * Sends a heartbeat or an ack. Most go with the bulk traffic, to share its packets. One is sent as urgent at
     * regular intervals, so that a backlog of bulk traffic is never mistaken for silence.
     */
    void sendRoutine(Message message) {
        boolean urgent = clock.since(sentUrgentAt) >= URGENT_EVERY_NS || standing.termAgeNs() < ALL_URGENT_FOR_NS;
        if (urgent) {
            sentUrgentAt = clock.now();
        }
        send(message, standing.term(), urgent);
    }

    private void send(Message message, long term, boolean urgent) {
        if (standing.isWithdrawn() && !isExchangedWhileInDoubt(message)) {
            return;
        }
        // Heartbeats are most of an idle link's traffic, and each entry or greeting has the counts.
        boolean hasSteps = peerIsMarked && !(message instanceof Message.Heartbeat);
        Steps steps = hasSteps ? new Steps(ownSteps() + (peerReadsStamps ? 0 : STEPS_MARK), peerSteps) : null;
        Stamps stamped = hasSteps && peerReadsStamps && (standing.mayBeRestored() || stamps.areDue(message, ownSteps()))
                ? stamps.next(message, ownSteps(), message instanceof Hello ? partnership.thirdLostNs(peer) : 0)
                : null;
        host.send(peer, new Envelope(outgoingId(), term, steps, stamped, message).encode(), urgent);
    }

    /** These messages make neither voter part of a majority. */
    private static boolean isExchangedWhileInDoubt(Message message) {
        return message instanceof Hello
                || message instanceof NewEra
                || message instanceof Message.Heartbeat
                || message instanceof SiteMessage.Attestation;
    }

    /** Returns whether the greeting made a new boot of the peer current. */
    boolean acceptsNewBoot(Hello hello) {
        Provenance said = hello.provenance();
        boolean hasNumber = said != null && said.settled() && said.latest(peer).number() > 0;
        if (!fencing.screen(peer, hello)
                || (!hasNumber && (replacedBoots.contains(hello.boot()) || isNoSuccessor(hello)))) {
            return false;
        }
        peerNonce = hello.nonce();
        boolean isNew = hello.boot() != peerBoot && isEchoedBy(hello);
        if (isNew) {
            meet(hello);
        }
        if (hello.boot() == peerBoot) {
            fencing.number(peer, hello, isNew, wasMetBeforeFencing);
            isOwedVouchingStep &= said == null || !said.settled();
        }
        return isNew;
    }

    private void meet(Hello hello) {
        replacedBoots.add(peerBoot);
        peerBoot = hello.boot();
        peerTrust = hello.trust();
        peerAble = false;
        isOwedVouchingStep = true;
        wasMetBeforeFencing = !fencing.isOn();
        peerIsMarked = hello.nonce() >>> Integer.SIZE == NONCE_MARK;
        peerReadsStamps = false;
        peerSteps = 0;
        stamps.onPeerRestarted();
        renewNonce();
    }

    boolean servesStoredEntries() {
        return Quorum.isWitness(peer) && peerIsMarked && audible() && peerTrust == Trust.VERIFIED;
    }

    void renewNonce() {
        ownNonce = NONCE_MARK << Integer.SIZE | random.nextLong() >>> Integer.SIZE;
    }

    /** Whether the sender has taken a greeting of this boot's since the nonce was last renewed. */
    boolean isEchoedBy(Hello hello) {
        return hello.echoedNonce() == ownNonce;
    }

    boolean hasSeenThisBootFurtherOn(Envelope envelope) {
        Steps steps = envelope.steps();
        Stamps echoes = envelope.stamps();
        return steps != null
                && isBetweenCurrentBoots(envelope)
                && (steps.ofRecipient() % STEPS_MARK > ownSteps()
                        || (echoes != null && !stamps.echoesOnlyOwnStamps(echoes)));
    }

    private long ownSteps() {
        return disk.lastWrite() + partnership.serial();
    }

    /**
     * A boot that this one has never met, and that has heard this node all the same, heard an earlier boot of it. So it ran before the peer's
     * current boot answered this one, and did not follow it.
     */
    private boolean isNoSuccessor(Hello hello) {
        return peerBoot != 0 && hello.boot() != peerBoot && !hello.asking();
    }

    boolean admits(Envelope envelope) {
        if (!isBetweenCurrentBoots(envelope) || isFencedOff()) {
            return false;
        }
        if (envelope.message() instanceof Hello hello) {
            peerTrust = hello.trust();
            peerAble = hello.able();
        } else if (!everHeard()) {
            // Nothing else is accepted before the peer's first greeting, because only a greeting says whether the peer
            // holds a promise that binds this boot.
            return false;
        }
        Steps steps = envelope.steps();
        Stamps stamped = envelope.stamps();
        if (steps != null) {
            peerSteps = Math.max(peerSteps, steps.ofSender() % STEPS_MARK);
            peerReadsStamps |= stamped != null || steps.ofSender() >= STEPS_MARK;
        }
        boolean endsLongSilence = stamps.onHeard(stamped);
        if (envelope.message() instanceof Message.PreVote preVote) {
            offeredVoteAt = preVote.standing() ? clock.now() : AwakeClock.NEVER;
        }
        heardAt = clock.now();
        inTouchAtUpNs = peerAble ? clock.upNs() : inTouchAtUpNs;
        if (endsLongSilence) {
            announce();
        }
        // After a long silence the peer may have been restored, and it can't know that until it has heard this voter.
        return isExchangedWhileInDoubt(envelope.message())
                || (!standing.isWithdrawn() && stamps.isSentAfterCheck(stamped));
    }

    void answer(Hello hello) {
        if (isAble() != saidAble) {
            announce();
        } else if (hello.asking() || !everHeard()) {
            greet();
        }
    }

    /** Greetings go on for ever, so that two followers already know that they hear each other when the leader dies. */
    void greetIfDue() {
        boolean conversing =
                audible() && clock.since(sentUrgentAt) < GREETING_INTERVAL_NS && clock.since(newsAt) >= AUDIBLE_FOR_NS;
        if (isAble() != saidAble) {
            announce();
        } else if (clock.since(greetedAt) >= (conversing ? BUSY_GREETING_INTERVAL_NS : GREETING_INTERVAL_NS)) {
            greet();
        }
    }

    /** What a greeting says has changed, so one goes now, and a few more follow soon in case it is lost. */
    void announce() {
        newsAt = clock.now();
        greet();
    }

    private void greet() {
        greetedAt = clock.now();
        saidAble = isAble();
        if (!fencing.mayGreet()) {
            return;
        }
        if (isOwedVouchingStep && partnership.vouchesFor(peer)) {
            isOwedVouchingStep = !fencing.stepForVouching(peer, peerBoot);
        }
        send(new Hello(
                ownBoot,
                ownNonce,
                peerNonce,
                !everHeard(),
                standing.trust(),
                saidAble,
                partnership.pairStateFor(peer),
                fencing.provenance()));
        if (standing.beganEra()) {
            send(new NewEra());
        }
    }

    private boolean isAble() {
        return audible() && !disk.stalled() && !standing.isWitnessThatCannotStore();
    }

    /** Whether the peer could be part of a majority with this node: each hears the other, and its disk works. */
    boolean inTouch() {
        return peerAble && audible();
    }

    /** Whether the peer could vote for this node. A witness that can store no more entries still can. */
    boolean mayVote() {
        return inTouch() || clock.since(offeredVoteAt) < AUDIBLE_FOR_NS;
    }

    boolean isVerifiedAndInTouch() {
        return inTouch() && peerTrust == Trust.VERIFIED;
    }

    /** The real time since the peer was last in touch, or else since this node started. A pause alone counts as none. */
    long outOfTouchNs() {
        return inTouch() ? 0 : clock.upNs() - inTouchAtUpNs;
    }

    boolean everHeard() {
        return heardAt != AwakeClock.NEVER;
    }

    boolean audible() {
        return silentNs() < AUDIBLE_FOR_NS + clock.slackNs();
    }

    long silentNs() {
        return clock.since(heardAt);
    }

    Trust peerTrust() {
        return peerTrust;
    }

    static long linkId(long senderBoot, long recipientBoot) {
        return senderBoot ^ Long.rotateLeft(recipientBoot, 1);
    }
}
