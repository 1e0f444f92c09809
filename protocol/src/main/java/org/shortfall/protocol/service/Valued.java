package org.shortfall.protocol.service;

import org.shortfall.model.Tag;

/** A query's result that holds answers. The client adds its tag to its token, and the call's time to its ages. */
public interface Valued {
    Tag tag();

    /** A result of the same class, once more time has passed. */
    Valued agedBy(long elapsedMs);
}
