package org.shortfall.margin.rules;

import java.math.BigDecimal;
import org.shortfall.model.Decimals;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.Multiplier;
import org.shortfall.model.Quantity;
import org.shortfall.model.Rates;

/** Terms with the default rates, in USD on feed 0. */
public final class Fixtures {
    public static final Terms STOCK = terms(Kind.STOCK, 1, Terms.NO_UNDERLYING, 0);

    private Fixtures() {}

    public static long price(String text) {
        return Decimals.of("price", new BigDecimal(text));
    }

    /** In millionths. */
    public static long shares(long whole) {
        return whole * Quantity.ONE;
    }

    public static Terms option(Kind kind, int underlying, String strike) {
        return terms(kind, 100, underlying, price(strike));
    }

    public static Terms terms(Kind kind, long multiplier, int underlying, long strike) {
        return new Terms(
                kind,
                Multiplier.of(multiplier),
                underlying,
                strike,
                0,
                Rates.DEFAULT,
                Instrument.ALWAYS_LIQUID,
                Terms.USD,
                0,
                null);
    }
}
