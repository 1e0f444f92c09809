package org.shortfall.margin.engine;

import static org.shortfall.margin.rules.Fixtures.shares;
import static org.shortfall.model.Decimals.ONE;

import java.util.Arrays;
import java.util.Locale;
import java.util.Random;
import java.util.stream.LongStream;
import org.shortfall.margin.rules.Fixtures;
import org.shortfall.margin.rules.Reference;
import org.shortfall.margin.rules.Terms;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.Method;
import org.shortfall.model.Multiplier;
import org.shortfall.model.Quantity;
import org.shortfall.model.Rates;
import org.shortfall.model.Version;

/**
 * Prints what an epoch costs one portfolio account of 300,000 positions, against the number of marks changed. A third
 * of the instruments are options, and every mark is as likely to change as any other. With
 * fractions, another third are bonds priced per 100, and every holding of a stock has 6 decimals.
 */
public final class LargestAccountBench {
    private static final int POSITIONS = 300_000;
    private static final int EPOCHS = 200;

    private static final Terms BOND = new Terms(
            Kind.BOND, Multiplier.parse("0.01"), 0, 0, 0, Rates.DEFAULT, Instrument.ALWAYS_LIQUID, Terms.USD, 0, null);

    private final Random random = new Random(1);
    private final Book book = new Book();
    private final int instruments;

    private LargestAccountBench(int instruments, boolean fractions) {
        this.instruments = instruments;
        book.activate(Version.CURRENT);
        book.defineAccount(0, Method.PORTFOLIO);
        for (int instrument = 0; instrument < instruments; instrument++) {
            boolean option = instrument % 3 == 2;
            Terms terms = option ? Fixtures.option(Kind.CALL, instrument / 60 * 60, "50") : Fixtures.STOCK;
            terms = fractions && instrument % 3 == 1 ? BOND : terms;
            book.defineInstrument(instrument, terms, (option ? 3 : 50) * ONE);
            if (option) {
                book.setScenarios(
                        instrument,
                        LongStream.range(-5, 5)
                                .map(step -> step * ONE / 2)
                                .boxed()
                                .toList());
            }
        }
        int stride = Math.ceilDiv(instruments, POSITIONS);
        for (int position = 0; position < POSITIONS; position++) {
            int instrument = position * stride % instruments;
            long part = fractions && instrument % 3 == 0 ? random.nextLong(Quantity.ONE) : 0;
            book.open(0, position / instruments, instrument, shares(random.nextInt(-500, 500)) + part);
        }
    }

    public static void main(String[] args) {
        new LargestAccountBench(60_000, false).run("netted, 60,000 instruments");
        new LargestAccountBench(1_200_000, false).run("wide, 1,200,000 instruments");
        new LargestAccountBench(60_000, true).run("netted, with fractions");
    }

    private void run(String title) {
        medianEpochUs(5_000); // warms the code up
        System.out.println(title);
        for (int changed : new int[] {10, 100, 1_000, 5_000, 50_000}) {
            System.out.printf(Locale.ROOT, "%,8d marks %,10.1f us%n", changed, medianEpochUs(changed));
        }
        if (!book.value(0).equals(Reference.value(book.holdings(0), book.market()))) {
            throw new IllegalStateException("the engine and the reference differ");
        }
    }

    private double medianEpochUs(int count) {
        long[] elapsedNs = new long[EPOCHS];
        for (int epoch = 0; epoch < EPOCHS; epoch++) {
            int[] changed = random.ints(count, 0, instruments).toArray();
            long[] marks = Arrays.stream(changed)
                    .mapToLong(instrument ->
                            book.market().listing(instrument).mark() + (random.nextBoolean() ? ONE : -ONE) / 100)
                    .toArray();
            long startNs = System.nanoTime();
            book.setMarks(changed, marks, count);
            book.value(0);
            elapsedNs[epoch] = System.nanoTime() - startNs;
        }
        Arrays.sort(elapsedNs);
        return elapsedNs[EPOCHS / 2] / 1e3;
    }
}
