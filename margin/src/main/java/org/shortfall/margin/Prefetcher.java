package org.shortfall.margin;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Gains;

/**
 * The next few fills, for {@link Book#prefetch}. A fill spends its time waiting for memory, a dozen times in a row.
 * Java cannot prefetch, but it can read: each loop here is short and goes one pointer deeper for every fill, so the
 * processor overlaps their waits. It changes no value.
 */
final class Prefetcher {
    private static final int FILLS = Book.PREFETCH_FILLS;

    private static final int LONGS_PER_LINE = 8;
    private static final int PAGE_LINES = 9;

    private final int[] accounts = new int[FILLS];
    private final int[] books = new int[FILLS];
    private final int[] traded = new int[FILLS];
    private final int[] heads = new int[FILLS];
    private final int[] positionSlots = new int[FILLS];
    private final int[] classSlots = new int[FILLS];
    private final long[][] pages = new long[FILLS][];
    private final Lots.PageSearch search = new Lots.PageSearch(FILLS);
    private final Records[] lists = new Records[2 * FILLS];
    private int count;

    @SuppressWarnings("unused") // Written so that the compiler keeps the reads.
    private long sum;

    void add(int account, int book, int instrument) {
        accounts[count] = account;
        books[count] = book;
        traded[count++] = instrument;
    }

    void fetch(@Nullable AccountState[] states, Instruments instruments, Engine engine) {
        sum = fetchInstruments(instruments, engine.index())
                + fetchLots(states)
                + findSlots(engine)
                + fetchRecords(engine.index())
                + fetchVacancies(engine.index());
        count = 0;
    }

    private long fetchInstruments(Instruments instruments, ByInstrument index) {
        long read = 0;
        for (int i = 0; i < count; i++) {
            read += instruments.touch(traded[i])
                    + index.appliedMark(traded[i])
                    + instruments.scenarios(traded[i]).size();
        }
        for (int i = 0; i < count; i++) {
            heads[i] = instruments.terms(traded[i]).head(traded[i]);
            Gains scenarios = instruments.scenarios(traded[i]);
            read += scenarios.isEmpty() ? 0 : scenarios.at(0) + scenarios.at(scenarios.size() - 1);
        }
        return read;
    }

    private long fetchLots(@Nullable AccountState[] states) {
        long read = 0;
        for (int i = 0; i < count; i++) {
            AccountState state = Objects.requireNonNull(states[accounts[i]]);
            read += state.lots.size() + state.cash(Terms.USD).touch();
            search.set(i, state.lots, traded[i], books[i]);
        }
        search.run(count, pages);
        for (int line = 0; line < PAGE_LINES; line++) {
            for (int i = 0; i < count; i++) {
                read += pages[i][Math.min(line * LONGS_PER_LINE, pages[i].length - 1)];
            }
        }
        return read;
    }

    private long findSlots(Engine engine) {
        long read = 0;
        for (int i = 0; i < count; i++) {
            Exposure exposure = engine.exposure(accounts[i]);
            read += exposure == null ? 0 : exposure.touch() + exposure.entries().size();
        }
        for (int i = 0; i < count; i++) {
            Exposure exposure = engine.exposure(accounts[i]);
            positionSlots[i] =
                    exposure == null ? Records.NO_SLOT : exposure.entries().positionSlot(traded[i]);
            classSlots[i] =
                    exposure == null ? Records.NO_SLOT : exposure.entries().classSlot(heads[i]);
        }
        return read;
    }

    private long fetchVacancies(ByInstrument index) {
        int listed = 0;
        for (int i = 0; i < count; i++) {
            listed = positionSlots[i] == Records.NO_SLOT ? index.listsOf(traded[i], lists, listed) : listed;
        }
        long read = 0;
        for (int i = 0; i < listed; i++) {
            read += lists[i].end;
        }
        for (int i = 0; i < listed; i++) {
            read += lists[i].touchVacancy();
        }
        return read;
    }

    private long fetchRecords(ByInstrument index) {
        long read = 0;
        for (int i = 0; i < count; i++) {
            read += positionSlots[i] == Records.NO_SLOT ? 0 : index.positions(traded[i]).end;
            read += classSlots[i] == Records.NO_SLOT ? 0 : index.classes(heads[i]).end;
        }
        for (int i = 0; i < count; i++) {
            read += positionSlots[i] == Records.NO_SLOT
                    ? 0
                    : index.positions(traded[i]).quantity(positionSlots[i]);
        }
        for (int i = 0; i < count; i++) {
            read += classSlots[i] == Records.NO_SLOT
                    ? 0
                    : index.classes(heads[i]).touch(classSlots[i]);
        }
        return read;
    }
}
