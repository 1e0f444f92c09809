package org.shortfall.model;

import java.math.BigDecimal;
import java.util.List;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What was booked to an account after one tag and up to another, in the journal's order.
 *
 * @param items the latest of {@code total}
 * @param cashBefore by currency. With all the items it adds up to {@code cashAfter}
 */
public record Activity(
        String account,
        Tag from,
        Tag to,
        long total,
        List<Item> items,
        SortedMap<String, BigDecimal> cashBefore,
        SortedMap<String, BigDecimal> cashAfter) {
    /** A bust is a fill that reverses its original, and a correction is that and a new fill. */
    public enum Type {
        FILL,
        CASH,
        EXPIRY,
        DIVIDEND,
        /** Cash for a fraction, or what fills pay anew once a late split or adjustment has come. */
        CORPORATE_ACTION,
        /** What an opening position owes, such as a future's value at its carried price. */
        OPENING
    }

    /**
     * One booking. Only a fill or an expiry has a book, a quantity and a price, and any other may lack an instrument.
     *
     * @param amount what it added to cash
     */
    public record Item(
            Tag tag,
            Type type,
            @Nullable String book,
            @Nullable String instrument,
            @Nullable BigDecimal quantity,
            @Nullable BigDecimal price,
            BigDecimal amount,
            String currency) {}

    /** Joins the next span to this one. */
    public Activity followedBy(Activity next, int limit) {
        return new Activity(
                account,
                from,
                next.to,
                total + next.total,
                Stream.concat(items.stream(), next.items.stream())
                        .skip(Math.max(0, items.size() + next.items.size() - limit))
                        .toList(),
                cashBefore,
                next.cashAfter);
    }
}
