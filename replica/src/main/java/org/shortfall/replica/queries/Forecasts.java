package org.shortfall.replica.queries;

import java.math.BigDecimal;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.AccountCopy;
import org.shortfall.ledger.TaggedValuation;
import org.shortfall.margin.rules.Holdings;
import org.shortfall.margin.rules.MarkedTerms;
import org.shortfall.margin.rules.Market;
import org.shortfall.margin.rules.Reference;
import org.shortfall.margin.rules.Rules;
import org.shortfall.margin.rules.Terms;
import org.shortfall.model.Answer;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Kind;
import org.shortfall.model.Reason;
import org.shortfall.model.Validator;
import org.shortfall.protocol.service.Forecast;
import org.shortfall.protocol.service.Query;
import org.shortfall.protocol.service.Supposition;

/** Tries a supposition on a copy of an account, by the reference calculation. */
record Forecasts(AccountCopy copy) {
    static Forecast of(Query.WhatIf query, @Nullable AccountCopy copy, Function<TaggedValuation, Answer> aging) {
        if (copy == null) {
            throw QueryException.noSuchAccount(query.account());
        }
        Forecasts forecasts = new Forecasts(copy);
        Holdings holdings = copy.holdings();
        var actual = Reference.value(holdings, copy.market());
        var supposed = forecasts.value(holdings, query.supposition());
        // A proposed trade may bring in a feed that the account does not use yet.
        long feeds = actual.feedMask() | supposed.feedMask();
        return new Forecast(
                aging.apply(new TaggedValuation(
                        query.account(),
                        actual.margin(),
                        feeds,
                        copy.tag(),
                        Reason.join(actual.staleDoubts(), supposed.staleDoubts()),
                        Reason.join(Reason.notesOf(actual.staleReasons()), Reason.notesOf(supposed.staleReasons())))),
                supposed.margin());
    }

    private org.shortfall.margin.rules.Valuation value(Holdings actual, Supposition supposition) {
        Holdings holdings = actual;
        NamedMarket named = new NamedMarket(copy.market(), copy.names());
        Market market = named.shocked(supposition.stockMove(), supposition.prices());

        for (Supposition.Trade trade : supposition.fills()) {
            int instrument = named.listed(trade.instrument());
            MarkedTerms listing = market.listing(instrument);
            if (listing.terms().kind() == Kind.INDEX) {
                throw new InvalidInputException(Validator.anIndex(trade.instrument()));
            }
            long price = trade.price() == null
                    ? market.valuedAt(instrument)
                    : named.admitted(trade.instrument(), trade.price());
            if (listing.terms().kind() == Kind.FX) {
                BigDecimal bought =
                        Rules.units(listing.terms(), trade.exactQuantity().toBigDecimal());
                holdings = holdings.withCash(instrument, bought).withCash(Terms.USD, Rules.times(bought, -price));
                continue;
            }
            // Books are netted before any charge, so it does not matter which takes the trade.
            holdings = holdings.withFill(0, instrument, listing.terms(), trade.exactQuantity(), price);
        }
        for (Map.Entry<String, BigDecimal> payment : supposition.cash().entrySet()) {
            holdings = holdings.withCash(named.currency(payment.getKey()), payment.getValue());
        }
        return Reference.value(holdings, market);
    }
}
