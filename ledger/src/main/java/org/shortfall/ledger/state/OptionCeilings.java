package org.shortfall.ledger.state;

import java.util.Arrays;
import java.util.BitSet;
import org.shortfall.ledger.actions.Adjustment;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.margin.rules.Anchor;
import org.shortfall.margin.rules.Terms;
import org.shortfall.model.Decimals;
import org.shortfall.model.Limits;
import org.shortfall.model.Reason;
import org.shortfall.model.RuleChange;

/**
 * Doubts an option's mark that is above the most that the option could pay. It looks only when {@link Repricing} anchors the
 * option, and then ends the option's band at the ceiling. So a tick that crosses it is noticed, and no other costs anything.
 */
final class OptionCeilings {
    private final Sections state;
    private final InstrumentTable instruments;
    private final BitSet exceeded = new BitSet();

    /** Each option's ceiling at its anchor, rounded down. Every fill asks, and this much stays in the cache. */
    private float[] rough = new float[0];

    OptionCeilings(Sections state) {
        this.state = state;
        instruments = state.instruments;
        state.versions.onActivation(RuleChange.OPTION_CEILING, () -> instruments.forEachListed(this::lookAgain));
    }

    /** Has an option anchored again, though its mark may not have moved. */
    void lookAgain(int id) {
        if (isInForce() && instruments.isOption(id)) {
            instruments.anchors.outdated.add(id);
        }
    }

    /** The instrument has just been anchored, or is no option. */
    void anchored(int id) {
        if (!isInForce() || !instruments.isOption(id) || hasSetPrice(id)) {
            end(id);
        } else {
            judge(id, instruments.mark(id));
        }
        noteRoughCeiling(id);
    }

    void restored(int id) {
        exceeded.set(id, instruments.isOption(id) && state.doubts.isOnInstrument(id, Reason.Cause.SUSPECT_MARK));
        noteRoughCeiling(id);
    }

    boolean isExceeded(int id) {
        return exceeded.get(id);
    }

    /** If this is false, the price may still be under the ceiling. */
    boolean isWellUnder(int option, long price) {
        return option < rough.length && (float) price < rough[option];
    }

    /** Reads what {@link #isWellUnder} will need. */
    int touch(int id) {
        return id < rough.length ? Float.floatToRawIntBits(rough[id]) : 0;
    }

    long at(int option, long underlyingMark) {
        Terms terms = instruments.get(option).terms();
        return Anchor.ceiling(terms, instruments.get(terms.underlying()).terms(), underlyingMark);
    }

    private void judge(int option, long mark) {
        long ceiling =
                at(option, instruments.mark(instruments.get(option).terms().underlying()));
        if (mark <= ceiling) {
            instruments.anchors.narrow(option, 0, ceiling, 0);
            end(option);
            return;
        }
        instruments.anchors.narrow(option, ceiling + 1, Limits.MAX_PRICE, 0);
        exceeded.set(option);
        state.doubts.raiseOnInstrument(
                option, Reason.Cause.SUSPECT_MARK, Phrase.of(Wording.ABOVE_CEILING, Decimals.format(mark)));
    }

    private void end(int id) {
        if (exceeded.get(id)) {
            exceeded.clear(id);
            state.doubts.endOnInstrument(id, Reason.Cause.SUSPECT_MARK);
        }
    }

    /** It follows from the stored anchor alone, so a restored replica lets the same fills pass. */
    private void noteRoughCeiling(int id) {
        if (isInForce() && instruments.isOption(id)) {
            rough = id < rough.length ? rough : Arrays.copyOf(rough, id + id / 4 + 16);
            rough[id] = (float) at(id, instruments.anchors.underlyingMark(id));
        }
    }

    private boolean hasSetPrice(int option) {
        if (!state.adjustments.has(option)) {
            return false;
        }
        Adjustment adjustment = state.adjustments.of(option);
        return adjustment.override() != null || adjustment.settlement() != null;
    }

    boolean isInForce() {
        return state.versions.has(RuleChange.OPTION_CEILING);
    }
}
