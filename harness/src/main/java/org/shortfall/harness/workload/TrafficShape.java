package org.shortfall.harness.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * How a run's traffic departs from its mean rates. Tidy traffic has even sites, faultless feeds and mild bursts. The
 * shape of untidy traffic is drawn from the seed.
 *
 * @param burstsPerS of 3 to 10 times the rate; 0 for the mild bursts of tidy traffic
 * @param readOfAllEveryMs how often some site reads every account; 0 for never
 */
public record TrafficShape(List<AtSite> sites, int burstsPerS, int readOfAllEveryMs, List<Resend> resends) {
    private static final double LARGEST_FILL_SHARE = 0.7;
    private static final TrafficShape TIDY = new TrafficShape(
            IntStream.range(0, Source.SITES)
                    .mapToObj(_ -> new AtSite(1.0 / Source.SITES, 0, 0))
                    .toList(),
            0,
            0,
            List.of());

    /** A site's share of all fills, and the shares of its ticks that come late and that never come. */
    public record AtSite(double fillShare, double lateTickShare, double lostTickShare) {}

    /** At {@code atS} a source starts to send again what it has sent since {@code fromS}, at a multiple of its rate. */
    public record Resend(Source source, int atS, int fromS, double speed) {}

    public static TrafficShape of(BookShape book, Schedule schedule) {
        if (!book.untidy()) {
            return TIDY;
        }
        Dice dice = schedule.dice("traffic shape");
        return new TrafficShape(
                sites(dice.fork("sites"), book.market().sequencedFeeds()),
                3 + dice.below(0, 3),
                2_000 + dice.below(1, 3_000),
                resends(dice.fork("resends"), schedule.seconds()));
    }

    /** The source's part of all fills. */
    public double shareOf(Source source) {
        return equals(TIDY)
                ? source.share()
                : source.share() * Source.SITES * sites.get(source.site()).fillShare();
    }

    private static List<AtSite> sites(Dice dice, boolean sequencedFeeds) {
        int busiest = dice.below(0, Source.SITES);
        double most = dice.between(1, 0.4, LARGEST_FILL_SHARE);
        double next = (1 - most) * dice.between(2, 0.35, 0.65);
        double[] fillShares = {most, next, 1 - most - next};
        return IntStream.range(0, Source.SITES)
                .mapToObj(site -> new AtSite(
                        fillShares[Math.floorMod(site - busiest, Source.SITES)],
                        sequencedFeeds ? 0 : dice.fork("late").between(site, 0.001, 0.01),
                        sequencedFeeds ? 0 : dice.fork("lost").between(site, 0.0001, 0.001)))
                .toList();
    }

    /** One every minute or two, which has ended before the next begins. */
    private static List<Resend> resends(Dice dice, int seconds) {
        List<Resend> resends = new ArrayList<>();
        List<Source> sources = Source.all();
        for (int atS = 20 + dice.below(-1, 40); atS < seconds; atS += 60 + dice.below(atS, 60)) {
            Dice each = dice.fork("each").fork(atS);
            resends.add(new Resend(
                    sources.get(each.below(0, sources.size())),
                    atS,
                    Math.max(0, atS - 60 - each.below(1, 120)),
                    each.between(2, 3, 6)));
        }
        return List.copyOf(resends);
    }
}
