package org.shortfall.ledger;

import org.shortfall.protocol.NameSpace;

/** A definition that an input in suspense waits for. */
record Need(NameSpace space, int id) {
    static Need account(int id) {
        return new Need(NameSpace.ACCOUNT, id);
    }

    static Need instrument(int id) {
        return new Need(NameSpace.INSTRUMENT, id);
    }
}
