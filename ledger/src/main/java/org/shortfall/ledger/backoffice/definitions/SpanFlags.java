package org.shortfall.ledger.backoffice.definitions;

import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.actions.Conversion;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.market.Definition;
import org.shortfall.ledger.state.Sections;
import org.shortfall.margin.rules.Terms;
import org.shortfall.margin.span.ClearingHouse;
import org.shortfall.margin.span.SpanContract;
import org.shortfall.model.Decimals;
import org.shortfall.model.Instrument;
import org.shortfall.model.Multiplier;
import org.shortfall.model.OptionAdjustment;
import org.shortfall.model.Reason;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Times;
import org.shortfall.model.naming.OsiSymbol;
import org.shortfall.model.span.SpanHeader;
import org.shortfall.model.span.SpanReading;

/** Flags the contracts that should be charged by a SPAN file, and whose figures may differ from the clearing house's. */
public record SpanFlags(Sections state) {
    /** Ends a body. The flags follow from the state, so reviewing a contract again changes nothing. */
    public void review() {
        state.instruments.followSpanCurrencies();
        if (state.instruments.spanChanges.isEmpty()) {
            return;
        }
        BitSet due = (BitSet) state.instruments.spanChanges.clone();
        state.instruments.spanChanges.stream().forEach(id -> state.instruments.forEachOptionOn(id, due::set));
        state.instruments.spanChanges.clear();
        due.stream().forEach(this::review);
    }

    /** A strike that is listed after this action would find the array of another contract in a file from before it. */
    public void noteAction(int underlying, TermColumn kind, long timeNs) {
        if (checksContracts() && timeNs > times().timeNs(underlying, kind)) {
            setTime(underlying, kind, timeNs);
        }
    }

    /** The dividend of this time calls for no new terms after all. */
    public void withdrawUntyped(int stock, long exTimeNs) {
        if (checksContracts() && exTimeNs == times().timeNs(stock, TermColumn.UNTYPED_DIVIDEND)) {
            setTime(stock, TermColumn.UNTYPED_DIVIDEND, TermTimes.NEVER);
        }
    }

    private void setTime(int underlying, TermColumn kind, long timeNs) {
        times().set(underlying, Set.of(kind), timeNs);
        state.instruments.noteActionForSpan(underlying);
    }

    private TermTimes times() {
        return state.latestTerms.ofInstruments;
    }

    private boolean checksContracts() {
        return state.versions.has(RuleChange.SPAN_CONTRACTS_ARE_CHECKED);
    }

    private void review(int id) {
        Conversion latest = state.adjustments.of(id).latestConversion();
        if (checksContracts() && latest != null && state.instruments.get(id).spanSeries() == null) {
            times().set(id, Set.of(TermColumn.SERIES_CLEARED), latest.effectiveNs());
        }
        SpanContract contract = state.instruments.get(id).terms().risk().span();
        set(
                id,
                Reason.Cause.SPAN_MISSING,
                contract == null ? whyMissing(state.instruments.get(id)) : whyAnotherContract(id, contract));
        set(id, Reason.Cause.SPAN_OVERDUE, contract == null ? null : whyOverdue(id, contract.house()));
        List<String> methods = contract == null ? List.of() : contract.unimplemented();
        set(
                id,
                Reason.Cause.SPAN_METHOD,
                methods.isEmpty() ? null : Phrase.value(Reason.storable(String.join(", ", methods))));
    }

    private @Nullable Phrase whyMissing(Definition definition) {
        String series = definition.spanSeries();
        if (series == null) {
            return state.instruments.isOnSpanFuture(definition) ? Phrase.of(Wording.SPAN_SERIES_UNSTATED) : null;
        }
        List<SpanContract> found = state.instruments.span.matching(series, definition.terms());
        if (found.size() == 1 && definition.inItsSize(found.getFirst()) == null) {
            SpanReading.Basis basis = found.getFirst().basis();
            return Phrase.of(Wording.SPAN_SIZE, Decimals.format(basis.size()), Decimals.format(basis.price()));
        }
        return found.size() == 1
                ? Phrase.of(Wording.SPAN_CURRENCY, found.getFirst().commodity().currency())
                : Phrase.of(found.isEmpty() ? Wording.SPAN_LACKS : Wording.SPAN_AMBIGUOUS, series);
    }

    /** A clearing house moves an adjusted option to a series of its own, and may list a standard one at its strike in the old series. */
    private @Nullable Phrase whyAnotherContract(int id, SpanContract contract) {
        if (!checksContracts() || !state.adjustments.has(id)) {
            return null;
        }
        String series = contract.series().name();
        Multiplier deliverable = state.instruments.get(id).terms().deliverable();
        long size = contract.basis().size();
        boolean isInItsSize = deliverable == null ? size != 0 : size == deliverable.hundredMillionths();
        for (Conversion conversion : state.adjustments.of(id).conversions()) {
            Instrument before = conversion.before();
            Instrument after = conversion.terms(before);
            boolean isResized = !after.exactMultiplier().equals(before.exactMultiplier())
                    || !Conversion.delivers(after).equals(Conversion.delivers(before));
            String root = newRoot(conversion);
            if (series.equals(before.risk().spanSeries())
                    && conversion.effectiveNs() > times().timeNs(id, TermColumn.SERIES_CLEARED)
                    && (root == null ? isResized && !isInItsSize : !series.contains(":" + root + ":"))) {
                return Phrase.of(Wording.SPAN_SERIES_UNADJUSTED, series);
            }
        }
        return null;
    }

    /** Null unless it changed the root of an OSI symbol. */
    private static @Nullable String newRoot(Conversion conversion) {
        OsiSymbol before = OsiSymbol.parse(conversion.before().instrument());
        OptionAdjustment stated = conversion.stated();
        String symbol = stated == null ? null : stated.newSymbol();
        OsiSymbol after = symbol == null ? null : OsiSymbol.parse(symbol);
        return before == null || after == null || before.root().equals(after.root())
                ? null
                : after.root().strip();
    }

    /** After a split, the contract's new strike may find the array of another contract from before it. */
    private @Nullable Phrase whyOverdue(int id, ClearingHouse house) {
        SpanHeader file = house.header();
        if (state.instruments.today() > file.validThrough().toEpochDay()) {
            return Phrase.of(
                    Wording.SPAN_VALID_THROUGH, file.clearingHouse(), file.businessDate(), file.validThrough());
        }
        LongPredicate mayBeLacked =
                timeNs -> timeNs / Times.NS_PER_DAY >= file.businessDate().toEpochDay();
        Wording why = null;
        if (conversionsNs(id).anyMatch(mayBeLacked)) {
            why = Wording.SPAN_BEFORE_ADJUSTMENT;
        } else if (checksContracts()
                && actionsNs(state.instruments.get(id).underlying()).anyMatch(mayBeLacked)) {
            why = Wording.SPAN_BEFORE_ACTION;
        } else if (checksContracts() && house.lacksBases()) {
            why = Wording.SPAN_READ_EARLIER;
        }
        return why == null ? null : Phrase.of(why, file.clearingHouse(), file.businessDate());
    }

    private LongStream conversionsNs(int id) {
        return state.adjustments.of(id).conversions().stream().mapToLong(Conversion::effectiveNs);
    }

    private LongStream actionsNs(int underlying) {
        if (underlying == Terms.NO_UNDERLYING) {
            return LongStream.empty();
        }
        LongStream noted = LongStream.of(
                times().timeNs(underlying, TermColumn.ADJUSTING_ACTION),
                times().timeNs(underlying, TermColumn.UNTYPED_DIVIDEND));
        return LongStream.concat(conversionsNs(underlying), noted.filter(timeNs -> timeNs != TermTimes.NEVER));
    }

    private void set(int id, Reason.Cause cause, @Nullable Phrase why) {
        if (why == null) {
            state.doubts.endOnInstrument(id, cause);
        } else {
            state.doubts.raiseOnInstrument(id, cause, why);
        }
    }
}
