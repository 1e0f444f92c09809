package org.shortfall.ledger.backoffice.definitions;

import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.market.Definition;
import org.shortfall.ledger.state.Sections;
import org.shortfall.margin.rules.Terms;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.Multiplier;
import org.shortfall.model.Reason;
import org.shortfall.model.RuleChange;
import org.shortfall.model.naming.CurrencyPair;

/**
 * Doubts terms whose figures the rules would compare in different units. They can't be refused, since an option and its underlying
 * come in either order, and change one row at a time.
 */
public record MixedUnits(Sections state) {
    /** A whole {@link Instrument} has this unless its sender thought of it. */
    private static final Multiplier OF_STOCK_OPTION = Multiplier.of(100);

    public void doubtStored() {
        state.instruments.forEachListed(this::review);
    }

    public void defined(@Nullable Definition old, int id) {
        if (!state.versions.has(RuleChange.TERMS_SHARE_THEIR_UNITS)) {
            return;
        }
        review(id);
        if (old != null && !old.terms().isHeldAlike(state.instruments.get(id).terms())) {
            state.instruments.optionsOn(id).forEach(this::review);
        }
    }

    /** Whether a currency with this name would get prices that are not in dollars. */
    boolean isQuotedOtherwise(String name) {
        return state.versions.has(RuleChange.CURRENCY_NAMES_ARE_IN_DOLLARS)
                && CurrencyPair.isQuotedOtherwise(name, code -> {
                    Instrument defined = state.instruments.defined(code);
                    return defined != null && defined.kind() == Kind.FX;
                });
    }

    /** Follows a change to the instrument's names. */
    void reviewIfCurrency(int id) {
        if (state.versions.has(RuleChange.CURRENCY_NAMES_ARE_IN_DOLLARS)
                && state.instruments.isListed(id)
                && state.instruments.isCurrency(id)) {
            review(id);
        }
    }

    public void doubtStoredCurrencies() {
        state.instruments.forEachListed(this::reviewIfCurrency);
    }

    private void review(int id) {
        Wording why = why(id);
        if (why == null) {
            state.doubts.endOnInstrument(id, Reason.Cause.MIXED_UNITS);
        } else {
            state.doubts.raiseOnInstrument(id, Reason.Cause.MIXED_UNITS, Phrase.of(why));
        }
    }

    private @Nullable Wording why(int id) {
        Terms terms = state.instruments.get(id).terms();
        if (terms.kind() == Kind.FX) {
            if (state.names.instruments().name(id).equals(Instrument.BASE_CURRENCY)) {
                return Wording.SECOND_DOLLAR;
            }
            return state.names.instruments().namesOf(id).stream().anyMatch(this::isQuotedOtherwise)
                    ? Wording.NAMED_AS_ANOTHER_PAIR
                    : null;
        } else if (!terms.kind().isOption()
                || state.adjustments.isSettled(id)
                || !state.names.instruments().survives(id)) {
            return null;
        }
        Terms underlying = state.instruments.get(terms.underlying()).terms();
        // An index is in points, as its options' strikes are, so it need state no currency.
        boolean isInPoints = underlying.kind() == Kind.INDEX && underlying.currency() == Terms.USD;
        if (terms.currency() != underlying.currency() && !isInPoints) {
            return Wording.CURRENCY_UNLIKE_UNDERLYING;
        }
        return underlying.kind() == Kind.FUTURE
                        && terms.multiplier().equals(OF_STOCK_OPTION)
                        && !underlying.multiplier().equals(OF_STOCK_OPTION)
                        && terms.deliverable() == null
                ? Wording.SIZE_UNLIKE_FUTURE
                : null;
    }
}
