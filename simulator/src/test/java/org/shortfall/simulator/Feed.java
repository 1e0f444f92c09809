package org.shortfall.simulator;

import static org.shortfall.simulator.Timeline.MS;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.shortfall.model.Decimals;
import org.shortfall.model.Limits;
import org.shortfall.model.Tick;
import org.shortfall.protocol.FeedMessage;
import org.shortfall.protocol.FeedOutcome;

/** A price source. It ticks whatever happens, and its line to each site may die, lag, skip, repeat or leave things out. */
final class Feed {
    /** The feed's connection to one site. */
    static final class Line {
        boolean dead;
        long lagNs;
        boolean repeatsOldTicks;
        /** Left out without a word, or -1. */
        int lostShare = -1;
        /** Of each tick, while the watermark goes on by the clock. A late one takes 1 ms to 1 s. */
        double lateChance;

        double lossChance;
        /** By share, the latest tick that the site has accepted. */
        final Map<Integer, Published> taken = new TreeMap<>();

        private final List<Published> stragglers = new ArrayList<>();

        private long sequence;
        private long freeAtNs;
        private boolean needsImage = true;

        void skipMessage() {
            sequence++;
        }
    }

    record Published(int share, int number, long price, long timeNs) {}

    final List<Line> lines = List.of(new Line(), new Line(), new Line());
    boolean halted;
    double tickChance = 0.7;

    private final int number;
    private final Timeline timeline;
    private final List<Machine> machines;
    private final Judge judge;
    private final List<Published> history = new ArrayList<>();
    private final Map<Integer, Published> latest = new TreeMap<>();
    private long longestLagNs;
    private long laggedUntilNs;

    Feed(int number, Timeline timeline, List<Machine> machines, Judge judge) {
        this.number = number;
        this.timeline = timeline;
        this.machines = machines;
        this.judge = judge;
        timeline.every(5 * MS, 30 * MS, this::publish);
    }

    /** The longest lag of a spell whose last message arrived so lately that it could still pass as fresh, or 0. */
    long recentLagNs() {
        return timeline.nowNs() - laggedUntilNs <= Limits.FRESH_MS * MS ? longestLagNs : 0;
    }

    private void publish() {
        long timeNs = Timeline.START_WALL_NS + timeline.nowNs();
        List<Published> ticks = new ArrayList<>();
        for (int share = number; share < Firm.SHARES && !halted; share += Firm.FEEDS) {
            if (timeline.chance(tickChance)) {
                int tick = judge.onTick(share);
                ticks.add(new Published(share, tick, Firm.price(tick, timeline.chance(0.8)), timeNs));
                latest.put(share, ticks.getLast());
            }
        }
        history.addAll(ticks);
        for (int site = 0; site < lines.size(); site++) {
            send(lines.get(site), machines.get(site), ticks, timeNs);
        }
    }

    private void send(Line line, Machine machine, List<Published> news, long timeNs) {
        long sequence = line.sequence++;
        if (line.dead) {
            return;
        }
        boolean image = line.needsImage;
        line.needsImage = false;
        List<Published> ticks = new ArrayList<>(image ? latest.values() : news);
        ticks.removeIf(tick -> tick.share() == line.lostShare);
        if (!image && line.lateChance + line.lossChance > 0) {
            ticks.removeIf(tick -> isKeptBack(line, tick));
        }
        ticks.addAll(line.stragglers);
        line.stragglers.clear();
        if (line.repeatsOldTicks && !history.isEmpty()) {
            ticks.add(timeline.any(history));
        }
        FeedMessage message =
                FeedMessage.whole(Firm.feed(number), sequence, image, timeNs, columns(ticks, image && number == 0));
        line.freeAtNs = Math.max(line.freeAtNs, timeline.nowNs() + line.lagNs + timeline.between(0, 2 * MS));
        long lagNs = line.lagNs;
        long dueNs = line.freeAtNs;
        noteLag(lagNs, dueNs);
        timeline.at(
                dueNs,
                () -> machine.call(service -> {
                    // A message that waits for a paused node is as late as one that a line delayed.
                    noteLag(lagNs + timeline.nowNs() - dueNs, timeline.nowNs());
                    service.publish(message, outcome -> noteOutcome(line, ticks, outcome));
                }));
    }

    private void noteLag(long lagNs, long untilNs) {
        if (lagNs > 0) {
            longestLagNs = Math.max(recentLagNs(), lagNs);
            laggedUntilNs = Math.max(laggedUntilNs, untilNs);
        }
    }

    private boolean isKeptBack(Line line, Published tick) {
        double draw = timeline.random.nextDouble();
        if (draw < line.lateChance) {
            timeline.after(timeline.between(MS, 1_000 * MS), () -> line.stragglers.add(tick));
        }
        return draw < line.lateChance + line.lossChance;
    }

    private static void noteOutcome(Line line, List<Published> ticks, FeedOutcome outcome) {
        if (outcome.status() == FeedOutcome.Status.ACCEPTED) {
            ticks.forEach(tick ->
                    line.taken.merge(tick.share(), tick, (one, other) -> one.number() > other.number() ? one : other));
        } else {
            line.needsImage = true;
        }
    }

    /** The tally's price never moves, so only an image names it. */
    private static FeedMessage.Ticks columns(List<Published> published, boolean withTally) {
        List<Tick> ticks = new ArrayList<>();
        published.forEach(tick -> ticks.add(new Tick(Firm.share(tick.share()), tick.price(), tick.timeNs())));
        if (withTally) {
            ticks.add(new Tick(Firm.TALLY, Decimals.ONE, Timeline.START_WALL_NS));
        }
        return columns(ticks);
    }

    static FeedMessage.Ticks columns(List<Tick> ticks) {
        return new FeedMessage.Ticks(
                IntStream.range(0, ticks.size()).map(row -> ~row).toArray(),
                ticks.stream().map(Tick::instrument).toList(),
                ticks.stream().mapToLong(Tick::price).toArray(),
                ticks.stream().mapToLong(Tick::timeNs).toArray());
    }
}
