package org.shortfall.replica;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.shortfall.consensus.Settings;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;

/** Compares this replica's state with its peers' at each snapshot, which all three take at the same entries. */
final class StateHashes {
    private static final int REMEMBERED = 8;

    /** What the comparisons so far say about this replica's state. */
    enum Verdict {
        TRUSTED,
        /** One peer differs, and the third has not spoken, so either may be wrong. */
        DISPUTED,
        /** Both peers agree on another state. */
        DIVERGED
    }

    private final int self;
    private final List<NavigableMap<Long, Long>> hashByIndex =
            List.of(new TreeMap<>(), new TreeMap<>(), new TreeMap<>());
    private Verdict verdict = Verdict.TRUSTED;

    StateHashes(int self) {
        this.self = self;
    }

    Verdict verdict() {
        return verdict;
    }

    void onOwnHash(long index, long hash) {
        NavigableMap<Long, Long> own = hashByIndex.get(self);
        own.put(index, hash);
        if (own.size() > REMEMBERED) {
            own.pollFirstEntry();
        }
        verdict = judge();
    }

    /** Each report replaces the last, so a peer that has rebuilt withdraws what it said before. */
    void onReport(int member, byte[] report) {
        ByteReader in = new ByteReader(report);
        NavigableMap<Long, Long> reported = new TreeMap<>();
        for (int left = in.count("the number of state hashes", REMEMBERED); left > 0; left--) {
            reported.put(in.varint(), in.i64());
        }
        hashByIndex.get(member).clear();
        hashByIndex.get(member).putAll(reported);
        verdict = judge();
    }

    byte[] report() {
        ByteWriter out = new ByteWriter().varint(hashByIndex.get(self).size());
        hashByIndex.get(self).forEach((index, hash) -> out.varint(index).i64(hash));
        return out.toArray();
    }

    /** The newest snapshot that any peer has spoken about decides. */
    private Verdict judge() {
        for (Map.Entry<Long, Long> own : hashByIndex.get(self).descendingMap().entrySet()) {
            Long first = hashByIndex.get((self + 1) % Settings.VOTERS).get(own.getKey());
            Long second = hashByIndex.get((self + 2) % Settings.VOTERS).get(own.getKey());
            if (own.getValue().equals(first) || own.getValue().equals(second)) {
                return Verdict.TRUSTED;
            }
            if (first != null || second != null) {
                return Objects.equals(first, second) ? Verdict.DIVERGED : Verdict.DISPUTED;
            }
        }
        return Verdict.TRUSTED;
    }
}
