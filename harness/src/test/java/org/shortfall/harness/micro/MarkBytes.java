package org.shortfall.harness.micro;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.shortfall.harness.workload.BookShape;
import org.shortfall.harness.workload.Day;
import org.shortfall.harness.workload.Schedule;
import org.shortfall.harness.workload.Workload;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;
import org.shortfall.protocol.Marks;

/** Prints what the benchmark's ticks cost in the journal, by epoch length. The argument is the book's scale. */
public final class MarkBytes {
    private static final int SECONDS = 2;

    private MarkBytes() {}

    public static void main(String[] args) {
        BookShape shape = new BookShape(Double.parseDouble(args[0]), 1, false);
        Workload workload = new Workload(shape);
        Schedule schedule = new Schedule(1, Day.PEAK, true, 0, SECONDS, List.of(shape.peak()));
        System.out.println("epoch_ms time_unit_ns marks_per_s bytes_per_mark mb_per_s encode_ns decode_ns");
        for (int unitNs : new int[] {1, 1_000, 1_000_000}) {
            for (int epochMs : new int[] {1, 2, 5, 10, 20, 50}) {
                System.out.printf(
                        "%8d %12d %s%n", epochMs, unitNs, cost(conflate(workload, schedule, epochMs, unitNs)));
            }
        }
    }

    private static List<Marks> conflate(Workload workload, Schedule schedule, int epochMs, int unitNs) {
        ConflatedTicks ticks = new ConflatedTicks(
                workload, schedule, IntStream.range(0, workload.shape().feeds()), unitNs);
        List<Marks> epochs = new ArrayList<>();
        for (long endNs = epochMs * 1_000_000L; endNs <= schedule.endNs(); endNs += epochMs * 1_000_000L) {
            epochs.addAll(ticks.until(endNs));
        }
        return epochs;
    }

    private static String cost(List<Marks> epochs) {
        ByteWriter out = new ByteWriter(1 << 26);
        long startNs = System.nanoTime();
        epochs.forEach(marks -> marks.writeTo(out));
        long writtenNs = System.nanoTime();
        ByteReader in = new ByteReader(out.array(), 0, out.size());
        double marks = 0;
        while (in.remaining() > 0) {
            marks += Marks.read(in).size();
        }
        return String.format(
                "%11.0f %14.2f %8.2f %9.1f %9.1f",
                marks / SECONDS,
                out.size() / marks,
                out.size() / 1e6 / SECONDS,
                (writtenNs - startNs) / marks,
                (System.nanoTime() - writtenNs) / marks);
    }
}
