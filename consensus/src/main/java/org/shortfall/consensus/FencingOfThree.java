package org.shortfall.consensus;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import org.shortfall.consensus.Message.Hello;
import org.shortfall.consensus.Message.Provenance;

/** A boot settles once both peers, or one that vouches for it, have confirmed its number. So any number that was given out is a fence. */
final class FencingOfThree extends Fencing {
    /** The dark member may have numbered boots that died before they met the voucher. This step passes all of those. */
    private static final long VOUCHED_STEP = 1L << 16;

    /** The members whose latest incarnation rests on a disk alone, which may be from a history that was lost. */
    private final BitSet fromDisk = new BitSet();

    FencingOfThree(int self, long ownBoot, Standing standing, DiskLog disk, EntryLog log, @Nullable Fences stored) {
        super(self, Settings.VOTERS, ownBoot, standing, disk, log, stored);
        fromDisk.set(0, Settings.VOTERS, stored != null);
    }

    @Override
    boolean isSettled() {
        return standing.floorKnown() && !owesStep();
    }

    @Override
    boolean screenNumbers(int peer, Hello hello, Provenance said) {
        if (said.settled() && said.logEra() == logEra()) {
            // A dead boot's delayed greeting may have a number that no disk kept, and that was given out again.
            Incarnation own = said.latest(self);
            if (isSettled()
                    && own.boot() != ownBoot
                    && own.number() > latest[self].number()
                    && !latest[peer].isAfter(said.latest(peer))) {
                markReplaced();
            }
        } else if (said.settled() && hello.trust() != Trust.DAMAGED && (!isSettled() || said.logEra() > logEra())) {
            // A recovery may have lost the numbers that this voter knows, and given out lower ones since.
            forgetNumbers(isSettled() ? peer : Sequencer.NOBODY);
        }
        return !said.settled() || latest[peer].boot() == hello.boot() || !latest[peer].isAfter(said.latest(peer));
    }

    @Override
    void learnNumbers(int peer, Hello hello, Provenance said) {
        Incarnation own = said.latest(self);
        if (own.boot() == ownBoot || !isSettled()) {
            raise(self, own);
        }
        // A boot with a damaged disk waits until its peers have synced its number. An ordinary restart does not,
        // because a peer's disk may hang.
        confirmed[peer] = said.synced() || standing.trust() != Trust.DAMAGED ? own : Incarnation.NONE;
        noteSyncedNumber(peer, hello.boot(), said);
        learnOfThird(peer, said);
    }

    @Override
    boolean isOutranked(int peer, long boot) {
        return latest[peer].number() != 0 && latest[peer].boot() != boot;
    }

    @Override
    boolean stepForVouching(int peer, long boot) {
        boolean takes = isOn() && latest[peer].number() > 0 && latest[peer].boot() == boot;
        if (takes) {
            raise(peer, new Incarnation(latest[peer].number() + VOUCHED_STEP, boot));
        }
        return takes;
    }

    @Override
    boolean raise(int member, Incarnation incarnation) {
        boolean isNews = super.raise(member, incarnation);
        if (isNews) {
            fromDisk.clear(member);
        }
        return isNews;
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
}
