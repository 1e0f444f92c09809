package org.shortfall.model.naming;

import java.math.BigDecimal;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Instrument;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Kind;

/**
 * What a price is counted in.
 *
 * @param inHundredths as with pence, which are written GBp or GBX
 */
public record Denomination(String currency, boolean inHundredths) {
    private static final Map<String, String> HUNDREDTHS = Map.of(
            "GBp", "GBP", "GBX", "GBP", "ZAc", "ZAR", "ZAC", "ZAR", "ZAX", "ZAR", "ILA", "ILS", "USd", "USD", "USX",
            "USD");
    private static final BigDecimal HUNDREDTH = new BigDecimal("0.01");

    public static Denomination of(String code) {
        String upper = code.toUpperCase(Locale.ROOT);
        String whole = HUNDREDTHS.getOrDefault(code, HUNDREDTHS.get(upper));
        return new Denomination(whole == null ? upper : whole, whole != null);
    }

    /** What an instrument is marked in. A stock with a multiplier of 0.01 is marked in hundredths. */
    public static Denomination of(Instrument defined) {
        return defined.kind() == Kind.STOCK
                ? ofStock(defined.currency(), defined.exactMultiplier().toBigDecimal())
                : of(defined.currency());
    }

    public static Denomination ofStock(String currency, BigDecimal multiplier) {
        return multiplier.compareTo(HUNDREDTH) == 0 ? new Denomination(of(currency).currency, true) : of(currency);
    }

    /** The same price in other units of the same currency. */
    public BigDecimal in(Denomination units, BigDecimal price) {
        return equals(units) ? price : price.scaleByPowerOfTen(inHundredths ? -2 : 2);
    }

    /**
     * The price in the units in which the instrument is marked.
     *
     * @param defined null if the instrument is not defined yet
     * @throws InvalidInputException if that would take a rate of exchange, or a guess
     */
    public BigDecimal convert(BigDecimal price, String name, @Nullable Instrument defined, Directory directory) {
        if (defined == null) {
            if (inHundredths) {
                throw new InvalidInputException("the price is in " + this + ", and " + name + " is not defined");
            }
            return price;
        }
        // A trade in a currency may name the currency that is bought.
        if (defined.kind() == Kind.FX && equals(of(name))) {
            return price;
        }
        Instrument quotedAs = quotedAs(defined, directory);
        Denomination marked = of(quotedAs);
        if (equals(marked)) {
            return price;
        }
        if (quotedAs.kind() != Kind.STOCK || !currency.equals(marked.currency)) {
            throw new InvalidInputException("the price is in %s, but %s is priced in %s".formatted(this, name, marked));
        }
        return in(marked, price);
    }

    /** An option's strike is compared with its underlying's mark, so one that delivers its multiplier is marked in the same hundredths. */
    private static Instrument quotedAs(Instrument defined, Directory directory) {
        Instrument under =
                defined.kind().isOption() && defined.underlying() != null ? directory.find(defined.underlying()) : null;
        if (under == null || !of(under).inHundredths()) {
            return defined;
        }
        if (defined.deliverable() != null || !defined.currency().equals(under.currency())) {
            throw new InvalidInputException(
                    "%s is marked in %s, so give the price of %s with no currency, in the units of its multiplier"
                            .formatted(under.instrument(), of(under), defined.instrument()));
        }
        return under;
    }

    @Override
    public String toString() {
        return inHundredths ? "hundredths of " + currency : currency;
    }
}
