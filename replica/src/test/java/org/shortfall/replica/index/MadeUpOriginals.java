package org.shortfall.replica.index;

import org.shortfall.ledger.identity.Lookup;
import org.shortfall.ledger.identity.Numbering;
import org.shortfall.ledger.identity.OriginalBlock;
import org.shortfall.ledger.identity.Span;
import org.shortfall.ledger.snapshot.Hashes;
import org.shortfall.protocol.Original;

/** A made-up shard's originals, by ordinal: six sources in turn, 400,000 a second in all. */
record MadeUpOriginals(Numbering numbering) {
    private static final int SOURCES = 6;
    private static final long NS_APART = 2500;

    OriginalBlock block(long first) {
        OriginalBlock block = new OriginalBlock(first);
        for (int row = 0; row < OriginalBlock.ROWS; row++) {
            Lookup id = lookup(first + row, Span.NONE);
            Original.Saved original = original(first + row);
            block.set(row, id.source(), id.sequence(), original.fingerprint(), original.timeNs());
        }
        return block;
    }

    Lookup lookup(long ordinal, Span span) {
        return new Lookup((int) (ordinal % SOURCES), numbering.of(ordinal / SOURCES), span);
    }

    Original.Saved original(long ordinal) {
        long hash = Hashes.mix(3, ordinal);
        return new Original.Saved(hash, 1_800_000_000_000_000_000L + NS_APART * ordinal + (hash >>> 53));
    }
}
