package org.shortfall.prices;

import java.util.concurrent.atomic.AtomicLong;
import org.shortfall.model.Clock;
import org.shortfall.model.Timing;

/**
 * Holds wall time to the monotonic clock, as an offset. A step of the wall clock may be a fault or a correction, so the
 * anchor follows only a step that lasts, and only as far as the feeds allow: their clocks are right by assumption.
 */
final class AnchoredClock {
    static final long STEP_LASTS_NS = 10 * Durations.SECOND;

    /** Feeds' evidence expires, so that the cluster heals even if their clocks were stepped too. */
    static final long EVIDENCE_LASTS_NS = 300 * Durations.SECOND;

    private static final long SMALLEST_STEP_NS = Durations.MS;
    private static final long CLEAN_READING_NS = Durations.MS / 10;
    private static final int SLEW_DIVISOR = 1_000;

    private final Clock clock;
    private long anchorNs;
    private long wallOffsetNs;
    private long readAtNs;
    private long agreedAtNs;
    private long feedConfirmedAtNs;

    // The greatest offset that a watermark has proved, in the current half of the evidence's life and the one before.
    private long provedNs = Long.MIN_VALUE;
    private long provedEarlierNs = Long.MIN_VALUE;
    private long provingSinceNs;

    /** The greatest that any has proved since this process started. It moves with the anchor's slew, as the monotonic clock may drift. */
    private final AtomicLong everProvedNs = new AtomicLong(Long.MIN_VALUE / 2);

    /** What every clock that this process has heard once showed. It moves with the slew too. */
    private final AtomicLong allShowedNs = new AtomicLong(Long.MIN_VALUE / 2);

    AnchoredClock(Clock clock) {
        this.clock = clock;
        wallOffsetNs = readWallOffsetNs();
        anchorNs = wallOffsetNs;
        readAtNs = clock.monotonicNs();
        agreedAtNs = readAtNs;
        provingSinceNs = readAtNs;
        feedConfirmedAtNs = readAtNs - STEP_LASTS_NS;
    }

    long anchorNs() {
        return anchorNs;
    }

    long wallOffsetNs() {
        return wallOffsetNs;
    }

    /** The later of the anchor and the wall clock. */
    long lateOffsetNs() {
        return Math.max(anchorNs, wallOffsetNs);
    }

    /** Any thread may call this. */
    long everProvedNs() {
        return Math.max(everProvedNs.get(), allShowedNs.get());
    }

    /** Every clock heard so far has shown at least this offset. That counts like a watermark that has proved it. */
    void allShowed(long offsetNs) {
        allShowedNs.set(offsetNs);
    }

    long allShowedNs() {
        return allShowedNs.get();
    }

    void feedReached(long watermarkNs, long nowNs) {
        everProvedNs.accumulateAndGet(watermarkNs - nowNs, Math::max);
        provedNs = Math.max(provedNs, watermarkNs - nowNs);
        if (Math.abs(nowNs + anchorNs - watermarkNs) <= Timing.FRESH_NS) {
            feedConfirmedAtNs = nowNs;
        }
    }

    /** @param lowestNs no step takes the anchor further back than this */
    void read(long nowNs, long lowestNs) {
        wallOffsetNs = readWallOffsetNs();
        long stepNs = wallOffsetNs - anchorNs;
        if (Math.abs(stepNs) < SMALLEST_STEP_NS) {
            long slewNs = Math.max(0, nowNs - readAtNs) / SLEW_DIVISOR;
            long movedNs = Math.clamp(stepNs, -slewNs, slewNs);
            anchorNs += movedNs;
            everProvedNs.addAndGet(movedNs);
            allShowedNs.addAndGet(movedNs);
            agreedAtNs = nowNs;
        } else if (nowNs - agreedAtNs >= STEP_LASTS_NS) {
            followStep(nowNs, lowestNs);
        }
        readAtNs = nowNs;
        if (nowNs - provingSinceNs >= EVIDENCE_LASTS_NS / 2) {
            provedEarlierNs = provedNs;
            provedNs = Long.MIN_VALUE;
            provingSinceNs = nowNs;
        }
    }

    private void followStep(long nowNs, long lowestNs) {
        boolean forward = wallOffsetNs > anchorNs;
        if (forward && nowNs - feedConfirmedAtNs >= STEP_LASTS_NS) {
            anchorNs = wallOffsetNs;
        } else {
            anchorNs = Math.clamp(
                    Math.max(Math.max(provedNs, provedEarlierNs), Math.min(anchorNs, lowestNs)),
                    Math.min(anchorNs, wallOffsetNs),
                    lateOffsetNs());
        }
    }

    /**
     * Reads the wall clock's offset from the monotonic clock. A thread that is descheduled between the two readings
     * would see a false step, so a slow reading is repeated.
     */
    private long readWallOffsetNs() {
        for (int triesLeft = 3; ; triesLeft--) {
            long beforeNs = clock.monotonicNs();
            long wallNs = clock.wallNs();
            if (clock.monotonicNs() - beforeNs <= CLEAN_READING_NS || triesLeft == 0) {
                return wallNs - beforeNs;
            }
        }
    }
}
