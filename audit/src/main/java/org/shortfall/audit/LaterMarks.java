package org.shortfall.audit;

import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.market.FrozenMarket;
import org.shortfall.margin.rules.Anchor;
import org.shortfall.margin.rules.HouseSchedule;
import org.shortfall.margin.rules.MarkedTerms;
import org.shortfall.margin.rules.Market;
import org.shortfall.margin.rules.Membership;
import org.shortfall.margin.rules.RiskVector;
import org.shortfall.model.Version;

/**
 * An earlier market at a later one's marks. The rules, the date and the supplied vectors count among the terms, and stay as
 * they were. An option's repricing follows from the marks.
 *
 * @param hasSplit whether an instrument has split between the two, so that it can only be valued in its new shares
 */
record LaterMarks(FrozenMarket earlier, Market later, IntPredicate hasSplit) implements Market {
    @Override
    public MarkedTerms listing(int id) {
        MarkedTerms now = later.listing(id);
        // The later terms of an instrument that has split may name an underlying or currency that is newer still.
        if (!earlier.isListed(id)) {
            return now;
        }
        MarkedTerms then = earlier.listing(id);
        return hasSplit.test(id)
                ? new MarkedTerms(
                        now.terms().withRates(then.terms().rates()), now.mark(), now.scenarios(), now.overridden())
                : then.withMark(now.mark());
    }

    @Override
    public RiskVector vector(int option) {
        boolean isAsItWas = earlier.isListed(option) && !hasSplit.test(option);
        RiskVector standing = isAsItWas ? RiskVector.carriedOver(earlier, this, option) : null;
        if (standing != null) {
            return standing;
        }
        Anchor present = Anchor.of(this, option);
        if (!hasSameTerms(present, option)) {
            return new RiskVector.Modelled(present);
        }
        return switch (later.vector(option)) {
            case RiskVector.Supplied supplied ->
                supplied.gains().equals(listing(option).scenarios()) ? supplied : new RiskVector.Modelled(present);
            case RiskVector.Modelled modelled ->
                new RiskVector.Modelled(
                        present.at(modelled.underlyingMark(), modelled.anchor().mark()));
        };
    }

    private boolean hasSameTerms(Anchor present, int option) {
        return later.listing(option).terms().equals(present.option())
                && later.listing(present.option().underlying()).terms().equals(present.underlying());
    }

    @Override
    public @Nullable Membership groupOf(int riskClass) {
        return earlier.groupOf(riskClass);
    }

    @Override
    public Version version() {
        return earlier.version();
    }

    @Override
    public int today() {
        return earlier.today();
    }

    @Override
    public Map<String, HouseSchedule> schedules() {
        return earlier.schedules();
    }
}
