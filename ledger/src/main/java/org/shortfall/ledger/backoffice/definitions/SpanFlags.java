package org.shortfall.ledger.backoffice.definitions;

import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.backoffice.flags.Doubts;
import org.shortfall.ledger.backoffice.splits.Adjustments;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.market.Definition;
import org.shortfall.ledger.market.InstrumentTable;
import org.shortfall.margin.span.SpanContract;
import org.shortfall.model.Reason;
import org.shortfall.model.Times;
import org.shortfall.model.span.SpanHeader;

/** Flags the contracts that should be charged by a SPAN file, and whose figures may differ from the clearing house's. */
public record SpanFlags(InstrumentTable instruments, Adjustments adjustments, Doubts doubts) {
    /** Ends a body. The flags follow from the state, so reviewing a contract again changes nothing. */
    public void review() {
        instruments.followSpanCurrencies();
        if (instruments.spanChanges.isEmpty()) {
            return;
        }
        BitSet due = (BitSet) instruments.spanChanges.clone();
        instruments.spanChanges.stream().forEach(id -> instruments.forEachOptionOn(id, due::set));
        instruments.spanChanges.clear();
        due.stream().forEach(this::review);
    }

    private void review(int id) {
        SpanContract contract = instruments.get(id).terms().risk().span();
        set(id, Reason.Cause.SPAN_MISSING, contract == null ? whyMissing(instruments.get(id)) : null);
        set(
                id,
                Reason.Cause.SPAN_OVERDUE,
                contract == null ? null : whyOverdue(id, contract.house().header()));
        List<String> methods =
                contract == null ? List.of() : contract.commodity().unimplemented();
        set(
                id,
                Reason.Cause.SPAN_METHOD,
                methods.isEmpty() ? null : Phrase.value(Reason.storable(String.join(", ", methods))));
    }

    private @Nullable Phrase whyMissing(Definition definition) {
        String series = definition.spanSeries();
        if (series == null) {
            return instruments.isOnSpanFuture(definition) ? Phrase.of(Wording.SPAN_SERIES_UNSTATED) : null;
        }
        List<SpanContract> found = instruments.span.matching(series, definition.terms());
        return found.size() == 1
                ? Phrase.of(Wording.SPAN_CURRENCY, found.getFirst().commodity().currency())
                : Phrase.of(found.isEmpty() ? Wording.SPAN_LACKS : Wording.SPAN_AMBIGUOUS, series);
    }

    /** After a split, the contract's new strike may find the array of another contract from before it. */
    private @Nullable Phrase whyOverdue(int id, SpanHeader file) {
        if (instruments.today() > file.validThrough().toEpochDay()) {
            return Phrase.of(
                    Wording.SPAN_VALID_THROUGH, file.clearingHouse(), file.businessDate(), file.validThrough());
        }
        return adjustments.of(id).conversions().stream()
                        .anyMatch(each -> each.effectiveNs() / Times.NS_PER_DAY
                                >= file.businessDate().toEpochDay())
                ? Phrase.of(Wording.SPAN_BEFORE_ADJUSTMENT, file.clearingHouse(), file.businessDate())
                : null;
    }

    private void set(int id, Reason.Cause cause, @Nullable Phrase why) {
        if (why == null) {
            doubts.endOnInstrument(id, cause);
        } else {
            doubts.raiseOnInstrument(id, cause, why);
        }
    }
}
