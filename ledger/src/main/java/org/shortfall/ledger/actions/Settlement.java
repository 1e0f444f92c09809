package org.shortfall.ledger.actions;

import java.math.BigDecimal;
import java.math.BigInteger;
import org.shortfall.margin.Book;
import org.shortfall.model.Decimals;

/** What an expired instrument's lots are closed for. */
public record Settlement(int instrument, int currency, long multiplier, long price) {

    /** Turns whatever the lot holds into cash. */
    public void close(Book book, int account, int accountsBook) {
        BigInteger units = book.quantity(account, accountsBook, instrument).multiply(BigInteger.valueOf(multiplier));
        book.setQuantity(account, accountsBook, instrument, BigInteger.ZERO);
        book.addCash(account, currency, new BigDecimal(units).multiply(Decimals.toBigDecimal(price)));
    }
}
