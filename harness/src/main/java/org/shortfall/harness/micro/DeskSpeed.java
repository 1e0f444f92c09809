package org.shortfall.harness.micro;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.shortfall.model.Clock;
import org.shortfall.model.Instrument;
import org.shortfall.prices.PriceDesk;
import org.shortfall.protocol.Body;
import org.shortfall.protocol.Epoch;
import org.shortfall.protocol.FeedMessage;

/**
 * Prints the share of one core that a leader's price desk takes, with the encoding and decoding of its epochs, and the
 * cost of asking for an age. The arguments are the instruments and the Zipf-skewed ticks a second.
 */
public final class DeskSpeed implements Clock, PriceDesk.Output {
    private static final long MS = 1_000_000;

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Epoch> proposed = new ArrayList<>();
    private final PriceDesk desk = new PriceDesk(new PriceDesk.Options(0, 1, 1), Runnable::run, this, () -> 0, this);
    private long nowNs = 1_800_000_000_000_000_000L;
    private long sequence;
    private long epoch;
    private long marks;

    private DeskSpeed() {}

    public static void main(String[] args) {
        new DeskSpeed().run(Integer.parseInt(args[0]), Integer.parseInt(args[1]) / 1_000);
        timeAges();
    }

    private static void timeAges() {
        DeskSpeed output = new DeskSpeed();
        PriceDesk desk = new PriceDesk(new PriceDesk.Options(0, 1, 1), Runnable::run, SYSTEM, () -> 0, output);
        desk.listed(0, Instrument.stock("S", 1), 0, 1, -1);
        desk.publish(
                FeedMessage.whole(Instrument.MAIN_FEED, 0, true, SYSTEM.wallNs(), FeedMessage.Ticks.NONE), _ -> {});
        desk.leadership(1, 0);
        desk.committed(1, output.proposed.getFirst());
        for (int run = 0; run < 3; run++) {
            long startNs = System.nanoTime();
            long sum = 0;
            for (int call = 0; call < 10_000_000; call++) {
                sum += desk.freshness().ageMs(1, 1);
            }
            System.out.printf("an age takes %.0f ns (checksum %d)%n", (System.nanoTime() - startNs) / 1e7, sum);
        }
    }

    private void run(int instruments, int ticksPerMs) {
        for (int id = 0; id < instruments; id++) {
            desk.listed(id, Instrument.stock("S" + id, 1), 0, 1, -1);
        }
        desk.leadership(1, 0);
        for (int second = 0; second < 5; second++) {
            long busyNs = 0;
            marks = 0;
            for (int ms = 0; ms < 1_000; ms++) {
                busyNs += take(nextMessage(instruments, ticksPerMs));
            }
            System.out.printf("%d marks/s take %.1f%% of a core%n", marks, busyNs / 1e7);
        }
    }

    private long take(FeedMessage message) {
        long startNs = System.nanoTime();
        desk.publish(message, _ -> {});
        desk.tick();
        for (Epoch each : proposed) {
            marks += each.marks().size();
            desk.committed(++epoch, (Epoch) Body.decode(each.encode()));
        }
        proposed.clear();
        return System.nanoTime() - startNs;
    }

    private FeedMessage nextMessage(int instruments, int count) {
        int[] ids = new int[count];
        long[] prices = new long[count];
        long[] timesNs = new long[count];
        for (int row = 0; row < count; row++) {
            ids[row] = (int) Math.pow(instruments, random.nextDouble()) - 1;
            prices[row] = 1_000_000L * random.nextInt(1, 30_000);
            timesNs[row] = nowNs + row * 1_000L / count * 1_000;
        }
        nowNs += MS;
        FeedMessage.Ticks ticks = new FeedMessage.Ticks(ids, List.of(), prices, timesNs);
        return FeedMessage.whole(Instrument.MAIN_FEED, sequence, sequence++ == 0, nowNs, ticks);
    }

    @Override
    public long monotonicNs() {
        return nowNs;
    }

    @Override
    public long wallNs() {
        return nowNs;
    }

    @Override
    public void propose(long term, Epoch next) {
        proposed.add(next);
    }

    @Override
    public void send(int peer, byte[] message) {
        throw new IllegalStateException("a shard of one has no peer");
    }
}
