package org.shortfall.protocol;

import java.nio.ByteBuffer;
import java.util.Optional;
import org.shortfall.model.Version;

/** From here on the journal means this version, unless it already means a later one. Only a leader journals it. */
public record Activation(Version version) implements Body {
    /** It is nobody's input. It takes a position only where it can change a figure, which the ledger decides. */
    @Override
    public int inputCount() {
        return 0;
    }

    @Override
    public void writeTo(ByteWriter out) {
        out.u8(ACTIVATION).varint(version.number());
    }

    /** Empty if these bytes are another kind of body. */
    public static Optional<Activation> in(ByteBuffer encoded) {
        if (!encoded.hasRemaining() || encoded.get(encoded.position()) != ACTIVATION) {
            return Optional.empty();
        }
        byte[] number = new byte[encoded.remaining() - 1];
        encoded.get(encoded.position() + 1, number);
        return Optional.of(read(new ByteReader(number)));
    }

    /** Reads a stored version's number. */
    public static Activation read(ByteReader in) {
        long number = in.varint();
        return new Activation(
                Version.numbered(number).orElseThrow(() -> new UnknownFormatException("it means version " + number)));
    }
}
