package org.shortfall.ledger;

import java.math.BigDecimal;
import org.shortfall.margin.engine.Book;
import org.shortfall.model.Margin;

/** Passes on the accounts whose excess is under a share of their requirement, and as flagged the others in doubt. */
record NearShortfalls(BigDecimal share, Book.Listener found) implements Book.Listener {
    @Override
    public void valued(int account, org.shortfall.margin.rules.Valuation value) {
        found.feedsInUse(value.feedMask());
        Margin margin = value.margin();
        if (margin.excess().compareTo(share.multiply(margin.requirement())) < 0) {
            found.valued(account, value);
        } else if (!margin.reasons().isEmpty() || !value.staleDoubts().isEmpty()) {
            found.flagged(account, value);
        }
    }
}
