package org.shortfall.fix;

/** Whether a message may be booked, as far as its connection's {@link Credential} goes. */
enum Clearance {
    GIVEN,
    AWAITED,
    /** It came while its node was out of touch, and its token has turned out to be revoked. */
    DENIED
}
