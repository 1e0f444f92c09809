package org.shortfall.ledger.backoffice.definitions;

import java.util.Set;
import org.shortfall.ledger.actions.Conversion;
import org.shortfall.ledger.backoffice.bookings.Need;
import org.shortfall.ledger.backoffice.splits.StockFutures;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.names.InstrumentNames;
import org.shortfall.ledger.names.Names;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Decimals;
import org.shortfall.model.Dividend;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Scenarios;
import org.shortfall.model.Split;
import org.shortfall.model.Trade;

/** Keeps as of when each option has paid what it pays, and places its vector and its stock's actions against that. */
public record ContractTimes(Sections state) {
    private static final long CENT = Decimals.ONE / 100;

    /** Precedes a new option's terms, which may have to wait. A row with no time of its own is as old as the option's first trade. */
    void defining(int option, long statedNs) {
        if (!isInForce()) {
            return;
        }
        long timeNs = statedNs > 0
                ? statedNs
                : state.suspense.waitingFor(Need.instrument(option)).stream()
                        .mapToLong(waiting -> waiting.input() instanceof Trade trade ? trade.timeNs() : 0)
                        .filter(tradedNs -> tradedNs > 0)
                        .reduce(state.arrivals.nowNs(), Math::min);
        state.latestTerms.ofInstruments.set(option, Set.of(TermColumn.DEFINITION), timeNs);
    }

    /** Its underlying may be defined later. */
    boolean mayBeStockFuture(Instrument given) {
        return given.kind() == Kind.FUTURE
                && given.underlying() != null
                && state.versions.has(RuleChange.STOCK_FUTURES_OWE_TERMS);
    }

    /** A new option or stock future owes terms for each action since its row, as it would if the row had come first. */
    void defined(int id, Instrument given) {
        long definedNs = timeNs(id, TermColumn.DEFINITION);
        String underlying = given.underlying();
        int stockOfFuture = new StockFutures(state).stockOf(id);
        boolean followsFuture = stockOfFuture != Names.UNKNOWN;
        if (definedNs == TermTimes.NEVER || underlying == null || !(given.kind().isOption() || followsFuture)) {
            return;
        }
        InstrumentNames names = state.names.instruments();
        int stock = followsFuture ? stockOfFuture : state.instruments.get(id).underlying();
        // A later row may stand in for a first one that a recovery has lost.
        long lostFromNs = state.recoveries.definitionsLostFromNs();
        oweForDividends(id, stock, Math.min(definedNs, lostFromNs));
        for (Split split : state.calendar.of(stock).inEffect()) {
            if (followsFuture && split.effectiveNs() > Math.min(definedNs, lostFromNs)) {
                state.unadjusted.owe(
                        id, split.effectiveNs(), Phrase.of(Wording.AFTER_SPLIT, split.newShares(), split.oldShares()));
            } else if (split.effectiveNs() > lostFromNs && split.newShares() % split.oldShares() != 0) {
                state.unadjusted.owe(id, split.effectiveNs(), Phrase.of(Wording.AFTER_UNEVEN_SPLIT));
            }
        }
        if (names.isOfBoughtStock(underlying)) {
            oweForDividends(id, names.idAt(underlying, definedNs), definedNs);
            state.unadjusted.owe(id, Long.MAX_VALUE, Phrase.of(Wording.AFTER_MERGER, names.name(stock)));
        }
    }

    private void oweForDividends(int contract, int stock, long sinceNs) {
        boolean followsFuture = new StockFutures(state).stockOf(contract) != Names.UNKNOWN;
        for (Dividend dividend : state.dividends.paid(stock)) {
            if (dividend.exTimeNs() > sinceNs
                    && state.dividends.stands(stock, dividend)
                    && (state.payer.mayAdjustOptions(stock, dividend) || (followsFuture && dividend.special()))) {
                state.unadjusted.owe(contract, dividend.exTimeNs(), state.payer.whyOptionsOwe(stock, dividend));
            }
        }
    }

    /** Follows a row that has changed an instrument's terms. */
    void changed(int id, Instrument before, long statedNs) {
        if (!isInForce()) {
            return;
        }
        EarlyTerms early = new EarlyTerms(state);
        early.holdBack(id);
        if (!before.kind().isOption()) {
            return;
        }
        if (paysOtherwise(before, state.instruments.given(id))) {
            long changedNs =
                    Math.max(statedNs > 0 ? statedNs : state.arrivals.nowNs(), timeNs(id, TermColumn.REDEFINITION));
            state.latestTerms.ofInstruments.set(id, Set.of(TermColumn.REDEFINITION), changedNs);
            state.repricing.endSupplied(id);
            early.doubt(id);
        }
    }

    /** Stating a missing expiry, or the deliverable that was the default, makes no other contract of it. */
    private boolean paysOtherwise(Instrument before, Instrument after) {
        return new Restatements(state).differences(before, after).stream().anyMatch(column -> switch (column) {
            case KIND, UNDERLYING, STRIKE, MULTIPLIER, CURRENCY -> true;
            case EXPIRY -> before.expiry() != null;
            case DELIVERABLE -> !Conversion.delivers(before).equals(Conversion.delivers(after));
            default -> false;
        });
    }

    /** An adjustment's ratio converts a vector only if the contract still delivers as many shares for as much money. */
    public void adjusted(int option, Conversion adjustment) {
        Instrument before = adjustment.before();
        Instrument after = adjustment.terms(before);
        if (isInForce()
                && (Math.abs(after.strike() - adjustment.ratio().price(before.strike())) >= CENT
                        || !Conversion.delivers(after).equals(Conversion.delivers(before)))) {
            state.repricing.endSupplied(option);
        }
    }

    /** The time from which the vector's day counts, however long it waits in suspense or on its way to another shard. */
    long timeOfVector(Scenarios sent) {
        return sent.statedAtNs() > 0 || !isInForce() ? sent.statedAtNs() : state.arrivals.nowNs();
    }

    long timeNs(int id, TermColumn column) {
        return state.latestTerms.ofInstruments.timeNs(id, column);
    }

    private boolean isInForce() {
        return state.versions.has(RuleChange.VALUES_KEEP_THEIR_TIMES);
    }
}
