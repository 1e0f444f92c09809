package org.shortfall.harness.workload;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.shortfall.model.Method;

/** The accounts, by index from the largest down: their names, sizes, methods and how often they trade. */
public final class WorkloadAccounts {
    public static final int LARGEST = 0;

    public static final String PREFIX = "ACC";
    public static final int MAX_BOOKS = 64;
    private static final String[] BOOK_NAMES = IntStream.range(0, MAX_BOOKS)
            .mapToObj(book -> book == 0 ? "" : "desk-" + book)
            .toArray(String[]::new);

    private final Dice methods;
    private final String[] names;
    private final int[] sizes;
    private final Lottery activity;

    WorkloadAccounts(BookShape shape) {
        methods = shape.dice("methods");
        names = IntStream.range(0, shape.accounts()).mapToObj(i -> PREFIX + i).toArray(String[]::new);
        sizes = heavyTailedSizes(shape);
        Dice noise = shape.dice("activity");
        activity = new Lottery(IntStream.range(0, count())
                .parallel()
                .mapToDouble(i -> StrictMath.pow(sizes[i], 1.15) * (i == LARGEST ? 1 : noise.logNormal(i, 0.7) * 0.8))
                .toArray());
    }

    /** A power law of rank with noise, its exponent found by bisection so that the sizes add up to the book's. */
    private static int[] heavyTailedSizes(BookShape shape) {
        Dice dice = shape.dice("sizes");
        int count = shape.accounts();
        int largest = shape.largestAccountPositions();
        double[] logRanks = new double[count];
        double[] noises = new double[count];
        Arrays.parallelSetAll(
                logRanks, i -> StrictMath.log(1 + (double) i * shape.share() / Math.max(1, shape.scale())));
        Arrays.parallelSetAll(noises, i -> Math.min(0.6, 0.1 * logRanks[i]) * dice.bell(i));
        int[] sizes = new int[count];
        double flattest = 0;
        double steepest = 2;
        for (int round = 0; round < 16; round++) {
            double exponent = (flattest + steepest) / 2;
            Arrays.parallelSetAll(
                    sizes,
                    i -> Math.clamp(
                            Math.round(largest * StrictMath.exp(noises[i] - exponent * logRanks[i])), 1, largest));
            if (Arrays.stream(sizes).asLongStream().sum() > shape.positions()) {
                flattest = exponent;
            } else {
                steepest = exponent;
            }
        }
        return sizes;
    }

    public int count() {
        return names.length;
    }

    public String name(int account) {
        return names[account];
    }

    /** Negative for a name that is not one of these accounts'. */
    public int indexOf(String name) {
        int index = 0;
        for (int i = PREFIX.length(); i < name.length() && index >= 0 && index < count(); i++) {
            index = 10 * index + name.charAt(i) - '0';
        }
        return index >= 0 && index < count() && names[index].equals(name) ? index : -1;
    }

    /** The number of opening positions, not counting a probe's own stock. */
    public int size(int account) {
        return sizes[account];
    }

    /** A fifth use portfolio margin, the largest hundredth among them. */
    public Method method(int account) {
        return account <= count() / 100 || methods.uniform(account) < 0.192 ? Method.PORTFOLIO : Method.RULES;
    }

    /** Applies a costly function to every account, on every core. */
    public <T> List<T> mapInParallel(IntFunction<T> function) {
        AtomicReferenceArray<T> results = new AtomicReferenceArray<>(count());
        // Dealt out in turn, because the large accounts all come first.
        int hands = 256;
        IntStream.range(0, hands).parallel().forEach(hand -> {
            for (int account = hand; account < count(); account += hands) {
                results.set(account, function.apply(account));
            }
        });
        return IntStream.range(0, count()).mapToObj(results::get).toList();
    }

    public static String bookName(int book) {
        return BOOK_NAMES[book];
    }

    /** An account drawn by activity, which is near Zipf and follows size loosely. */
    int draw(long randomBits) {
        return activity.draw(randomBits);
    }
}
