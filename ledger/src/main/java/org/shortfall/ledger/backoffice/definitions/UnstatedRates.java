package org.shortfall.ledger.backoffice.definitions;

import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.market.Definition;
import org.shortfall.ledger.market.JournalDays;
import org.shortfall.ledger.state.Sections;
import org.shortfall.margin.rules.Anchor;
import org.shortfall.margin.rules.Rules;
import org.shortfall.margin.rules.Terms;
import org.shortfall.model.Reason;
import org.shortfall.model.RiskTerms;
import org.shortfall.model.RuleChange;

/**
 * Doubts each European option that has long enough to run for interest to matter, while its underlying states no rate. The model then
 * uses a rate of zero and fits the mark with a wrong volatility, and no mark can show that.
 */
public record UnstatedRates(Sections state) {
    private static final Reason.Cause CAUSE = Reason.Cause.NO_INTEREST_RATE;

    public void reviewAll() {
        state.instruments.forEachListed(this::review);
    }

    public void timeMovedFrom(long beforeNs) {
        if (JournalDays.dayAt(beforeNs) != today()) {
            reviewAll();
        }
    }

    /** Follows each change of terms. An underlying's kind decides the default style of its options. */
    public void defined(@Nullable Definition old, int id) {
        Definition now = state.instruments.get(id);
        review(id);
        if (old != null
                && (statesRate(old) != statesRate(now)
                        || old.terms().kind() != now.terms().kind())) {
            state.instruments.forEachOptionOn(id, this::review);
        }
    }

    public void review(int id) {
        if (!state.versions.has(RuleChange.RATES_ARE_STATED)) {
            return;
        }
        if (lacksRate(id)) {
            state.doubts.raiseOnInstrument(id, CAUSE, Phrase.NONE);
        } else {
            state.doubts.endOnInstrument(id, CAUSE);
        }
    }

    private boolean lacksRate(int id) {
        if (!state.instruments.isOption(id)) {
            return false;
        }
        Terms option = state.instruments.get(id).terms();
        Definition underlying = state.instruments.get(option.underlying());
        return Rules.isEuropean(option, underlying.terms())
                && !statesRate(underlying)
                && option.expiryDay() != Terms.NO_EXPIRY
                && Anchor.interestMattersOver(option.expiryDay() - today())
                && state.names.instruments().survives(id)
                && !state.adjustments.isSettled(id);
    }

    private static boolean statesRate(Definition underlying) {
        RiskTerms risk = underlying.risk();
        return risk != null && risk.interestRate() != null;
    }

    private long today() {
        return JournalDays.dayAt(state.calendar.nowNs());
    }
}
