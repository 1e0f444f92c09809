package org.shortfall.protocol;

/**
 * A node admitted a token that may write while some other shard, which may have revoked it, was not answering.
 *
 * @param name the token's name
 * @param timeNs when the node admitted it, by the node's clock
 */
public record TokenUse(String name, long timeNs) implements Body {
    @Override
    public int inputCount() {
        return 0;
    }

    @Override
    public void writeTo(ByteWriter out) {
        out.u8(TOKEN_USE).string(name).i64(timeNs);
    }
}
