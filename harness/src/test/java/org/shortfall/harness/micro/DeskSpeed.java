package org.shortfall.harness.micro;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.shortfall.harness.workload.BookShape;
import org.shortfall.harness.workload.Day;
import org.shortfall.harness.workload.Schedule;
import org.shortfall.harness.workload.Workload;
import org.shortfall.harness.workload.WorkloadInstruments;
import org.shortfall.model.Clock;
import org.shortfall.model.Instrument;
import org.shortfall.prices.PriceDesk;
import org.shortfall.protocol.Body;
import org.shortfall.protocol.Epoch;
import org.shortfall.protocol.FeedMessage;
import org.shortfall.protocol.Marks;

/**
 * Prints the share of one core that the price desks of a leader and a follower take on the benchmark's ticks, and the
 * cost of asking for an age. The leader's share includes encoding its epochs. The arguments are the book's
 * scale, and optionally how many milliseconds the follower's ledger lags.
 */
public final class DeskSpeed implements Clock {
    private static final long MS = 1_000_000;
    private static final int SECONDS = 6;
    private static final int FLUSH_MS = 2;

    private record Committed(long atNs, long number, Epoch epoch) {}

    private final Site leader = new Site(0);
    private final Site follower = new Site(1);
    private final List<Site> sites = List.of(leader, follower);
    private final List<byte[]> proposed = new ArrayList<>();
    private final Queue<Runnable> mail = new ArrayDeque<>();
    private final Queue<Committed> unapplied = new ArrayDeque<>();
    private final long lagNs;
    private long elapsedNs;
    private long epoch;
    private long ticks;
    private long marks;

    private DeskSpeed(long lagNs) {
        this.lagNs = lagNs;
    }

    public static void main(String[] args) {
        new DeskSpeed(args.length > 1 ? Long.parseLong(args[1]) * MS : 0)
                .run(new Workload(new BookShape(Double.parseDouble(args[0]), 1, false)));
    }

    private void run(Workload workload) {
        WorkloadInstruments instruments = workload.instruments();
        for (int id = 0; id < instruments.count(); id++) {
            Instrument terms = instruments.definition(id);
            for (Site site : sites) {
                site.desk.listed(id, terms, instruments.feedOf(id), terms.price(), -1);
            }
        }
        sites.forEach(site -> site.desk.leadership(1, 0));
        for (int feed = 0; feed < instruments.feeds(); feed++) {
            sendImage(instruments, feed);
        }
        Schedule schedule = new Schedule(
                1, Day.PEAK, true, 0, SECONDS, List.of(workload.shape().peak()));
        List<ConflatedTicks> feeds = ConflatedTicks.byFeed(workload, schedule);
        for (int second = 0; second < SECONDS; second++) {
            runSecond(feeds);
        }
        timeAges();
    }

    /** As in the benchmark, a feed starts by naming all its instruments. */
    private void sendImage(WorkloadInstruments instruments, int feed) {
        int[] all = instruments.instrumentsOn(feed);
        for (int from = 0; from < all.length; from += FeedMessage.Ticks.MAX_SIZE) {
            int[] ids = Arrays.copyOfRange(all, from, Math.min(all.length, from + FeedMessage.Ticks.MAX_SIZE));
            long[] prices = IntStream.of(ids)
                    .mapToLong(id -> instruments.openingCents(id) * WorkloadInstruments.CENT)
                    .toArray();
            FeedMessage.Ticks opening = new FeedMessage.Ticks(ids, List.of(), prices, new long[ids.length]);
            FeedMessage image = FeedMessage.whole(WorkloadInstruments.feedName(feed), 0, true, 0, opening);
            sites.forEach(site -> site.desk.publish(image, _ -> {}));
        }
    }

    private void runSecond(List<ConflatedTicks> feeds) {
        ticks = 0;
        marks = 0;
        sites.forEach(site -> site.busyNs = 0);
        for (int ms = 1; ms <= 1_000; ms++) {
            elapsedNs += MS;
            for (int feed = 0; feed < feeds.size() && ms % FLUSH_MS == 0; feed++) {
                FeedMessage message =
                        message(feed, feeds.get(feed).until(elapsedNs).getFirst());
                ticks += message.ticks().size();
                sites.forEach(site -> site.desk.publish(message, _ -> {}));
            }
            sites.forEach(site -> site.desk.tick());
            deliver();
        }
        System.out.printf(
                "%,d ticks in and %,d marks out take %.1f%% of the leader's core and %.1f%% of a follower's%n",
                ticks, marks, leader.busyNs / 1e7, follower.busyNs / 1e7);
    }

    private void deliver() {
        while (!mail.isEmpty()) {
            mail.remove().run();
        }
        for (byte[] body : proposed) {
            Epoch next = (Epoch) Body.decode(body);
            marks += next.marks().size();
            epoch++;
            leader.desk.committed(epoch, next);
            unapplied.add(new Committed(elapsedNs, epoch, next));
        }
        while (!unapplied.isEmpty() && elapsedNs - unapplied.element().atNs >= lagNs) {
            Committed next = unapplied.remove();
            follower.desk.committed(next.number, next.epoch);
        }
        proposed.clear();
    }

    private FeedMessage message(int feed, Marks changed) {
        int[] ids = IntStream.range(0, changed.size()).map(changed::instrument).toArray();
        long[] prices = IntStream.range(0, ids.length).mapToLong(changed::price).toArray();
        long[] timesNs =
                IntStream.range(0, ids.length).mapToLong(changed::timeNs).toArray();
        long sequence = elapsedNs / MS / FLUSH_MS;
        FeedMessage.Ticks columns = new FeedMessage.Ticks(ids, List.of(), prices, timesNs);
        return FeedMessage.whole(WorkloadInstruments.feedName(feed), sequence, sequence == 1, wallNs() - 1, columns);
    }

    private void timeAges() {
        for (int run = 0; run < 3; run++) {
            long startNs = System.nanoTime();
            long sum = 0;
            for (int call = 0; call < 10_000_000; call++) {
                sum += follower.desk.freshness().ageMs(epoch, 1);
            }
            System.out.printf(
                    "an age of %d ms takes %.0f ns, besides reading two clocks%n",
                    sum / 10_000_000, (System.nanoTime() - startNs) / 1e7);
        }
    }

    @Override
    public long monotonicNs() {
        return elapsedNs;
    }

    @Override
    public long wallNs() {
        return ConflatedTicks.NOON_NS + elapsedNs;
    }

    private final class Site implements PriceDesk.Output {
        private final int number;
        private final PriceDesk desk;
        private long busyNs;

        Site(int number) {
            this.number = number;
            desk = new PriceDesk(
                    new PriceDesk.Options(number, 2, number + 1), this::time, DeskSpeed.this, () -> 0, this);
        }

        private void time(Runnable task) {
            long startNs = System.nanoTime();
            task.run();
            busyNs += System.nanoTime() - startNs;
        }

        @Override
        public void propose(long term, Epoch next) {
            proposed.add(next.encode());
        }

        @Override
        public void send(int peer, byte[] message) {
            mail.add(() -> sites.get(peer).desk.fromPeer(number, message));
        }
    }
}
