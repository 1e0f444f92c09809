package org.shortfall.storage.identities;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keys that are probed together, so that their cache misses overlap. It allocates nothing once it has grown. */
public final class KeyBatch {
    /** A large batch's first cache lines would be evicted before their use if all were fetched at once. */
    private static final int PREFETCHED_AT_ONCE = 32;

    private final IdentityStore store;
    private byte[] bytes = {};
    private int[] ends = {0};
    private long[] hashes = {};
    private long[] logs = {};
    private int size;
    private int prefetchedRows;
    /** The rows whose namesakes will be asked for. A source's ceiling says nothing of those. */
    private boolean[] forAnySource = {};

    /** For each row, the index in {@link #probed} of runs that lack its key, or zero. */
    private int[] ruledOutIn = {};

    private final List<@Nullable Indexed> probed = new ArrayList<>();
    private int[] candidates = {};
    private long[] candidateHashes = {};
    private long[] firstWords = {};

    /** Keeps the compiler from dropping the prefetches. */
    @SuppressWarnings("unused")
    private long prefetched;

    public KeyBatch(IdentityStore store) {
        this.store = store;
        clear();
    }

    public void clear() {
        size = 0;
        prefetchedRows = 0;
        probed.clear();
        probed.add(null);
    }

    /** Returns the key's row. */
    public int add(long log, byte[] key, int length) {
        int from = ends[size];
        if (size == hashes.length) {
            grow();
        }
        if (from + length > bytes.length) {
            bytes = Arrays.copyOf(bytes, 2 * (from + length));
        }
        System.arraycopy(key, 0, bytes, from, length);
        hashes[size] = store.hashForProbe(key, length);
        logs[size] = log;
        ruledOutIn[size] = 0;
        forAnySource[size] = false;
        ends[size + 1] = from + length;
        return size++;
    }

    /** Makes {@link #readAhead} probe for the row's namesakes too, so that {@link #sourcesOfNamesakes} is quick. */
    public void probeForAnySource(int row) {
        forAnySource[row] = true;
    }

    public long logOf(int row) {
        return logs[row];
    }

    /** Probes for the rows that are meant for this log. */
    public void readAhead(KeyedLog log) {
        Indexed runs = log.indexed();
        int mark = probed.size();
        probed.add(runs);
        if (runs == null) {
            return;
        }
        int count = 0;
        for (int row = 0; row < size; row++) {
            if (logs[row] == log.id) {
                ruledOutIn[row] = mark;
                if (forAnySource[row] || !runs.ceilings.isAbove(bytes, ends[row], ends[row + 1])) {
                    candidates[count] = row;
                    candidateHashes[count++] = hashes[row];
                }
            }
        }
        probeSmallRuns(runs, count);
        for (int run = runs.sharing; run < runs.covers.size() && count > 0; run++) {
            Filter filter = runs.covers.get(run).run().filter;
            filter.fetch(candidateHashes, count);
            for (int i = 0; i < count; i++) {
                if (filter.mayHave(candidateHashes[i])) {
                    ruledOutIn[candidates[i]] = 0;
                }
            }
        }
        log.countProbes(count);
    }

    /** Right whatever was put since {@link #readAhead}, and without it too. */
    public byte @Nullable [] get(KeyedLog log, int row) {
        if (row >= prefetchedRows) {
            prefetchFrom(row, log);
        }
        return log.get(hashes[row], bytes, ends[row], ends[row + 1], probed.get(ruledOutIn[row]));
    }

    /** See {@link KeyedLog#sourcesOfNamesakes(byte[])}. It is as right as {@link #get}. */
    public int[] sourcesOfNamesakes(KeyedLog log, int row) {
        Indexed ruledOut = forAnySource[row] ? probed.get(ruledOutIn[row]) : null;
        return log.sourcesOfNamesakes(hashes[row], bytes, ends[row], ends[row + 1], ruledOut);
    }

    public void put(KeyedLog log, int row, byte[] value, int length) {
        log.put(hashes[row], bytes, ends[row], ends[row + 1], value, length);
    }

    private void prefetchFrom(int first, KeyedLog log) {
        prefetchedRows = Math.min(size, first + PREFETCHED_AT_ONCE);
        long sum = 0;
        for (int row = first; row < prefetchedRows; row++) {
            sum += log.prefetch(hashes[row]);
        }
        prefetched = sum;
    }

    private void probeSmallRuns(Indexed runs, int count) {
        if (runs.shared == null) {
            return;
        }
        runs.shared.fetch(candidateHashes, count, firstWords);
        for (int i = 0; i < count; i++) {
            if (SharedFilter.mayHave(candidateHashes[i], firstWords[i]) && runs.mayBeInSmallRun(candidateHashes[i])) {
                ruledOutIn[candidates[i]] = 0;
            }
        }
    }

    private void grow() {
        int room = 2 * size + 1;
        ends = Arrays.copyOf(ends, room + 1);
        hashes = Arrays.copyOf(hashes, room);
        logs = Arrays.copyOf(logs, room);
        ruledOutIn = Arrays.copyOf(ruledOutIn, room);
        forAnySource = Arrays.copyOf(forAnySource, room);
        candidates = new int[room];
        candidateHashes = new long[room];
        firstWords = new long[room];
    }
}
