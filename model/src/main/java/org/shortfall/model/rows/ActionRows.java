package org.shortfall.model.rows;

import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Alias;
import org.shortfall.model.Delivery;
import org.shortfall.model.Dividend;
import org.shortfall.model.Expiry;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.OptionAdjustment;
import org.shortfall.model.PriceConfirmation;
import org.shortfall.model.PriceOverride;
import org.shortfall.model.PriceRelease;
import org.shortfall.model.Split;
import org.shortfall.model.Stated;
import org.shortfall.model.SymbolChange;

/** Turns a row of a corporate action, or of an operator's word on a price, into its input. */
final class ActionRows {
    private ActionRows() {}

    /** The time has no default: "now" would convert a position that was loaded in the new shares. */
    static Split split(Fields row) {
        if (!row.has(Fields.EFFECTIVE)) {
            throw new InvalidInputException("effective is missing");
        }
        return new Split(
                row.name("source"),
                row.whole("sequence"),
                row.name("instrument"),
                row.whole("new_shares"),
                row.whole("old_shares"),
                row.timeNsOrStart(Fields.EFFECTIVE),
                row.nowNs());
    }

    static OptionAdjustment adjustment(Fields row) {
        return new OptionAdjustment(
                row.name("instrument"),
                row.has("new_symbol") ? row.name("new_symbol") : null,
                row.has("strike") ? row.price("strike") : null,
                row.has("multiplier") ? row.multiplier("multiplier") : null,
                row.has("deliverable") ? row.multiplier("deliverable") : null,
                statedEffective(row),
                row.nowNs(),
                carry(row));
    }

    private static OptionAdjustment.@Nullable Carry carry(Fields row) {
        if (row.has("old_price") != row.has("price")) {
            throw new InvalidInputException(
                    "state both old_price and price: a future's last settlement price, and the one at which it is carried on");
        }
        return row.has("price") ? new OptionAdjustment.Carry(row.price("old_price"), row.price("price")) : null;
    }

    static SymbolChange symbolChange(Fields row) {
        return new SymbolChange(
                row.name("instrument"),
                row.name("new_symbol"),
                statedEffective(row),
                row.has("type") ? row.choice("type", SymbolChange.Type.values()) : null);
    }

    static Alias alias(Fields row) {
        return new Alias(row.name("instrument"), row.name("alias"), statedEffective(row));
    }

    private static long statedEffective(Fields row) {
        return row.has(Fields.EFFECTIVE) ? row.timeNsOrStart(Fields.EFFECTIVE) : OptionAdjustment.UNSTATED;
    }

    /** The time has no default: "now" would pay whoever has bought since the real one. */
    static Dividend dividend(Fields row) {
        if (!row.has("ex_time")) {
            throw new InvalidInputException("ex_time is missing");
        }
        boolean isSpecial = isSpecial(row.name("type", "regular"));
        return new Dividend(
                row.name("source"),
                row.whole("sequence"),
                row.name("instrument"),
                row.price("amount"),
                row.timeNsOrStart("ex_time"),
                isSpecial,
                row.has("type") && !isSpecial,
                row.has("pay_date") ? row.timeNsOrNoon("pay_date") : 0);
    }

    private static boolean isSpecial(String type) {
        return switch (type.toLowerCase(Locale.ROOT).replaceFirst(" dividend$", "")) {
            case "special" -> true;
            case "regular", "cash" -> false;
            default ->
                throw new InvalidInputException("type '%s' is not one of regular, cash, special".formatted(type));
        };
    }

    static Delivery exercise(Fields row) {
        return Delivery.exercise(
                row.name("source"),
                row.whole("sequence"),
                row.name("account"),
                row.name("book", ""),
                row.name("instrument"),
                row.quantity("quantity"),
                row.timeNsOrNow("time"));
    }

    static Delivery assignment(Fields row) {
        return Delivery.assignment(
                row.name("source"),
                row.whole("sequence"),
                row.name("account"),
                row.name("book", ""),
                row.name("instrument"),
                row.quantity("quantity"),
                row.timeNsOrNow("time"));
    }

    static Expiry expiry(Fields row) {
        Expiry expiry = new Expiry(row.name("instrument"), row.price("price"));
        return row.has("underlying_price") ? expiry.fixedAt(row.price("underlying_price")) : expiry;
    }

    static PriceOverride override(Fields row) {
        return new PriceOverride(
                row.name("instrument"),
                row.price("price"),
                row.name("operator"),
                row.name("reason"),
                givenNs(row),
                !row.has(Stated.COLUMN),
                row.goodUntilNs());
    }

    static PriceConfirmation confirmation(Fields row) {
        return new PriceConfirmation(
                row.name("instrument"),
                row.name("operator"),
                row.name("reason"),
                givenNs(row),
                !row.has(Stated.COLUMN));
    }

    /** A row that is dated ahead would cover prices that its operator has not seen. */
    private static long givenNs(Fields row) {
        return row.has(Stated.COLUMN) ? Stated.requireNotAhead(row.statedAtNs(), row.nowNs()) : row.nowNs();
    }

    static PriceRelease release(Fields row) {
        return new PriceRelease(row.name("instrument"), row.name("operator"), row.name("reason"), row.statedAtNs());
    }
}
