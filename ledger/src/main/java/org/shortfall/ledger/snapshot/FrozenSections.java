package org.shortfall.ledger.snapshot;

import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import org.shortfall.protocol.ByteWriter;

/** The apply thread's sections at one position, written out an item at a time. */
public final class FrozenSections {
    private record Frozen(Part part, Items items, ChunkWriter chunks) {}

    private final Queue<Frozen> unwritten = new ArrayDeque<>();
    private final ByteWriter item = new ByteWriter();
    private int index;
    private int mostItems = Integer.MAX_VALUE;

    public FrozenSections(Map<Part, Section> sections, Consumer<Chunk> chunks) {
        sections.forEach(
                (part, section) -> unwritten.add(new Frozen(part, section.freeze(), new ChunkWriter(part, chunks))));
    }

    /** Leaves out all but the first items of each section. The chunks are then of no use as a snapshot. */
    public void truncate(int items) {
        mostItems = items;
    }

    public boolean isWritten() {
        return unwritten.isEmpty();
    }

    public boolean hasWritten(Part part) {
        return isWritten() || unwritten.element().part.compareTo(part) > 0;
    }

    /** Takes one step, and returns how many bytes it wrote. */
    public int writeNext() {
        Frozen section = unwritten.element();
        if (index >= Math.min(mostItems, section.items.count())) {
            section.chunks.flush();
            section.items.release().run();
            unwritten.remove();
            index = 0;
            return 0;
        }
        section.items.writer().accept(item.clear(), index++);
        if (item.size() > 0) {
            section.chunks.add(item);
        }
        return item.size();
    }
}
