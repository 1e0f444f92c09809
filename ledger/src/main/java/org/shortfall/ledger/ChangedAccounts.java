package org.shortfall.ledger;

import java.util.Arrays;
import java.util.function.IntPredicate;
import org.agrona.collections.IntArrayList;

/**
 * The journal position at which an input last changed each account. It is not replicated state: a ledger that was restored
 * counts every account as changed at its snapshot. The apply thread writes it, and any thread that has read
 * {@link Ledger#applied} sees every change up to that position.
 */
public final class ChangedAccounts {
    private volatile long[] positions = new long[1024];
    private volatile long restoredAt;

    ChangedAccounts() {}

    void note(int account, long position) {
        long[] table = positions;
        if (account >= table.length) {
            table = Arrays.copyOf(table, 2 * account);
            positions = table;
        }
        table[account] = position;
    }

    void onRestored(long position) {
        restoredAt = position;
    }

    /** In order of id, the first {@code limit} wanted accounts from {@code firstAccount} on that have changed after the position. */
    public int[] after(long position, int firstAccount, int limit, IntPredicate isWanted) {
        long[] table = positions;
        long since = position < restoredAt ? 0 : position;
        IntArrayList found = new IntArrayList();
        for (int account = firstAccount; account < table.length; account++) {
            if (table[account] > since && isWanted.test(account)) {
                found.addInt(account);
                if (found.size() == limit) {
                    break;
                }
            }
        }
        return found.toIntArray();
    }
}
