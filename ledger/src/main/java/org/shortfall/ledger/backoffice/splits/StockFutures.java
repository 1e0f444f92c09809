package org.shortfall.ledger.backoffice.splits;

import java.util.BitSet;
import java.util.stream.IntStream;
import org.shortfall.ledger.actions.Conversion;
import org.shortfall.ledger.backoffice.definitions.AdjustingActions;
import org.shortfall.ledger.backoffice.definitions.TermColumn;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.market.Definition;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Kind;
import org.shortfall.model.RuleChange;

/**
 * Finds the futures that a stock's corporate actions reach. Exchanges differ even in what a whole split does to one, so none is
 * converted until its terms are stated.
 */
public record StockFutures(Sections state) {
    /** Whether the instrument is a future whose underlying is a defined stock. */
    public boolean includes(int id) {
        if (!state.versions.has(RuleChange.STOCK_FUTURES_OWE_TERMS) || !state.instruments.isListed(id)) {
            return false;
        }
        Definition future = state.instruments.get(id);
        return future.terms().kind() == Kind.FUTURE
                && state.instruments.isListed(future.underlying())
                && state.instruments.get(future.underlying()).terms().kind() == Kind.STOCK;
    }

    /** The futures on the stock, and the options on those. */
    public BitSet on(int stock) {
        BitSet contracts = new BitSet();
        futuresOn(stock).forEach(future -> {
            contracts.set(future);
            state.instruments.forEachOptionOn(future, contracts::set);
        });
        return contracts;
    }

    private IntStream futuresOn(int stock) {
        return state.instruments.naming(stock).stream()
                .mapToInt(id -> id)
                .filter(id -> includes(id) && state.instruments.get(id).underlying() == stock);
    }

    /** A split that came late found the future defined, so that it owes the split's terms or has had them. */
    boolean missedSplitSince(int future, long timeNs) {
        long definedNs = state.latestTerms.ofInstruments.timeNs(future, TermColumn.DEFINITION);
        Conversion own = state.adjustments.of(future).latestConversion();
        return state.adjustments.of(state.instruments.get(future).underlying()).conversions().stream()
                .map(Conversion::effectiveNs)
                .filter(splitNs -> timeNs < splitNs && splitNs <= definedNs)
                .anyMatch(splitNs -> (own == null || own.effectiveNs() < splitNs)
                        && !state.owedTerms.actionsNs(future).contains(splitNs));
    }

    /** Earlier versions passed these futures over, and did not record whether one was listed before its stock's latest action. */
    void oweForEarlierActions() {
        state.instruments.forEachListed(id -> {
            if (includes(id) && !state.adjustments.isSettled(id)) {
                new AdjustingActions(state)
                        .certainNs(state.instruments.get(id).underlying())
                        .max()
                        .ifPresent(actionNs ->
                                state.unadjusted.owe(id, actionNs, Phrase.of(Wording.ACTION_BEFORE_UPGRADE)));
            }
        });
    }
}
