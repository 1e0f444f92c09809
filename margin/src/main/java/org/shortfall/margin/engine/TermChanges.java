package org.shortfall.margin.engine;

import java.util.Objects;
import org.shortfall.margin.nets.NetPrefetcher;
import org.shortfall.margin.rules.Stresses;
import org.shortfall.margin.rules.Terms;

/**
 * Takes positions out of their nets before a change that the nets' records depend on. The next round puts them back under the new terms.
 * Most changes of rates move no position, as they change only the sheet's rows. Nor does a new group: the round moves whole nets.
 * Each method is called before the book's market changes.
 */
final class TermChanges {
    private final Engine engine;
    private final Instruments instruments;

    TermChanges(Engine engine) {
        this.engine = engine;
        instruments = engine.instruments;
    }

    void beforeTerms(int instrument, Terms terms) {
        if (!engine.followsAnyone()) {
            return;
        }
        engine.nets.termsWillChange(instrument);
        Terms old = instruments.isDefined(instrument) ? instruments.terms(instrument) : null;
        if (old == null) {
            engine.waiting.cover(instrument);
        } else if (!isNettedAlike(old, terms)) {
            engine.withOptions(instrument).forEachInt(this::lift);
        } else if (old.liquidQuantity() != terms.liquidQuantity()
                || Stresses.hasNoLoanValue(old, true) != Stresses.hasNoLoanValue(terms, true)) {
            lift(instrument);
        }
    }

    /** An account counts its uses of overridden marks as its positions open and close. */
    void beforeOverride(int instrument) {
        if (engine.followsAnyone()) {
            engine.withOptions(instrument).forEachInt(this::lift);
        }
    }

    /** An option pairs differently once it has expired. */
    void beforeDate(int day) {
        int today = instruments.today();
        for (int instrument = 0;
                day != today && engine.followsAnyone() && instrument < instruments.capacity();
                instrument++) {
            if (instruments.isDefined(instrument) && instruments.underlying(instrument) != Terms.NO_UNDERLYING) {
                int expiry = instruments.terms(instrument).expiryDay();
                if ((expiry < today) != (expiry < day)) {
                    // A list that reads a copy of the totals outlasts a new date, and needs the old feeds and flags.
                    engine.possibleHolders(instrument).forEach(engine.accounts::toChange);
                    lift(instrument);
                }
            }
        }
    }

    /** Whether the nets of the instrument, and of the options on it, are stored alike under both. */
    private static boolean isNettedAlike(Terms one, Terms other) {
        return one.isHeldAlike(other)
                && one.strike() == other.strike()
                && one.contractMargin() == other.contractMargin()
                && Objects.equals(one.deliverable(), other.deliverable())
                && one.expiryOrder() == other.expiryOrder()
                && one.feed() == other.feed()
                && one.rates().leverage() == other.rates().leverage()
                && Objects.equals(one.risk().label(), other.risk().label())
                && Objects.equals(one.risk().span(), other.risk().span())
                && Objects.equals(one.risk().leader(), other.risk().leader())
                && one.risk().riskClass() == other.risk().riskClass()
                && one.risk().spreadMargin() == other.risk().spreadMargin();
    }

    private void lift(int instrument) {
        if (engine.waiting.covers(instrument)) {
            return;
        }
        int[] holders = engine.possibleHolders(instrument).toArray();
        for (int from = 0; from < holders.length; from += NetPrefetcher.MOST) {
            int to = Math.min(holders.length, from + NetPrefetcher.MOST);
            int first = from;
            engine.prefetchPositions(to - from, i -> (long) holders[first + i] << Integer.SIZE | instrument);
            for (int i = from; i < to; i++) {
                engine.waiting.add(
                        holders[i], instrument, engine.followed(holders[i]).remove(instrument));
            }
        }
        engine.waiting.cover(instrument);
    }
}
