package org.shortfall.consensus;

/**
 * The times by which two voters notice that one of them was restored from a memory image. A stamp is the time since its voter started,
 * in nanoseconds, and 0 stands for none. See {@link StampExchange}.
 *
 * @param sent the sender's stamp for this message
 * @param echoed the latest stamp that the sender has had from the recipient
 * @param echoedBeforeSilence the last stamp that the sender had from the recipient before a long silence, until the recipient has checked it
 * @param thirdLostNs how long ago the sender lost the third voter. Only greetings state it
 */
record Stamps(long sent, long echoed, long echoedBeforeSilence, long thirdLostNs) {
    /** Stamps are whole multiples of this, which keeps them short. */
    static final long UNIT_NS = AwakeClock.MS / 10;

    static Stamps read(WireReader in) {
        return new Stamps(
                in.number() * UNIT_NS, in.number() * UNIT_NS, in.number() * UNIT_NS, in.number() * AwakeClock.MS);
    }

    WireWriter writeTo(WireWriter out) {
        return out.numbers(
                sent / UNIT_NS,
                echoed / UNIT_NS,
                echoedBeforeSilence / UNIT_NS,
                Math.ceilDiv(thirdLostNs, AwakeClock.MS));
    }
}
