package org.shortfall.audit;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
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

    /**
     * Corrects each fill in the real book, and also in the copy if that has the fill.
     *
     * @param into the instrument that a fill is in afterwards
     */
    void correct(List<Trade> fills, ToIntFunction<Trade> into, Consumer<Trade> correction) {
        Map<Trade, Integer> later = new HashMap<>();
        if (fills.stream().anyMatch(fill -> fill.account() == account)) {
            recentFills.numberedFrom(firstLaterFill, account).forEach(fill -> later.merge(fill, 1, Integer::sum));
        }
        for (Trade fill : fills) {
            // Equal fills get equal corrections, so it is enough to count them.
            if (fill.account() == account && later.merge(fill, -1, Integer::sum) < 0) {
                correctBoth(fill, into.applyAsInt(fill), correction);
            } else {
                correction.accept(fill);
            }
        }
    }

    /** The copy has no instrument's terms, so it takes what the correction came to. */
    private void correctBoth(Trade fill, int into, Consumer<Trade> correction) {
        int book = fill.book();
        Map<Integer, BigDecimal> traded = new HashMap<>();
        for (int id : List.of(fill.instrument(), into)) {
            traded.put(id, real.quantity(account, book, id).subtract(copy.quantity(account, book, id)));
        }
        Map<Integer, BigDecimal> before = Map.copyOf(real.cash(account));
        correction.accept(fill);
        traded.forEach((id, since) -> copy.setQuantity(
                account, book, id, real.quantity(account, book, id).subtract(since)));
        before.forEach((currency, amount) -> copy.addCash(account, currency, amount.negate()));
        real.cash(account).forEach((currency, amount) -> copy.addCash(account, currency, amount));
    }
}
