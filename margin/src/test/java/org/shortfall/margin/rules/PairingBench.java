package org.shortfall.margin.rules;

import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.shortfall.model.Kind;
import org.shortfall.model.Version;

/** Prints how far {@link Pairing} is from the cheapest pairing, and how long it takes. See journal/pairing.md. */
final class PairingBench {
    private static final int ACCOUNTS = 3_000;

    private PairingBench() {}

    public static void main(String[] arguments) {
        for (int move : new int[] {5, 25}) {
            for (int strategies = 1; strategies <= 4; strategies++) {
                printGap(strategies, move);
            }
        }
        Random random = new Random(1);
        for (int strategies : new int[] {1, 4, 30}) {
            printTime(() -> tradedLegs(random, strategies));
        }
        for (int legs : new int[] {100, 500, 5_000, 50_000}) {
            printTime(() -> dealersLegs(random, legs));
        }
    }

    private static List<Pairing.HeldOption> tradedLegs(Random random, int strategies) {
        OneStockAccount account = new OneStockAccount("100", new TradedStrategies(random, strategies).legsAt(100));
        return account.lots().stream()
                .skip(1)
                .map(lot -> new Pairing.HeldOption(
                        account.listing(lot.instrument()).terms(),
                        100 * lot.quantity().longValue()))
                .toList();
    }

    /** Every call and put of ten expiries, long or short at random. */
    private static List<Pairing.HeldOption> dealersLegs(Random random, int count) {
        return IntStream.range(0, count)
                .mapToObj(leg -> new Pairing.HeldOption(
                        Fixtures.option(leg % 2 == 0 ? Kind.CALL : Kind.PUT, 0, Integer.toString(100 + leg / 20))
                                .withExpiryDay(1 + leg / 2 % 10),
                        100L * random.nextInt(-50, 51)))
                .toList();
    }

    private static void printGap(int strategies, int move) {
        Random random = new Random(strategies);
        double[] sums = new double[3];
        int equal = 0;
        for (int count = 0; count < ACCOUNTS; ) {
            double stock = 100 + random.nextInt(-100 * move, 100 * move) / 100.0;
            String legs = new TradedStrategies(random, strategies).legsAt(stock);
            OneStockAccount account = new OneStockAccount(Double.toString(stock), legs);
            CheapestPairing search = new CheapestPairing(account);
            if (search.contractCount() <= 12) {
                double[] figures = {account.maintenance().doubleValue(), search.cheapest(), search.unpaired()};
                Arrays.setAll(sums, at -> sums[at] + figures[at]);
                equal += figures[0] < figures[1] + 0.01 ? 1 : 0;
                count++;
            }
        }
        System.out.printf(
                "%d strategies, stock within %d%%: cheapest in %.1f%% of accounts, %.1f%% dearer in total; unpaired is %.0f%% dearer%n",
                strategies,
                move,
                100.0 * equal / ACCOUNTS,
                100 * (sums[0] / sums[1] - 1),
                100 * (sums[2] / sums[1] - 1));
    }

    private static void printTime(Supplier<List<Pairing.HeldOption>> draw) {
        List<List<Pairing.HeldOption>> accounts =
                Stream.generate(draw).limit(50).toList();
        double legs = accounts.stream().mapToInt(List::size).average().orElseThrow();
        Pairing pairing = new Pairing();
        PairingTest.Counter counter = new PairingTest.Counter();
        long plainNs = cpuNs(
                accounts,
                legs,
                (options, shares) -> counter.strategies +=
                        PlainPairing.of(shares, options, 0, Version.CURRENT).size());
        long reusedNs = cpuNs(accounts, legs, (options, shares) -> {
            pairing.start();
            options.forEach(option -> pairing.add(option.terms(), option.units()));
            pairing.tell(counter);
            pairing.pair(shares, 0, Version.CURRENT);
        });
        System.out.printf("%.1f legs: %d ns of CPU, and %d with the plain search%n", legs, reusedNs, plainNs);
    }

    private static long cpuNs(
            List<List<Pairing.HeldOption>> accounts, double legs, ObjLongConsumer<List<Pairing.HeldOption>> pair) {
        int calls = (int) (1_000_000 / legs);
        long tookNs = 0;
        for (int round = 0; round < 3; round++) {
            long startNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            for (int call = 0; call < calls; call++) {
                pair.accept(accounts.get(call % accounts.size()), call % 2 * (long) (100 * legs));
            }
            tookNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNs;
        }
        return tookNs / calls;
    }
}
