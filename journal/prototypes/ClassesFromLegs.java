package org.shortfall.margin.engine;

import java.lang.management.ManagementFactory;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Phaser;
import org.agrona.collections.LongArrayList;
import org.shortfall.margin.rules.Rules;
import org.shortfall.model.Gains;

/**
 * A design that lost: see epochs.md. It copies a loaded book's classes that are in no group into nets that keep their legs and no sums,
 * and times a crash's epoch over those, with the gains read from one sheet that all workers share. It leaves out fills, fractions and
 * guards against overflow. Call {@link #time} with the books of an {@code EngineBench} that has ended.
 */
public final class ClassesFromLegs {
    private static final int POINTS = 10;
    /** A row of the sheet is a contract's gains, and what it adds to the minimum if it is long and if it is short. */
    private static final int ROW = POINTS + 2;

    private static final int ROUNDS = 30;

    /** Each net is its cell above its number of legs, what it has in the totals, and its legs. A leg is a quantity above an instrument. */
    private final long[] nets;

    private final long[] cells;
    private final long[] other = new long[3 << 20];
    private int count;
    private int differing;

    private ClassesFromLegs(Book book, long[] sheet) throws ReflectiveOperationException {
        Field field = Book.class.getDeclaredField("engine");
        field.setAccessible(true);
        ByInstrument index = ((Engine) field.get(book)).index();
        Instruments instruments = index.instruments();
        Map<Long, LongArrayList> legs = new TreeMap<>();
        for (int id = 0; id < instruments.capacity(); id++) {
            StressedLegs list = index.families().stressed.find(id);
            if (list == null || !list.isOption() || FamilyKeys.sortOf(list.nets.key) != FamilyKeys.Sort.CLASS) {
                continue;
            }
            Gains gains = instruments.gains(id, POINTS);
            long multiplier = instruments.terms(id).wholeMultiplier();
            for (int point = 0; point < POINTS; point++) {
                sheet[ROW * id + point] = multiplier * gains.at(point);
            }
            sheet[ROW * id + POINTS] = multiplier * Rules.classMinimum(false, index.value(id));
            sheet[ROW * id + POINTS + 1] = -multiplier * Rules.CLASS_MINIMUM;
            for (int slot = 0; slot < list.end; slot++) {
                if (list.quantity(slot) != 0) {
                    legs.computeIfAbsent((long) list.nets.key << 32 | list.netOf(slot), _ -> new LongArrayList())
                            .addLong(Quantities.pack(id, list.quantity(slot)));
                }
            }
        }
        LongArrayList all = new LongArrayList();
        legs.forEach((key, own) -> {
            StressedNets family = index.families().stressedNets((int) (key >> 32));
            int stock = FamilyKeys.numberOf(family.key);
            if (family.headShares(key.intValue()) != 0) {
                Rules.stockGains(instruments.rates(stock), index.value(stock), sheet, ROW * stock);
                own.addLong(Quantities.pack(stock, family.headShares(key.intValue())));
            }
            all.addLong((long) Totals.requirementCell(family.sleeveOf(key.intValue())) << 32 | own.size());
            all.addLong(0);
            all.addAll(own);
            count++;
        });
        nets = all.toLongArray();
        cells = index.totals().cells().clone();
    }

    public static void time(List<Book> books) throws ReflectiveOperationException, InterruptedException {
        long[] sheet = new long[ROW * 80_000];
        Phaser together = new Phaser(books.size());
        long[] cpuNs = new long[books.size()];
        List<ClassesFromLegs> copies = new ArrayList<>();
        for (Book book : books) {
            copies.add(new ClassesFromLegs(book, sheet));
        }
        List<Thread> threads = new ArrayList<>();
        for (int i = 0; i < books.size(); i++) {
            int worker = i;
            threads.add(Thread.ofPlatform().start(() -> cpuNs[worker] = copies.get(worker).run(sheet, together)));
        }
        for (Thread thread : threads) {
            thread.join();
        }
        System.out.printf(
                "%d nets from their legs: %.1f ms an epoch%n",
                copies.stream().mapToInt(copy -> copy.count).sum(),
                java.util.Arrays.stream(cpuNs).sum() / 1e6 / ROUNDS);
    }

    private long run(long[] sheet, Phaser together) {
        long cpuNs = 0;
        for (int round = -ROUNDS; round < ROUNDS; round++) {
            // The rest of an epoch empties the caches.
            for (int at = 0; at < other.length; at += 8) {
                other[at]++;
            }
            together.arriveAndAwaitAdvance();
            long startNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            for (int at = 0; at < nets.length; ) {
                at = chargeSome(sheet, at);
            }
            cpuNs += round < 0 ? 0 : ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNs;
        }
        return cpuNs;
    }

    private int chargeSome(long[] sheet, int from) {
        int until = Math.min(nets.length, from + 1024);
        for (int at = from; at < until; at += 2 + (int) nets[at]) {
            int row = ROW * Quantities.ownerIn(nets[at + 2]);
            differing += (int) (sheet[row] + sheet[row + ROW - 1] + cells[(int) (nets[at] >> 32)]);
        }
        int at = from;
        for (; at < until; at += 2 + (int) nets[at]) {
            long charge = charge(sheet, at + 2, at + 2 + (int) nets[at]);
            cells[(int) (nets[at] >> 32)] += charge - nets[at + 1];
            nets[at + 1] = charge;
        }
        return at;
    }

    private long charge(long[] sheet, int from, int to) {
        long a = 0, b = 0, c = 0, d = 0, e = 0, f = 0, g = 0, h = 0, i = 0, j = 0, minimum = 0;
        for (int leg = from; leg < to; leg++) {
            long quantity = Quantities.quantityIn(nets[leg]);
            int row = ROW * Quantities.ownerIn(nets[leg]);
            minimum += quantity * sheet[row + POINTS + (int) (quantity >>> 63)];
            j += quantity * sheet[row + 9];
            a += quantity * sheet[row];
            b += quantity * sheet[row + 1];
            c += quantity * sheet[row + 2];
            d += quantity * sheet[row + 3];
            e += quantity * sheet[row + 4];
            f += quantity * sheet[row + 5];
            g += quantity * sheet[row + 6];
            h += quantity * sheet[row + 7];
            i += quantity * sheet[row + 8];
        }
        long least = Math.min(Math.min(Math.min(a, b), Math.min(c, d)), Math.min(Math.min(e, f), Math.min(g, h)));
        return Math.max(minimum, -Math.min(least, Math.min(i, j)));
    }
}
