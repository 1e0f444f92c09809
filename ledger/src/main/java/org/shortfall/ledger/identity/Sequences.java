package org.shortfall.ledger.identity;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;

/** The numbers seen from each open source, and which sources are closed. */
final class Sequences implements Section {
    private final List<@Nullable SequenceSet> bySource = new ArrayList<>();
    private final BitSet closed = new BitSet();

    boolean isClosed(int source) {
        return closed.get(source);
    }

    void close(int source) {
        closed.set(source);
        if (source < bySource.size()) {
            bySource.set(source, null);
        }
    }

    boolean contains(int source, long sequence) {
        SequenceSet seen = source < bySource.size() ? bySource.get(source) : null;
        return seen != null && seen.contains(sequence);
    }

    /** False also for a source that is new or closed. */
    boolean addIfNew(int source, long sequence) {
        SequenceSet seen = source < bySource.size() ? bySource.get(source) : null;
        return seen != null && seen.add(sequence);
    }

    SequenceSet of(int source) {
        while (bySource.size() <= source) {
            bySource.add(null);
        }
        SequenceSet seen = bySource.get(source);
        if (seen == null) {
            seen = new SequenceSet();
            bySource.set(source, seen);
        }
        return seen;
    }

    /** See {@link SequenceSet#runsFrom}. */
    long[] runsFrom(int source, long number, int most) {
        SequenceSet seen = source < bySource.size() ? bySource.get(source) : null;
        return seen == null ? new long[0] : seen.runsFrom(number, most);
    }

    int openSources() {
        return (int) bySource.stream().filter(Objects::nonNull).count();
    }

    long sizeBytes() {
        return bySource.stream()
                .filter(Objects::nonNull)
                .mapToLong(SequenceSet::sizeBytes)
                .sum();
    }

    /** Settled sets are small, so writing them out is as quick as copying them. */
    @Override
    public Items freeze() {
        List<ByteWriter> items = new ArrayList<>();
        closed.stream()
                .forEach(source -> items.add(new ByteWriter(16).varint(source).bool(true)));
        for (int source = 0; source < bySource.size(); source++) {
            SequenceSet seen = bySource.get(source);
            if (seen != null) {
                items.add(new ByteWriter().varint(source).bool(false));
                seen.writeTo(items.getLast());
            }
        }
        return Items.of(items, (item, out) -> out.raw(item.array(), 0, item.size()));
    }

    @Override
    public void restore(ByteReader item) {
        int source = (int) item.varint();
        if (item.bool()) {
            close(source);
        } else {
            of(source).readFrom(item);
        }
    }
}
