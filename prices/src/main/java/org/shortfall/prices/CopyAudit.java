package org.shortfall.prices;

import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Limits;
import org.shortfall.model.Timing;
import org.shortfall.prices.FeedLosses.Sample;
import org.shortfall.prices.PeerMessage.Copies;
import org.shortfall.protocol.Epoch;
import org.shortfall.protocol.Marks;

/**
 * Stops this site from vouching for a feed while its copy loses ticks that another site's copy has. Ages then count from
 * the other copy's watermark, so answers turn stale if that site is slow or dark.
 *
 * <p>Copies from different vendors can each lack the others' ticks. None is better than the rest then, so a lossy copy
 * is distrusted only if some peer's last report called its own copy whole. journal/lossy-feeds.md has the reasons.
 */
final class CopyAudit {
    private static final int SAMPLES_OF_AN_EPOCH = 256;
    private static final long BETWEEN_REPORTS_NS = 25 * Durations.MS;

    /** A tick counts as lost once the watermark is this far past it and its epoch. Sites' handlers may also stamp one tick this far apart. */
    private static final long ALLOWANCE_NS = 30 * Durations.MS;

    private final DeskState desk;
    private final FeedIntake intake;
    private final SplittableRandom random;

    /** By peer, a mask of the feeds that it has called whole since this site's copy turned lossy. */
    private final long[] wholeElsewhere;

    private long wholeFeeds;
    private long lossyFeeds;
    private long reportedAtNs;

    /** By feed, when a peer last called its copy whole. */
    private final long[] comparedAtNs = new long[Limits.MAX_FEEDS];

    CopyAudit(DeskState desk, FeedIntake intake, long nowNs) {
        this.desk = desk;
        this.intake = intake;
        random = new SplittableRandom(desk.options.bootId());
        wholeElsewhere = new long[desk.options.members()];
        reportedAtNs = nowNs - BETWEEN_REPORTS_NS;
    }

    /** Takes one mark at random from each stretch of the epoch, since a fixed stride could miss a pattern of ids. */
    void committed(Epoch epoch, long nowNs) {
        Marks marks = epoch.marks();
        // A tick's own date may be long before it was published, as when its feed gives whole seconds.
        long publishedByNs = Math.min(epoch.timeNs(), desk.time.bounds().latestAdmissibleNs(nowNs));
        @Nullable LocalFeed[] byBit = intake.copiesByBit();
        int stride = Math.ceilDiv(marks.size(), SAMPLES_OF_AN_EPOCH);
        for (int first = 0; first < marks.size(); first += stride) {
            int row = first + random.nextInt(Math.min(stride, marks.size() - first));
            int bit = desk.catalogue.assignments.feedOf(marks.instrument(row));
            LocalFeed copy = bit == FeedAssignments.NO_FEED ? null : byBit[bit];
            if (copy != null) {
                copy.losses.add(new Sample(marks.instrument(row), marks.price(row), marks.timeNs(row), publishedByNs));
            }
        }
    }

    void tick(long nowNs) {
        wholeFeeds = 0;
        lossyFeeds = 0;
        for (Map.Entry<String, Integer> feed : desk.catalogue.feeds().entrySet()) {
            LocalFeed copy = intake.feeds().get(feed.getKey());
            if (copy != null) {
                if (copy.isDistrusted && nowNs - comparedAtNs[feed.getValue()] > Timing.FRESH_NS) {
                    copy.losses.wasUncompared(nowNs);
                }
                copy.losses.review(
                        copy.watermarkNs() - ALLOWANCE_NS, sample -> isLacking(feed.getKey(), sample), nowNs);
                lossyFeeds |= copy.losses.isLossy() ? 1L << feed.getValue() : 0;
                wholeFeeds |= !copy.losses.isLossy() && copy.isLive(nowNs) ? 1L << feed.getValue() : 0;
            }
        }
        updateTrust();
        if (lossyFeeds != 0 && nowNs - reportedAtNs >= BETWEEN_REPORTS_NS) {
            reportedAtNs = nowNs;
            for (int peer = 0; peer < wholeElsewhere.length; peer++) {
                if (peer != desk.options.self()) {
                    report(peer);
                }
            }
        }
    }

    /** A peer whose copy has died since keeps its last verdict, because this site's copy is no better for that. */
    void heard(int peer, Copies copies, long nowNs) {
        for (long rest = copies.whole(); rest != 0; rest &= rest - 1) {
            comparedAtNs[Long.numberOfTrailingZeros(rest)] = nowNs;
        }
        wholeElsewhere[peer] = (wholeElsewhere[peer] | copies.whole()) & ~copies.lossy();
        updateTrust();
        // A site with no lossy copy speaks only when asked, so an ordinary day sends nothing.
        if (copies.lossy() != 0 && lossyFeeds == 0) {
            report(peer);
        }
    }

    private void report(int peer) {
        desk.output.send(peer, new Copies(wholeFeeds, lossyFeeds).encode());
    }

    private void updateTrust() {
        long distrusted = 0;
        for (int peer = 0; peer < wholeElsewhere.length; peer++) {
            wholeElsewhere[peer] &= lossyFeeds;
            distrusted |= wholeElsewhere[peer];
        }
        for (Map.Entry<String, LocalFeed> feed : intake.feeds().entrySet()) {
            Integer bit = desk.catalogue.feeds().get(feed.getKey());
            boolean isDistrusted = bit != null && (distrusted & 1L << bit) != 0;
            if (feed.getValue().isDistrusted != isDistrusted) {
                feed.getValue().isDistrusted = isDistrusted;
                desk.output.trustChanged(feed.getKey(), !isDistrusted);
            }
        }
    }

    /** Another feed may have brought the tick. An instrument that the copy does not name is {@link Omissions}' concern. */
    private boolean isLacking(String feed, Sample sample) {
        int id = sample.instrument();
        for (LocalFeed copy : intake.feeds().values()) {
            if (copy.latest.knows(id)
                    && (copy.latest.timeNs(id) >= sample.timeNs() - ALLOWANCE_NS
                            || copy.latest.price(id) == sample.price())) {
                return false;
            }
        }
        return desk.mentions.isNamedBy(feed, id);
    }
}
