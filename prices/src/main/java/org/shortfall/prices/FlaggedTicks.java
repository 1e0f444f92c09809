package org.shortfall.prices;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.agrona.collections.IntArrayList;
import org.shortfall.model.Timing;

/**
 * The late ticks whose holders are flagged. A tick is kept for a while after it is journaled, because the workers may
 * still be valuing accounts at an epoch that lacks it. The desk's thread writes, and any thread may call
 * {@link #oldestNs} and {@link #knowsAllAt}.
 */
final class FlaggedTicks {
    /**
     * The most that are kept. Each flag costs the workers a visit to the instrument's holders, and with this many nearly
     * every account is concerned, so it is as well to age the whole feed.
     */
    static final int MOST = 4_096;

    interface Lacking {
        boolean test(int instrument, long price, long timeNs);
    }

    private static final class Flag {
        final int instrument;
        final long price;
        final OldestLate alone;
        final long timeNs;
        final long flaggedAtNs;

        /** The first epoch that does not lack the tick. */
        volatile long endEpoch = Long.MAX_VALUE;

        long endedAtNs;

        Flag(int instrument, long price, long timeNs, boolean grewOld, long flaggedAtNs) {
            this.instrument = instrument;
            this.price = price;
            this.timeNs = timeNs;
            this.flaggedAtNs = flaggedAtNs;
            alone = grewOld ? OldestLate.grewOld(timeNs) : OldestLate.cameLate(timeNs, flaggedAtNs);
        }

        boolean isOpen() {
            return endEpoch == Long.MAX_VALUE;
        }
    }

    private final PriceDesk.Output output;

    /** Each list is immutable, and has its latest flag first. */
    private final Map<Integer, List<Flag>> byInstrument = new ConcurrentHashMap<>();

    // Both are in order of time.
    private final ArrayDeque<Flag> open = new ArrayDeque<>();
    private final ArrayDeque<Flag> ended = new ArrayDeque<>();

    private final BitSet withOpenFlag = new BitSet();
    private final IntArrayList newlyFlagged = new IntArrayList();
    private volatile long knownFromEpoch;

    FlaggedTicks(PriceDesk.Output output) {
        this.output = output;
    }

    /** Whether {@link #oldestNs} still has every tick that this epoch lacks. Ask after calling that. */
    boolean knowsAllAt(long epoch) {
        return epoch >= knownFromEpoch;
    }

    /** Like {@link OldestLate#timeNs}, for the ticks of one instrument that an epoch lacks. */
    long oldestNs(int instrument, long epoch, long noticedByNs) {
        long oldestNs = Long.MAX_VALUE;
        for (Flag flag : byInstrument.getOrDefault(instrument, List.of())) {
            if (epoch < flag.endEpoch) {
                oldestNs = Math.min(oldestNs, flag.alone.timeNs(noticedByNs));
            }
        }
        return oldestNs;
    }

    /** Sums up the ticks that are not journaled yet. */
    OldestLate oldestOpen() {
        OldestLate oldest = OldestLate.NONE;
        for (Flag flag : open) {
            oldest = oldest.and(flag.alone);
        }
        return oldest;
    }

    boolean hasOpenFlaggedBy(long timeNs) {
        return !open.isEmpty() && timeNs - open.getFirst().flaggedAtNs >= 0;
    }

    /** How many more ticks may be flagged now. */
    int room(long nowNs) {
        while (!ended.isEmpty() && nowNs - ended.getFirst().endedAtNs > Timing.FRESH_NS) {
            Flag flag = ended.removeFirst();
            knownFromEpoch = flag.endEpoch;
            byInstrument.computeIfPresent(flag.instrument, (_, flags) -> {
                List<Flag> rest =
                        flags.stream().filter(each -> !each.equals(flag)).toList();
                return rest.isEmpty() ? null : rest;
            });
        }
        return MOST - open.size() - ended.size();
    }

    /** Flags a tick for which there is {@link #room}. The workers hear of it at {@link #tellWorkers}. */
    OldestLate add(int instrument, long price, long timeNs, boolean grewOld, long nowNs) {
        Invariants.check(open.size() + ended.size() < MOST, "a tick was flagged with no room for it");
        Flag flag = new Flag(instrument, price, timeNs, grewOld, nowNs);
        open.add(flag);
        byInstrument.merge(
                instrument,
                List.of(flag),
                (old, latest) -> Stream.concat(latest.stream(), old.stream()).toList());
        if (!withOpenFlag.get(instrument)) {
            withOpenFlag.set(instrument);
            newlyFlagged.addInt(instrument);
        }
        return flag.alone;
    }

    void tellWorkers() {
        if (!newlyFlagged.isEmpty()) {
            output.lateTicksBegan(newlyFlagged.toIntArray());
            newlyFlagged.clear();
        }
    }

    boolean isFlagged(int instrument, long price, long timeNs) {
        if (withOpenFlag.get(instrument)) {
            for (Flag flag : byInstrument.getOrDefault(instrument, List.of())) {
                if (flag.timeNs == timeNs && flag.price == price && flag.isOpen()) {
                    return true;
                }
            }
        }
        return false;
    }

    /**
     * Ends, as of this epoch, the flags of the ticks that are no longer lacking. The backlog can't tell which those are,
     * because it conflates old ticks, and a read that came between two of them waits for the one that was dropped.
     */
    void review(Lacking lacking, long epoch, long nowNs) {
        Invariants.check(newlyFlagged.isEmpty(), "a flag may end before the workers have heard of it");
        IntArrayList cleared = new IntArrayList();
        for (int left = open.size(); left > 0; left--) {
            Flag flag = open.removeFirst();
            if (lacking.test(flag.instrument, flag.price, flag.timeNs)) {
                open.add(flag);
                continue;
            }
            flag.endEpoch = epoch;
            flag.endedAtNs = nowNs;
            ended.add(flag);
            if (byInstrument.getOrDefault(flag.instrument, List.of()).stream().noneMatch(Flag::isOpen)) {
                withOpenFlag.clear(flag.instrument);
                cleared.addInt(flag.instrument);
            }
        }
        if (!cleared.isEmpty()) {
            output.lateTicksEnded(cleared.toIntArray());
        }
    }
}
