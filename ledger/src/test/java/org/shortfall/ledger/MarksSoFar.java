package org.shortfall.ledger;

import java.util.List;
import org.shortfall.margin.rules.MarkedTerms;
import org.shortfall.protocol.Body;

/** Follows a journal as it is made, so that a vector can be for its underlying's mark, and so stand. */
final class MarksSoFar {
    private final Rig rig = new Rig(1, 1);
    private int applied;

    /** Zero if it is no option yet, or the account A is not known. */
    long underlyingOf(String option, List<Body> journal) {
        journal.subList(applied, journal.size()).forEach(rig::apply);
        applied = journal.size();
        AccountCopy copy = rig.await(done -> rig.ledger.copy("A", done));
        int id = rig.ledger.names().instruments().id(option);
        if (copy == null || id < 0) {
            return 0;
        }
        try {
            MarkedTerms listing = copy.market().listing(id);
            return listing.terms().kind().isOption()
                    ? Math.abs(
                            copy.market().listing(listing.terms().underlying()).mark())
                    : 0;
        } catch (IllegalArgumentException notDefined) {
            return 0;
        }
    }
}
