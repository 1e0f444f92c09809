package org.shortfall.margin;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * For each instrument, everything whose value or charge moves with its mark. The {@link Totals} stand at the applied
 * marks, which follow the latest ones only when somebody needs a value. So many epochs can be applied as one.
 */
final class ByInstrument {
    /** This many instruments' lists are fetched from memory together, and still fit the cache. */
    private static final int BATCH = 64;

    private static final int LINES_TO_FETCH = 6;
    private static final int LONGS_PER_LINE = 8;

    private final Instruments instruments;
    private final Totals totals;
    private final BitSet moved = new BitSet();

    /** Those that have a list. On a wide book most marks are for instruments that nobody here has ever held. */
    private final BitSet indexed = new BitSet();

    private final long[] batchMarks = new long[BATCH];
    private final int[] batch = new int[BATCH];
    private final Records[] lists = new Records[3 * BATCH];
    private final long[] scratch = new long[Positions.COLUMNS];

    private int batched;
    private long[] appliedMarks = new long[0];
    private @Nullable Positions[] positions = new Positions[0];
    private @Nullable ShortOptions[] shortOptions = new ShortOptions[0];
    private @Nullable Classes[] classes = new Classes[0];
    /** By option: its long positions in classes, whose minimums depend on its mark. */
    private @Nullable Quantities[] classLongs = new Quantities[0];

    @SuppressWarnings("unused") // Written so that the compiler keeps the reads that fetch memory ahead.
    private long touched;

    ByInstrument(Instruments instruments, Totals totals) {
        this.instruments = instruments;
        this.totals = totals;
    }

    Instruments instruments() {
        return instruments;
    }

    Totals totals() {
        return totals;
    }

    long appliedMark(int instrument) {
        return appliedMarks[instrument];
    }

    boolean isHeld(int instrument) {
        Positions held = positions[instrument];
        return held != null && !held.isEmpty();
    }

    Positions positions(int instrument) {
        Positions list = positions[instrument];
        if (list == null) {
            indexed.set(instrument);
            list = positions[instrument] = new Positions(
                    instruments.terms(instrument),
                    !instruments.scenarios(instrument).isEmpty());
        }
        return list;
    }

    ShortOptions shortOptions(int underlying) {
        ShortOptions list = shortOptions[underlying];
        if (list == null) {
            indexed.set(underlying);
            list = shortOptions[underlying] = new ShortOptions(instruments.terms(underlying));
        }
        return list;
    }

    Classes classes(int underlying) {
        Classes list = classes[underlying];
        if (list == null) {
            indexed.set(underlying);
            list = classes[underlying] = new Classes(instruments.terms(underlying), appliedMarks[underlying]);
        }
        return list;
    }

    Quantities classLongs(int option) {
        Quantities list = classLongs[option];
        if (list == null) {
            indexed.set(option);
            list = classLongs[option] = new Quantities();
        }
        return list;
    }

    /** For {@link Prefetcher}: adds the lists that a new position may join to {@code found}, and returns its size. */
    int listsOf(int instrument, Records[] found, int size) {
        int listed = enlist(positions[instrument], found, size);
        return enlist(classLongs[instrument], found, listed);
    }

    /** The instrument is new or has changed. Nobody may have a position in it, or in an option on it. */
    void reset(int instrument) {
        if (instrument >= appliedMarks.length) {
            int capacity = instruments.capacity();
            appliedMarks = Arrays.copyOf(appliedMarks, capacity);
            positions = Arrays.copyOf(positions, capacity);
            shortOptions = Arrays.copyOf(shortOptions, capacity);
            classes = Arrays.copyOf(classes, capacity);
            classLongs = Arrays.copyOf(classLongs, capacity);
        }
        appliedMarks[instrument] = instruments.mark(instrument);
        indexed.clear(instrument);
        positions[instrument] = null;
        shortOptions[instrument] = null;
        classes[instrument] = null;
        classLongs[instrument] = null;
    }

    void markMoved(int instrument) {
        moved.set(instrument);
    }

    /** Brings the totals to the latest marks. */
    void applyMarks() {
        if (moved.isEmpty()) {
            return;
        }
        for (int next = moved.nextSetBit(0); next >= 0; next = moved.nextSetBit(next + 1)) {
            addToBatch(next, instruments.mark(next));
        }
        applyBatch();
        moved.clear();
    }

    /** Brings the totals to a run of marks that are about to become the latest. */
    void applyAhead(int[] changed, long[] marks, int from, int to) {
        for (int i = from; i < to; i++) {
            addToBatch(changed[i], marks[i]);
        }
        applyBatch();
    }

    private void addToBatch(int instrument, long mark) {
        if (!indexed.get(instrument)) {
            appliedMarks[instrument] = mark;
            return;
        }
        batch[batched] = instrument;
        batchMarks[batched] = mark;
        if (++batched == BATCH) {
            applyBatch();
        }
    }

    private void applyBatch() {
        fetch(batched);
        for (int i = 0; i < batched; i++) {
            apply(batch[i], batchMarks[i]);
        }
        batched = 0;
    }

    /**
     * Most lists are short, so their time would go in waiting for memory one by one. Java cannot prefetch, but it can
     * read. Each loop here is short and follows one more pointer, so the processor overlaps many waits.
     */
    private void fetch(int count) {
        int listed = 0;
        long sum = 0;
        for (int i = 0; i < count; i++) {
            sum += appliedMarks[batch[i]] + instruments.touch(batch[i]);
        }
        for (int i = 0; i < count; i++) {
            listed = enlist(positions[batch[i]], lists, listed);
            listed = enlist(shortOptions[batch[i]], lists, listed);
            Classes headed = classes[batch[i]];
            listed = enlist(headed == null ? null : headed.moving(), lists, listed);
        }
        for (int i = 0; i < listed; i++) {
            sum += lists[i].end;
        }
        for (int line = 0; line < LINES_TO_FETCH; line++) {
            for (int i = 0; i < listed; i++) {
                sum += lists[i].data[Math.min(line * LONGS_PER_LINE, lists[i].data.length - 1)];
            }
        }
        touched = sum;
    }

    private static int enlist(@Nullable Records list, Records[] lists, int listed) {
        if (list == null) {
            return listed;
        }
        lists[listed] = list;
        return listed + 1;
    }

    private void apply(int instrument, long mark) {
        long oldMark = appliedMarks[instrument];
        if (mark == oldMark) {
            return;
        }
        appliedMarks[instrument] = mark;
        Positions held = positions[instrument];
        if (held != null) {
            held.move(oldMark, mark, totals, scratch);
        }
        ShortOptions written = shortOptions[instrument];
        if (written != null) {
            written.move(oldMark, mark, totals);
        }
        Classes headed = classes[instrument];
        if (headed != null) {
            headed.move(mark, totals);
        }
        long minimumChange = Rules.classMinimum(false, mark) - Rules.classMinimum(false, oldMark);
        Quantities longs = minimumChange == 0 ? null : classLongs[instrument];
        if (longs != null && !longs.isEmpty()) {
            Terms option = instruments.terms(instrument);
            Objects.requireNonNull(classes[option.underlying()])
                    .moveMinimums(longs, minimumChange * option.multiplier(), totals);
        }
    }
}
