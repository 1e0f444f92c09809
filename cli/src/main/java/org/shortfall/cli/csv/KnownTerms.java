package org.shortfall.cli.csv;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Decimals;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.InstrumentChange;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Kind;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Tick;
import org.shortfall.model.Trade;
import org.shortfall.model.naming.Directory;
import org.shortfall.model.rows.Fields;

/** Tells two readings of a row apart by what is known of its instrument. No row is refused for failing to fit. */
final class KnownTerms {
    private static final double PRICE_FACTOR = 3;

    /** The last three digits of a quantity seldom come this near to a price by chance. */
    private static final double CLOSE_FACTOR = 1.1;

    /** Many quantities end in whole hundreds, so such a price must be the very one that is defined. */
    private static final long ROUND_LOT = 100 * Decimals.ONE;

    /** Joining two cells makes a strike a thousand times larger, so it can't be within this factor in both readings. */
    private static final double STRIKE_FACTOR = 10;

    private final Directory directory;
    private final Map<String, Long> pricesInFile = new ConcurrentHashMap<>();

    KnownTerms(Directory directory) {
        this.directory = directory;
    }

    /** A file of instruments may define an option's underlying too. */
    void noteDefinition(Fields row) {
        if (row.has("price") && !row.has("underlying")) {
            pricesInFile.put(row.name("instrument"), row.price("price"));
        }
    }

    boolean fit(Input input) {
        return switch (input) {
            case Trade trade -> isNear(trade.price(), trade.instrument(), PRICE_FACTOR);
            case Tick tick -> isNear(tick.price(), tick.instrument(), PRICE_FACTOR);
            case OpeningPosition position -> fitPosition(position);
            case InstrumentChange change -> fitChange(change);
            default -> true;
        };
    }

    boolean isAtItsPrice(Input input) {
        if (!(input instanceof OpeningPosition position)) {
            return false;
        }
        Long price = position.price();
        Long known = priceOf(position.instrument());
        if (price == null || known == null || known <= 0) {
            return false;
        }
        return price % ROUND_LOT == 0 ? price.equals(known) : isNear(price, position.instrument(), CLOSE_FACTOR);
    }

    private boolean fitPosition(OpeningPosition position) {
        Long price = position.price();
        if (price != null) {
            return isNear(price, position.instrument(), PRICE_FACTOR);
        }
        Instrument defined = directory.find(position.instrument());
        return defined == null || defined.kind() != Kind.FUTURE;
    }

    private boolean fitChange(InstrumentChange change) {
        Instrument old = directory.find(change.instrument());
        Instrument terms;
        try {
            terms = change.applyTo(old, directory::find);
        } catch (InvalidInputException _) {
            return false;
        }
        if (old != null
                && (terms.strike() != old.strike() || !terms.exactMultiplier().equals(old.exactMultiplier()))) {
            return false;
        }
        String underlying = terms.underlying();
        if (!terms.kind().isOption() || underlying == null) {
            return old == null || isNear(terms.price(), change.instrument(), PRICE_FACTOR);
        }
        return isNear(terms.strike(), underlying, STRIKE_FACTOR)
                && (double) terms.price() < STRIKE_FACTOR * (double) terms.strike();
    }

    /** Anything is near an unknown price. */
    private boolean isNear(long figure, String instrument, double factor) {
        Long price = priceOf(instrument);
        return price == null
                || price <= 0
                || ((double) figure < factor * price.doubleValue() && price.doubleValue() < factor * (double) figure);
    }

    private @Nullable Long priceOf(String instrument) {
        Instrument defined = directory.find(instrument);
        if (defined == null) {
            return pricesInFile.get(instrument);
        }
        return defined.price();
    }
}
