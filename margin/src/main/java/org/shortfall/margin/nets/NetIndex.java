package org.shortfall.margin.nets;

/** The {@link Place} of each net, by its {@link NetKey}. Unlike a library's map, it lets a batch of fills read its entries ahead. */
final class NetIndex {
    private static final long GOLDEN = 0x9E3779B97F4A7C15L;

    /** Each key with its place after it, by open addressing. Entries are nearly in the order of their hashes, so growing is sequential. */
    private long[] entries = new long[16];

    private int size;

    long get(long key) {
        return entries[probe(key) + 1];
    }

    /** Notes where a search for the key will most likely go. */
    void expect(long key, Fetches fetches) {
        int home = home(key);
        fetches.add(home);
        fetches.add(Math.min(home + 7, entries.length - 1));
    }

    void fetch(Fetches fetches) {
        fetches.readFrom(entries);
    }

    void put(long key, long place) {
        int at = probe(key);
        entries[at + 1] = place;
        if (entries[at] == 0) {
            entries[at] = key;
            if (++size > entries.length / 3) {
                resize(Math.multiplyExact(entries.length / 4, 6));
            }
        }
    }

    /** Closes the hole with any later entries that a search would no longer reach. The key must be present. */
    void remove(long key) {
        long[] all = entries;
        int hole = probe(key);
        for (int at = next(hole); all[at] != 0; at = next(at)) {
            if (distance(home(all[at]), at) >= distance(hole, at)) {
                all[hole] = all[at];
                all[hole + 1] = all[at + 1];
                hole = at;
            }
        }
        all[hole] = 0;
        all[hole + 1] = Place.NONE;
        size--;
    }

    private int probe(long key) {
        long[] all = entries;
        int at = home(key);
        while (all[at] != key && all[at] != 0) {
            at = next(at);
        }
        return at;
    }

    void makeRoomFor(int nets) {
        if (nets > entries.length / 3) {
            resize(Math.multiplyExact(nets, 4));
        }
    }

    private void resize(int length) {
        long[] old = entries;
        entries = new long[length];
        for (int from = 0; from < old.length; from += 2) {
            if (old[from] != 0) {
                int at = probe(old[from]);
                entries[at] = old[from];
                entries[at + 1] = old[from + 1];
            }
        }
    }

    private int home(long key) {
        long hash = key * GOLDEN;
        hash = (hash ^ (hash >>> 32)) * GOLDEN;
        return (int) (((hash >>> 32) * entries.length) >>> 32) & -2;
    }

    private int next(int at) {
        return at + 2 == entries.length ? 0 : at + 2;
    }

    private int distance(int from, int to) {
        return to - from + (to < from ? entries.length : 0);
    }
}
