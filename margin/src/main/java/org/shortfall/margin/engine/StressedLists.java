package org.shortfall.margin.engine;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.shortfall.margin.accounts.Invariants;
import org.shortfall.margin.accounts.ReadAhead;

/** Each instrument's {@link StressedLegs}, and the values and vectors that they have yet to follow. */
final class StressedLists {
    /** What reaching a list costs, and what each leg does, in {@link Families#update}'s units. */
    private static final int LIST_WORK = 256;

    private static final int LEG_WORK = 16;

    private final ByInstrument index;
    private final BitSet withList = new BitSet();
    private final BitSet withNewValues = new BitSet();
    private final BitSet withHead = new BitSet();
    private final BitSet movedHeads = new BitSet();
    private final NewVectors newVectors = new NewVectors();
    private final int[] batch = new int[NewVectors.CHUNK];
    private final long[] scratch = new long[2 * (ScannedNets.SHORTS + 1)];
    private @Nullable StressedLegs[] lists = {};
    private @Nullable HeadStock[] heads = {};

    StressedLists(ByInstrument index) {
        this.index = index;
    }

    void makeRoomFor(int instruments) {
        lists = Arrays.copyOf(lists, instruments);
        heads = Arrays.copyOf(heads, instruments);
    }

    void setHead(int instrument, @Nullable HeadStock head) {
        heads[instrument] = head;
        withHead.set(instrument, head != null);
        movedHeads.clear(instrument);
    }

    @Nullable
    StressedLegs find(int instrument) {
        return lists[instrument];
    }

    /** For an instrument that is held. */
    @SuppressWarnings("ReferenceEquality") // It spares every fill the collector's barrier on a store.
    StressedLegs legsOf(int instrument, StressedNets nets) {
        StressedLegs list = lists[instrument];
        if (list == null) {
            list = new StressedLegs(instrument, nets, index);
            lists[instrument] = list;
            withList.set(instrument);
        } else if (list.nets != nets) {
            Invariants.check(list.isEmpty(), "an instrument's legs are all in one family");
            list.nets = nets;
        }
        return list;
    }

    /** Drops a list that has no legs. */
    void forget(int instrument) {
        Invariants.check(
                !withList.get(instrument) || list(instrument).isEmpty(), "a list is emptied before it is dropped");
        lists[instrument] = null;
        withList.clear(instrument);
    }

    void valueMoved(int instrument) {
        if (withList.get(instrument)) {
            withNewValues.set(instrument);
        }
        if (withHead.get(instrument)) {
            movedHeads.set(instrument);
        }
    }

    void vectorChanged(int option) {
        if (withList.get(option)) {
            newVectors.add(option);
        }
    }

    boolean hasUpdates() {
        return !withNewValues.isEmpty() || !movedHeads.isEmpty() || !newVectors.isEmpty();
    }

    /** Follows values and vectors until about this much work is done. Returns how much was. */
    long update(long work) {
        long done = 0;
        while (done < work && !movedHeads.isEmpty()) {
            done += followHeads(take(movedHeads));
        }
        while (done < work && !newVectors.isEmpty()) {
            int count = fetch(newVectors.take(batch), true);
            index.families().touched = index.instruments().touchGains(batch, count);
            for (int i = 0; i < count; i++) {
                done += LIST_WORK + LEG_WORK * (long) list(batch[i]).followAll(scratch, false);
                withNewValues.clear(batch[i]);
            }
            for (int i = 0; i < count; i++) {
                list(batch[i]).endChanges();
            }
        }
        while (done < work && !withNewValues.isEmpty()) {
            for (int i = 0, count = fetch(take(withNewValues), false); i < count; i++) {
                done += LIST_WORK + LEG_WORK * (long) list(batch[i]).followValue(scratch);
            }
        }
        return done;
    }

    /** Moves the last few instruments to the batch, as a set finds those at once. Returns how many they are. */
    private int take(BitSet waiting) {
        int taken = 0;
        for (; taken < batch.length && !waiting.isEmpty(); taken++) {
            batch[taken] = waiting.length() - 1;
            waiting.clear(batch[taken]);
        }
        return taken;
    }

    private long followHeads(int count) {
        long read = 0;
        for (int i = 0; i < count; i++) {
            read += head(batch[i]).touch() + index.value(batch[i]);
        }
        for (int i = 0; i < count; i++) {
            read += head(batch[i]).touchGains();
        }
        for (int i = 0; i < count; i++) {
            read += head(batch[i]).touchMoving(StressedLegs.FETCHED);
        }
        index.families().touched = read;
        long done = 0;
        for (int i = 0; i < count; i++) {
            done += LIST_WORK + LEG_WORK * (long) head(batch[i]).follow(index.value(batch[i]));
        }
        return done;
    }

    private HeadStock head(int instrument) {
        return Objects.requireNonNull(heads[instrument]);
    }

    /** Keeps those of the batch that have legs, and reads their memory ahead: see {@link ReadAhead}. Returns how many they are. */
    private int fetch(int taken, boolean forVector) {
        long read = 0;
        for (int i = 0; i < taken; i++) {
            StressedLegs list = lists[batch[i]];
            read += list == null ? 0 : list.touch();
        }
        int count = 0;
        for (int i = 0; i < taken; i++) {
            if (withList.get(batch[i]) && !list(batch[i]).isEmpty()) {
                batch[count++] = batch[i];
            } else {
                forget(batch[i]);
            }
        }
        for (int i = 0; i < count; i++) {
            StressedLegs list = list(batch[i]);
            read += list.touchAmounts(forVector)
                    + list.nets.touch()
                    + list.data[0]
                    + list.data[list.end - 1]
                    + index.value(batch[i]);
        }
        for (int i = 0; i < count; i++) {
            read += list(batch[i]).nets.data.length + list(batch[i]).touchStart();
        }
        for (int i = 0; i < count; i++) {
            read += list(batch[i]).touchNets(0, forVector);
        }
        for (int i = 0; i < count; i++) {
            read += list(batch[i]).touchGroups(0, forVector);
        }
        index.families().touched = read;
        return count;
    }

    private StressedLegs list(int instrument) {
        return Objects.requireNonNull(lists[instrument]);
    }
}
