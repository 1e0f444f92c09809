package org.shortfall.replica.queries;

import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.shortfall.ledger.names.NameTables;
import org.shortfall.ledger.names.Names;
import org.shortfall.margin.rules.ListedMarket;
import org.shortfall.margin.rules.Market;
import org.shortfall.margin.rules.ShockedMarket;
import org.shortfall.margin.rules.Terms;
import org.shortfall.model.Instrument;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Kind;

/** Finds what a caller has named in a market, and refuses what is not there. */
record NamedMarket<M extends ListedMarket>(M market, NameTables names) {
    Market shocked(long stockMove, Map<String, Long> prices) {
        Map<Integer, Long> marks = new HashMap<>();
        // Another case or an alias names the same instrument.
        Map<Integer, String> typed = new HashMap<>();
        new TreeMap<>(prices).forEach((name, price) -> {
            int instrument = listed(name);
            Long other = marks.put(instrument, admitted(name, price));
            String otherName = typed.put(instrument, name);
            if (other != null && !other.equals(price)) {
                throw new InvalidInputException(
                        otherName + " and " + name + " are one instrument, which is given two prices");
            }
        });
        return new ShockedMarket(market, stockMove, marks);
    }

    int currency(String code) {
        if (code.equalsIgnoreCase(Instrument.BASE_CURRENCY)) {
            requireMajorUnit(code, Instrument.BASE_CURRENCY);
            return Terms.USD;
        } else if (terms(listed(code)).kind() != Kind.FX) {
            throw new InvalidInputException(code + " is not a currency");
        }
        return listed(code);
    }

    long admitted(String instrument, long price) {
        if (!terms(listed(instrument)).kind().admitsPrice(price)) {
            throw new InvalidInputException(
                    "only a future can have a negative price, and " + instrument + " is not one");
        }
        return price;
    }

    /** Symbols are nearly always in capitals, and are seldom typed so. A name that is known as it was typed wins. */
    static int idOf(String typed, NameTables names) {
        return names.instruments().id(spelt(typed, names));
    }

    private static String spelt(String typed, NameTables names) {
        return names.instruments().id(typed) == Names.UNKNOWN ? typed.toUpperCase(Locale.ROOT) : typed;
    }

    int listed(String name) {
        int id = idOf(name, names);
        if (!market.isListed(id)) {
            throw new InvalidInputException("there is no instrument " + name);
        } else if (names.instruments().isOfBoughtStock(spelt(name, names))) {
            throw new InvalidInputException("%1$s has been merged into %2$s. If that is meant, name %2$s"
                    .formatted(name, names.instruments().name(id)));
        } else if (!market.canValue(id)) {
            throw new InvalidInputException("the underlying or the currency of " + name + " is not defined yet");
        } else if (terms(id).kind() == Kind.FX) {
            requireMajorUnit(name, spelt(name, names));
        }
        return id;
    }

    /** Vendors write a minor unit in mixed case, such as GBp for pence. */
    private static void requireMajorUnit(String typed, String currency) {
        if (!typed.equals(currency) && !typed.equals(currency.toLowerCase(Locale.ROOT))) {
            throw new InvalidInputException(
                    "%1$s may be a hundredth of %2$s: state it in %2$s".formatted(typed, currency));
        }
    }

    Terms terms(int instrument) {
        return market.listing(instrument).terms();
    }
}
