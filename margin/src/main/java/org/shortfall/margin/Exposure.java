package org.shortfall.margin;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Decimals;
import org.shortfall.model.Kind;
import org.shortfall.model.Margin;

/**
 * An account in the form that is quick to value: a {@link Sleeve} for each currency. It all derives from the {@link
 * AccountState}, so it can be closed and built again at any time.
 */
final class Exposure {
    private static final long PER_CENT = Decimals.ONE / 100;
    /** A total of this many bits fits a long as cents, and so does a difference of two. */
    private static final int CENTS_BITS = 80;
    /** Rounding equity and requirement moves the excess by less than this. */
    private static final double ROUNDING_CENTS = 3;

    private final Shared shared;
    private final int account;
    private final AccountState state;
    private final Sleeve home;
    private List<ForeignSleeve> foreign = List.of();
    private double excessCents;

    private Exposure(Shared shared, int account, AccountState state) {
        this.shared = shared;
        this.account = account;
        this.state = state;
        home = new Sleeve(shared, account, state.method, state.lots.instruments());
    }

    /** Null if the account holds too many units for a sleeve. */
    static @Nullable Exposure build(Shared shared, int account, AccountState state) {
        Exposure exposure = new Exposure(shared, account, state);
        state.currencies().forEach(exposure::cashMoved);
        if (state.lots.forEachNet((instrument, quantity) -> exposure.add(instrument, quantity))) {
            return exposure;
        }
        exposure.close();
        return null;
    }

    int size() {
        int size = home.size();
        for (int i = 0; i < foreign.size(); i++) {
            size += foreign.get(i).sleeve().size();
        }
        return size;
    }

    void cashMoved(int currency) {
        shared.bounds().wake(sleeve(currency).watch());
    }

    /** Adds to a position. Returns false if this exposure must be closed. */
    boolean add(int instrument, long quantity) {
        Terms terms = shared.instruments().terms(instrument);
        Sleeve sleeve = sleeve(terms.currency());
        shared.bounds().wake(sleeve.watch());
        return sleeve.add(instrument, terms, quantity);
    }

    /** Like {@link #add}, for a trade whose cost has come out of cash. It need not make the account due. */
    boolean fill(int instrument, Terms terms, long quantity, long price) {
        Sleeve sleeve = sleeve(terms.currency());
        shared.bounds()
                .spend(sleeve.watch(), Math.abs((double) quantity) * mostEffectPerContract(instrument, terms, price));
        return sleeve.add(instrument, terms, quantity) && !sleeve.isSparse();
    }

    /** The most that trading one contract can do to the excess, with the marks anywhere in their bands. */
    private double mostEffectPerContract(int instrument, Terms terms, long price) {
        Instruments instruments = shared.instruments();
        long mark = instruments.mark(instrument);
        double perUnit = Math.abs(mark - price) + 2 * shared.bounds().reach(instrument);
        if (terms.kind().isOption()) {
            perUnit += 2 * shared.bounds().reach(terms.underlying()) + Rules.CLASS_MINIMUM;
            int underlying = terms.underlying();
            perUnit += Rules.joinsClass(state.method, instruments.hasScenarios(instrument))
                    ? instruments.largestScenario(instrument)
                    : Math.max(
                            mark,
                            Rules.shortOptionCharge(
                                    terms, instruments.terms(underlying).rates(), instruments.mark(underlying)));
        } else {
            perUnit +=
                    instruments.quotes(state.method).largerCharge(instrument) + Rules.concentrationCharge(terms, mark);
        }
        return perUnit * terms.multiplier() + (terms.kind() == Kind.FUTURE ? terms.contractMargin() : 0);
    }

    /** See {@link Sleeve#withdraw}. The positions go back in by {@link #add}. */
    List<Lot> withdraw(int instrument) {
        shared.bounds().wake(home.watch());
        List<Lot> withdrawn = home.withdraw(instrument);
        foreign.forEach(other -> withdrawn.addAll(other.sleeve().withdraw(instrument)));
        return withdrawn;
    }

    Valuation value() {
        Int128 equity = new Int128();
        Int128 requirement = new Int128();
        home.addTotals(equity, requirement);
        if (!foreign.isEmpty()
                || !state.cash(Terms.USD).addTo(equity)
                || !equity.fits(CENTS_BITS)
                || !requirement.fits(CENTS_BITS)) {
            return valueInDecimals();
        }
        requirement.add(PER_CENT - 1);
        long equityCents = equity.floorDiv(PER_CENT);
        long requirementCents = requirement.floorDiv(PER_CENT);
        excessCents = (double) (equityCents - requirementCents);
        Dependencies dependencies = home.dependencies();
        Margin margin = new Margin(
                BigDecimal.valueOf(equityCents, 2),
                BigDecimal.valueOf(requirementCents, 2),
                state.incomplete,
                dependencies.overridden());
        return new Valuation(margin, dependencies.feedMask());
    }

    private Valuation valueInDecimals() {
        List<Breakdown.Currency> currencies = new ArrayList<>(1 + foreign.size());
        currencies.add(home.totals(Terms.USD, state.cash(Terms.USD), Decimals.ONE, 0));
        long feedMask = home.dependencies().feedMask();
        boolean overridden = home.dependencies().overridden();
        for (ForeignSleeve other : foreign) {
            currencies.add(other.totals());
            feedMask |= other.feedMask();
            overridden |= other.overridden();
        }
        Margin margin = Rules.margin(currencies, state.incomplete, overridden);
        excessCents = margin.excess().unscaledValue().doubleValue();
        return new Valuation(margin, feedMask);
    }

    /** Straight after {@link #value}: makes the account due once it may be on the other side than the one given. */
    void arm(boolean inShortfall) {
        double slack = ((inShortfall ? -excessCents : excessCents) - ROUNDING_CENTS) * PER_CENT;
        double share = slack / (1 + foreign.size());
        home.trimNoise();
        shared.bounds().arm(home.watch(), share, 0);
        for (int i = 0; i < foreign.size(); i++) {
            foreign.get(i).arm(share);
        }
    }

    void close() {
        home.close();
        foreign.forEach(ForeignSleeve::close);
    }

    private Sleeve sleeve(int currency) {
        if (currency == Terms.USD) {
            return home;
        }
        for (ForeignSleeve other : foreign) {
            if (other.currency() == currency) {
                return other.sleeve();
            }
        }
        foreign = new ArrayList<>(foreign);
        foreign.add(new ForeignSleeve(shared, account, state, currency));
        return foreign.getLast().sleeve();
    }
}
