package org.shortfall.harness.drive;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.shortfall.harness.workload.Accounts;

/** The accounts and scheduled moments of the fills or reads that go to the client in one call. */
final class Batch {
    private int[] accounts = new int[32];
    private long[] scheduledNs = new long[32];
    private Purpose[] purposes = new Purpose[32];
    private int size;

    /** Why an answer is wanted. */
    enum Purpose {
        FILL,
        COPIED_FILL,
        READ
    }

    void add(Purpose purpose, int account, long atNs) {
        if (size == accounts.length) {
            accounts = Arrays.copyOf(accounts, 4 * size);
            scheduledNs = Arrays.copyOf(scheduledNs, 4 * size);
            purposes = Arrays.copyOf(purposes, 4 * size);
        }
        accounts[size] = account;
        scheduledNs[size] = atNs;
        purposes[size++] = purpose;
    }

    int size() {
        return size;
    }

    int account(int index) {
        return accounts[index];
    }

    long scheduledNs(int index) {
        return scheduledNs[index];
    }

    Purpose purpose(int index) {
        return purposes[index];
    }

    List<String> names(Accounts all) {
        return IntStream.range(0, size)
                .mapToObj(index -> all.name(accounts[index]))
                .toList();
    }
}
