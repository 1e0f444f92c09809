// From a built checkout's root: sh journal/prototypes/other-engines/run.sh Kernels [-Dsimd=true]
package org.shortfall.margin;

import static org.shortfall.margin.EngineBench.print;
import static org.shortfall.margin.Evaluator.*;

import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.agrona.collections.LongArrayList;
import org.shortfall.harness.workload.Tape;

/**
 * Floors for designs that push: what it costs one thread to move only the linear part of the totals, for one fifth of the accounts,
 * by flat lists and by a dense matrix of the large accounts. It has no nets, no fills and no answers.
 */
public final class Kernels {
    private static final int WORKERS = 5;

    public static void main(String[] args) {
        Tape tape = new Tape();
        Layout layout = new Layout(tape.opening, tape.instruments);
        long[][][] legs = IntStream.range(0, WORKERS).parallel().mapToObj(worker -> IntStream.range(0, tape.accounts / WORKERS)
                .mapToObj(account -> EngineBench.legs(tape, layout, account * WORKERS + worker)).toArray(long[][]::new)).toArray(long[][][]::new);
        int[][] slots = new int[tape.end][];
        long[][] changes = new long[tape.end][];
        long[] marks = IntStream.range(0, tape.instruments).mapToLong(id -> tape.opening.listing(id).mark()).toArray();
        for (int epoch = 0; epoch < tape.end; epoch++) {
            int[] ids = tape.changed[epoch];
            long[] now = tape.marks[epoch];
            long[] moved = IntStream.range(0, ids.length).filter(i -> now[i] != marks[ids[i]])
                    .mapToLong(i -> (long) layout.info[Layout.INFO * ids[i]] << 32 | i).sorted().toArray();
            slots[epoch] = Arrays.stream(moved).mapToInt(each -> (int) (each >> 32)).toArray();
            changes[epoch] = Arrays.stream(moved).map(each -> now[(int) each] - marks[ids[(int) each]]).toArray();
            IntStream.range(0, ids.length).forEach(i -> marks[ids[i]] = now[i]);
        }
        for (int round = 0; round < 2; round++) {
            for (int least : new int[] {0, 1_000}) {
                time("flat lists, accounts of " + least + " legs or more", tape, worker -> lists(layout, legs[worker], least), slots, changes);
            }
            time("dense matrix, accounts of 1000 legs or more", tape, worker -> matrix(layout, legs[worker]), slots, changes);
        }
    }

    private interface Walk {
        long run(int[] slots, long[] changes);
    }

    private static void time(String name, Tape tape, java.util.function.IntFunction<Walk> make, int[][] slots, long[][] changes) {
        long[][] results = IntStream.range(0, WORKERS).parallel().mapToObj(make).toList().parallelStream().map(walk -> {
            long start = 0, count = 0;
            for (int epoch = 0; epoch < tape.end; epoch++) {
                if (epoch == tape.first) {
                    start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
                    count = 0;
                }
                count += walk.run(slots[epoch], changes[epoch]);
            }
            return new long[] {ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start, count};
        }).toArray(long[][]::new);
        double epochs = tape.end - tape.first;
        print("%s: %.2f ms of CPU an epoch, for %.0fk cells", name, Arrays.stream(results).mapToLong(each -> each[0]).sum() / epochs / 1e6,
                Arrays.stream(results).mapToLong(each -> each[1]).sum() / epochs / 1e3);
    }

    /** All lists lie in one array. A record is units above an account. */
    private static Walk lists(Layout layout, long[][] legs, int least) {
        LongArrayList[] lists = IntStream.range(0, layout.count).mapToObj(_ -> new LongArrayList()).toArray(LongArrayList[]::new);
        int accounts = 0;
        for (long[] held : legs) {
            for (int i = 0; held.length >= least && i < held.length; i++) {
                lists[slot(held[i])].addLong(units(held[i]) << 32 | 2 * accounts);
            }
            accounts += held.length >= least ? 1 : 0;
        }
        long[] records = Arrays.stream(lists).flatMapToLong(list -> Arrays.stream(list.toLongArray())).toArray(), totals = new long[2 * accounts + 1];
        int[] starts = new int[layout.count + 1];
        IntStream.range(0, layout.count).forEach(slot -> starts[slot + 1] = starts[slot] + lists[slot].size());
        return (slots, changes) -> {
            long count = 0, touched = 0;
            for (int from = 0; from < slots.length; from += 32) {
                int to = Math.min(slots.length, from + 32);
                for (int i = from; i < to; i++) {
                    for (int at = starts[slots[i]], end = Math.min(at + 128, starts[slots[i] + 1]); at < end; at += 8) {
                        touched += records[at];
                    }
                }
                for (int i = from; i < to; i++) {
                    long change = changes[i], ofLong = change >> 2, ofShort = -change / 3;
                    for (int at = starts[slots[i]], end = starts[slots[i] + 1]; at < end; at++) {
                        long record = records[at];
                        totals[(int) record] += (record >> 32) * change;
                        totals[(int) record + 1] += (record >> 32) * (ofLong + (ofShort - ofLong & record >> 63));
                    }
                    count += starts[slots[i] + 1] - starts[slots[i]];
                }
            }
            totals[totals.length - 1] = touched;
            return count;
        };
    }

    /** A row of whole units for each instrument, in a loop that C2 vectorises by itself. */
    private static Walk matrix(Layout layout, long[][] all) {
        long[][] legs = Arrays.stream(all).filter(held -> held.length >= 1_000).toArray(long[][]::new);
        int width = legs.length + 15 & -16;
        int[][] rows = new int[layout.count][width];
        for (int account = 0; account < legs.length; account++) {
            for (long leg : legs[account]) {
                rows[slot(leg)][account] = (int) units(leg);
            }
        }
        long[] equity = new long[width + 1], requirement = new long[width];
        return (slots, changes) -> {
            long touched = 0;
            for (int from = 0; from < slots.length; from += 16) {
                int to = Math.min(slots.length, from + 16);
                for (int i = from; i < to; i++) {
                    for (int at = 0; at < width; at += 16) {
                        touched += rows[slots[i]][at];
                    }
                }
                for (int i = from; i < to; i++) {
                    int[] row = rows[slots[i]];
                    long change = changes[i], ofLong = change >> 2, ofShort = -change / 3;
                    for (int at = 0; at < row.length; at++) {
                        long units = row[at];
                        equity[at] += units * change;
                        requirement[at] += units * (ofLong + (ofShort - ofLong & units >> 63));
                    }
                }
            }
            equity[width] = touched;
            return (long) slots.length * width;
        };
    }
}
