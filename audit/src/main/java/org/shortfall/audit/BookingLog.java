package org.shortfall.audit;

import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.names.Names;
import org.shortfall.ledger.state.ShardState;
import org.shortfall.margin.rules.Holdings;
import org.shortfall.margin.rules.Terms;
import org.shortfall.model.Activity;
import org.shortfall.model.Decimals;
import org.shortfall.model.Instrument;
import org.shortfall.model.Multiplier;
import org.shortfall.model.Tag;

/**
 * What a replay books to its one account, under the names of the time. It keeps the latest items, and sums of all. Cash that
 * moves other than by a trade or a payment is found by comparing the balance, so the items always add up.
 */
final class BookingLog {
    /** What an instrument's fills and expiry have added to cash. */
    record Proceeds(int currency, BigDecimal amount) {}

    private record Cause(
            Tag tag, Activity.Type type, @Nullable String instrument, int currency) {}

    private final ShardState state;
    private final int limit;
    private final Queue<Activity.Item> items = new ArrayDeque<>();
    private final Map<Integer, BigDecimal> cashBefore;
    private final Map<Integer, BigDecimal> cashListed;

    /** A late action takes cash back and pays it again, and only the difference is listed. */
    private final Map<Cause, BigDecimal> unlisted = new LinkedHashMap<>();

    private final Map<Integer, Proceeds> proceedsById = new HashMap<>();
    private final Map<String, Proceeds> proceedsOfForgotten = new HashMap<>();
    private final Map<Integer, String> firstForgottenAs = new HashMap<>();
    private final Map<Integer, BigDecimal> currenciesBought = new HashMap<>();
    private long total;

    BookingLog(ShardState state, int limit, Map<Integer, BigDecimal> cash) {
        this.state = state;
        this.limit = limit;
        cashBefore = cash;
        cashListed = new HashMap<>(cash);
    }

    boolean listsItems() {
        return limit > 0;
    }

    void traded(Activity.Type type, int book, int instrument, Multiplier multiplier, BigDecimal quantity, long price) {
        int currency = state.presentMarket().listing(instrument).terms().currency();
        BigDecimal each = Decimals.toBigDecimal(price);
        BigDecimal amount =
                quantity.multiply(multiplier.toBigDecimal()).multiply(each).negate();
        proceedsById.merge(instrument, new Proceeds(currency, amount), BookingLog::sum);
        cashListed.merge(currency, amount, BigDecimal::add);
        listCauses();
        add(new Activity.Item(
                state.tag(),
                type,
                state.names().books().name(book),
                name(instrument),
                Decimals.shortest(quantity),
                Decimals.shortest(each),
                Decimals.shortest(amount),
                currency(currency)));
    }

    private static Proceeds sum(Proceeds sum, Proceeds one) {
        return new Proceeds(one.currency, sum.amount.add(one.amount));
    }

    void paid(int currency, BigDecimal amount) {
        cashListed.merge(currency, amount, BigDecimal::add);
        listCauses();
        add(new Cause(state.tag(), Activity.Type.CASH, null, currency), amount);
    }

    /**
     * Whatever this balance has that is not listed yet has this cause.
     *
     * @param instrument or {@link Names#UNKNOWN}
     * @param isOfFills whether it changes what the instrument's fills paid
     */
    void explain(Map<Integer, BigDecimal> cash, Activity.Type type, int instrument, boolean isOfFills) {
        cash.forEach((currency, balance) -> {
            BigDecimal amount = balance.subtract(cashListed.getOrDefault(currency, BigDecimal.ZERO));
            if (amount.signum() != 0) {
                cashListed.put(currency, balance);
                String name = instrument == Names.UNKNOWN ? null : name(instrument);
                unlisted.merge(new Cause(state.tag(), type, name, currency), amount, BigDecimal::add);
                if (isOfFills && type == Activity.Type.CASH) {
                    currenciesBought.merge(currency, amount, BigDecimal::add);
                } else if (isOfFills) {
                    proceedsById.merge(instrument, new Proceeds(currency, amount), BookingLog::sum);
                }
            }
        });
    }

    private void listCauses() {
        unlisted.forEach((cause, amount) -> {
            if (amount.signum() != 0) {
                add(cause, amount);
            }
        });
        unlisted.clear();
    }

    private void add(Cause cause, BigDecimal amount) {
        add(new Activity.Item(
                cause.tag,
                cause.type,
                null,
                cause.instrument,
                null,
                null,
                Decimals.shortest(amount),
                currency(cause.currency)));
    }

    private void add(Activity.Item item) {
        items.add(item);
        if (++total > limit) {
            items.remove();
        }
    }

    /** These ids are about to lose their names, and may be used again. */
    void forget(BitSet instruments) {
        instruments.stream().forEach(id -> {
            firstForgottenAs.putIfAbsent(id, name(id));
            Proceeds proceeds = proceedsById.remove(id);
            if (proceeds != null) {
                proceedsOfForgotten.merge(name(id), proceeds, BookingLog::sum);
            }
        });
    }

    /** The latest name of what had this id at the start. Its name of then may be another contract's by now. */
    String latestNameOf(int instrument) {
        String forgottenAs = firstForgottenAs.get(instrument);
        return forgottenAs != null ? forgottenAs : nameOfSurvivor(instrument);
    }

    /** By the instruments' latest names. */
    Map<String, Proceeds> proceeds() {
        Map<String, Proceeds> byName = new HashMap<>(proceedsOfForgotten);
        proceedsById.forEach((id, proceeds) -> byName.merge(nameOfSurvivor(id), proceeds, BookingLog::sum));
        return byName;
    }

    /** The cash that fills in each currency have brought. */
    Map<Integer, BigDecimal> currenciesBought() {
        return currenciesBought;
    }

    private String nameOfSurvivor(int instrument) {
        int survivor = state.names().instruments().survivor(instrument);
        return name(survivor == Names.UNKNOWN ? instrument : survivor);
    }

    private String name(int instrument) {
        return state.names().instruments().name(instrument);
    }

    Activity activity(String account, Tag from, Holdings closing) {
        listCauses();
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
