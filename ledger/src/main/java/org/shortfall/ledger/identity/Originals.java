package org.shortfall.ledger.identity;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.Original;

/**
 * What the shard saved under each number. The latest originals are replicated state, and older ones pass to each node's
 * fill index.
 */
final class Originals implements Section {
    static final int IN_MEMORY = 1 << 18;

    final Reach reach;
    private final OriginalTable table = new OriginalTable(IN_MEMORY);
    private @Nullable OriginalSink sink;
    private long count;

    Originals(long generationSize) {
        reach = new Reach(generationSize);
    }

    void passTo(OriginalSink newSink) {
        sink = newSink;
        newSink.require(indexed());
    }

    void add(int source, long sequence, long fingerprint, long timeNs) {
        reach.add(count++, source, sequence);
        OriginalBlock dropped = table.add(source, sequence, fingerprint, timeNs);
        if (dropped != null && sink != null) {
            dropped.hold();
            sink.add(dropped);
            sink.require(indexed());
        }
    }

    /** For a number that is taken. Null if only a fill index can tell. */
    @Nullable
    Original find(int source, long sequence) {
        Original recent = table.find(source, sequence);
        return recent != null || indexed().size() > 0 ? recent : ifNotIndexed(source, sequence);
    }

    /** What it means when a number that is taken is in none of the originals within reach. */
    Original.Missing ifNotIndexed(int source, long sequence) {
        return reach.mayHaveForgotten(source, sequence) ? Original.Missing.UNKNOWN : Original.Missing.ELSEWHERE;
    }

    /** The originals that are within reach and no longer in memory. */
    Span indexed() {
        return new Span(reach.from(), table.span().from());
    }

    /** An item for each block. Rows are written once, so the count is all that it takes to freeze them. */
    @Override
    public Items freeze() {
        long frozenCount = count;
        List<OriginalBlock> blocks = table.blocks();
        blocks.forEach(OriginalBlock::hold);
        return new Items(
                blocks.size(),
                (out, index) -> {
                    OriginalBlock block = blocks.get(index);
                    long first = block.span().from();
                    out.varint(first);
                    OriginalCursor cursor = new OriginalCursor();
                    for (int row = 0; row < Math.min(OriginalBlock.ROWS, frozenCount - first); row++) {
                        cursor.write(block, row, out);
                    }
                },
                () -> blocks.forEach(OriginalBlock::release));
    }

    @Override
    public void restore(ByteReader item) {
        long first = item.varint();
        if (first != count) {
            table.restartAt(first);
        }
        for (OriginalCursor cursor = new OriginalCursor(); cursor.read(item); ) {
            Original.Saved original = cursor.original();
            table.add(cursor.source(), cursor.sequence(), original.fingerprint(), original.timeNs());
        }
        count = table.span().to();
    }
}
