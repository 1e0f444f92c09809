package org.shortfall.fix.reports;

import java.time.LocalDate;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.shortfall.cluster.FixSession;
import org.shortfall.model.Decimals;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.naming.Directory;

/**
 * Reads made-up reports and discards the results, so that the JVM compiles the readers. A session that moves to this node comes at its full
 * rate, and the first report of each contract needs the general reader. journal/fix-at-the-peak.md has the gain.
 */
public final class ReadingRehearsal {
    private static final int STOCKS = 64;
    private static final int SERIES = 16;
    private static final int INSTRUMENTS = STOCKS * (1 + SERIES);
    private static final int BATCHES = 64;
    private static final int ROUNDS = 32;
    private static final int BOOK_TAG = 5001;
    private static final FixSession SESSION = new FixSession(
            "venue", FixSession.DEFAULT_VERSION, "VENUE", FixSession.DEFAULT_TARGET, null, null, BOOK_TAG, null, null);

    private ReadingRehearsal() {}

    /** It takes under two seconds of one core, and shares nothing with any session. */
    public static void run() {
        SplittableRandom random = new SplittableRandom(1);
        Directory instruments = Directory.of(IntStream.range(0, INSTRUMENTS)
                .mapToObj(ReadingRehearsal::definition)
                .toList());
        List<RawMessages> batches = Stream.generate(() -> RawMessages.of(Stream.generate(() -> report(random))
                        .limit(random.nextInt(1, 100))
                        .toList()))
                .limit(BATCHES)
                .toList();
        for (int round = 0; round < ROUNDS; round++) {
            CachingReader reader = new CachingReader(SESSION, new ReportReader(SESSION, instruments), new Brokers());
            for (RawMessages batch : batches) {
                if (reader.read(batch, true).hasOthers()) {
                    throw new IllegalStateException("the rehearsal's reports are no longer read as plain fills");
                }
            }
        }
    }

    /** The stocks come first, and then a chain of options for each. */
    private static Instrument definition(int id) {
        return id < STOCKS
                ? Instrument.stock("S" + id, 100 * Decimals.ONE)
                : Instrument.option(
                                "O" + id,
                                id % 2 == 1 ? Kind.CALL : Kind.PUT,
                                Decimals.ONE,
                                underlyingOf(id),
                                strike(id) * Decimals.ONE)
                        .withExpiry(LocalDate.of(2027, 3, 19));
    }

    private static String report(SplittableRandom random) {
        int id = random.nextInt(random.nextBoolean() ? STOCKS : INSTRUMENTS);
        long number = random.nextLong(1L << random.nextInt(8, 60));
        int size = random.nextInt(1, 2000);
        String time = "20270104-15:00:0" + random.nextInt(100) / 99 + "." + random.nextInt(100_000, 1_000_000);
        String contract = id < STOCKS
                ? "|55=S" + id
                : "|55=" + underlyingOf(id) + "|167=OPT|541=20270319|201=" + id % 2 + "|202=" + strike(id) + ".00";
        String event = random.nextInt(4) == 0
                ? "|150=0|39=0|32=0|14=0|31=0.00|151=" + size
                : "|150=F|39=2|151=0|32=" + size + "|14=" + size + "|31=" + random.nextInt(1, 200) + ".25"
                        + sometimes(random, "|1003=T" + number)
                        + sometimes(random, "|13=3|12=1.50");
        String text = "8=FIX.4.4|9=200|35=8|49=VENUE|56=SHORTFALL|34=2|52=" + time + "|37=O" + number + "|17=" + number
                + "|1=A" + random.nextInt(100_000) + sometimes(random, "|" + BOOK_TAG + "=B" + random.nextInt(4))
                + contract + "|54=" + random.nextInt(1, 3) + "|38=" + size + event
                + "|15=USD|75=20270104|60=" + time + "|10=000|";
        return text.replace('|', '\001');
    }

    private static String sometimes(SplittableRandom random, String fields) {
        return random.nextInt(3) == 0 ? fields : "";
    }

    private static String underlyingOf(int option) {
        return "S" + (option - STOCKS) / SERIES;
    }

    private static int strike(int option) {
        return 80 + option % SERIES / 2 * 5;
    }
}
