package org.shortfall.margin.rules;

import org.shortfall.model.Version;

/**
 * A market with one schedule's rates and moves, in which no class is in a group. A supplied vector is for the regulatory moves, so the
 * model prices an option whose moves are widened.
 */
record HouseMarket(Market regulatory, HouseSchedule applied) implements Market {
    @Override
    public MarkedTerms listing(int instrument) {
        MarkedTerms listing = regulatory.listing(instrument);
        Terms terms = listing.terms();
        HouseTerms house = applied.termsOf(instrument, terms, version());
        return house.equals(HouseTerms.NONE)
                ? listing
                : new MarkedTerms(
                        terms.withRates(house.raise(terms.rates())),
                        listing.mark(),
                        listing.scenarios(),
                        listing.overridden());
    }

    @Override
    public RiskVector vector(int option) {
        int underlying = regulatory.listing(option).terms().underlying();
        Terms terms = regulatory.listing(underlying).terms();
        return applied.termsOf(underlying, terms, version()).widensMoves(terms.rates())
                ? Market.super.vector(option)
                : regulatory.vector(option);
    }

    @Override
    public Version version() {
        return regulatory.version();
    }

    @Override
    public int today() {
        return regulatory.today();
    }
}
