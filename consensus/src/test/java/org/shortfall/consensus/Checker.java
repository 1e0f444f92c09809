package org.shortfall.consensus;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Watches all three voters from outside, and fails the moment a promise is broken. */
final class Checker {
    private final Map<Long, Integer> leaders = new HashMap<>();
    private final Map<Long, Long> stateHashes = new HashMap<>();
    private final Map<LogEnd, Integer> syncedAt = new HashMap<>();
    private final TreeMap<Long, Long> commitIndexSince = new TreeMap<>(Map.of(-1L, 0L));
    final List<Long> terms = new ArrayList<>();
    boolean trustsVouchers = true;
    /** For after a recovery, when what was committed no longer binds. */
    boolean allowsLoss;

    private long commitIndex;

    private final long[] snapshotIndexes = new long[3];
    private final int majority;

    Checker(int majority) {
        this.majority = majority;
    }

    void leads(int node, long term) {
        require(leaders.put(term, node) == null, "a term was led twice");
        terms.add(term);
    }

    /** For a recovery that uses the lost terms again, as release 0.4.0's did, and as two that draw the same era do. */
    void forgetLeaders() {
        leaders.clear();
    }

    void synced(int node, byte[] record) {
        if (LogRecord.decode(ByteBuffer.wrap(record)) instanceof LogRecord.Appended(Entry entry, long _)) {
            syncedAt.merge(new LogEnd(entry.term(), entry.index()), 1 << node, (a, b) -> a | b);
        }
    }

    /** A replica has stored a snapshot, or a witness a start for its log. */
    void stored(int node, long index) {
        if (Quorum.isWitness(node)) {
            require(
                    Arrays.stream(snapshotIndexes).filter(each -> each >= index).count() >= 2,
                    "a witness lacks entries that two replicas have no snapshot of");
        } else {
            snapshotIndexes[node] = Math.max(snapshotIndexes[node], index);
        }
    }

    void committed(long index, long nowNs) {
        if (index > commitIndex) {
            commitIndex = index;
            commitIndexSince.put(nowNs, index);
        }
    }

    void applied(Entry entry, long stateHash) {
        int disks = Integer.bitCount(syncedAt.getOrDefault(new LogEnd(entry.term(), entry.index()), 0));
        require(disks >= majority, "an entry was committed before a majority of disks had synced it");
        reached(entry.index(), stateHash);
    }

    void reached(long index, long stateHash) {
        require(
                allowsLoss || stateHashes.computeIfAbsent(index, _ -> stateHash) == stateHash,
                "two states differ at one index");
    }

    /** A voter says that it has been in every majority. */
    void vouches(long lastIndex) {
        require(
                allowsLoss || !trustsVouchers || lastIndex >= commitIndex,
                "a voter vouches although it lacks a committed entry");
    }

    /** Someone claims that nothing after the index was committed before that time. */
    void claimsCurrent(long atNs, long index) {
        require(
                allowsLoss || index >= commitIndexSince.lowerEntry(atNs).getValue(),
                "a read would miss a committed entry");
    }

    long commitIndex() {
        return commitIndex;
    }

    static void require(boolean holds, String broken) {
        if (!holds) {
            throw new AssertionError(broken);
        }
    }
}
