package org.shortfall.audit;

import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import org.shortfall.ledger.state.ShardState;
import org.shortfall.margin.rules.Holdings;
import org.shortfall.margin.rules.Terms;
import org.shortfall.model.Activity;
import org.shortfall.model.Decimals;
import org.shortfall.model.Instrument;
import org.shortfall.model.Multiplier;
import org.shortfall.model.Tag;

/** What a replay books to its one account, under the names of the time. It keeps the latest items, and sums of all. */
final class BookingLog {
    /** What an instrument's fills and expiry have added to cash. */
    record Proceeds(int currency, BigDecimal amount) {}

    private final ShardState state;
    private final int limit;
    private final Queue<Activity.Item> items = new ArrayDeque<>();
    private final Map<String, Proceeds> proceeds = new HashMap<>();
    private long total;

    BookingLog(ShardState state, int limit) {
        this.state = state;
        this.limit = limit;
    }

    void traded(Activity.Type type, int book, int instrument, Multiplier multiplier, BigDecimal quantity, long price) {
        int currency = state.presentMarket().listing(instrument).terms().currency();
        String name = state.names().instruments().name(instrument);
        BigDecimal each = Decimals.toBigDecimal(price);
        BigDecimal amount =
                quantity.multiply(multiplier.toBigDecimal()).multiply(each).negate();
        proceeds.merge(
                name,
                new Proceeds(currency, amount),
                (sum, one) -> new Proceeds(one.currency, sum.amount.add(one.amount)));
        add(new Activity.Item(
                state.tag(),
                type,
                state.names().books().name(book),
                name,
                Decimals.shortest(quantity),
                Decimals.shortest(each),
                Decimals.shortest(amount),
                currency(currency)));
    }

    void paid(int currency, BigDecimal amount) {
        add(new Activity.Item(
                state.tag(),
                Activity.Type.CASH,
                null,
                null,
                null,
                null,
                Decimals.shortest(amount),
                currency(currency)));
    }

    private void add(Activity.Item item) {
        items.add(item);
        if (++total > limit) {
            items.remove();
        }
    }

    Map<String, Proceeds> proceeds() {
        return proceeds;
    }

    Activity activity(String account, Tag from, Map<Integer, BigDecimal> cashBefore, Holdings closing) {
        return new Activity(
                account, from, state.tag(), total, List.copyOf(items), named(cashBefore), named(closing.cash()));
    }

    private SortedMap<String, BigDecimal> named(Map<Integer, BigDecimal> cash) {
        SortedMap<String, BigDecimal> byName = new TreeMap<>();
        cash.forEach((currency, amount) -> byName.put(currency(currency), Decimals.shortest(amount)));
        return byName;
    }

    private String currency(int id) {
        return id == Terms.USD
                ? Instrument.BASE_CURRENCY
                : state.names().instruments().name(id);
    }
}
