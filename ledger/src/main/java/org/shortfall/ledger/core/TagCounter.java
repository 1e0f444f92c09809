package org.shortfall.ledger.core;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.shortfall.ledger.effects.Effects;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.model.Tag;
import org.shortfall.model.Times;
import org.shortfall.protocol.ByteReader;

/** Counts the journal's inputs and epochs. While an input is being applied, it is counted already. */
public final class TagCounter implements Section {
    /** Leaders' clocks differ by less than this. A longer step back is a wrong clock that has been put right. */
    public static final long MOST_HELD_BACK_NS = TimeUnit.MINUTES.toNanos(1);

    private final Effects effects;
    private final int shard;
    private Runnable endInput = () -> {};
    private long position;
    private long epoch;
    private LongSupplier epochTimeNs = () -> 0;
    private boolean usesEntryTimes;
    private long entryTimeNs;
    private long timeNs;
    private boolean countsStepsBack;
    private volatile long stepsBack;

    public TagCounter(int shard, Effects effects) {
        this.shard = shard;
        this.effects = effects;
    }

    /** The step runs between any two inputs, and counts as part of the first. */
    public void betweenInputs(Runnable step) {
        endInput = step;
    }

    /** Until the entries' own times are used, a position has the time of the latest epoch. */
    public void dateByEpochs(LongSupplier latestEpochNs) {
        epochTimeNs = latestEpochNs;
    }

    void dateByEntries() {
        usesEntryTimes = true;
    }

    public boolean countsStepsBack() {
        return countsStepsBack;
    }

    void countStepsBack() {
        countsStepsBack = true;
    }

    /** Between two snapshots with the same count, the journal passes no time twice. Any thread may ask. */
    public long stepsBack() {
        return stepsBack;
    }

    /** Time stands still while a new leader's clock catches up with its predecessor's. */
    public void nextEntry(long leadersTimeNs) {
        long behindNs = timeNs() - leadersTimeNs;
        if (countsStepsBack && behindNs > MOST_HELD_BACK_NS) {
            stepsBack = stepsBack() + 1;
        }
        entryTimeNs = behindNs > 0 && behindNs <= MOST_HELD_BACK_NS ? timeNs() : Times.toWholeMicros(leadersTimeNs);
    }

    public void nextInput() {
        endInput();
        effects.beforeInput(position);
        count(1);
    }

    /** Lets a replay look at the present position, ahead of changes that belong to the next. */
    public void showPosition() {
        effects.beforeInput(position);
    }

    /** Runs the step that is due between inputs, if it has not been run. */
    void endInput() {
        endInput.run();
    }

    /** For inputs that leave nothing to be done between them, and that nobody watches. */
    void count(int inputs) {
        position += inputs;
        timeNs = usesEntryTimes ? entryTimeNs : 0;
    }

    public void nextEpoch(long least) {
        nextInput();
        epoch = Math.max(epoch + 1, least);
    }

    /** Takes one position, which is at least the given one. */
    public void jumpTo(long least) {
        nextInput();
        position = Math.max(position, least);
    }

    public long position() {
        return position;
    }

    /** The same for every input of an entry, whether or not it has been counted yet. Zero before the first dated entry. */
    public long entryTimeNs() {
        return entryTimeNs;
    }

    public long timeNs() {
        return timeNs != 0 ? timeNs : Times.toWholeMicros(epochTimeNs.getAsLong());
    }

    public Tag tag() {
        return new Tag(shard, position, epoch, timeNs());
    }

    @Override
    public Items freeze() {
        Tag frozen = tag();
        boolean withTimes = usesEntryTimes;
        long positionNs = timeNs;
        long entryNs = entryTimeNs;
        long steps = stepsBack;
        return new Items(1, (out, _) -> {
            out.varint(frozen.position()).varint(frozen.epoch());
            if (withTimes) {
                out.i64(positionNs).i64(entryNs);
            }
            if (steps > 0) {
                out.varint(steps);
            }
        });
    }

    @Override
    public void restore(ByteReader item) {
        position = item.varint();
        epoch = item.varint();
        if (item.remaining() > 0) {
            timeNs = item.i64();
            entryTimeNs = item.i64();
        }
        stepsBack = item.remaining() > 0 ? item.varint() : 0;
    }
}
