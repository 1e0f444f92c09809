package org.shortfall.ledger.snapshot;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.ObjIntConsumer;
import org.shortfall.protocol.ByteWriter;

/**
 * A frozen section.
 *
 * @param writer writes the item with a given index. It may write nothing, to leave one out
 * @param release is run once, after the last item is written
 */
public record Items(int count, ObjIntConsumer<ByteWriter> writer, Runnable release) {
    public Items(int count, ObjIntConsumer<ByteWriter> writer) {
        this(count, writer, () -> {});
    }

    public static <T> Items of(List<T> frozen, BiConsumer<T, ByteWriter> writer) {
        return new Items(frozen.size(), (out, index) -> writer.accept(frozen.get(index), out));
    }
}
