package org.shortfall.margin.engine;

import static org.shortfall.margin.engine.PackedRecords.NO_SLOT;

import org.shortfall.margin.accounts.AccountStore;
import org.shortfall.margin.accounts.ReadAhead;

/**
 * The next few changes of position, whose time would go in waiting for memory a dozen times in a row. Each loop here
 * is short and goes one pointer deeper for all of them, so that their waits overlap: see {@link ReadAhead}. It changes no
 * value.
 */
final class Prefetcher {
    private static final int FILLS = Book.PREFETCH_FILLS;
    private static final int MOST_READS_EACH = 12;

    private final ReadAhead reads = new ReadAhead(MOST_READS_EACH * FILLS);
    private final int[] accounts = new int[FILLS];
    private final int[] books = new int[FILLS];
    private final int[] traded = new int[FILLS];
    private final int[] familyKeys = new int[FILLS];
    private final int[] legs = new int[FILLS];
    private final int[] nets = new int[FILLS];
    private final int[] paired = new int[MOST_READS_EACH * FILLS];

    private int count;

    @SuppressWarnings("unused") // Written so that the compiler keeps the reads.
    private long sum;

    /** Returns whether there is room for another. */
    boolean add(int account, int book, int instrument) {
        accounts[count] = account;
        books[count] = book;
        traded[count++] = instrument;
        return count < FILLS;
    }

    void fetchLots(AccountStore states) {
        long read = 0;
        for (int i = 0; i < count; i++) {
            read += states.get(accounts[i]).touch();
        }

        for (int i = 0; i < count; i++) {
            states.get(accounts[i]).lots.expect(traded[i], books[i], reads);
        }
        sum = read + reads.fetch();
    }

    void clear() {
        count = 0;
    }

    /** Ends the batch. */
    void fetchPositions(Engine engine) {
        // A book that only stores accounts follows none, and need not know their instruments.
        keepFollowed(engine);
        long read = fetchTerms(engine.index().instruments());
        read += fetchOwners(engine);
        for (int i = 0; i < count; i++) {
            engine.followed(accounts[i]).expectPosition(traded[i], reads);
        }
        read += reads.fetch();
        read += keepThoseWithNets(engine) + fetchNets(engine) + fetchPairedLegs(engine.index());
        sum = read;
        count = 0;
    }

    /** For reads, not changes. */
    void fetchValues(int[] valued, int size, Engine engine) {
        long read = 0;
        for (int i = 0; i < size; i++) {
            read += engine.touchValue(valued[i]);
        }
        sum = read;
    }

    private long fetchTerms(Instruments instruments) {
        long read = 0;
        for (int i = 0; i < count; i++) {
            read += instruments.touch(traded[i]);
        }
        return read;
    }

    private void keepFollowed(Engine engine) {
        int kept = 0;
        for (int i = 0; i < count; i++) {
            accounts[kept] = accounts[i];
            traded[kept] = traded[i];
            kept += engine.follows(accounts[i]) ? 1 : 0;
        }
        count = kept;
    }

    private long fetchOwners(Engine engine) {
        ByInstrument index = engine.index();
        long read = 0;
        for (int i = 0; i < count; i++) {
            read += engine.followed(accounts[i]).touch();
        }
        for (int i = 0; i < count; i++) {
            read += index.positions(traded[i]).touch();
        }
        return read;
    }

    /** Leaves out a position that is known to have no leg, once its record is named. Other currencies are not looked for. */
    private long keepThoseWithNets(Engine engine) {
        int kept = 0;
        for (int i = 0; i < count; i++) {
            Exposure owner = engine.followed(accounts[i]);
            long slots = owner.entries().slotsOf(traded[i]);
            int position = Entries.positionIn(slots);
            engine.index().positions(traded[i]).expectRecord(position, reads);
            if (position == NO_SLOT || Entries.legIn(slots) != NO_SLOT) {
                accounts[kept] = accounts[i];
                legs[kept] = Entries.legIn(slots);
                traded[kept++] = traded[i];
            }
        }
        count = kept;
        for (int i = 0; i < count; i++) {
            familyKeys[i] = engine.followed(accounts[i]).entries().familyOf(traded[i]);
        }
        for (int i = 0; i < count; i++) {
            Exposure owner = engine.followed(accounts[i]);
            owner.entries().expectNet(owner.usdSleeve(), familyKeys[i], reads);
            owner.entries().expectPosition(FamilyKeys.numberOf(familyKeys[i]), reads);
        }
        return reads.fetch();
    }

    private long fetchNets(Engine engine) {
        Families families = engine.index().families();
        long read = 0;
        for (int i = 0; i < count; i++) {
            Nets store = families.find(familyKeys[i]);
            StressedLegs list = families.stressed.find(traded[i]);
            read += (store == null ? 0 : store.touch()) + (list == null ? 0 : list.touch());
        }
        for (int i = 0; i < count; i++) {
            Exposure owner = engine.followed(accounts[i]);
            nets[i] = owner.entries().netOf(owner.usdSleeve(), familyKeys[i]);
            Nets store = families.find(familyKeys[i]);
            StressedLegs list = families.stressed.find(traded[i]);
            if (store != null) {
                store.expectNet(nets[i], reads);
            }
            if (list != null && store instanceof StressedNets) {
                list.expectLeg(legs[i], reads);
            }
        }
        return read + reads.fetch();
    }

    private long fetchPairedLegs(ByInstrument index) {
        int found = 0;
        for (int i = 0; i < count; i++) {
            if (nets[i] != NO_SLOT && index.families().find(familyKeys[i]) instanceof PairedNets run) {
                paired[found++] = FamilyKeys.numberOf(familyKeys[i]);
                found = run.addInstruments(nets[i], MOST_READS_EACH - 1, paired, found);
            }
        }
        long read = 0;
        for (int i = 0; i < found; i++) {
            read += index.instruments().touch(paired[i]) + index.instruments().mark(paired[i]) + index.value(paired[i]);
        }
        return read;
    }
}
