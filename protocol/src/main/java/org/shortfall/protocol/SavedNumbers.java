package org.shortfall.protocol;

import java.util.List;
import java.util.stream.Stream;
import org.shortfall.model.Limits;
import org.shortfall.model.NumberedId;

/** Numbers that the receiver has saved before it had another shard's {@link TakenNumbers}, and that the other has saved too. */
public record SavedNumbers(List<NumberedId> numbers) implements Body {
    public static final int MOST_NUMBERS = 4096;

    public SavedNumbers {
        numbers = List.copyOf(numbers);
    }

    @Override
    public int inputCount() {
        return 0;
    }

    @Override
    public void writeTo(ByteWriter out) {
        out.u8(SAVED_NUMBERS).varint(numbers.size());
        numbers.forEach(id -> out.string(id.source()).varint(id.sequence()));
    }

    static SavedNumbers read(ByteReader in) {
        return new SavedNumbers(Stream.generate(() -> new NumberedId(Limits.name("source", in.string()), in.varint()))
                .limit(in.count("the number of numbers", MOST_NUMBERS))
                .toList());
    }
}
