package org.shortfall.protocol;

import java.util.List;
import java.util.stream.Stream;

/**
 * A node's word that exercises and assignments which wait in suspense are for contracts that their accounts hold. The
 * journal is applied without a look at any holding, so it must say this itself. Only a node may write these.
 *
 * @param positions where the journal has the deliveries
 */
public record HeldDeliveries(List<Long> positions) implements Body {
    public HeldDeliveries {
        positions = List.copyOf(positions);
    }

    @Override
    public int inputCount() {
        return positions.size();
    }

    @Override
    public void writeTo(ByteWriter out) {
        out.u8(HELD_DELIVERIES).varint(positions.size());
        positions.forEach(out::varint);
    }

    static HeldDeliveries read(ByteReader in) {
        long count = in.varint();
        return new HeldDeliveries(Stream.generate(in::varint).limit(count).toList());
    }
}
