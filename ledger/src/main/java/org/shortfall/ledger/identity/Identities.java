package org.shortfall.ledger.identity;

import org.shortfall.ledger.snapshot.Section;
import org.shortfall.model.Outcome;

/** Tells a first sight of a (source, sequence) from a repeat. Sources are ids in the shard's table of names. */
public final class Identities {
    /** A conflict is seen for at least this many later fills, and 64 times as many if numbers are consecutive. */
    public static final int LEAST_CONFLICT_WINDOW = RecentContents.PAGES / 2;

    private final Sequences sequences = new Sequences();
    private final RecentContents contents = new RecentContents();

    /** What an input would be, changing nothing. It is {@code REFUSED} if its source is closed. */
    public Outcome judge(int source, long sequence, int fingerprint) {
        if (sequences.isClosed(source)) {
            return Outcome.REFUSED;
        }
        if (!sequences.contains(source, sequence)) {
            return Outcome.SAVED;
        }
        return contents.differs(source, sequence, fingerprint) ? Outcome.CONFLICT : Outcome.DUPLICATE;
    }

    /** Takes an identity that was judged new. */
    public void save(int source, long sequence, int fingerprint) {
        sequences.of(source).add(sequence);
        contents.put(source, sequence, fingerprint);
    }

    public boolean isClosed(int source) {
        return sequences.isClosed(source);
    }

    /** Checks what an amendment says was saved under a number of an open source. */
    public Restatement check(int source, long sequence, int fingerprint) {
        if (!sequences.contains(source, sequence)) {
            return Restatement.UNSEEN;
        }
        if (contents.neverHad(source, sequence)) {
            return Restatement.ELSEWHERE;
        }
        return contents.differs(source, sequence, fingerprint) ? Restatement.DIFFERENT : Restatement.ACCEPTED;
    }

    public Outcome settle(int source, long first, long last) {
        if (sequences.isClosed(source)) {
            return Outcome.REFUSED;
        }
        return sequences.of(source).settle(first, last) ? Outcome.SAVED : Outcome.DUPLICATE;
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
}
