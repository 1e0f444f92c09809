package org.shortfall.protocol;

/**
 * An operator has let the shard go on with the vote of a disk that had lost data, so saved inputs may be gone. Only a leader writes these.
 *
 * @param id is the recovery's time in seconds since 1970, and the same in every copy
 */
public record Restoration(long id) implements Body {
    @Override
    public int inputCount() {
        return 0;
    }

    @Override
    public void writeTo(ByteWriter out) {
        out.u8(RESTORATION).i64(id);
    }
}
