package org.shortfall.prices;

import java.util.ArrayList;
import java.util.List;
import org.shortfall.protocol.Epoch;
import org.shortfall.protocol.Marks;
import org.shortfall.protocol.Mentions;
import org.shortfall.protocol.Watermark;

/**
 * The leader's side of one term. It starts from what is committed, and one term's epochs commit in order or not at all,
 * so a watermark is always journaled with or after the marks that it covers.
 */
final class EpochCutter {
    /** How long a mark must stay dated in the future, while a live feed agrees with the clock, before it is undated. */
    static final long UNDATE_AFTER_NS = Durations.SECOND;

    private final long term;
    private final long boot;
    private final MarkTable table;
    private final Timekeeper time;
    private final EpochPacer pacer;
    private final PriceDesk.Output output;
    private final MentionTracker mentions;
    private final DoubtedPrices doubts;
    private final Unconfirmed unconfirmed;
    private final Watermarks proposed;
    private final Watermarks journaled;

    private long datesLastPlausibleAtNs;
    private boolean undating;

    EpochCutter(long term, DeskState desk, long nowNs) {
        this.term = term;
        boot = desk.options.bootId();
        table = desk.table;
        time = desk.time;
        pacer = desk.pacer;
        output = desk.output;
        journaled = desk.journaled;
        mentions = desk.mentions;
        doubts = desk.doubts;
        unconfirmed = desk.unconfirmed;
        proposed = new Watermarks(desk.catalogue.assignments, time);
        datesLastPlausibleAtNs = nowNs;
        pacer.beginTerm(nowNs);
    }

    /**
     * Cuts an epoch if anything changed, or if {@code wanted}.
     *
     * @param claim its watermarks cover only marks that are in the table or committed
     */
    void cut(Coverage.Claim claim, boolean hasFutureMark, boolean wanted, long nowNs) {
        List<Watermark> vouched = claim.watermarks();
        if (hasFutureMark || undating) {
            undateIfClockIsProved(vouched, nowNs);
            cutMarks(List.of(), List.of(), claim.drops(), wanted, nowNs);
            return;
        }
        datesLastPlausibleAtNs = nowNs;
        List<Watermark> advanced = new ArrayList<>();
        for (Watermark watermark : vouched) {
            if (proposed.offer(watermark, nowNs)) {
                advanced.removeIf(earlier -> earlier.feed() == watermark.feed());
                advanced.add(watermark);
            }
        }
        cutMarks(advanced, mentions.takeForEpoch(nowNs), claim.drops(), wanted, nowNs);
    }

    void undated() {
        undating = false;
        proposed.clear();
    }

    private void cutMarks(
            List<Watermark> watermarks, List<Mentions> named, List<Mentions> drops, boolean wanted, long nowNs) {
        List<Marks> parts = table.takeUnsent(Marks.MAX_SIZE);
        for (Marks part : parts.subList(0, parts.size() - 1)) {
            propose(Epoch.KEEP_DATES, part, List.of(), List.of(), List.of(), nowNs);
        }
        if (wanted || parts.getLast().size() > 0 || !watermarks.isEmpty() || !named.isEmpty() || !drops.isEmpty()) {
            propose(Epoch.KEEP_DATES, parts.getLast(), watermarks, named, drops, nowNs);
        }
    }

    private void undateIfClockIsProved(List<Watermark> vouched, long nowNs) {
        TimeBounds bounds = time.bounds();
        long limitNs = bounds.clearlyFutureNs(nowNs);
        if (undating || vouched.stream().noneMatch(watermark -> bounds.isFresh(watermark, nowNs))) {
            datesLastPlausibleAtNs = nowNs;
            return;
        }
        // If a feed itself once claimed such a time, it is likelier that the clocks are slow now.
        boolean feedsAgree = journaled.all().stream().allMatch(watermark -> watermark.timeNs() <= limitNs);
        if (nowNs - datesLastPlausibleAtNs >= (feedsAgree ? UNDATE_AFTER_NS : AnchoredClock.EVIDENCE_LASTS_NS)) {
            undating = true;
            propose(limitNs, Marks.NONE, List.of(), List.of(), List.of(), nowNs);
        }
    }

    private void propose(
            long undateAfterNs,
            Marks marks,
            List<Watermark> watermarks,
            List<Mentions> named,
            List<Mentions> drops,
            long nowNs) {
        long wallNs = time.epochNs(nowNs);
        pacer.proposed(nowNs);
        Epoch epoch =
                new Epoch(wallNs, boot, nowNs, undateAfterNs, marks, watermarks, named, drops, doubts.takeDue(nowNs));
        unconfirmed.proposed(epoch);
        output.propose(term, epoch);
    }
}
