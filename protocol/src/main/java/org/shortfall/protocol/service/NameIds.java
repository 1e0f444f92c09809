package org.shortfall.protocol.service;

import org.shortfall.protocol.NameSpace;

/** A shard's committed names. An id never changes and is the same at every replica. Safe on any thread. */
public interface NameIds {
    int UNKNOWN = -1;

    /** The name's id, or {@link #UNKNOWN} if this replica has not applied it yet. */
    int idOf(NameSpace space, String name);
}
