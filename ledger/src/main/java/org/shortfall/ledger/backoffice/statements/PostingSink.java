package org.shortfall.ledger.backoffice.statements;

import org.shortfall.ledger.backoffice.statements.DatedPostings.Posting;
import org.shortfall.ledger.names.InstrumentNames;

/** Takes from a replay the postings of some accounts that are dated after a cut-off. It is offered others too. */
public interface PostingSink {
    long cutOffNs();

    boolean wants(int account);

    /** In {@code then}, the replay's names, an instrument's id may still have an earlier owner. */
    void add(Posting posting, InstrumentNames then);
}
