package org.shortfall.ledger.identity;

import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.margin.accounts.Invariants;
import org.shortfall.model.Outcome;
import org.shortfall.model.RuleChange;
import org.shortfall.protocol.Original;

/** Tells a first sight of a (source, sequence) from a repeat. Sources are ids in the shard's table of names. */
public final class Identities {
    /** Originals that every replica has in memory. The fill index has the rest. */
    public static final int IN_MEMORY = Originals.IN_MEMORY;

    /** The shard compares with at least this many of its latest originals. */
    public static final long LEAST_REACH = 1 << 29;

    private final Predicate<RuleChange> rules;
    private final Sequences sequences = new Sequences();
    private final NumberLog log = new NumberLog();
    private final Originals originals;
    private RecentContents contents = new RecentContents();

    /** What the journal gives with the input in hand. */
    private @Nullable Original given;

    /** {@code rules} says which are in effect. */
    public Identities(Predicate<RuleChange> rules) {
        this.rules = rules;
        originals = new Originals(LEAST_REACH / Reach.GENERATIONS);
    }

    /** Changes nothing. */
    public IdentityMatch judge(int source, long sequence, long fingerprint) {
        if (sequences.isClosed(source)) {
            return IdentityMatch.CLOSED;
        }
        if (!sequences.contains(source, sequence)) {
            return IdentityMatch.NEW;
        }
        if (!keepsOriginals()) {
            return contents.compare(source, sequence, (int) fingerprint);
        }
        return switch (original(source, sequence)) {
            case null -> IdentityMatch.INDEXED;
            case Original.Saved saved ->
                Original.matches(saved.fingerprint(), fingerprint) ? IdentityMatch.SAME : IdentityMatch.DIFFERENT;
            case Original.Missing.ELSEWHERE -> IdentityMatch.ELSEWHERE;
            case Original.Missing.UNKNOWN -> IdentityMatch.UNKNOWN;
        };
    }

    /** The same for an input that may state its time. */
    public IdentityMatch judge(int source, long sequence, long fingerprint, StatedTime stated) {
        IdentityMatch seen = judge(source, sequence, fingerprint);
        return seen == IdentityMatch.SAME ? judgeCopy(source, sequence, fingerprint, stated) : seen;
    }

    /** Whether an input is proved to be a copy of this original. A fingerprint of only 32 bits proves nothing. */
    public static boolean isRepeatOf(Original original, long fingerprint, StatedTime stated) {
        return original instanceof Original.Saved saved
                && saved.fingerprint() == fingerprint
                && !stated.differsFrom(saved.timeNs());
    }

    /** For an input whose content matches as much of its original's fingerprint as was saved, perhaps under another symbol. */
    public IdentityMatch judgeCopy(int source, long sequence, long fingerprint, StatedTime stated) {
        Original.Saved saved = original(source, sequence) instanceof Original.Saved found ? found : null;
        if (stated.rule() != StatedTime.Rule.NOT_COMPARED
                && stated.differsFrom(saved == null ? Original.NO_TIME : saved.timeNs())) {
            return IdentityMatch.REDATED;
        }
        return saved != null && isTooShortToProve(saved.fingerprint(), fingerprint)
                ? IdentityMatch.UNKNOWN
                : IdentityMatch.SAME;
    }

    /** Versions before 5 saved 32 bits of a fingerprint, which other content can share. */
    public boolean isTooShortToProve(long saved, long fingerprint) {
        return saved != fingerprint
                && !Original.isWide(saved)
                && rules.test(RuleChange.ONLY_PROVED_COPIES_ARE_DUPLICATES);
    }

    /** Whether this was among the latest inputs that the shard saved. It still knows those once their source is closed. */
    public boolean hasJustSaved(int source, long sequence, long fingerprint, StatedTime stated) {
        return originals.find(source, sequence) instanceof Original.Saved saved
                && Original.matches(saved.fingerprint(), fingerprint)
                && !isTooShortToProve(saved.fingerprint(), fingerprint)
                && !stated.differsFrom(saved.timeNs());
    }

    /** Whether the number is taken, by this shard or another. */
    public boolean isTaken(int source, long sequence) {
        return sequences.contains(source, sequence);
    }

    /** The time of a fill that was judged the same, or else {@link Original#NO_TIME}. */
    public long timeNs(int source, long sequence) {
        return original(source, sequence) instanceof Original.Saved saved ? saved.timeNs() : Original.NO_TIME;
    }

    /** Takes an identity that was judged new, for an input that only the account's shard has. */
    public void save(int source, long sequence, long fingerprint, long timeNs, int account) {
        save(source, sequence, fingerprint, timeNs);
        log.add(source, sequence, account);
    }

    /** The same for an input that every shard has. */
    public void save(int source, long sequence, long fingerprint, long timeNs) {
        Invariants.check(sequences.of(source).add(sequence), "a number is saved once");
        if (keepsOriginals()) {
            originals.add(source, sequence, toSave(fingerprint), timeNs);
        } else {
            contents.put(source, sequence, (int) fingerprint);
        }
    }

    /** As much of a fingerprint as the version in effect saves. */
    public long toSave(long fingerprint) {
        return rules.test(RuleChange.WIDE_FINGERPRINTS) ? fingerprint : (int) fingerprint;
    }

    /** Saves rows for as long as each is new, and returns the row at which it stopped. */
    public int saveWhileNew(
            int[] sources, long[] numbers, long[] fingerprints, long[] timesNs, int[] accounts, int from, int to) {
        if (!keepsOriginals()) {
            return from;
        }
        boolean isWide = rules.test(RuleChange.WIDE_FINGERPRINTS);
        int row = from;
        for (; row < to && sequences.addIfNew(sources[row], numbers[row]); row++) {
            originals.add(
                    sources[row], numbers[row], isWide ? fingerprints[row] : (int) fingerprints[row], timesNs[row]);
            log.add(sources[row], numbers[row], accounts[row]);
        }
        return row;
    }

    public Lookup lookup(int source, long sequence) {
        return new Lookup(source, sequence, originals.indexed());
    }

    /** What it means if a whole index lacks this number. */
    public Original.Missing ifNotIndexed(int source, long sequence) {
        return originals.ifNotIndexed(source, sequence);
    }

    /** Judges one input, for which a fill index has answered. */
    public <T> T given(Original original, Supplier<T> judgement) {
        given = original;
        T verdict = judgement.get();
        given = null;
        return verdict;
    }

    public void passOriginalsTo(OriginalSink sink) {
        originals.passTo(sink);
    }

    /** Carries the first version's fingerprints over. They have no times. */
    public void startKeepingOriginals() {
        contents.forEachForgotten(originals.reach::cover);
        contents.forEach(
                (source, sequence, fingerprint) -> originals.add(source, sequence, fingerprint, Original.NO_TIME));
        contents = new RecentContents();
    }

    public boolean isClosed(int source) {
        return sequences.isClosed(source);
    }

    public Outcome settle(int source, long first, long last) {
        if (sequences.isClosed(source)) {
            return Outcome.REFUSED;
        }
        return sequences.of(source).settle(first, last) ? Outcome.SAVED : Outcome.DUPLICATE;
    }

    /** Notes a number that another shard has saved. Returns false if it was taken already, or may have been, as its source is closed. */
    public boolean takeForAnother(int source, long sequence) {
        return !sequences.isClosed(source) && sequences.of(source).add(sequence);
    }

    /** The first and last numbers of so many runs of a source's taken numbers, from this one on. */
    public long[] runsFrom(int source, long number, int most) {
        return sequences.runsFrom(source, number, most);
    }

    public NumberLog log() {
        return log;
    }

    public Outcome close(int source) {
        if (sequences.isClosed(source)) {
            return Outcome.DUPLICATE;
        }
        sequences.close(source);
        return Outcome.SAVED;
    }

    public int openSources() {
        return sequences.openSources();
    }

    /** Roughly the memory that the sets of numbers take. */
    public long sizeBytes() {
        return sequences.sizeBytes();
    }

    public Section sequences() {
        return sequences;
    }

    public Section contents() {
        return contents;
    }

    public Section forgotten() {
        return contents.forgotten;
    }

    public Section originals() {
        return originals;
    }

    public Section reach() {
        return originals.reach;
    }

    /** Null if only a fill index can tell. */
    @Nullable
    Original original(int source, long sequence) {
        return given != null ? given : originals.find(source, sequence);
    }

    /** The first version had only {@link RecentContents}. */
    private boolean keepsOriginals() {
        return rules.test(RuleChange.KEPT_ORIGINALS);
    }
}
