package org.shortfall.ledger.names;

import java.util.Arrays;
import java.util.function.IntConsumer;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * For each instrument, the others that depend on it, such as the options on it. Their order is not replicated, as a
 * restored snapshot lists them by id.
 */
public final class Dependents {
    private @Nullable IntArrayList[] lists = new IntArrayList[0];

    /** Either instrument is negative for none. */
    public void move(int dependent, int from, int to) {
        if (from != to && from >= 0) {
            listOf(from).fastUnorderedRemoveInt(dependent);
        }
        if (from != to && to >= 0) {
            listOf(to).addInt(dependent);
        }
    }

    public void forEach(int instrument, IntConsumer visitor) {
        IntArrayList dependents = instrument < lists.length ? lists[instrument] : null;
        if (dependents != null) {
            dependents.forEachInt(visitor);
        }
    }

    public boolean hasAny(int instrument) {
        IntArrayList dependents = instrument < lists.length ? lists[instrument] : null;
        return dependents != null && !dependents.isEmpty();
    }

    private IntArrayList listOf(int instrument) {
        if (instrument >= lists.length) {
            lists = Arrays.copyOf(lists, instrument + instrument / 4 + 16);
        }
        IntArrayList dependents = lists[instrument];
        if (dependents == null) {
            dependents = new IntArrayList();
            lists[instrument] = dependents;
        }
        return dependents;
    }
}
