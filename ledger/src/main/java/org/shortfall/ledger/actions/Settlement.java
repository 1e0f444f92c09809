package org.shortfall.ledger.actions;

import java.math.BigDecimal;
import org.shortfall.margin.accounts.Invariants;
import org.shortfall.margin.engine.Book;
import org.shortfall.margin.rules.Lot;
import org.shortfall.model.Added;
import org.shortfall.model.Decimals;
import org.shortfall.model.Multiplier;

/**
 * What an expired instrument's lots are closed for.
 *
 * @param awaitsDeliveries they stay open for now, as the option lapsed in the money
 */
public record Settlement(
        int instrument,
        int currency,
        Multiplier multiplier,
        long price,
        @Added boolean awaitsDeliveries) {

    /** Turns whatever the lot holds into cash. */
    public void close(Book book, int account, int accountsBook) {
        if (!awaitsDeliveries) {
            book.addCash(account, currency, proceeds(book.settle(account, accountsBook, instrument)));
            Invariants.check(
                    book.quantity(account, accountsBook, instrument).signum() == 0,
                    "a lot that is turned into cash is no longer held");
        }
    }

    /** Gives every account back what was closed, for the cash that it fetched. */
    public void reopenAll(Book book) {
        book.possibleHolders(instrument).stream().filter(book::hasAccount).forEach(account -> {
            for (Lot lot : book.history().settledLots(account)) {
                if (lot.instrument() == instrument) {
                    book.setQuantity(account, lot.book(), instrument, lot.quantity());
                    book.history()
                            .noteSettled(
                                    account,
                                    lot.book(),
                                    instrument,
                                    lot.quantity().negate());
                    book.addCash(account, currency, proceeds(lot.quantity()).negate());
                }
            }
        });
    }

    public BigDecimal proceeds(BigDecimal quantity) {
        return quantity.multiply(multiplier.toBigDecimal()).multiply(Decimals.toBigDecimal(price));
    }
}
