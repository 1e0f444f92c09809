package org.shortfall.replica.index;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.shortfall.ledger.identity.Lookup;
import org.shortfall.ledger.identity.Span;
import org.shortfall.model.InvalidInputException;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;
import org.shortfall.protocol.Original;

/** What the fill indexes of a shard's nodes say to each other. Any message may be lost. */
sealed interface IndexMessage {
    record Ask(long id, List<Lookup> lookups) implements IndexMessage {}

    record Tell(long id, List<Original> originals) implements IndexMessage {}

    /** At offset 0, asks for the file that meets a {@linkplain FileKind#wanted want}. Further on, the name is that file's. */
    record Fetch(String name, long offset) implements IndexMessage {}

    @SuppressWarnings("ArrayRecordComponent")
    record Piece(String name, long fileBytes, long offset, byte[] bytes) implements IndexMessage {}

    /** The answer to a {@link Fetch} at offset 0, if no file meets its want. */
    record Lacks(String want) implements IndexMessage {}

    default byte[] encode() {
        ByteWriter out = new ByteWriter();
        switch (this) {
            case Ask ask -> {
                out.u8(0).i64(ask.id).varint(ask.lookups.size());
                ask.lookups.forEach(lookup ->
                        lookup.span().writeTo(out.varint(lookup.source()).varint(lookup.sequence())));
            }
            case Tell tell -> {
                out.u8(1).i64(tell.id).varint(tell.originals.size());
                tell.originals.forEach(original -> original.writeTo(out));
            }
            case Fetch fetch -> out.u8(2).string(fetch.name).varint(fetch.offset);
            case Piece piece ->
                out.u8(3)
                        .string(piece.name)
                        .varint(piece.fileBytes)
                        .varint(piece.offset)
                        .bytes(piece.bytes);
            case Lacks lacks -> out.u8(4).string(lacks.want);
        }
        return out.toArray();
    }

    static IndexMessage decode(byte[] message) {
        ByteReader in = new ByteReader(message);
        int code = in.u8();
        return switch (code) {
            case 0 -> new Ask(in.i64(), list(in, () -> new Lookup((int) in.varint(), in.varint(), Span.read(in))));
            case 1 -> new Tell(in.i64(), list(in, () -> Original.read(in)));
            case 2 -> new Fetch(in.string(), in.varint());
            case 3 -> new Piece(in.string(), in.varint(), in.varint(), in.bytes());
            case 4 -> new Lacks(in.string());
            default -> throw new InvalidInputException("a message about the fill index has the unknown code " + code);
        };
    }

    private static <T> List<T> list(ByteReader in, Supplier<T> next) {
        return Stream.generate(next).limit(in.varint()).toList();
    }
}
