package org.shortfall.ledger.state;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.actions.Conversion;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.model.OptionAdjustment;
import org.shortfall.model.Reason;
import org.shortfall.model.RuleChange;
import org.shortfall.model.naming.OsiSymbol;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.Smile;

/**
 * Options whose new terms are still to come: those that are doubted because a corporate action may have changed them, and
 * those whose adjustment waits for its time or for its new symbol.
 */
final class UnadjustedOptions implements Section {
    /** @param rival the option that still has its new symbol, or {@link Names#UNKNOWN} if it waits for its time */
    record Waiting(int option, int rival, OptionAdjustment adjustment) {}

    private final Sections state;
    private final Map<Integer, Waiting> byOption = new HashMap<>();
    private final NavigableSet<Waiting> inOrder = new TreeSet<>(Comparator.comparingInt(Waiting::rival)
            .thenComparingLong(waiting -> waiting.adjustment.effectiveNs())
            .thenComparingInt(Waiting::option));

    UnadjustedOptions(Sections state) {
        this.state = state;
        state.versions.onActivation(
                RuleChange.RENAMED_BY_SPLITS,
                () -> state.adjustments.all().keySet().forEach(this::doubtIfLeftBehind));
    }

    /** An earlier version's split left its options their old symbols, and if it was not whole, their old terms. */
    private void doubtIfLeftBehind(int id) {
        if (state.adjustments.of(id).conversions().stream().anyMatch(each -> each.delivery() != null)) {
            doubt(id, Phrase.of(Wording.AFTER_UNEVEN_SPLIT));
        }
        OsiSymbol symbol = OsiSymbol.parse(state.names.instruments().name(id));
        if (symbol != null && state.adjustments.of(id).splits() != null && !symbol.suits(state.instruments.given(id))) {
            doubt(id, Phrase.of(Wording.OLD_SYMBOL));
        }
    }

    /** Doubts each option on the stock, unless its terms have been stated as of this action or later. */
    void doubtAllOn(int stock, long actionNs, Phrase action) {
        for (int option : state.instruments.optionsOn(stock)) {
            Conversion latest = state.adjustments.of(option).latestConversion();
            if (latest == null || latest.stated() == null || latest.effectiveNs() < actionNs) {
                doubt(option, action);
            }
        }
    }

    void doubt(int option, Phrase why) {
        if (state.versions.has(RuleChange.STATED_ADJUSTMENTS)
                && !state.adjustments.isSettled(option)
                && state.names.instruments().survives(option)) {
            state.doubts.raiseOnInstrument(option, Reason.Cause.UNADJUSTED_OPTION, why);
        }
    }

    /** The option has been adjusted or settled. */
    void end(int option) {
        state.doubts.endOnInstrument(option, Reason.Cause.UNADJUSTED_OPTION);
        remove(option);
    }

    /** Whether a trade of this time is in terms that the option does not have yet. */
    boolean holdsBack(int option, long timeNs) {
        Waiting waiting = byOption.isEmpty() ? null : byOption.get(option);
        return waiting != null && waiting.adjustment.effectiveNs() <= timeNs;
    }

    @Nullable
    Waiting of(int option) {
        return byOption.get(option);
    }

    /** It replaces any that waits for the same option. */
    void put(Waiting waiting) {
        remove(waiting.option);
        byOption.put(waiting.option, waiting);
        inOrder.add(waiting);
        announceNext();
    }

    /** Takes out the earliest that is effective by this time, and waits for no symbol. */
    @Nullable
    Waiting takeDue(long timeNs) {
        if (inOrder.isEmpty() || nextNs() > timeNs) {
            return null;
        }
        Waiting due = inOrder.first();
        remove(due.option);
        return due;
    }

    /** Those that wait for a symbol of this option, which has just been adjusted, wait no more. */
    void release(int rival, OptionAdjustment any) {
        OptionAdjustment earliest = any.effectiveAt(OptionAdjustment.UNSTATED);
        List.copyOf(inOrder.subSet(new Waiting(0, rival, earliest), new Waiting(0, rival + 1, earliest)))
                .forEach(waiting -> put(new Waiting(waiting.option, Names.UNKNOWN, waiting.adjustment)));
    }

    List<Waiting> all() {
        return List.copyOf(inOrder);
    }

    private void remove(int option) {
        Waiting old = byOption.remove(option);
        if (old != null) {
            inOrder.remove(old);
            state.met.add(Need.instrument(option));
            announceNext();
        }
    }

    private long nextNs() {
        return inOrder.isEmpty() || inOrder.first().rival != Names.UNKNOWN
                ? Long.MAX_VALUE
                : inOrder.first().adjustment.effectiveNs();
    }

    private void announceNext() {
        state.calendar.adjustmentAt(nextNs());
    }

    @Override
    public Items freeze() {
        return Items.of(
                all(),
                (waiting, out) ->
                        out.varint(waiting.option).signed(waiting.rival).bytes(Smile.encode(waiting.adjustment)));
    }

    @Override
    public void restore(ByteReader item) {
        put(new Waiting((int) item.varint(), (int) item.signed(), Smile.decode(item.bytes(), OptionAdjustment.class)));
    }
}
