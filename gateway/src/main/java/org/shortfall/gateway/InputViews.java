package org.shortfall.gateway;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Fill;
import org.shortfall.model.Instrument;
import org.shortfall.model.InstrumentChange;
import org.shortfall.model.RatesChange;
import org.shortfall.model.RiskTerms;
import org.shortfall.model.Scenarios;
import org.shortfall.model.Tick;
import org.shortfall.model.Times;
import org.shortfall.model.rows.RowKind;

/** Inputs that hold scaled prices or times, with the fields that they are sent with. */
final class InputViews {
    private InputViews() {}

    static JsonObject fill(Fill fill) {
        return Json.object("source", fill.source())
                .with("sequence", fill.sequence())
                .with("account", fill.account())
                .with("book", fill.book())
                .with("instrument", fill.instrument())
                .with("quantity", fill.exactQuantity())
                .withDecimal("price", fill.price())
                .with("time", Times.toInstant(fill.timeNs()));
    }

    static JsonObject tick(Tick tick) {
        return Json.object("instrument", tick.instrument())
                .withDecimal("price", tick.price())
                .with("time", Times.toInstant(tick.timeNs()))
                .with("good_until", goodUntil(tick.goodUntilNs()));
    }

    static @Nullable Instant goodUntil(@Nullable Long timeNs) {
        return timeNs == null || timeNs == 0 ? null : Times.toInstant(timeNs);
    }

    static JsonObject scenarios(Scenarios vector) {
        JsonObject fields = Json.object("instrument", vector.instrument());
        List<String> columns = RowKind.SCENARIOS.required();
        for (int point = 0; point < Scenarios.POINTS; point++) {
            fields.withDecimal(columns.get(1 + point), vector.gains().get(point));
        }
        return fields.withDecimal("underlying_price", vector.underlyingPrice());
    }

    static JsonObject instrument(Instrument terms) {
        // A default that was sent back would count as stated, and so lose its floor and its leverage.
        RatesChange rates = terms.rates().stated();
        RiskTerms risk = terms.risk();
        boolean isThin = terms.liquidQuantity() != Instrument.ALWAYS_LIQUID;
        return Json.object("instrument", terms.instrument())
                .with("kind", terms.kind())
                .withDecimal("price", terms.price())
                .with("multiplier", terms.exactMultiplier())
                .with("deliverable", terms.deliverable())
                .with("underlying", terms.underlying())
                .with("expiry", terms.expiry())
                .with("liquid_quantity", isThin ? terms.liquidQuantity() : null)
                .withDecimal("strike", terms.strike())
                .withDecimal("contract_margin", terms.contractMargin())
                .withDecimal("long_rate", rates.longRate())
                .withDecimal("short_rate", rates.shortRate())
                .withDecimal("option_rate", rates.optionRate())
                .withDecimal("move_down", rates.moveDown())
                .withDecimal("move_up", rates.moveUp())
                .withDecimal("addon_rate", rates.addonRate())
                .withDecimal("max_move", rates.maxMove())
                .with("currency", terms.currency())
                .with("feed", terms.feed())
                .withDecimal("leverage", rates.leverage())
                .with("class", risk.riskClass())
                .with("group", risk.group())
                .withDecimal("offset", risk.offset())
                .withDecimal("spread_margin", risk.spreadMargin())
                .withDecimal("volatility", risk.volatility())
                .withDecimal("interest_rate", risk.interestRate())
                .withDecimal("yield", risk.dividendYield())
                .with("settles", risk.settles())
                .with("style", risk.style())
                .with("expires_at", risk.expiresAtNs() == null ? null : Times.toInstant(risk.expiresAtNs()))
                .withDecimal("max_quiet", risk.maxQuietDays())
                .with("good_until", goodUntil(risk.goodUntilNs()))
                .with("span_series", risk.spanSeries())
                .with("label", risk.label());
    }

    /** Only a new option waits in suspense as a change, and its underlying decides the terms that are left out. */
    static JsonObject instrumentChange(InstrumentChange change) {
        Instrument terms = change.applyTo(null, _ -> null);
        JsonObject fields = instrument(terms);
        if (change.multiplier() == null) {
            fields.remove("multiplier");
        }
        if (change.currency() == null) {
            fields.remove("currency");
        }
        return fields;
    }
}
