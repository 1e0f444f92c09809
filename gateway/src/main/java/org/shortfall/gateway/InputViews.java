package org.shortfall.gateway;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Decimals;
import org.shortfall.model.Fill;
import org.shortfall.model.Instrument;
import org.shortfall.model.InstrumentChange;
import org.shortfall.model.Rates;
import org.shortfall.model.RiskTerms;
import org.shortfall.model.Scenarios;
import org.shortfall.model.Tick;
import org.shortfall.model.Times;
import org.shortfall.model.Version;
import org.shortfall.model.rows.RowKind;

/** Inputs that hold scaled prices or times, with the fields that they are sent with. */
final class InputViews {
    private InputViews() {}

    static Map<String, Object> fill(Fill fill) {
        return Json.object(
                "source",
                fill.source(),
                "sequence",
                fill.sequence(),
                "account",
                fill.account(),
                "book",
                fill.book(),
                "instrument",
                fill.instrument(),
                "quantity",
                fill.exactQuantity(),
                "price",
                Decimals.format(fill.price()),
                "time",
                time(fill.timeNs()));
    }

    static Map<String, Object> tick(Tick tick) {
        return Json.object(
                "instrument", tick.instrument(), "price", Decimals.format(tick.price()), "time", time(tick.timeNs()));
    }

    static Map<String, Object> scenarios(Scenarios vector) {
        Map<String, Object> fields = Json.object("instrument", vector.instrument());
        List<String> columns = RowKind.SCENARIOS.required();
        for (int point = 0; point < Scenarios.POINTS; point++) {
            fields.put(columns.get(1 + point), Decimals.format(vector.gains().get(point)));
        }
        if (vector.underlyingPrice() != null) {
            fields.put("underlying_price", Decimals.format(vector.underlyingPrice()));
        }
        return fields;
    }

    static Map<String, Object> instrument(Instrument terms) {
        Rates rates = terms.rates().inForce(terms.kind());
        Map<String, Object> fields = Json.object("instrument", terms.instrument(), "kind", terms.kind());
        fields.put("price", Decimals.format(terms.price()));
        fields.put("multiplier", terms.exactMultiplier());
        if (terms.deliverable() != null) {
            fields.put("deliverable", terms.deliverable());
        }
        if (terms.underlying() != null) {
            fields.put("underlying", terms.underlying());
        }
        if (terms.expiry() != null) {
            fields.put("expiry", terms.expiry());
        }
        if (terms.liquidQuantity() != Instrument.ALWAYS_LIQUID) {
            fields.put("liquid_quantity", terms.liquidQuantity());
        }
        fields.put("strike", Decimals.format(terms.strike()));
        fields.put("contract_margin", Decimals.format(terms.contractMargin()));
        fields.put("long_rate", Decimals.format(rates.longRate()));
        fields.put("short_rate", Decimals.format(rates.shortRate()));
        fields.put("option_rate", Decimals.format(rates.optionRate()));
        fields.put("move_down", Decimals.format(rates.moveDown()));
        fields.put("move_up", Decimals.format(rates.moveUp()));
        fields.put("addon_rate", Decimals.format(rates.addonRate()));
        fields.put("max_move", Decimals.format(rates.maxMove(terms.kind(), Version.CURRENT)));
        fields.put("currency", terms.currency());
        fields.put("feed", terms.feed());
        RiskTerms risk = terms.risk();
        fields.put("leverage", Decimals.format(rates.leverage()));
        putIfStated(fields, "class", risk.riskClass());
        putIfStated(fields, "group", risk.group());
        putIfStated(fields, "offset", risk.offset());
        putIfStated(fields, "spread_margin", risk.spreadMargin());
        putIfStated(fields, "volatility", risk.volatility());
        putIfStated(fields, "interest_rate", risk.interestRate());
        putIfStated(fields, "yield", risk.dividendYield());
        putIfStated(fields, "settles", risk.settles());
        return fields;
    }

    private static void putIfStated(Map<String, Object> fields, String name, @Nullable Object term) {
        if (term != null) {
            fields.put(name, term instanceof Long decimal ? Decimals.format(decimal) : term);
        }
    }

    /** Only a new option waits in suspense as a change, and its underlying decides the terms that are left out. */
    static Map<String, Object> instrumentChange(InstrumentChange change) {
        Instrument terms = change.applyTo(null, _ -> null);
        Map<String, Object> fields = instrument(terms);
        if (change.multiplier() == null) {
            fields.remove("multiplier");
        }
        if (change.currency() == null) {
            fields.remove("currency");
        }
        return fields;
    }

    private static String time(long timeNs) {
        return Times.toInstant(timeNs).toString();
    }
}
