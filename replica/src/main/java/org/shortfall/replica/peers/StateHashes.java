package org.shortfall.replica.peers;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.shortfall.consensus.Settings;
import org.shortfall.ledger.StateDigest;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;

/**
 * Compares the replicas' states and valuations at their snapshots. Two outvote the third only if each came to its state by
 * itself, from one that the third had too. So a copy of a state is no second opinion of it.
 */
public final class StateHashes {
    private static final int REMEMBERED = 16;

    /** What the comparisons so far say about this replica's state. */
    public enum Verdict {
        TRUSTED,
        /** Two replicas differ, and this is one of them, or may have copied one. */
        DISPUTED,
        /** Both peers have come to another state. */
        DIVERGED
    }

    private enum Part {
        FACTS(digest -> OptionalLong.of(digest.facts())),
        /** Each replica works these out for itself, whoever it has its facts from. They are compared only for equal facts. */
        VALUATIONS(StateDigest::valuations);

        @SuppressWarnings("ImmutableEnumChecker") // Both are pure functions.
        final Function<StateDigest, OptionalLong> hashOf;

        Part(Function<StateDigest, OptionalLong> hashOf) {
            this.hashOf = hashOf;
        }
    }

    private static final class Member {
        /** A hash stands until the member gives another for that entry, so a restart does not end a dispute. */
        final NavigableMap<Long, StateDigest> said = new TreeMap<>();

        /** The entries that its present ledger has passed, from the snapshot that it was loaded from. */
        final NavigableSet<Long> passed = new TreeSet<>();

        long outvotedThrough = -1;

        /** The hash by which it was last outvoted, if any, to tell it so. */
        Map<Long, StateDigest> outvoted = Map.of();

        boolean stillHas(Map.Entry<Long, StateDigest> hash) {
            return passed.contains(hash.getKey()) && hash.getValue().equals(said.get(hash.getKey()));
        }

        void add(long index, StateDigest digest) {
            // A replica that replays values nothing, which takes nothing back.
            said.merge(
                    index,
                    digest,
                    (old, now) -> old.facts() == now.facts() && now.valuations().isEmpty() ? old : now);
            passed.add(index);
            if (passed.size() > REMEMBERED) {
                passed.pollFirst();
            }
            if (said.size() > 2 * REMEMBERED) {
                said.pollFirstEntry();
            }
            passed.retainAll(said.keySet());
        }

        OptionalLong hash(Part part, long index) {
            StateDigest digest = said.get(index);
            return digest == null ? OptionalLong.empty() : part.hashOf.apply(digest);
        }

        boolean agrees(Part part, Member other, long index) {
            return hash(part, index).isPresent() && hash(part, index).equals(other.hash(part, index));
        }

        /** The latest entries at which the two can be compared, newest first, for as long as they differ. */
        LongStream differences(Part part, Member other) {
            return said.tailMap(Math.max(outvotedThrough, other.outvotedThrough), false).descendingKeySet().stream()
                    .mapToLong(Long::longValue)
                    .filter(index -> hash(part, index).isPresent()
                            && other.hash(part, index).isPresent())
                    .filter(index -> part == Part.FACTS || agrees(Part.FACTS, other, index))
                    .takeWhile(index -> !agrees(part, other, index));
        }

        boolean differs(Part part, Member other) {
            return differences(part, other).findAny().isPresent();
        }

        /** Whether it had the other's state before this entry, and has copied none since. */
        boolean partedFrom(Part part, Member other, long index) {
            return part == Part.VALUATIONS || passed.headSet(index).stream().anyMatch(at -> agrees(part, other, at));
        }
    }

    private final int self;
    private final List<Member> members =
            Stream.generate(Member::new).limit(Settings.VOTERS).toList();
    private Verdict verdict = Verdict.TRUSTED;
    private long loadedIndex;

    /** The disputed entry at which this replica's state is a copy, or is against two that have both replayed. */
    private OptionalLong unfoundedIndex = OptionalLong.empty();

    public StateHashes(int self) {
        this.self = self;
    }

    public Verdict verdict() {
        return verdict;
    }

    /** The replica starts again in the same process. One that had diverged has set its files aside. */
    void onStart() {
        if (verdict == Verdict.DIVERGED) {
            forgetOwn();
        }
        judge();
    }

    /** This replica's files are set aside, so what it has said of its state no longer holds. */
    public void forgetOwn() {
        verdict = Verdict.TRUSTED;
        own().said.clear();
        own().passed.clear();
    }

    /** A new ledger starts from the snapshot at this entry, whose hash follows once it has been read. */
    public void onLoading(long index) {
        loadedIndex = index;
        unfoundedIndex = OptionalLong.empty();
        own().passed.clear();
        judge();
    }

    public void onOwnHash(long index, StateDigest hash) {
        // An earlier ledger may still have been writing a snapshot.
        if (index >= loadedIndex) {
            own().add(index, hash);
            judge();
        }
    }

    void onReport(int member, ByteReader in) {
        NavigableMap<Long, StateDigest> reported = readHashes(in);
        for (Member judged : members) {
            NavigableMap<Long, StateDigest> outvoted = readHashes(in);
            // A replica that has restarted may lack the earlier hashes by which its peer could tell.
            if (judged.equals(own()) && outvoted.entrySet().stream().anyMatch(own()::stillHas)) {
                outvoteSelf();
            }
        }
        members.get(member).passed.clear();
        reported.forEach(members.get(member)::add);
        judge();
    }

    ByteWriter report(ByteWriter out) {
        Map<Long, StateDigest> passed = new TreeMap<>(own().said);
        passed.keySet().retainAll(own().passed);
        writeHashes(passed, out);
        members.forEach(member -> writeHashes(member.outvoted, out));
        return out;
    }

    private static NavigableMap<Long, StateDigest> readHashes(ByteReader in) {
        NavigableMap<Long, StateDigest> hashes = new TreeMap<>();
        for (int left = in.count("the number of state hashes", REMEMBERED); left > 0; left--) {
            hashes.put(
                    in.varint(),
                    new StateDigest(in.i64(), in.bool() ? OptionalLong.of(in.i64()) : OptionalLong.empty()));
        }
        return hashes;
    }

    private static void writeHashes(Map<Long, StateDigest> hashes, ByteWriter out) {
        out.varint(hashes.size());
        hashes.forEach((index, hash) -> {
            out.varint(index).i64(hash.facts()).bool(hash.valuations().isPresent());
            hash.valuations().ifPresent(out::i64);
        });
    }

    /** Whether any two differ, so that this replica's next hash may be the one that they wait for. */
    public boolean isAnyDisputed() {
        return verdict != Verdict.TRUSTED
                || Arrays.stream(Part.values())
                        .anyMatch(part -> member(self + 1).differs(part, member(self + 2)));
    }

    /** The first of the entries at which this replica's facts now differ from a peer's. */
    OptionalLong firstDisputedIndex() {
        return LongStream.concat(
                        own().differences(Part.FACTS, member(self + 1)),
                        own().differences(Part.FACTS, member(self + 2)))
                .min();
    }

    /** Such a state has nothing to stand on once both peers, and so its source, have come to another. */
    void onUnfounded(long index) {
        unfoundedIndex = OptionalLong.of(index);
        judge();
    }

    /** Two that agree go on without a peer that has gone, as they would if it had never spoken. */
    void onGone(int peer) {
        Member gone = member(peer);
        Member third = member(Settings.VOTERS - self - peer);
        if (own().differs(Part.FACTS, gone) && third.differs(Part.FACTS, gone) && !own().differs(Part.FACTS, third)) {
            gone.said.clear();
            gone.passed.clear();
            judge();
        }
    }

    /** Whether the present ledger has come this far. */
    boolean hasPassed(long index) {
        return own().passed.ceiling(index) != null;
    }

    private void judge() {
        for (Part part : Part.values()) {
            for (int odd = 0; odd < Settings.VOTERS; odd++) {
                Member judged = member(odd);
                outvotedAt(part, judged, member(odd + 1), member(odd + 2)).ifPresent(index -> {
                    judged.outvotedThrough = judged.said.lastKey();
                    judged.outvoted = Map.copyOf(judged.said.subMap(index, true, index, true));
                    if (judged.equals(own())) {
                        outvoteSelf();
                    }
                });
            }
        }
        if (unfoundedIndex.isPresent() && bothPeersCameToAnother(unfoundedIndex.getAsLong())) {
            outvoteSelf();
        }
        if (verdict != Verdict.DIVERGED) {
            verdict = Arrays.stream(Part.values()).anyMatch(this::isDisputed) ? Verdict.DISPUTED : Verdict.TRUSTED;
        }
    }

    private void outvoteSelf() {
        own().outvotedThrough = own().said.lastKey();
        unfoundedIndex = OptionalLong.empty();
        verdict = Verdict.DIVERGED;
    }

    private static OptionalLong outvotedAt(Part part, Member odd, Member one, Member other) {
        if (!odd.differs(part, other) || one.differs(part, other)) {
            return OptionalLong.empty();
        }
        return odd.differences(part, one)
                .filter(index -> one.passed.contains(index)
                        && other.passed.contains(index)
                        && one.agrees(part, other, index)
                        && one.partedFrom(part, odd, index)
                        && other.partedFrom(part, odd, index))
                .findFirst();
    }

    private boolean bothPeersCameToAnother(long index) {
        return member(self + 1).agrees(Part.FACTS, member(self + 2), index)
                && Stream.of(member(self + 1), member(self + 2))
                        .allMatch(peer -> own().differences(Part.FACTS, peer).anyMatch(at -> at == index)
                                && peer.passed.contains(index)
                                && peer.passed.lower(index) != null);
    }

    private boolean isDisputed(Part part) {
        Member one = member(self + 1);
        Member other = member(self + 2);
        return own().differs(part, one)
                || own().differs(part, other)
                || (one.differs(part, other)
                        && !(own().partedFrom(part, one, Long.MAX_VALUE)
                                && own().partedFrom(part, other, Long.MAX_VALUE)));
    }

    private Member own() {
        return member(self);
    }

    private Member member(int number) {
        return members.get(number % Settings.VOTERS);
    }
}
