package org.shortfall.ledger.backoffice.openings;

import java.util.Arrays;
import java.util.Objects;
import java.util.stream.LongStream;
import org.shortfall.ledger.snapshot.ByAccount;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;

/**
 * The fingerprints of the opening positions that came with a cut-off, until each account's first statement. An account's worker
 * can tell a repeated row too, but doubts are raised before it has seen the row.
 */
public final class DatedRows implements Section {
    /** So many rows are searched one by one. */
    private static final int MOST_UNSORTED = 256;

    /** The first {@code sorted} are in order. Only the array past {@code size} ever changes, so a snapshot can share it. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Rows(long[] all, int sorted, int size) {
        static final Rows NONE = new Rows(new long[0], 0, 0);

        Rows with(long row) {
            Rows roomy = size < all.length ? this : inOrder();
            roomy.all[roomy.size] = row;
            return new Rows(roomy.all, roomy.sorted, roomy.size + 1);
        }

        boolean has(long row) {
            return Arrays.binarySearch(all, 0, sorted, row) >= 0
                    || Arrays.stream(all, sorted, size).anyMatch(other -> other == row);
        }

        /** Drops repeats, and leaves room for a quarter more. */
        Rows inOrder() {
            long[] rows = Arrays.copyOf(all, size);
            Arrays.sort(rows);
            int distinct = 0;
            for (long row : rows) {
                if (distinct == 0 || rows[distinct - 1] != row) {
                    rows[distinct++] = row;
                }
            }
            return new Rows(Arrays.copyOf(rows, distinct + distinct / 4 + 4), distinct, distinct);
        }

        void write(ByteWriter out) {
            Rows rows = inOrder();
            out.varint(rows.size);
            Arrays.stream(rows.all, 0, rows.size).forEach(out::i64);
        }

        static Rows read(ByteReader in) {
            long[] all = LongStream.generate(in::i64).limit(in.varint()).toArray();
            return new Rows(all, all.length, all.length);
        }
    }

    private final ByAccount<Rows> accounts = new ByAccount<>(Rows::write, Rows::read);

    void add(int account, long row) {
        accounts.put(account, of(account).with(row));
    }

    boolean has(int account, long row) {
        if (of(account).size - of(account).sorted > MOST_UNSORTED) {
            accounts.put(account, of(account).inOrder());
        }
        return of(account).has(row);
    }

    void drop(int account) {
        accounts.remove(account);
    }

    private Rows of(int account) {
        return Objects.requireNonNullElse(accounts.get(account), Rows.NONE);
    }

    @Override
    public Items freeze() {
        return accounts.freeze();
    }

    @Override
    public void restore(ByteReader item) {
        accounts.restore(item);
    }
}
