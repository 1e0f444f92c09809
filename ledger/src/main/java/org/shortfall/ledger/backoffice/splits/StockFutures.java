package org.shortfall.ledger.backoffice.splits;

import java.util.BitSet;
import java.util.stream.IntStream;
import org.shortfall.ledger.actions.Conversion;
import org.shortfall.ledger.backoffice.definitions.AdjustingActions;
import org.shortfall.ledger.backoffice.definitions.TermColumn;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.market.Definition;
import org.shortfall.ledger.names.Names;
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

    /** The stock of such a future or of an option on one, or {@link Names#UNKNOWN} for any other instrument. */
    public int stockOf(int contract) {
        int future = state.instruments.isOption(contract)
                ? state.instruments.get(contract).underlying()
                : contract;
        return includes(future) ? state.instruments.get(future).underlying() : Names.UNKNOWN;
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

    /** A split that came late found the contract defined, so that it owes the split's terms or has had them. */
    boolean missedSplitSince(int contract, long timeNs) {
        int stock = stockOf(contract);
        if (stock == Names.UNKNOWN) {
            return false;
        }
        long definedNs = definedNs(contract);
        Conversion own = state.adjustments.of(contract).latestConversion();
        return state.adjustments.of(stock).conversions().stream()
                .map(Conversion::effectiveNs)
                .filter(splitNs -> timeNs < splitNs && splitNs <= definedNs)
                .anyMatch(splitNs -> (own == null || own.effectiveNs() < splitNs)
                        && !state.owedTerms.actionsNs(contract).contains(splitNs));
    }

    /** It is zero for a contract whose definition an earlier version did not date. */
    private long definedNs(int contract) {
        return state.latestTerms.ofInstruments.timeNs(contract, TermColumn.DEFINITION);
    }

    /** Earlier versions passed these contracts over, and did not record whether a future was listed before its stock's latest action. */
    void oweForEarlierActions() {
        state.instruments.forEachListed(id -> {
            int stock = stockOf(id);
            if (stock != Names.UNKNOWN && !state.adjustments.isSettled(id)) {
                new AdjustingActions(state)
                        .needingFutureTermsNs(stock)
                        .filter(actionNs -> actionNs > definedNs(id))
                        .max()
                        .ifPresent(actionNs ->
                                state.unadjusted.owe(id, actionNs, Phrase.of(Wording.ACTION_BEFORE_UPGRADE)));
            }
        });
    }
}
