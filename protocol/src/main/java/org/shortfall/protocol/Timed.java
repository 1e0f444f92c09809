package org.shortfall.protocol;

import java.nio.ByteBuffer;

/**
 * Records or executions, with the time at which a node took them. An idle shard cuts no epochs, so it has no other way to tell whether
 * a bust or an expiry came before or after a statement's cut-off.
 */
public record Timed(long timeNs, Body body) implements Body {
    /** In place of the time, from a node whose clock no other has borne out. */
    public static final long UNSURE = 0;

    @Override
    public int inputCount() {
        return body.inputCount();
    }

    @Override
    public void writeTo(ByteWriter out) {
        body.writeTo(out.u8(TIMED).i64(timeNs));
    }

    /** An encoded body without its time, which differs between the copies of one batch. */
    public static ByteBuffer withoutTime(ByteBuffer encoded) {
        int skipped = encoded.remaining() > Long.BYTES && encoded.get(encoded.position()) == TIMED ? 1 + Long.BYTES : 0;
        return encoded.slice(encoded.position() + skipped, encoded.remaining() - skipped);
    }
}
