package org.shortfall.ledger.state;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.actions.Conversion;
import org.shortfall.ledger.actions.RecentFills;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.StoredReason;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.state.UnadjustedOptions.Waiting;
import org.shortfall.model.Instrument;
import org.shortfall.model.OptionAdjustment;
import org.shortfall.model.Reason;
import org.shortfall.model.Times;
import org.shortfall.model.Validator;
import org.shortfall.model.naming.OsiSymbol;

/** Takes options' stated terms, and gives each its own once the shard's time has reached them. */
final class OptionAdjuster {
    private final Sections state;
    private final InstrumentNames names;
    private final InstrumentTable instruments;
    private final Converter converter;
    private final OptionSymbols symbols;
    private final Renamings renamings;

    OptionAdjuster(Sections state, Renamings renamings, Effects effects) {
        this.state = state;
        names = state.names.instruments();
        instruments = state.instruments;
        converter = new Converter(state, effects);
        symbols = new OptionSymbols(state, effects);
        this.renamings = renamings;
    }

    Verdict take(OptionAdjustment sent) {
        String name = sent.instrument();
        if (names.everyMeaning(name).anyMatch(id -> hasHad(id, sent))) {
            return Verdict.DUPLICATE;
        }
        boolean isDated = sent.effectiveNs() != OptionAdjustment.UNSTATED;
        int option = isDated ? names.idAt(name, sent.effectiveNs() - 1) : names.id(name);
        if (!instruments.isListed(option)) {
            return Verdict.refused(Validator.undefined(name));
        }
        Validator.adjustment(name, instruments.get(option).terms().kind());
        Waiting earlier = state.unadjusted.of(option);
        if (earlier != null && earlier.rival() == Names.UNKNOWN && isDated && sent.repeats(earlier.adjustment())) {
            return Verdict.DUPLICATE;
        }
        OptionAdjustment adjustment = isDated ? sent : sent.effectiveAt(usualTimeNs(option, sent.sentNs()));
        String refusal = state.propagation.isTaking() ? null : refusal(option, adjustment, isDated);
        if (refusal != null) {
            return Verdict.refused(refusal);
        }
        state.unadjusted.put(new Waiting(option, Names.UNKNOWN, adjustment));
        if (!isDated || adjustment.effectiveNs() <= Math.max(state.calendar.bodyNs(), sent.sentNs())) {
            reach(Math.max(state.calendar.bodyNs(), Math.max(sent.sentNs(), adjustment.effectiveNs())));
        }
        return Verdict.SAVED;
    }

    /** This time has come. */
    void reach(long timeNs) {
        for (Waiting due; (due = state.unadjusted.takeDue(timeNs)) != null; ) {
            takeEffect(due.option(), due.adjustment());
        }
    }

    private boolean hasHad(int option, OptionAdjustment sent) {
        return state.adjustments.of(option).conversions().stream()
                .anyMatch(conversion -> conversion.stated() != null && sent.repeats(conversion.stated()));
    }

    /** The market has quoted a doubted option in its new terms since the action, however late they are stated. */
    private long usualTimeNs(int option, long sentNs) {
        Conversion latest = state.adjustments.of(option).latestConversion();
        long actionNs = Math.max(
                latest != null && latest.delivery() != null ? latest.effectiveNs() : 0,
                state.dividends.latestPaidNs(stockOf(option)));
        boolean isDoubted = state.doubts.isOnInstrument(option, Reason.Cause.UNADJUSTED_OPTION);
        return Math.max(latest == null ? 0 : latest.effectiveNs(), isDoubted && actionNs > 0 ? actionNs : sentNs);
    }

    private @Nullable String refusal(int option, OptionAdjustment adjustment, boolean isDated) {
        String name = adjustment.instrument();
        List<Conversion> earlier = state.adjustments.of(option).conversions();
        if (state.adjustments.isSettled(option)) {
            return name + " has been settled";
        } else if (isOvertaken(option, adjustment)) {
            return "a later split or adjustment of %s, at %s, has taken effect"
                    .formatted(name, Times.toInstant(earlier.getLast().effectiveNs()));
        } else if (earlier.size() >= SplitCalendar.MAX_OF_STOCK) {
            return "%s has reached the limit of %d splits and adjustments".formatted(name, SplitCalendar.MAX_OF_STOCK);
        } else if (!isDated && !state.calendar.of(stockOf(option)).toCome().isEmpty()) {
            return "a split of %s is still to come, so state the adjustment's effective time"
                    .formatted(names.name(stockOf(option)));
        }
        Instrument after = conversion(option, adjustment).terms(instruments.given(option));
        OsiSymbol symbol = adjustment.newSymbol() == null ? null : OsiSymbol.parse(adjustment.newSymbol());
        if (symbol != null && !symbol.suits(after)) {
            return "the new_symbol %s contradicts the option's kind or strike".formatted(symbol);
        }
        int rival = symbols.rival(option, symbols.changes(option, after.strike(), adjustment.newSymbol()));
        return rival == Names.UNKNOWN || stockOf(rival) == stockOf(option)
                ? null
                : "the new symbol of %s is a name of the instrument %s".formatted(name, names.name(rival));
    }

    private boolean isOvertaken(int option, OptionAdjustment adjustment) {
        Conversion latest = state.adjustments.of(option).latestConversion();
        return latest != null && latest.effectiveNs() > adjustment.effectiveNs();
    }

    private void takeEffect(int option, OptionAdjustment adjustment) {
        long effectiveNs = adjustment.effectiveNs();
        state.splits.reach(option, effectiveNs);
        if (!instruments.isOption(option) || state.adjustments.isSettled(option) || isOvertaken(option, adjustment)) {
            state.unadjusted.doubt(option, Phrase.of(Wording.ADJUSTMENT_OVERTAKEN));
            return;
        }
        Conversion conversion = conversion(option, adjustment);
        Instrument after = conversion.terms(conversion.before());
        Map<String, String> changes = symbols.changes(option, after.strike(), adjustment.newSymbol());
        int rival = symbols.rival(option, changes);
        if (rival != Names.UNKNOWN && !isTheSameContract(rival, option, conversion.before(), after)) {
            state.unadjusted.put(new Waiting(option, rival, adjustment));
            state.unadjusted.doubt(option, Phrase.of(Wording.SYMBOL_TAKEN, names.name(rival)));
            return;
        }
        BitSet only = new BitSet();
        only.set(option);
        if (!after.exactMultiplier().equals(conversion.before().exactMultiplier())) {
            converter.doubtIfTooLate(option, effectiveNs);
        }
        List<RecentFills.Trade> since = converter.convert(only, effectiveNs, _ -> conversion);
        symbols.rename(option, changes, effectiveNs, since);
        if (rival != Names.UNKNOWN) {
            renamings.merge(rival, option);
        }
        // An exercise or an assignment is a trade at no price.
        since.stream()
                .filter(trade -> trade.price() == 0)
                .forEach(trade -> state.doubts.raise(
                        trade.account(),
                        StoredReason.of(Reason.Cause.LATE_SPLIT)
                                .withInstrument(names.name(option))
                                .withDetail(Wording.DELIVERED_ON_OLD_TERMS)));
        state.unadjusted.end(option);
        state.unadjusted.release(option, adjustment);
    }

    /**
     * Whether the adjusted contract was defined ahead of its adjustment. Where only the strike changes, one with the new
     * terms is rather the next in the chain, whose own adjustment is to come.
     */
    private boolean isTheSameContract(int rival, int option, Instrument before, Instrument after) {
        boolean isResized =
                after.deliverable() != null || !after.exactMultiplier().equals(before.exactMultiplier());
        return isResized && renamings.obstacleToMerging(rival, option, after) == null;
    }

    private Conversion conversion(int option, OptionAdjustment adjustment) {
        return converter.unchanged(option, adjustment.effectiveNs()).asStated(adjustment);
    }

    private int stockOf(int option) {
        return instruments.get(option).terms().underlying();
    }
}
