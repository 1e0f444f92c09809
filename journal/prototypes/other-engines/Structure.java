// From a built checkout's root: sh journal/prototypes/other-engines/run.sh Structure -DepochMs=5 [-Dday=CRASH]
package org.shortfall.margin;

import static org.shortfall.harness.workload.Tape.*;
import static org.shortfall.margin.EngineBench.print;
import static org.shortfall.margin.Evaluator.*;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.shortfall.harness.workload.Tape;
import org.shortfall.model.Method;

/** Counts what the book holds and what its traffic touches. It times nothing. */
public final class Structure {
    private static final int[] SIZES = {0, 30, 100, 300, 1_000, 10_000, Integer.MAX_VALUE};

    public static void main(String[] args) {
        Tape tape = new Tape();
        Layout layout = new Layout(tape.opening, tape.instruments);
        PullBook book = EngineBench.compileAll(tape, layout);
        book.startEpoch(new SheetMaker(layout, tape.opening, tape.options, tape.openingVectors).latest());
        long[][] events = tape.events(1)[0];
        int[] size = IntStream.range(0, tape.accounts).map(a -> PullBook.end(book.programs[a], PullBook.SCANS) - PullBook.HEADER).toArray();
        int[] sizeClass = Arrays.stream(size).map(legs -> (int) Arrays.stream(SIZES).filter(least -> legs >= least).count() - 1).toArray();
        long[] fills = new long[tape.accounts];
        for (long[] batch : events) {
            for (int at = 0; at < batch.length; at += WIDTH) {
                fills[(int) batch[at + ACCOUNT]] += batch[at + KIND] == READ ? 0 : 1;
            }
        }
        print("legs from, method: accounts, legs (lone or by rules, in classes, in groups, in scans), classes, groups, operations, %% of fills");
        for (int each = 0; each + 1 < SIZES.length; each++) {
            for (Method method : Method.values()) {
                long[] n = new long[10];
                for (int a = 0; a < tape.accounts; a++) {
                    if (sizeClass[a] == each && tape.method(a) == method) {
                        long[] program = book.programs[a];
                        n[0]++;
                        n[1] += size[a];
                        for (int section = 0; section <= PullBook.OPERATIONS; section++) {
                            n[2 + section] += PullBook.end(program, section) - PullBook.start(program, section);
                        }
                        for (int section = PullBook.CLASSES; section <= PullBook.GROUPS; section++) {
                            n[6 + section] += Arrays.stream(program, PullBook.start(program, section), PullBook.end(program, section)).filter(leg -> (leg & ENDS_NET) != 0).count();
                        }
                        n[9] += fills[a];
                    }
                }
                print("%6d %-9s %6d %8d (%7d %7d %7d %6d) %7d %6d %7d %5.1f", SIZES[each], method, n[0], n[1], n[2], n[3], n[4], n[5], n[7], n[8], n[6] / 2, 100.0 * n[9] / Arrays.stream(fills).sum());
            }
        }
        print("largest account: %d legs, %d in groups", size[0], PullBook.end(book.programs[0], PullBook.GROUPS) - PullBook.start(book.programs[0], PullBook.GROUPS));

        double[] cushions = IntStream.range(0, tape.accounts).mapToDouble(a -> {
            long[] program = book.current(a);
            return Math.abs((double) PullBook.equityCents(program) / PullBook.requirementCents(program) - 1);
        }).toArray();
        for (double within : new double[] {0.001, 0.003, 0.01, 0.03, 0.1}) {
            print("excess within %.1f%% of the requirement from zero: %.1f%% of accounts", 100 * within, 100.0 * Arrays.stream(cushions).filter(c -> c < within).count() / tape.accounts);
        }

        for (int ms : new int[] {10, 25, 50, 100}) {
            int merged = (int) (ms * 1_000_000L / EPOCH_NS), samples = 0;
            double[] n = new double[8], askedAccounts = new double[SIZES.length], askedLegs = new double[SIZES.length];
            long[] marks = IntStream.range(0, tape.instruments).mapToLong(id -> tape.opening.listing(id).mark()).toArray();
            for (int from = 0; from + merged <= tape.end; from += merged) {
                long[] before = marks.clone();
                BitSet ticked = new BitSet(), moved = new BitSet(), asked = new BitSet();
                for (int epoch = from; epoch < from + merged; epoch++) {
                    for (int i = 0; i < tape.changed[epoch].length; i++) {
                        marks[tape.changed[epoch][i]] = tape.marks[epoch][i];
                        ticked.set(tape.changed[epoch][i]);
                    }
                }
                if (from < tape.first || from / merged % (CRASH ? 100 / ms : 500 / ms) != 0) {
                    continue;
                }
                samples++;
                ticked.stream().filter(id -> marks[id] != before[id]).forEach(id -> moved.set(layout.info[Layout.INFO * id]));
                n[0] += ticked.cardinality();
                n[1] += moved.cardinality();
                for (long[] program : book.programs) {
                    boolean isTouched = false;
                    for (int at = PullBook.HEADER; at < PullBook.end(program, PullBook.SCANS); at++) {
                        boolean hit = moved.get(slot(program[at]));
                        n[2] += hit ? 1 : 0;
                        if (at >= PullBook.end(program, PullBook.LONE) && at < PullBook.end(program, PullBook.GROUPS)) {
                            isTouched |= hit;
                            if ((program[at] & ENDS_NET) != 0) {
                                n[3] += isTouched ? 1 : 0;
                                n[4]++;
                                isTouched = false;
                            }
                        }
                    }
                    for (int at = PullBook.start(program, PullBook.OPERATIONS); at < PullBook.end(program, PullBook.OPERATIONS); at += 2) {
                        long word = program[at];
                        n[5] += moved.get((int) (word >>> 44)) || moved.get((int) (word >> 24) & SLOT_MASK) || moved.get((int) (word >> 4) & SLOT_MASK) ? 1 : 0;
                        n[6]++;
                    }
                }
                for (int batch = from * BATCHES; batch < (from + merged) * BATCHES; batch++) {
                    for (int at = 0; at < events[batch].length; at += WIDTH) {
                        if (events[batch][at + KIND] != FILL) {
                            asked.set((int) events[batch][at + ACCOUNT]);
                        }
                    }
                }
                asked.stream().forEach(a -> {
                    askedAccounts[sizeClass[a]]++;
                    askedLegs[sizeClass[a]] += size[a];
                });
            }
            int count = samples;
            print("%3d ms: %.0f marks, %.0f of them different; touched: %.0fk legs (%.0f%%), %.0f%% of classes and groups, %.0f%% of strategies; answered %.0f accounts, %.0fk legs",
                    ms, n[0] / count, n[1] / count, n[2] / count / 1e3, 100 * n[2] / count / Arrays.stream(size).sum(), 100 * n[3] / n[4], 100 * n[5] / n[6],
                    Arrays.stream(askedAccounts).sum() / count, Arrays.stream(askedLegs).sum() / count / 1e3);
            print("        answered by size: accounts %s, thousands of legs %s", Arrays.toString(Arrays.stream(askedAccounts).mapToLong(v -> Math.round(v / count)).toArray()),
                    Arrays.toString(Arrays.stream(askedLegs).mapToLong(v -> Math.round(v / count / 1e3)).toArray()));
        }

        long[] causes = new long[4];
        for (int epoch = 0; epoch < tape.end; epoch++) {
            int[] renewals = new int[layout.count];
            Arrays.stream(tape.renewed[epoch]).forEach(option -> renewals[layout.head[layout.info[Layout.INFO * option]]]++);
            for (int i = 0; epoch >= tape.first && i < tape.renewed[epoch].length; i++) {
                int head = layout.head[layout.info[Layout.INFO * tape.renewed[epoch][i]]];
                boolean isCheap = ((RiskVector.Modelled) tape.vectors[epoch][i]).anchor().mark() < 70 * Layout.CENT;
                causes[renewals[head] == layout.headEnd[head] - head - 1 ? (tape.vectors[epoch][i].underlyingMark() < 1400 * Layout.CENT ? 0 : 1) : isCheap ? 2 : 3]++;
            }
        }
        double seconds = (tape.end - tape.first) * EPOCH_NS / 1e9;
        print("vectors a second: with their whole underlying, under $14 %.0f, dearer %.0f; alone, under 70 cents %.0f, dearer %.0f",
                causes[0] / seconds, causes[1] / seconds, causes[2] / seconds, causes[3] / seconds);
    }
}
