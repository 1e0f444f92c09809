package org.shortfall.ledger.backoffice.splits;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import org.shortfall.ledger.actions.Adjustment;
import org.shortfall.ledger.actions.Conversion;
import org.shortfall.ledger.actions.Payouts;
import org.shortfall.ledger.actions.RecentFills;
import org.shortfall.ledger.actions.SplitHistory;
import org.shortfall.ledger.backoffice.bookings.Need;
import org.shortfall.ledger.backoffice.definitions.ContractTimes;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.effects.AccountEffect;
import org.shortfall.ledger.effects.BookEffect;
import org.shortfall.ledger.effects.Effects;
import org.shortfall.ledger.market.InstrumentTable;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.PriceOverride;
import org.shortfall.model.Reason;
import org.shortfall.model.Times;

/** Applies a split or an option's adjustment to instruments' terms, marks, vectors and holdings. */
public record Converter(Sections state, Effects effects) {
    /** A conversion of the instrument as it stands, which changes nothing yet. */
    Conversion unchanged(int id, long effectiveNs) {
        Adjustment adjustment = state.adjustments.of(id);
        PriceOverride override = adjustment.override();
        return Conversion.unchanged(
                effectiveNs,
                state.progress.position(),
                state.instruments.given(id),
                state.instruments.get(id).scenarios(),
                override != null && override.timeNs() < effectiveNs ? adjustment.mark(0) : null);
    }

    /** Fills in the new terms that came first are taken out, and booked again afterwards. It returns those. */
    List<RecentFills.Trade> convert(BitSet instruments, long effectiveNs, IntFunction<Conversion> conversions) {
        List<RecentFills.Trade> early = state.recentFills.since(effectiveNs, instruments);
        effects.toFills(early, trade -> rebooked(trade, -trade.millionths()));
        Map<Integer, Payouts> payouts = new HashMap<>();
        boolean hasJumped = instruments.stream()
                .anyMatch(id ->
                        !state.instruments.isOption(id) && state.doubts.isOnInstrument(id, Reason.Cause.SUSPECT_MARK));
        instruments.stream().forEach(id -> {
            Conversion conversion = conversions.apply(id);
            state.prices.jumps.across(id, conversion, () -> convert(id, conversion, hasJumped));
            payouts.put(id, state.adjustments.payouts(id));
            state.met.add(Need.instrument(id));
        });
        effects.toHolders(new BookEffect.SplitLots(payouts, effectiveNs, state.statements.cutOffsOver(effectiveNs)));
        effects.toFills(early, trade -> rebooked(trade, trade.millionths()));
        early.forEach(state.statedActions::rebooked);
        new OptionSymbols(state, effects).doubtTradesByOldTerms(early);
        state.suspense.checkHoldingsAgain();
        return state.delivered.converted(instruments, effectiveNs, early);
    }

    /** Doubts the instrument if some of its fills since this time are no longer kept. */
    void doubtIfTooLate(int id, long effectiveNs) {
        long forgottenNs = state.recentFills.forgottenUntilNs(id);
        if (forgottenNs >= effectiveNs) {
            doubt(
                    id,
                    Phrase.of(Wording.FILLS_IN_OLD_SHARES, Times.toInstant(effectiveNs), Times.toInstant(forgottenNs)));
        }
    }

    public void doubt(int id, Phrase why) {
        state.doubts.raiseOnAllWhoHaveHeld(id, Reason.Cause.LATE_SPLIT, why);
    }

    private static AccountEffect rebooked(RecentFills.Trade trade, long millionths) {
        return new AccountEffect.Rebooked(trade.book(), trade.instrument(), millionths, trade.price());
    }

    private void convert(int id, Conversion conversion, boolean hasJumped) {
        InstrumentTable instruments = state.instruments;
        Adjustment adjustment = state.adjustments.of(id);
        SplitHistory history =
                Objects.requireNonNullElse(adjustment.splits(), SplitHistory.starting(instruments.latestTick(id)));
        instruments.define(id, conversion.terms(conversion.before()));
        if (conversion.stated() != null) {
            state.prices.redefinedHoldings.converted(id);
            new ContractTimes(state).adjusted(id, conversion);
        } else {
            history = state.undatedPrices.beforeSplit(id, history, conversion.effectiveNs(), hasJumped);
        }
        if (!conversion.scenarios().isEmpty()) {
            instruments.setScenarios(id, instruments.get(id), conversion.ratio().scenarios(conversion.scenarios()));
            state.repricing.supplied.convert(id, conversion.ofUnderlying());
        }
        state.adjustments.set(id, adjustment.withSplits(history.with(conversion)));
    }
}
