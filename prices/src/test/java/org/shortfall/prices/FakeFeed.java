package org.shortfall.prices;

import static org.assertj.core.api.Assertions.fail;
import static org.shortfall.prices.Durations.MS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.Limits;
import org.shortfall.model.Rates;
import org.shortfall.model.Timing;
import org.shortfall.protocol.FeedMessage;
import org.shortfall.protocol.FeedMessage.Ticks;
import org.shortfall.protocol.FeedOutcome;

/** Publishes ticks to three sites, misbehaves as told, and judges every site's ages from what it published. */
final class FakeFeed {
    static final int INSTRUMENTS = 40;
    private static final long PERIOD_NS = 2 * MS;

    private record Sent(int id, long price, long timeNs) {}

    /** The feed's path to one site. */
    static final class Line {
        boolean dead;
        long lagNs;
        double messageLoss;
        double repeats;
        boolean losesOddInstruments;
        private long sequence;
        private int nextTick;
        private boolean needsImage = true;
    }

    final int bit;
    final List<Line> lines = List.of(new Line(), new Line(), new Line());
    final int[] worstAgeMs = new int[3];
    boolean quiet;

    /** A feed that lies about being complete can only be held to the promise, not to the exact age. */
    boolean hasLied;

    private final FakeShard shard;
    private final List<Sent> ticks = new ArrayList<>();
    private final Map<Integer, TreeMap<Long, Sent>> ticksById = new HashMap<>();
    private long bestWatermarkNs;

    /** The last few instruments tick before they are defined. */
    FakeFeed(FakeShard shard, int bit) {
        this.shard = shard;
        this.bit = bit;
        for (int index = 0; index < INSTRUMENTS - 5; index++) {
            define(index);
        }
        shard.time.every(PERIOD_NS, this::publish);
        shard.time.every(MS, () -> shard.sites.forEach(this::judge));
    }

    Line at(int site) {
        return lines.get(site);
    }

    String name() {
        return "feed" + bit;
    }

    void define(int index) {
        int id = bit * INSTRUMENTS + index;
        shard.define(id, stock("S" + id, name()), bit);
    }

    static Instrument stock(String name, String feed) {
        return new Instrument(name, Kind.STOCK, 1, 1, null, 0, null, 0, Rates.DEFAULT, Long.MAX_VALUE, "USD", feed);
    }

    /** The worst age at each site over the next stretch of time. */
    int[] worstAgesOverMs(long ms) {
        Arrays.fill(worstAgeMs, 0);
        shard.time.runMs(ms);
        return worstAgeMs.clone();
    }

    /** How long ago the feed published the earliest tick that the site's marks neither reflect nor flag. */
    long missingForNs(FakeSite site) {
        long earliestNs = shard.time.nowNs;
        for (Map.Entry<Integer, TreeMap<Long, Sent>> history : ticksById.entrySet()) {
            FakeSite.Mark mark = site.marks.get(history.getKey());
            Long missedNs = mark == null || site.unmentioned.get(history.getKey())
                    ? null
                    : history.getValue().higherKey(mark.timeNs());
            earliestNs = missedNs == null ? earliestNs : Math.min(earliestNs, missedNs);
        }
        return shard.time.nowNs - earliestNs;
    }

    private void judge(FakeSite site) {
        int ageMs = site.ageMs(bit);
        worstAgeMs[site.number] = Math.max(worstAgeMs[site.number], ageMs);
        if (ageMs > 60_000) {
            return;
        }
        long trueAgeNs = Math.max(missingForNs(site), shard.time.nowNs - bestWatermarkNs);
        boolean wrong = hasLied ? ageMs <= Limits.FRESH_MS && trueAgeNs > Timing.FRESH_NS : trueAgeNs > ageMs * MS;
        if (wrong) {
            fail("site %d gives %s the age %d ms, but it is %d ms", site.number, name(), ageMs, trueAgeNs / MS);
        }
    }

    private void publish() {
        for (int i = quiet ? 0 : 3; i > 0; i--) {
            // Skewed, so that some instruments tick in every epoch and others seldom.
            int id = bit * INSTRUMENTS + (int) (INSTRUMENTS * Math.pow(shard.random.nextDouble(), 3));
            Sent tick = new Sent(id, 1 + shard.random.nextInt(3), shard.time.nowNs - i * 1_000L);
            ticks.add(tick);
            ticksById.computeIfAbsent(id, _ -> new TreeMap<>()).put(tick.timeNs, tick);
        }
        for (FakeSite site : shard.sites) {
            if (!at(site.number).dead) {
                publishTo(site, at(site.number));
            }
        }
    }

    private void publishTo(FakeSite site, Line line) {
        long watermarkNs = shard.time.nowNs - line.lagNs;
        List<Sent> batch = new ArrayList<>();
        while (line.nextTick < ticks.size() && ticks.get(line.nextTick).timeNs <= watermarkNs) {
            batch.add(ticks.get(line.nextTick++));
        }
        if (line.needsImage) {
            long sentUpToNs = line.nextTick == 0 ? 0 : ticks.get(line.nextTick - 1).timeNs;
            batch.clear();
            for (TreeMap<Long, Sent> history : ticksById.values()) {
                if (history.floorEntry(sentUpToNs) != null) {
                    batch.add(history.floorEntry(sentUpToNs).getValue());
                }
            }
        } else if (line.nextTick > 0 && shard.random.nextDouble() < line.repeats) {
            batch.add(ticks.get(shard.random.nextInt(line.nextTick)));
        }
        hasLied |= batch.removeIf(tick -> line.losesOddInstruments && tick.id % 2 == 1);
        line.sequence++;
        int half = batch.size() / 2;
        deliver(
                site,
                line,
                part(line, 0, watermarkNs, batch.subList(0, half)),
                part(line, 1, watermarkNs, batch.subList(half, batch.size())));
    }

    private void deliver(FakeSite site, Line line, FeedMessage... parts) {
        for (FeedMessage part : parts) {
            if (shard.random.nextDouble() >= line.messageLoss) {
                line.needsImage = site.publish(part).status() != FeedOutcome.Status.ACCEPTED;
                bestWatermarkNs = Math.max(bestWatermarkNs, part.watermarkNs());
            }
        }
        if (shard.random.nextDouble() < line.repeats) {
            site.publish(parts[1]);
        }
    }

    private FeedMessage part(Line line, int part, long watermarkNs, List<Sent> batch) {
        List<String> literals = new ArrayList<>();
        int[] refs = new int[batch.size()];
        for (int row = 0; row < refs.length; row++) {
            int id = batch.get(row).id;
            refs[row] = id % 3 == 0 ? ~literals.size() : id;
            literals.add("S" + id);
        }
        Ticks columns = new Ticks(
                refs,
                literals,
                batch.stream().mapToLong(Sent::price).toArray(),
                batch.stream().mapToLong(Sent::timeNs).toArray());
        return new FeedMessage(name(), line.sequence, line.needsImage, part, part == 1, watermarkNs, columns);
    }
}
