package org.shortfall.ledger.backoffice.definitions;

import java.util.Arrays;
import java.util.Objects;
import java.util.Set;
import java.util.stream.LongStream;
import org.shortfall.ledger.snapshot.ByAccount;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;

/**
 * When each column of each instrument, or of each account, was last stated. An id has one entry for each different time,
 * with a mask of its columns. The rows of a file have the same entries and share one array, so an id usually costs one reference.
 */
public final class TermTimes implements Section {
    public static final long NEVER = 0;

    private static final long[] NONE = {};
    private static final int SHARED = 1 << 10;

    /** Masks and times in turn. No array is changed once it is here. */
    private final ByAccount<long[]> byId = new ByAccount<>(TermTimes::write, this::read);

    /** Recent arrays, by their hashes. */
    private final long[][] shared = new long[SHARED][];

    public long timeNs(int id, TermColumn column) {
        long[] entries = entriesOf(id);
        for (int at = 0; at < entries.length; at += 2) {
            if ((entries[at] & column.bit()) != 0) {
                return entries[at + 1];
            }
        }
        return NEVER;
    }

    public void set(int id, Set<TermColumn> columns, long timeNs) {
        long moved = TermColumn.maskOf(columns);
        if (moved == 0) {
            return;
        }
        long[] old = entriesOf(id);
        long[] entries = new long[old.length + 2];
        int length = 0;
        for (int at = 0; at < old.length; at += 2) {
            if (old[at + 1] == timeNs) {
                moved |= old[at];
            } else if ((old[at] & ~moved) != 0) {
                entries[length++] = old[at] & ~moved;
                entries[length++] = old[at + 1];
            }
        }
        if (timeNs != NEVER) {
            entries[length++] = moved;
            entries[length++] = timeNs;
        }
        if (length == 0) {
            forget(id);
        } else {
            byId.put(id, share(Arrays.copyOf(entries, length)));
        }
    }

    void forget(int id) {
        byId.remove(id);
    }

    private long[] entriesOf(int id) {
        return id < 0 ? NONE : Objects.requireNonNullElse(byId.get(id), NONE);
    }

    private long[] share(long[] entries) {
        int slot = Math.floorMod(Arrays.hashCode(entries), SHARED);
        if (!Arrays.equals(shared[slot], entries)) {
            shared[slot] = entries;
        }
        return shared[slot];
    }

    private static void write(long[] entries, ByteWriter out) {
        out.varint(entries.length);
        Arrays.stream(entries).forEach(out::varint);
    }

    private long[] read(ByteReader in) {
        return share(LongStream.generate(in::varint).limit(in.varint()).toArray());
    }

    @Override
    public Items freeze() {
        return byId.freeze();
    }

    @Override
    public void restore(ByteReader item) {
        byId.restore(item);
    }
}
