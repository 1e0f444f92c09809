package org.shortfall.replica.peers;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.shortfall.consensus.Settings;
import org.shortfall.ledger.StateDigest;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;

/** Compares this replica's state and valuations with its peers' at each snapshot, which all three take at the same entries. */
public final class StateHashes {
    private static final int REMEMBERED = 8;

    /** What the comparisons so far say about this replica's state. */
    public enum Verdict {
        TRUSTED,
        /** One peer differs, and the third has not spoken, so either may be wrong. */
        DISPUTED,
        /** Both peers agree on another state. */
        DIVERGED
    }

    private final int self;
    private final List<NavigableMap<Long, StateDigest>> hashByIndex =
            List.of(new TreeMap<>(), new TreeMap<>(), new TreeMap<>());
    private Verdict verdict = Verdict.TRUSTED;

    public StateHashes(int self) {
        this.self = self;
    }

    public Verdict verdict() {
        return verdict;
    }

    public void onOwnHash(long index, StateDigest hash) {
        NavigableMap<Long, StateDigest> own = hashByIndex.get(self);
        own.put(index, hash);
        if (own.size() > REMEMBERED) {
            own.pollFirstEntry();
        }
        verdict = judge();
    }

    /** Each report replaces the last, so a peer that has rebuilt withdraws what it said before. */
    public void onReport(int member, byte[] report) {
        ByteReader in = new ByteReader(report);
        NavigableMap<Long, StateDigest> reported = new TreeMap<>();
        for (int left = in.count("the number of state hashes", REMEMBERED); left > 0; left--) {
            reported.put(
                    in.varint(),
                    new StateDigest(in.i64(), in.bool() ? OptionalLong.of(in.i64()) : OptionalLong.empty()));
        }
        hashByIndex.get(member).clear();
        hashByIndex.get(member).putAll(reported);
        verdict = judge();
    }

    public byte[] report() {
        ByteWriter out = new ByteWriter().varint(hashByIndex.get(self).size());
        hashByIndex.get(self).forEach((index, hash) -> {
            out.varint(index).i64(hash.facts()).bool(hash.valuations().isPresent());
            hash.valuations().ifPresent(out::i64);
        });
        return out.toArray();
    }

    private Verdict judge() {
        Verdict facts = judge(digest -> OptionalLong.of(digest.facts()));
        return facts == Verdict.TRUSTED ? judge(StateDigest::valuations) : facts;
    }

    /** The newest snapshot for which this replica and any peer have such a hash decides. */
    private Verdict judge(Function<StateDigest, OptionalLong> part) {
        for (Map.Entry<Long, StateDigest> own :
                hashByIndex.get(self).descendingMap().entrySet()) {
            OptionalLong hash = part.apply(own.getValue());
            List<OptionalLong> peers = IntStream.range(1, Settings.VOTERS)
                    .mapToObj(step ->
                            hashByIndex.get((self + step) % Settings.VOTERS).get(own.getKey()))
                    .filter(Objects::nonNull)
                    .map(part)
                    .filter(OptionalLong::isPresent)
                    .toList();
            if (hash.isPresent() && !peers.isEmpty()) {
                if (peers.contains(hash)) {
                    return Verdict.TRUSTED;
                }
                return peers.size() > 1 && peers.getFirst().equals(peers.getLast())
                        ? Verdict.DIVERGED
                        : Verdict.DISPUTED;
            }
        }
        return Verdict.TRUSTED;
    }
}
