package org.shortfall.transport.bundle;

/**
 * How a bundle is built. Both ends must use the same shape.
 *
 * @param ordered if false, messages arrive as soon as they can, and each must fit in a segment
 * @param windowBytes no more is taken while this much has yet to reach the other end
 * @param copyWaitNs how long a copy or parity may wait to share the next segment's packet. The ends may differ in this
 */
public record Shape(int lanes, boolean ordered, int windowBytes, int maxMessageBytes, long copyWaitNs) {
    static final int MAX_SEGMENT_BYTES = 64_000;

    /** What a segment or message counts against the window beyond its bytes, so that tiny ones are bounded too. */
    static final int OVERHEAD_BYTES = 64;

    public Shape {
        if (!ordered && maxMessageBytes + Integer.BYTES > MAX_SEGMENT_BYTES) {
            throw new IllegalArgumentException("an unordered message must fit in a segment");
        }
    }
}
