package org.shortfall.transport.bundle;

/** A segment that the sender keeps until it, and all before it, have arrived. */
final class Segment {
    final Payload payload;
    boolean arrived;

    Segment(Payload payload) {
        this.payload = payload;
    }
}
