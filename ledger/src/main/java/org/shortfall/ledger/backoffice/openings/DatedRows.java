package org.shortfall.ledger.backoffice.openings;

import java.util.Arrays;
import java.util.Objects;
import org.shortfall.ledger.snapshot.ByAccount;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;

/**
 * The fingerprints of the opening positions that came with a cut-off, and of the rows and loads whose time has been questioned, until each
 * account's next statement. An account's worker can tell a repeated row too, but doubts are raised before it has seen the row.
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
            long[] rows = new long[size];
            int distinct = sortInto(rows);
            return new Rows(Arrays.copyOf(rows, distinct + distinct / 4 + 4), distinct, distinct);
        }

        /** Sorts only the rows that are not in order yet, and merges them with the others. Returns how many are distinct. */
        int sortInto(long[] target) {
            System.arraycopy(all, sorted, target, sorted, size - sorted);
            Arrays.sort(target, sorted, size);
            int distinct = 0;
            for (int older = 0, newer = sorted; older < sorted || newer < size; ) {
                boolean isOlderNext = newer == size || (older < sorted && all[older] <= target[newer]);
                long row = isOlderNext ? all[older++] : target[newer++];
                if (distinct == 0 || target[distinct - 1] != row) {
                    target[distinct++] = row;
                }
            }
            return distinct;
        }

        static Rows read(ByteReader in) {
            long[] all = new long[in.count("the number of dated rows", in.remaining() / Long.BYTES)];
            for (int i = 0; i < all.length; i++) {
                all[i] = in.i64();
            }
            return new Rows(all, all.length, all.length);
        }
    }

    private final ByAccount<Rows> accounts = new ByAccount<>(this::write, Rows::read);
    private long[] scratch = {};

    void add(int account, long row) {
        accounts.put(account, of(account).with(row));
    }

    boolean has(int account, long row) {
        if (of(account).size - of(account).sorted > MOST_UNSORTED) {
            accounts.put(account, of(account).inOrder());
        }
        return of(account).has(row);
    }

    /** Whether this row or load is questioned for the first time. It is kept as its complement, so it never passes for a dated row. */
    boolean question(int account, long key) {
        boolean isFirst = !wasQuestioned(account, key);
        if (isFirst) {
            add(account, ~key);
        }
        return isFirst;
    }

    boolean wasQuestioned(int account, long key) {
        return has(account, ~key);
    }

    void drop(int account) {
        accounts.remove(account);
    }

    private Rows of(int account) {
        return Objects.requireNonNullElse(accounts.get(account), Rows.NONE);
    }

    private void write(Rows rows, ByteWriter out) {
        if (scratch.length < rows.size) {
            scratch = new long[rows.size];
        }
        int distinct = rows.sortInto(scratch);
        out.varint(distinct);
        for (int i = 0; i < distinct; i++) {
            out.i64(scratch[i]);
        }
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
