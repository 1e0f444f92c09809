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
 * gives each new boot of a peer a number above any that it knows for that member, stores it, and refuses lower ones from then on. The
 * boot takes the highest number that it is given. It is <i>settled</i> once both peers, or one that vouches for it, have confirmed that
 * number, and only then does it vote or take entries. A settled boot is never given a number afresh, so a replaced one stays behind.
 *
 * <p>The old machine may also start its node again. That is a new boot, which displaces the replacement. But its disk lacks the number that
 * the peers know the replacement to have synced, so it counts as damaged until it has caught up.
 *
 * <p>Release 0.5.0 can read neither these greetings nor these records. Fencing therefore begins when the host says that every member has
 * it, or when a peer has begun. A boot that is settled by then is given its first number by the peers that have already met it.
 */
final class Fencing {
    /** The dark member may have numbered boots that died before they met the voucher. This step passes all of those. */
    private static final long VOUCHED_STEP = 1L << 16;

    /** The same for a boot that was settled by an operator or a parent shard, and may have missed a voucher's steps too. */
    private static final long ATTESTED_STEP = 1L << 32;

    private final int self;
    private final long ownBoot;
    private final Standing standing;
    private final DiskLog disk;
    private final EntryLog log;
    private final RecoveryIds recoveries = new RecoveryIds();
    private final Incarnation[] latest = new Incarnation[Settings.VOTERS];

    /** See {@link Fences#syncedNumbers}. */
    private final long[] syncedNumbers = new long[Settings.VOTERS];

    /** The number that this boot found on its disk for its own member. */
    private final long numberAtStart;

    /** By peer, the incarnation of this member that its last greeting confirmed. */
    private final Incarnation[] confirmed = new Incarnation[Settings.VOTERS];

    /** The members whose entry in {@link #latest} rests on a disk alone, which may be from a history that was lost. */
    private final BitSet fromDisk = new BitSet();

    private final BitSet ofOtherHistory = new BitSet();
    private boolean isOn;
    private boolean owesStep;
    private boolean isReplaced;
    private boolean hasNews;
    private long lastWrite;
    private long stepWrite;

    Fencing(int self, long ownBoot, Standing standing, DiskLog disk, EntryLog log, @Nullable Fences stored) {
        this.self = self;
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
            fromDisk.set(0, Settings.VOTERS);
        }
    }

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
        return isOn ? new Provenance(fences(), logEra(), isSettled(), disk.isDurable(lastWrite)) : null;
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
        if (ofOtherHistory.get(peer)) {
            return false;
        }
        if (said.settled() && said.logEra() == logEra()) {
            // A dead boot's delayed greeting may have a number that no disk kept, and that was given out again.
            Incarnation own = said.latest(self);
            isReplaced |= isSettled()
                    && own.boot() != ownBoot
                    && own.number() > latest[self].number()
                    && !latest[peer].isAfter(said.latest(peer));
        } else if (said.settled() && hello.trust() != Trust.DAMAGED && (!isSettled() || said.logEra() > logEra())) {
            // A recovery may have lost the numbers that this voter knows, and given out lower ones since.
            forgetNumbers(isSettled() ? peer : Sequencer.NOBODY);
        }
        return !said.settled() || latest[peer].boot() == hello.boot() || !latest[peer].isAfter(said.latest(peer));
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
        Incarnation own = said.latest(self);
        if (own.boot() == ownBoot || !isSettled()) {
            raise(self, own);
        }
        // A boot with a damaged disk waits until its peers have synced its number. An ordinary restart does not,
        // because a peer's disk may hang.
        confirmed[peer] = said.synced() || standing.trust() != Trust.DAMAGED ? own : Incarnation.NONE;
        noteSyncedNumber(peer, hello.boot(), said);
        learnOfThird(peer, said);
        if (recoveries.learn(said.fences().recoveries(), said.logEra(), hello.trust() == Trust.VERIFIED, logEra())) {
            save();
        }
    }

    /** Whether no later boot of the peer is known, and its history is this voter's. */
    boolean admits(int peer, long boot) {
        return !ofOtherHistory.get(peer) && (latest[peer].number() == 0 || latest[peer].boot() == boot);
    }

    /** Whether the peer now refuses every earlier boot of this member. */
    boolean isConfirmedBy(int peer) {
        return !isOn || (latest[self].boot() == ownBoot && confirmed[peer].equals(latest[self]));
    }

    /** Call once for a boot of the peer that is not settled, before this voter vouches for it. Returns whether it took the step. */
    boolean stepForVouching(int peer, long boot) {
        boolean takes = isOn && latest[peer].number() > 0 && latest[peer].boot() == boot;
        if (takes) {
            raise(peer, new Incarnation(latest[peer].number() + VOUCHED_STEP, boot));
        }
        return takes;
    }

    /** This boot goes on without its peers' confirmation. It settles when it finds a leader, by when it has heard one peer's numbers. */
    void onAttested() {
        owesStep |= !standing.floorKnown();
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

    /** Only a settled boot's number is noted, or a boot that is still starting would take its own number for a later boot's. */
    private void noteSyncedNumber(int peer, long boot, Provenance said) {
        Incarnation theirs = said.latest(peer);
        if (said.settled() && said.synced() && theirs.boot() == boot && theirs.number() != syncedNumbers[peer]) {
            syncedNumbers[peer] = theirs.number();
            save();
        }
    }

    /** A voter that has lost its numbers must have them back before it settles, even from a peer that has only its disk to go by. */
    private void learnOfThird(int peer, Provenance said) {
        int third = 0 + 1 + 2 - self - peer;
        boolean isSameEra = said.logEra() == logEra();
        boolean takes =
                said.settled() ? isSameEra || !isSettled() : !isSettled() && (isSameEra || log.lastIndex() == 0);
        if (takes && said.latest(third).isAfter(latest[third])) {
            raise(third, said.latest(third));
            fromDisk.set(third, !said.settled());
        }
    }

    private boolean isSettled() {
        return standing.floorKnown() && !owesStep;
    }

    private long logEra() {
        return Eras.of(log.end().term());
    }

    /** Forgets what a disk said of the peers, and all that is known of {@code member}, if that is one. */
    private void forgetNumbers(int member) {
        for (int peer = 0; peer < Settings.VOTERS; peer++) {
            if (peer != self && (fromDisk.get(peer) || peer == member)) {
                latest[peer] = Incarnation.NONE;
                syncedNumbers[peer] = 0;
                fromDisk.clear(peer);
            }
        }
    }

    private void raise(int member, Incarnation incarnation) {
        if (incarnation.isAfter(latest[member])) {
            if (incarnation.boot() != latest[member].boot()) {
                // A boot that has been replaced does not know the terms in which its successor voted.
                confirmed[member] = Incarnation.NONE;
            }
            latest[member] = incarnation;
            fromDisk.clear(member);
            save();
        }
    }

    private Fences fences() {
        return new Fences(List.of(latest), Arrays.stream(syncedNumbers).boxed().toList(), recoveries.all());
    }

    private void save() {
        disk.setFences(fences());
        lastWrite = standing.writeHardState();
        hasNews = true;
    }
}
