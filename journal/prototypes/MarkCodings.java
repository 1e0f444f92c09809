package org.shortfall.harness.micro;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.shortfall.harness.workload.BookShape;
import org.shortfall.harness.workload.Day;
import org.shortfall.harness.workload.Schedule;
import org.shortfall.harness.workload.Workload;
import org.shortfall.harness.workload.WorkloadInstruments;
import org.shortfall.protocol.ByteWriter;
import org.shortfall.protocol.Marks;

/**
 * Prints what the benchmark's marks would cost if parts of them were left out. Each variant goes through the real column
 * coder. The arguments are the scale, and then rounds in milliseconds. Compile it against the harness's class path.
 */
public final class MarkCodings {
    private static final int SECONDS = 3;
    private static final String[] NAMES = {"whole", "deltas", "deltas, times in ms", "deltas, no times", "changes only"};

    public static void main(String[] args) {
        BookShape shape = new BookShape(Double.parseDouble(args[0]), 7311, false, true);
        Workload workload = new Workload(shape);
        Schedule schedule = new Schedule(7311, Day.PEAK, true, 0, SECONDS, List.of(shape.peak()));
        for (int arg = 1; arg < args.length; arg++) {
            measure(workload, schedule, Long.parseLong(args[arg]) * 1_000_000);
        }
    }

    private static void measure(Workload workload, Schedule schedule, long roundNs) {
        long[] last = IntStream.range(0, workload.instruments().count())
                .mapToLong(workload.instruments()::openingCents)
                .toArray();
        long[] bytes = new long[NAMES.length];
        long marks = 0;
        long unchanged = 0;
        List<ConflatedTicks> feeds = ConflatedTicks.byFeed(workload, schedule);
        for (long endNs = roundNs; endNs <= schedule.endNs(); endNs += roundNs) {
            for (ConflatedTicks feed : feeds) {
                for (Marks epoch : feed.until(endNs)) {
                    Marks.Builder[] variants = new Marks.Builder[NAMES.length];
                    Arrays.setAll(variants, _ -> new Marks.Builder(epoch.size()));
                    for (int row = 0; row < epoch.size(); row++) {
                        int id = epoch.instrument(row);
                        long timeNs = epoch.timeNs(row);
                        long delta = epoch.price(row) / WorkloadInstruments.CENT - last[id];
                        long zigzag = delta << 1 ^ delta >> 63;
                        last[id] += delta;
                        variants[0].add(id, epoch.price(row), timeNs);
                        variants[1].add(id, zigzag, timeNs);
                        variants[2].add(id, zigzag, timeNs - timeNs % 1_000_000);
                        variants[3].add(id, zigzag, 0);
                        if (delta != 0) {
                            variants[4].add(id, zigzag, 0);
                        }
                        marks++;
                        unchanged += delta == 0 ? 1 : 0;
                    }
                    for (int variant = 0; variant < NAMES.length; variant++) {
                        ByteWriter out = new ByteWriter();
                        variants[variant].build().writeTo(out);
                        bytes[variant] += out.size();
                    }
                }
            }
        }
        System.out.printf(
                "Rounds of %d ms: %,d marks a second, %d%% unchanged%n",
                roundNs / 1_000_000, marks / SECONDS, 100 * unchanged / marks);
        for (int variant = 0; variant < NAMES.length; variant++) {
            System.out.printf(
                    "  %-20s %5.2f MB/s %5.2f bytes a mark%n",
                    NAMES[variant], bytes[variant] / 1e6 / SECONDS, (double) bytes[variant] / marks);
        }
    }
}
