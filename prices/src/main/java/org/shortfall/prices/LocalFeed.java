package org.shortfall.prices;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Timing;
import org.shortfall.protocol.Corrections;
import org.shortfall.protocol.FeedMessage;
import org.shortfall.protocol.Watermark;

/** One feed's numbering at this site, and how far the site is complete. */
final class LocalFeed {
    enum Order {
        NEXT,
        /** Seen before, or overtaken by an image. It proves nothing new. */
        REPEAT,
        GAP
    }

    private static final long NEVER = -1;

    long ticks;
    long gaps;
    long refused;
    long lateTicks;

    /** A tick for an undefined instrument found no room since the last image. */
    boolean droppedATick;

    /** Other feeds' instruments that the sender was not allowed to price, since the last image began. */
    final BitSet passedOver = new BitSet();

    final FeedTicks latest;
    final Disagreements disagreements = new Disagreements();
    final FeedLosses losses = new FeedLosses();

    /** This copy loses ticks that another site's has, so it vouches for nothing: see {@link CopyAudit}. */
    boolean isDistrusted;

    private boolean inStep;
    private long sequence = -1;
    private int part;
    private boolean inMessage;
    private boolean inImage;
    private long messageWatermarkNs;
    private long previousWatermarkNs;
    private long watermarkNs = NEVER;
    private boolean followsBreak;
    private boolean followsImage;
    private long replayEndNs = NEVER;
    private long beforeBreakNs = NEVER;
    private long imageNs = NEVER;
    private long heardAtNs;
    private long advancedAtNs;

    LocalFeed(InstrumentRows rows) {
        latest = new FeedTicks(rows);
    }

    Order orderOf(FeedMessage message) {
        if (message.image() && message.part() == 0) {
            return Order.NEXT;
        }
        if (!inStep) {
            return Order.GAP;
        }
        boolean continues = message.sequence() == sequence
                && message.part() == part + 1
                && message.image() == inImage
                && message.watermarkNs() == messageWatermarkNs;
        if (inMessage ? continues : message.sequence() == sequence + 1 && message.part() == 0) {
            return Order.NEXT;
        }
        // An old sequence number with a later watermark means that the publisher has restarted its numbering. Messages
        // may have been lost meanwhile, so it counts as a gap.
        boolean old = message.sequence() <= sequence && message.watermarkNs() <= watermarkNs;
        return old ? Order.REPEAT : Order.GAP;
    }

    /** Whether an image goes on from the last message, with no gap or restart between them. */
    boolean isContinuedBy(FeedMessage image) {
        return inStep && !inMessage && image.sequence() == sequence + 1 && image.watermarkNs() >= messageWatermarkNs;
    }

    /** The sender may now go over what this site, or the journal up to that watermark, has had already. */
    void broke(BitSet named, long journaledNs) {
        latest.broke(named);
        replayEndNs = journaledNs;
        beforeBreakNs = watermarkNs;
    }

    /** Call before taking the ticks of a message whose order is {@link Order#NEXT}. */
    void advance(FeedMessage message, long nowNs) {
        if (!message.image()) {
            countLate(message.ticks());
        } else {
            imageNs = Math.max(imageNs, message.ticks().latestNs());
        }
        if (message.part() == 0) {
            followsBreak = message.image() && !isContinuedBy(message);
            followsImage = inImage;
            previousWatermarkNs = messageWatermarkNs;
            if (message.sequence() <= sequence) {
                losses.beginAgain();
            }
        }
        inStep = true;
        advancedAtNs = nowNs;
        sequence = message.sequence();
        part = message.part();
        inMessage = !message.last();
        inImage = message.image();
        messageWatermarkNs = message.watermarkNs();
        if (inImage && part == 0) {
            droppedATick = false;
            passedOver.clear();
        }
        // A watermark that stands still keeps its first stamp, or a frozen feed would look alive.
        if (message.last() && message.watermarkNs() > watermarkNs) {
            watermarkNs = message.watermarkNs();
            heardAtNs = nowNs;
        }
    }

    private void countLate(FeedMessage.Ticks news) {
        for (int row = 0; news.earliestNs() < watermarkNs && row < news.size(); row++) {
            lateTicks += news.timeNs(row) < watermarkNs ? 1 : 0;
        }
    }

    /** What the site has vouched for stays true, and nothing more is taken until an image. */
    void awaitImage() {
        inStep = false;
    }

    /** The site turns out to lack ticks that its watermark covers. */
    void retract() {
        awaitImage();
        watermarkNs = NEVER;
    }

    /** The latest message's watermark. Unlike the copy's, it goes back when the sender replays. */
    long reachedNs() {
        return messageWatermarkNs;
    }

    boolean isSlow(TimeBounds bounds) {
        return bounds.isSlow(messageWatermarkNs, advancedAtNs);
    }

    boolean isNearlyStale(TimeBounds bounds) {
        return bounds.isNearlyStale(messageWatermarkNs, advancedAtNs);
    }

    /** A replay may have replaced a price that the copy's watermark covers, and that was still being withheld. */
    boolean hasGoneBack() {
        return messageWatermarkNs < Math.min(watermarkNs, beforeBreakNs);
    }

    boolean isReplaying() {
        return messageWatermarkNs < Math.max(watermarkNs, replayEndNs);
    }

    /** Whether the latest message's ticks were published after all that this copy had before. */
    boolean isInSequence() {
        return !followsBreak && !isReplaying();
    }

    /**
     * An image among ticks may come from another source than they do. But while a coarse time is still the present one, the
     * feed often goes back to an earlier price of it, and an image that says so is simply the next tick.
     */
    boolean mayBeFromACache(long sourceNs) {
        return inImage && !followsImage && !isPresent(sourceNs);
    }

    /** Whether the period that this source time stands for had yet to end at the message before the latest. */
    boolean isPresent(long sourceNs) {
        return previousWatermarkNs < endOf(sourceNs);
    }

    /** The end of the longest period, of a power of ten up to a second, that this date may stand for. */
    static long endOf(long timeNs) {
        long periodNs = Durations.SECOND;
        while (periodNs > 1 && !Corrections.mayDate(timeNs - timeNs % periodNs, timeNs)) {
            periodNs /= 10;
        }
        return timeNs - timeNs % periodNs + periodNs;
    }

    /** Whether this may be a date of a whole millisecond, or of a longer period. */
    static boolean isCoarse(long timeNs) {
        return Corrections.mayDate(timeNs - timeNs % Durations.MS, timeNs);
    }

    /** Whether an image may have brought the instrument's latest tick, so that the copy has not seen what led to it. */
    boolean isFromImage(int id) {
        return !Corrections.isAfterAllDates(imageNs, latest.timeNs(id));
    }

    boolean isInMessage() {
        return inMessage;
    }

    boolean isInImage() {
        return inMessage && inImage;
    }

    boolean isSilentFor(long timeNs, long nowNs) {
        return nowNs - advancedAtNs >= timeNs;
    }

    /** Whether the watermark has moved lately enough to keep an answer fresh. */
    boolean isLive(long nowNs) {
        return watermarkNs != NEVER && !isDistrusted && nowNs - heardAtNs < Timing.FRESH_NS;
    }

    long watermarkNs() {
        return watermarkNs;
    }

    boolean isComplete() {
        return inStep && !isInImage() && !isDistrusted;
    }

    long sequence() {
        return sequence;
    }

    @Nullable
    Watermark watermark(int feed, int instrumentsDigest) {
        return watermarkNs == NEVER || isDistrusted
                ? null
                : new Watermark(feed, watermarkNs, heardAtNs, instrumentsDigest);
    }
}
