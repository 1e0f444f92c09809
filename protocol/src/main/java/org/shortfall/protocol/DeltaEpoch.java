package org.shortfall.protocol;

/**
 * An epoch as leaders journal it. Each price is given as its change since the instrument's last mark in a chain of such
 * epochs, or since zero if it has none.
 *
 * @param startsChain no earlier epoch counts. Each term starts a chain, since a new leader can't tell which of its
 *     predecessor's epochs will commit
 * @param check a hash of all the chain's prices so far, which shows whether an epoch has been left out
 * @param deltas the epoch, with those changes in place of its prices
 */
public record DeltaEpoch(boolean startsChain, int check, Epoch deltas) implements Body {
    @Override
    public int inputCount() {
        return 1;
    }

    @Override
    public void writeTo(ByteWriter out) {
        Epoch.Part last = deltas.lastPart().includes(Epoch.Part.DROPS) ? deltas.lastPart() : Epoch.Part.MENTIONS;
        int code = switch (last) {
            case WATERMARKS, MENTIONS -> DELTA_EPOCH;
            case DROPS -> DELTA_EPOCH_WITH_DROPS;
            case DOUBTS -> DELTA_EPOCH_WITH_DOUBTS;
        };
        deltas.writeFields(out.u8(code).bool(startsChain).i32(check), MarksCodec.Prices.DELTAS);
        deltas.writeRareParts(last, out);
    }

    /** A mark takes about three bytes. */
    @Override
    public byte[] encode() {
        ByteWriter out = new ByteWriter(256 + 4 * deltas.marks().size());
        writeTo(out);
        return out.toArray();
    }

    static DeltaEpoch read(ByteReader in, Epoch.Part last) {
        return new DeltaEpoch(in.bool(), in.i32(), Epoch.read(in, MarksCodec.Prices.DELTAS, last));
    }
}
