package org.shortfall.margin;

import org.shortfall.model.Decimals;

/** A {@link Sleeve} in a currency other than USD, which depends on that currency's mark as well. */
final class ForeignSleeve {
    private final Shared shared;
    private final int currency;
    private final Balance cash;
    private final Sleeve sleeve;
    private final int holderSlot;

    /** As last valued: the excess in USD moves by at most this for each unit that the currency's mark moves. */
    private double converted;

    ForeignSleeve(Shared shared, int account, AccountState state, int currency) {
        this.shared = shared;
        this.currency = currency;
        cash = state.cash(currency);
        sleeve = new Sleeve(shared, account, state.method, 0);
        holderSlot = shared.bounds().hold(sleeve.watch(), currency);
    }

    int currency() {
        return currency;
    }

    Sleeve sleeve() {
        return sleeve;
    }

    long feedMask() {
        return isEmpty() ? 0 : sleeve.dependencies().feedMask() | 1L << terms().feed();
    }

    boolean overridden() {
        return !isEmpty()
                && (sleeve.dependencies().overridden() || shared.instruments().isOverridden(currency));
    }

    Breakdown.Currency totals() {
        Breakdown.Currency totals = sleeve.totals(
                currency,
                cash,
                shared.instruments().mark(currency),
                terms().rates().longRate());
        converted = Decimals.ONE
                * (withAddOn() * Math.abs(totals.equity().doubleValue())
                        + totals.requirement().doubleValue());
        return totals;
    }

    /**
     * Room is kept in the sleeve's own currency, priced at twice the present mark. The currency's own weight includes
     * the room, so the room is gone before the mark can double.
     */
    void arm(double slackUsd) {
        double mark = Math.max(1, Math.abs((double) shared.instruments().mark(currency)));
        double slack = slackUsd * Decimals.ONE / (2 * mark * withAddOn());
        double weight = (converted + Math.max(0, slack)) / mark;
        Bounds bounds = shared.bounds();
        sleeve.trimNoise();
        bounds.weigh(currency, holderSlot, weight);
        bounds.arm(sleeve.watch(), slack, weight * bounds.reach(currency));
    }

    void close() {
        shared.bounds().release(currency, holderSlot);
        sleeve.close();
    }

    private boolean isEmpty() {
        return sleeve.size() == 0 && cash.isZero();
    }

    private double withAddOn() {
        return 1 + (double) terms().rates().longRate() / Decimals.ONE;
    }

    private Terms terms() {
        return shared.instruments().terms(currency);
    }
}
