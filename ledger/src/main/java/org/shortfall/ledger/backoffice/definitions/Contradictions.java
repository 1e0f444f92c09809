package org.shortfall.ledger.backoffice.definitions;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.legacy.MixedSettlements;
import org.shortfall.ledger.names.InstrumentNames;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Instrument;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Kind;
import org.shortfall.model.Reason;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Validator;
import org.shortfall.model.Version;
import org.shortfall.model.naming.OsiSymbol;

/** Refuses terms that contradict the instrument's own names, or what the shard knows already. Only the deciding shard refuses. */
record Contradictions(Sections state) {
    /** An exchange that closes unexpectedly moves an expiry by this much at most, and the symbol stays. */
    private static final int MOST_DAYS_MOVED = 3;

    /** @param old null for a new instrument */
    void checkTerms(Instrument given, @Nullable Instrument old) {
        if (!applies()) {
            return;
        }
        if (state.versions.has(RuleChange.INDEX_OPTIONS_STATE_SETTLEMENT)) {
            Validator.settlementTime(given, old, underlyingOf(given));
        }
        if (old == null) {
            checkNotTheDollar(given.instrument(), given);
            checkQuotedInDollars(given.instrument(), given);
            checkSymbol(given.instrument(), given, 0);
            new MixedSettlements(state).checkSettlementTime(given);
            if (state.expired.pastNames.mayBeForgotten(given)) {
                throw new InvalidInputException(
                        given.instrument()
                                + " has been settled and forgotten. A later contract under its name needs an expiry of its own");
            }
        } else if (given.kind() != old.kind()
                || given.strike() != old.strike()
                || !Objects.equals(given.expiry(), old.expiry())) {
            InstrumentNames names = state.names.instruments();
            names.namesOf(names.id(old.instrument())).forEach(name -> checkSymbol(name, given, MOST_DAYS_MOVED));
        }
    }

    /** An earlier version took such terms. A split has its own doubt for a symbol that it left behind. */
    void doubtEarlierTerms() {
        state.instruments.forEachListed(id -> {
            if (!agreesWithItsSymbol(id)
                    && state.names.instruments().survives(id)
                    && !state.adjustments.isSettled(id)
                    && state.adjustments.of(id).splits() == null
                    && !state.doubts.isOnInstrument(id, Reason.Cause.UNADJUSTED_OPTION)) {
                state.doubts.raiseOnInstrument(
                        id, Reason.Cause.UNADJUSTED_OPTION, Phrase.of(Wording.CONTRADICTS_SYMBOL));
            }
        });
    }

    /** Follows a user's change of terms. */
    void endDoubtIfMended(int id) {
        if (state.doubts.onInstruments.has(id, Reason.Cause.UNADJUSTED_OPTION, Wording.CONTRADICTS_SYMBOL)
                && agreesWithItsSymbol(id)) {
            state.doubts.endOnInstrument(id, Reason.Cause.UNADJUSTED_OPTION);
        }
    }

    private @Nullable Instrument underlyingOf(Instrument terms) {
        String name = terms.underlying();
        return name == null ? null : state.instruments.defined(name);
    }

    private boolean agreesWithItsSymbol(int id) {
        OsiSymbol symbol = OsiSymbol.parse(state.names.instruments().name(id));
        return symbol == null || symbol.agreesWith(state.instruments.given(id), MOST_DAYS_MOVED);
    }

    /** The instrument is about to get this name too. */
    void checkName(String name, int id) {
        if (applies()) {
            checkNotTheDollar(name, state.instruments.given(id));
            checkQuotedInDollars(name, state.instruments.given(id));
            checkSymbol(name, state.instruments.given(id), MOST_DAYS_MOVED);
        }
    }

    private void checkQuotedInDollars(String name, Instrument terms) {
        if (terms.kind() == Kind.FX && new MixedUnits(state).isQuotedOtherwise(name)) {
            throw new InvalidInputException(name
                    + " is not quoted in dollars, in which a currency is priced: send its ticks and fills under the currency's own code,"
                    + " at its price in dollars. A FIX report of a pair such as USD/CAD needs no alias");
        }
    }

    private void checkNotTheDollar(String name, Instrument terms) {
        if (terms.kind() == Kind.FX
                && name.equalsIgnoreCase(Instrument.BASE_CURRENCY)
                && state.versions.has(RuleChange.TERMS_SHARE_THEIR_UNITS)) {
            throw new InvalidInputException(name
                    + " is the base currency, which needs no definition: leave this row out, and send dollars as cash");
        }
    }

    /** A whole definition under a symbol that the instrument has given up may be that of the symbol's next owner. */
    void checkNoFormerSymbol(String name, Instrument sent) {
        int id = state.names.instruments().id(name);
        if (!applies()
                || !state.instruments.isListed(id)
                || sent.kind().isOption()
                || !state.expired.pastNames.isFormerSymbol(name, id)) {
            return;
        }
        Instrument old = state.instruments.given(id);
        Version version = state.versions.active();
        if (!state.adjustments
                .inPresentShares(id, sent.named(old.instrument()).asIn(version), version)
                .equals(old)) {
            throw new InvalidInputException(
                    "%1$s is a former symbol of %2$s. To change its terms, send them under %2$s. To reuse the ticker, define the new listing under a name of its own and change that to %1$s"
                            .formatted(name, old.instrument()));
        }
    }

    private static void checkSymbol(String name, Instrument terms, int daysMoved) {
        OsiSymbol symbol = OsiSymbol.parse(name);
        if (symbol != null) {
            symbol.requireAgreement(terms, daysMoved);
        }
    }

    private boolean applies() {
        return state.versions.has(RuleChange.CONSISTENT_TERMS) && !state.propagation.isTaking();
    }
}
