package org.shortfall.audit;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.shortfall.ledger.actions.RecentFills;
import org.shortfall.ledger.actions.RecentFills.Trade;
import org.shortfall.ledger.effects.BookEffect;
import org.shortfall.margin.engine.Book;
import org.shortfall.margin.rules.Holdings;

/** A copy of an account that makes no more trades or payments, and goes through every later corporate action. */
final class Untraded {
    private final int account;
    private final Book real;
    private final Book copy = new Book();
    private final RecentFills recentFills;
    private final long firstLaterFill;

    Untraded(int account, Book real, RecentFills recentFills) {
        this.account = account;
        this.real = real;
        this.recentFills = recentFills;
        firstLaterFill = recentFills.nextNumber();
        copy.read(account, ByteBuffer.wrap(real.write(account)));
    }

    Holdings holdings() {
        return copy.holdings(account);
    }

    void apply(BookEffect change) {
        change.applyTo(copy);
    }

    /** Corrects each fill in the real book, and also in the copy if that has the fill. */
    void correct(List<Trade> fills, Consumer<Trade> correction) {
        Map<Trade, Integer> later = new HashMap<>();
        if (fills.stream().anyMatch(fill -> fill.account() == account)) {
            recentFills.numberedFrom(firstLaterFill, account).forEach(fill -> later.merge(fill, 1, Integer::sum));
        }
        for (Trade fill : fills) {
            // Equal fills get equal corrections, so it is enough to count them.
            if (fill.account() == account && later.merge(fill, -1, Integer::sum) < 0) {
                correctBoth(fill, correction);
            } else {
                correction.accept(fill);
            }
        }
    }

    /** The copy has no instrument's terms, so it takes what the correction came to. */
    private void correctBoth(Trade fill, Consumer<Trade> correction) {
        BigDecimal traded = quantity(real, fill).subtract(quantity(copy, fill));
        Map<Integer, BigDecimal> before = Map.copyOf(real.cash(account));
        correction.accept(fill);
        copy.setQuantity(
                account, fill.book(), fill.instrument(), quantity(real, fill).subtract(traded));
        before.forEach((currency, amount) -> copy.addCash(account, currency, amount.negate()));
        real.cash(account).forEach((currency, amount) -> copy.addCash(account, currency, amount));
    }

    private BigDecimal quantity(Book book, Trade fill) {
        return book.quantity(account, fill.book(), fill.instrument());
    }
}
