package org.shortfall.client;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.shortfall.model.Answer;

/** Who waits for each row of a batch. One batch gathers the items of many callers. */
final class Waiters<T> {
    private final List<Handler<T>> handlers = new ArrayList<>();
    private final List<String> accounts = new ArrayList<>();
    private int[] indexes = new int[8];

    void add(Handler<T> handler, int index, String account) {
        if (size() == indexes.length) {
            indexes = Arrays.copyOf(indexes, 4 * indexes.length);
        }
        indexes[size()] = index;
        handlers.add(handler);
        accounts.add(account);
    }

    int size() {
        return handlers.size();
    }

    List<String> accounts() {
        return accounts;
    }

    /** A row's answer as it came from the node, with its account's name and the time that it took. */
    Answer named(int row, Answer unnamed, long elapsedMs) {
        return new Answer(accounts.get(row), unnamed.margin(), unnamed.tag(), unnamed.priceAgeMs(), unnamed.stale())
                .agedBy(elapsedMs);
    }

    void deliver(int row, T result) {
        handlers.get(row).onResult(indexes[row], result);
    }

    void failAll(ShortfallException failure) {
        for (int row = 0; row < size(); row++) {
            handlers.get(row).onFailure(indexes[row], failure);
        }
    }
}
