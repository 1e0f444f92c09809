package org.shortfall.storage.identities;

import java.util.List;

/** The runs that index a log's first segments, as the ledger's thread sees them. It never changes. */
final class Indexed {
    /** Newest first. */
    final List<Cover> covers;

    final Ceilings ceilings = new Ceilings();

    Indexed(List<Cover> covers) {
        this.covers = List.copyOf(covers.reversed());
        covers.forEach(cover -> ceilings.addAll(cover.run().ceilings));
    }

    int segments() {
        return covers.isEmpty() ? 0 : covers.getFirst().to();
    }
}
