package org.shortfall.ledger.reports;

import org.shortfall.storage.identities.IdentityStore;

/** Gives a shard's state its store of identities. */
public interface Spill {
    Spill HEAP = IdentityStore::temporary;

    IdentityStore open();
}
