package org.shortfall.margin.nets;

import java.util.BitSet;
import java.util.function.LongConsumer;
import org.agrona.collections.LongArrayList;
import org.shortfall.margin.sheet.Catalogue;
import org.shortfall.margin.sheet.Sheet;

/**
 * Stores again each net of a class whose group or offset a round has changed. The round itself valued the net in its old group, so the
 * totals are right only after this.
 */
final class Regrouping {
    private static final int BATCH = NetPrefetcher.MOST;
    /** A hole may be closed with a net that is about to move, so holes wait for this many batches. */
    private static final int BATCHES_OF_HOLES = 64;

    private final Sheet sheet;
    private final Catalogue catalogue;
    private final NetStore store;
    private final long[] keys = new long[BATCH];
    /** For each of those, the key of its new group, or zero. */
    private final long[] groupKeys = new long[BATCH];

    private final Fetches fetches = new Fetches(4 * BATCH);
    private final Fetches ofSteps = new Fetches(BATCH);
    private int count;
    private int batches;

    Regrouping(Sheet sheet, NetStore store) {
        this.sheet = sheet;
        this.store = store;
        catalogue = sheet.catalogue();
    }

    void run() {
        BitSet instruments = sheet.regrouped();
        LongArrayList exact = store.exact.classesWithAny(instruments);
        // They are all found first, as a net that has moved must not be found again.
        LongArrayList found = new LongArrayList();
        findRecords(instruments, found);
        moveAll(found);
        instruments.stream().filter(catalogue::isStock).forEach(stock -> {
            LongConsumer note = key -> note(key, stock, found);
            store.holders.forEachKey(stock, note);
            store.groupedStocks.slab().forEachKey(catalogue.outright(stock), 1, note);
            moveAll(found);
        });
        moveBatch();
        exact.forEachOrderedLong(store::retry);
        store.closeHoles();
    }

    private void findRecords(BitSet instruments, LongArrayList found) {
        Streams streams = store.streams;
        long[] words = streams.words();
        for (int stream = 0; stream < streams.count(); stream++) {
            int form = streams.form(stream);
            if (form == Place.CLASS || form == Place.GROUPED_CLASS) {
                int width = streams.width(stream);
                int firstLeg = ClassRecords.firstLeg(form, width);
                for (int at = streams.slab().start(stream), end = streams.slab().end(stream); at < end; at += width) {
                    int instrument = sheet.instrumentAt((int) words[at + firstLeg]);
                    if (instruments.get(instrument)) {
                        note(words[at], instrument, found);
                    }
                }
            }
        }
    }

    /** Lists a class's key and then its new group's. Any other net is passed over, and so is a hole. */
    private void note(long key, int instrument, LongArrayList found) {
        if (NetKey.sort(key) == NetKey.CLASS) {
            int group = catalogue.group(instrument);
            found.addLong(key);
            found.addLong(group == Catalogue.NO_GROUP ? 0 : NetKey.of(NetKey.sleeve(key), NetKey.GROUP, group));
        }
    }

    /** Empties the list. The last few nets wait for the batch to fill. */
    private void moveAll(LongArrayList found) {
        for (int at = 0; at < found.size(); at += 2) {
            keys[count] = found.getLong(at);
            groupKeys[count++] = found.getLong(at + 1);
            if (count == BATCH) {
                moveBatch();
            }
        }
        found.clear();
    }

    private void moveBatch() {
        prefetch();
        for (int i = 0; i < count; i++) {
            store.storeAgain(keys[i]);
        }
        count = 0;
        if (++batches % BATCHES_OF_HOLES == 0) {
            store.closeHoles();
        }
    }

    private void prefetch() {
        for (int i = 0; i < count; i++) {
            store.index.expect(keys[i], fetches);
            store.index.expect(groupKeys[i], fetches);
        }
        store.index.fetch(fetches);
        for (int i = 0; i < count; i++) {
            int slot = groupKeys[i] == 0 ? -1 : store.groups.slotOf(groupKeys[i]);
            if (slot >= 0) {
                Groups.expectResults(slot, fetches);
                ofSteps.add(Groups.STEPS * slot);
            }
        }
        store.groups.fetchResults(fetches);
        ofSteps.readFrom(store.groups.steps());
    }
}
