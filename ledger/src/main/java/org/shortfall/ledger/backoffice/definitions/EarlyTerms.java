package org.shortfall.ledger.backoffice.definitions;

import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.shortfall.ledger.actions.Conversion;
import org.shortfall.ledger.actions.Ratio;
import org.shortfall.ledger.backoffice.splits.Splits;
import org.shortfall.ledger.core.Verdict;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Dividend;
import org.shortfall.model.FirmOrder;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.OptionAdjustment;
import org.shortfall.model.Outcome;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Split;
import org.shortfall.model.Times;

/**
 * Vendors publish an action's new terms before its time, when they would be set against the old shares and their price. A figure
 * that a split is sure to give waits for that split. Where an action's terms are not known for sure, the option owes them at once.
 */
public record EarlyTerms(Sections state) {
    /** Follows each firm-wide input, since the terms may have come before their action was sent. */
    public void after(Input input, Verdict verdict) {
        if ((input instanceof Split || input instanceof Dividend || input instanceof OptionAdjustment)
                && verdict.outcome() == Outcome.SAVED
                && isInForce()) {
            int id = state.names.instruments().id(FirmOrder.instrumentOf(input).orElseThrow());
            if (state.instruments.isListed(id)) {
                review(id);
                state.instruments.optionsOn(id).forEach(this::review);
            }
        }
    }

    /**
     * Version 6 kept in every shard when a strike changed, but not a deliverable. So one that neither the multiplier nor an
     * action explains counts as changed by that version's last input.
     */
    void upgrade(int id) {
        holdBack(id);
        if (state.instruments.isOption(id) && !state.adjustments.isSettled(id)) {
            long changedNs =
                    hasOwnDeliverable(id) ? state.versions.step().lastInputNs() : state.arrivals.strikeChangedNs(id);
            state.latestTerms.ofInstruments.set(id, Set.of(TermColumn.EARLIER_REDEFINITION), changedNs);
            doubt(id);
        }
    }

    private boolean hasOwnDeliverable(int option) {
        Instrument terms = state.instruments.given(option);
        Conversion latest = state.adjustments.of(option).latestConversion();
        return !Conversion.delivers(terms)
                .equals(latest == null ? terms.exactMultiplier() : Conversion.delivers(latest.terms(latest.before())));
    }

    private void review(int id) {
        holdBack(id);
        doubt(id);
    }

    boolean mayHoldBack(Set<TermColumn> changed) {
        return isInForce()
                && state.splits.anyToCome()
                && (changed.contains(TermColumn.STRIKE) || changed.contains(TermColumn.LIQUID_QUANTITY));
    }

    void holdBack(int id) {
        List<Split> splits = state.calendar.of(stockOf(id)).toCome();
        if (!splits.isEmpty()
                && !state.adjustments.isSettled(id)
                && (ratioOf(splits.getFirst()).isWhole() || id == stockOf(id))) {
            state.arrivals.takeBackEarlyFigures(
                    id, ratioOf(splits.getFirst()), splits.getFirst().effectiveNs());
        }
    }

    void doubt(int option) {
        ContractTimes times = new ContractTimes(state);
        long changedNs = Math.max(
                Math.max(
                        times.timeNs(option, TermColumn.REDEFINITION),
                        times.timeNs(option, TermColumn.EARLIER_REDEFINITION)),
                new StateBeforeVersion7(state).mayHaveChangedNs(option));
        if (changedNs == TermTimes.NEVER
                || !state.instruments.isOption(option)
                || state.adjustments.isSettled(option)) {
            return;
        }
        LongStream unevenSplits = state.calendar.of(stockOf(option)).toCome().stream()
                .filter(split -> !ratioOf(split).isWhole())
                .mapToLong(Split::effectiveNs);
        LongStream specialDividends = state.dividends
                .near(stockOf(option), changedNs, Splits.TWINS_APART_NS)
                .filter(dividend -> state.dividends.stands(stockOf(option), dividend)
                        && state.payer.probablyAdjustsOptions(stockOf(option), dividend))
                .mapToLong(Dividend::exTimeNs);
        LongStream.concat(LongStream.concat(unevenSplits, specialDividends), state.unadjusted.timesToComeNs(option))
                .filter(actionNs -> actionNs > state.arrivals.nowNs() && actionNs - Splits.TWINS_APART_NS <= changedNs)
                .min()
                .ifPresent(actionNs -> state.unadjusted.owe(
                        option, actionNs, Phrase.of(Wording.TERMS_BEFORE_ACTION, Times.toInstant(actionNs))));
    }

    private int stockOf(int id) {
        return state.instruments.isOption(id)
                ? state.instruments.get(id).terms().underlying()
                : id;
    }

    private static Ratio ratioOf(Split split) {
        return new Ratio(split.newShares(), split.oldShares());
    }

    private boolean isInForce() {
        return state.versions.has(RuleChange.EARLY_TERMS_WAIT);
    }
}
