package org.shortfall.consensus;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.shortfall.consensus.Message.Hello;
import org.shortfall.consensus.Message.Provenance;

/**
 * Turns away a process that has been replaced, and a disk from another history.
 *
 * <p>A machine that hung may wake up after it was replaced. Its process is still verified, but lacks what its successor has saved. So a voter
 * gives each new boot of a peer a number above any that it knows for that member, and stores it. The boot takes the highest number that it
 * is given. It is <i>settled</i> once enough peers have confirmed that number, and only then does it vote or take entries. A settled boot is
 * never given a number afresh, so a replaced one stays behind, and is refused. The subclasses say how many peers are enough.
 *
 * <p>The old machine may also start its node again. That is a new boot, which displaces the replacement. But its disk lacks the number that
 * the peers know the replacement to have synced, so it counts as damaged until it has caught up.
 *
 * <p>Release 0.5.0 can read neither these greetings nor these records. Fencing therefore begins when the host says that every member has
 * it, or when a peer has begun. A boot that is settled by then is given its first number by the peers that have already met it.
 */
abstract sealed class Fencing permits FencingOfThree, FencingOfNine {
    /** A boot that was settled by an operator or a parent shard has not heard what its peers gave out. This step passes all of that. */
    private static final long ATTESTED_STEP = 1L << 32;

    final int self;
    final long ownBoot;
    final Standing standing;
    final EntryLog log;
    final Incarnation[] latest;

    /** See {@link Fences#syncedNumbers}. */
    final long[] syncedNumbers;

    /** By peer, the incarnation of this member that its last greeting confirmed. */
    final Incarnation[] confirmed;

    private final DiskLog disk;
    private final RecoveryIds recoveries = new RecoveryIds();

    /** The number that this boot found on its disk for its own member. */
    private final long numberAtStart;

    private final BitSet ofOtherHistory = new BitSet();
    private boolean isOn;
    private boolean owesStep;
    private boolean isReplaced;
    private boolean hasNews;
    private long lastWrite;
    private long stepWrite;

    Fencing(
            int self,
            int voters,
            long ownBoot,
            Standing standing,
            DiskLog disk,
            EntryLog log,
            @Nullable Fences stored) {
        this.self = self;
        latest = new Incarnation[voters];
        syncedNumbers = new long[voters];
        confirmed = new Incarnation[voters];
        this.ownBoot = ownBoot;
        this.standing = standing;
        this.disk = disk;
        this.log = log;
        Arrays.fill(confirmed, Incarnation.NONE);
        Arrays.setAll(
                latest,
                member -> stored == null ? Incarnation.NONE : stored.latest().get(member));
        numberAtStart = latest[self].number();
        if (stored != null) {
            isOn = true;
            Arrays.setAll(syncedNumbers, stored.syncedNumbers()::get);
            recoveries.restore(stored.recoveries());
        }
    }

    /** Whether this boot's number is final. */
    abstract boolean isSettled();

    /** Takes the numbers in any greeting from this history, and returns whether its sender may be the peer's current boot. */
    abstract boolean screenNumbers(int peer, Hello hello, Provenance said);

    /** Takes the numbers in a greeting that the link has admitted. */
    abstract void learnNumbers(int peer, Hello hello, Provenance said);

    /** Whether a later boot of the peer is known. */
    abstract boolean isOutranked(int peer, long boot);

    boolean isOn() {
        return isOn;
    }

    void turnOn() {
        if (!isOn) {
            isOn = true;
            save();
        }
    }

    /** What to say in a greeting, or null while fencing is off. */
    @Nullable
    Provenance provenance() {
        return isOn ? new Provenance(fences(), logEra(), isSettled(), isSynced(), log.mode()) : null;
    }

    /** A boot that takes a step by itself syncs it before it tells anyone, so that its next boot starts from there. */
    boolean mayGreet() {
        return disk.isDurable(stepWrite) && !isReplaced;
    }

    /** Whether anything has changed that the peers should hear of, since the last call. */
    boolean takeNews() {
        boolean news = hasNews;
        hasNews = false;
        return news;
    }

    /** Takes any greeting, also one for another boot of this member, and returns whether its sender may be the peer's current boot. */
    boolean screen(int peer, Hello hello) {
        Provenance said = hello.provenance();
        if (said == null) {
            return latest[peer].number() == 0;
        }
        turnOn();
        ofOtherHistory.set(peer, recoveries.contradict(said.fences().recoveries(), Math.min(logEra(), said.logEra())));
        return !ofOtherHistory.get(peer) && screenNumbers(peer, hello, said);
    }

    /** Takes a greeting from the peer's current boot, and gives that boot a number if it needs one. */
    void number(int peer, Hello hello, boolean isNewBoot, boolean wasMetBeforeFencing) {
        Provenance said = hello.provenance();
        if (said == null) {
            return;
        }
        raise(peer, said.latest(peer));
        // A greeting that was delayed does not show that its sender has outlived the boot which outranks it.
        boolean isAlive = isNewBoot || said.latest(peer).equals(latest[peer]);
        boolean mayBeNumbered = !said.settled() || (wasMetBeforeFencing && latest[peer].number() == 0);
        if (mayBeNumbered && latest[peer].boot() != hello.boot() && isAlive) {
            raise(peer, new Incarnation(latest[peer].number() + 1, hello.boot()));
        }
    }

    /** Whether the greeting shows that this member has run on another disk since it last ran on this one. */
    boolean showsDiskIsOutdated(Hello hello) {
        Provenance said = hello.provenance();
        return said != null
                && !isSettled()
                && said.logEra() == logEra()
                && said.fences().syncedNumbers().get(self) > numberAtStart;
    }

    /** Takes a greeting that the link has admitted. */
    void learn(int peer, Hello hello) {
        Provenance said = hello.provenance();
        if (said == null) {
            return;
        }
        learnNumbers(peer, hello, said);
        if (recoveries.learn(said.fences().recoveries(), said.logEra(), hello.trust() == Trust.VERIFIED, logEra())) {
            save();
        }
    }

    /** Whether no later boot of the peer is known, and its history is this voter's. */
    boolean admits(int peer, long boot) {
        return !ofOtherHistory.get(peer) && !isOutranked(peer, boot);
    }

    /** Whether the peer has confirmed this boot's number. */
    boolean isConfirmedBy(int peer) {
        return !isOn || (latest[self].boot() == ownBoot && confirmed[peer].equals(latest[self]));
    }

    /** A process that a recovery has given up may still take itself to be in every majority. */
    boolean acceptsVouching(int peer, Hello hello) {
        Provenance said = hello.provenance();
        return isConfirmedBy(peer) && (said == null || !recoveries.hasLeft(said.logEra(), logEra()));
    }

    /** Call once for a boot of the peer that is not settled, before this voter vouches for it. Returns whether it took a step. */
    boolean stepForVouching(int peer, long boot) {
        return false;
    }

    /** Whether this voter refuses the predecessors of the boot that it admits. Among three, it does so before that boot settles. */
    boolean refusesBootsBefore(int peer, long boot) {
        return true;
    }

    /** Takes the numbers that came with a vote among nine, from a log that ends in that era. */
    void learnFromVote(List<Long> numbers, long era) {}

    /** This boot goes on without its peers' confirmation. It settles when it finds a leader, by when it has heard one peer's numbers. */
    void onAttested() {
        owesStep |= !isSettled();
    }

    void onLeaderFound() {
        if (owesStep && isOn) {
            raise(self, new Incarnation(latest[self].number() + ATTESTED_STEP, ownBoot));
            stepWrite = lastWrite;
        }
        owesStep = false;
    }

    void onEraBegun(long era, RandomGenerator random) {
        if (isOn) {
            recoveries.begin(era, random);
            save();
        }
    }

    /** Whether a peer knows of a later boot of this member. */
    boolean isReplaced() {
        return isReplaced;
    }

    boolean isOfOtherHistory(int peer) {
        return ofOtherHistory.get(peer);
    }

    void markReplaced() {
        isReplaced = true;
    }

    boolean owesStep() {
        return owesStep;
    }

    boolean isSynced() {
        return disk.isDurable(lastWrite);
    }

    /** Returns whether that is news. */
    boolean raise(int member, Incarnation incarnation) {
        if (!incarnation.isAfter(latest[member])) {
            return false;
        }
        if (incarnation.boot() != latest[member].boot()) {
            // A boot that has been replaced does not know the terms in which its successor voted.
            confirmed[member] = Incarnation.NONE;
        }
        latest[member] = incarnation;
        save();
        return true;
    }

    long logEra() {
        return Eras.of(log.end().term());
    }

    Fences fences() {
        return new Fences(List.of(latest), Arrays.stream(syncedNumbers).boxed().toList(), recoveries.all());
    }

    void save() {
        disk.setFences(fences());
        lastWrite = standing.writeHardState();
        hasNews = true;
    }
}
