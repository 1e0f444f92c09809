package org.shortfall.ledger.identity;

import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.stream.LongStream;
import org.agrona.collections.Hashing;
import org.jspecify.annotations.Nullable;
import org.shortfall.protocol.Original;

/**
 * The latest originals, in a ring of blocks, found by their numbers through hash chains. A chain runs from newer to older
 * and ends where the ring does, so nothing is ever removed from one. Neighbouring numbers have neighbouring chains, so a
 * stream of fills writes to memory in order. An original is only appended: the chains are brought up to date when a search needs that.
 */
public final class OriginalTable {
    /** Four numbers share a chain, which keeps the heads of a thinned-out stream in few cache lines. */
    private static final int SHARING_BITS = 2;

    private static final int NEIGHBOUR_BITS = 12;

    private static final int MOST_SPARES = 32;

    /** Dropped blocks, oldest first. New ones in their place would live long enough to be copied in a pause of the collector. */
    private final Queue<OriginalBlock> spares = new ArrayDeque<>();

    private final @Nullable OriginalBlock[] blocks;
    private final int mask;

    /** Without it, a sender could choose numbers that all share one chain. No result depends on it. */
    private final long secret = new SecureRandom().nextLong();

    // Both hold the low half of an ordinal.
    private final int[] heads;
    private final int[] older;

    private long from;
    private long to;
    private long linkedTo;

    /** The capacity is a power of two, of at least a block. */
    public OriginalTable(int capacity) {
        blocks = new OriginalBlock[capacity / OriginalBlock.ROWS];
        mask = capacity - 1;
        heads = new int[capacity];
        older = new int[capacity];
    }

    /**
     * A table for {@link #addCopyOf}, which takes all of its memory now. Were it to keep the blocks that it is given, each would
     * live long enough to be copied in a pause of the collector.
     */
    public static OriginalTable ofCopies(int capacity) {
        OriginalTable table = new OriginalTable(capacity);
        Arrays.setAll(table.blocks, _ -> new OriginalBlock(0));
        return table;
    }

    public Span span() {
        return new Span(from, to);
    }

    public boolean isFull() {
        return to - from > mask;
    }

    /** Empties the table. Its next original will have this ordinal, which starts a block. */
    public void restartAt(long ordinal) {
        from = ordinal;
        to = ordinal;
        linkedTo = ordinal;
    }

    /** Returns the block that had to make room, if any. It is overwritten by later calls, unless it is held. */
    @Nullable
    OriginalBlock add(int source, long sequence, long fingerprint, long timeNs) {
        OriginalBlock dropped = row(to) == 0 ? open(emptyBlock()) : null;
        blockOf(to).set(row(to), source, sequence, fingerprint, timeNs);
        to++;
        return dropped;
    }

    /** Adds the full block that comes next, to a table with room for it. */
    public void addCopyOf(OriginalBlock block) {
        blocks[slot(to)] = block.copyOver(blockOf(to));
        to += OriginalBlock.ROWS;
    }

    public Original.@Nullable Saved find(int source, long sequence) {
        // A number is saved only once, so an original that is found among the linked ones is the only one.
        Original.Saved found = findLinked(source, sequence);
        if (found != null || linkedTo == to) {
            return found;
        }
        link();
        return findLinked(source, sequence);
    }

    private Original.@Nullable Saved findLinked(int source, long sequence) {
        long newer = linkedTo;
        for (long at = widen(heads[chain(source, sequence)]);
                at >= from && at < newer;
                newer = at, at = widen(older[(int) at & mask])) {
            OriginalBlock block = blockOf(at);
            if (block.sequence(row(at)) == sequence && block.source(row(at)) == source) {
                return block.original(row(at));
            }
        }
        return null;
    }

    /** Oldest first. The last may be partly filled. */
    public List<OriginalBlock> blocks() {
        return LongStream.iterate(from, at -> at < to, at -> at + OriginalBlock.ROWS)
                .mapToObj(this::blockOf)
                .toList();
    }

    private OriginalBlock emptyBlock() {
        if (!spares.isEmpty() && !spares.element().isHeld()) {
            return spares.remove().reuseFor(to);
        } else if (spares.size() == MOST_SPARES) {
            spares.remove();
        }
        return new OriginalBlock(to);
    }

    private @Nullable OriginalBlock open(OriginalBlock block) {
        OriginalBlock dropped = isFull() ? blocks[slot(to)] : null;
        blocks[slot(to)] = block;
        if (dropped != null) {
            from += OriginalBlock.ROWS;
            spares.add(dropped);
        }
        return dropped;
    }

    private void link() {
        for (long at = Math.max(linkedTo, from); at < to; ) {
            OriginalBlock block = blockOf(at);
            int first = (int) block.span().from();
            int end = (int) Math.min(OriginalBlock.ROWS, row(at) + to - at);
            for (int row = row(at); row < end; row++) {
                int chain = chain(block.source(row), block.sequence(row));
                older[(first + row) & mask] = heads[chain];
                heads[chain] = first + row;
            }
            at = block.span().to();
        }
        linkedTo = to;
    }

    /**
     * Recovers an ordinal from its low 32 bits. A very old link may yield a present ordinal by mistake. That is
     * harmless, as the search then only visits rows that don't match.
     */
    private long widen(int low) {
        return linkedTo - 1 - Integer.toUnsignedLong((int) (linkedTo - 1) - low);
    }

    int chain(int source, long sequence) {
        long neighbourhood = (sequence >>> NEIGHBOUR_BITS) + ((long) source << 40);
        int start = Hashing.hash(neighbourhood ^ secret);
        return (start + ((int) sequence >>> SHARING_BITS)) & mask;
    }

    private OriginalBlock blockOf(long ordinal) {
        return Objects.requireNonNull(blocks[slot(ordinal)]);
    }

    private int slot(long ordinal) {
        return ((int) ordinal & mask) >>> OriginalBlock.ROW_BITS;
    }

    private static int row(long ordinal) {
        return (int) ordinal & (OriginalBlock.ROWS - 1);
    }
}
