package org.shortfall.ledger.snapshot;

import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;

/** An immutable value for some accounts, or all. Freezing copies one array. */
public final class ByAccount<T> implements Section {
    private final BiConsumer<T, ByteWriter> writer;
    private final Function<ByteReader, T> reader;
    private @Nullable Object[] values = {};

    public ByAccount(BiConsumer<T, ByteWriter> writer, Function<ByteReader, T> reader) {
        this.writer = writer;
        this.reader = reader;
    }

    @SuppressWarnings("unchecked")
    @Nullable
    public T get(int account) {
        return account < values.length ? (T) values[account] : null;
    }

    public void put(int account, T value) {
        if (account >= values.length) {
            values = Arrays.copyOf(values, 2 * account + 1);
        }
        values[account] = value;
    }

    /** For each account that has any, a few ids or positions. */
    public static ByAccount<List<Long>> ofNumbers() {
        return new ByAccount<>(
                (numbers, out) -> {
                    out.varint(numbers.size());
                    numbers.forEach(out::varint);
                },
                in -> Stream.generate(in::varint).limit(in.varint()).toList());
    }

    public void remove(int account) {
        if (account < values.length) {
            values[account] = null;
        }
    }

    /** A copy, by id. It ends anywhere after the last value. */
    @SuppressWarnings("unchecked")
    public List<@Nullable T> toList() {
        return (List<@Nullable T>) Arrays.asList(values.clone());
    }

    public ByAccount<T> copy() {
        ByAccount<T> copy = new ByAccount<>(writer, reader);
        copy.values = values.clone();
        return copy;
    }

    @Override
    public Items freeze() {
        ByAccount<T> frozen = copy();
        return new Items(frozen.values.length, (out, account) -> {
            T value = frozen.get(account);
            if (value != null) {
                writer.accept(value, out.varint(account));
            }
        });
    }

    @Override
    public void restore(ByteReader item) {
        put((int) item.varint(), reader.apply(item));
    }
}
