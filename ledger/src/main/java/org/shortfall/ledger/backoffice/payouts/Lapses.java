package org.shortfall.ledger.backoffice.payouts;

import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.shortfall.ledger.actions.Adjustment;
import org.shortfall.ledger.actions.Settlement;
import org.shortfall.ledger.core.Verdict;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.effects.Effects;
import org.shortfall.ledger.state.Sections;
import org.shortfall.margin.rules.Anchor;
import org.shortfall.model.Decimals;
import org.shortfall.model.Reason;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Times;
import org.shortfall.protocol.Marks;

/**
 * Doubts an option that is settled at far less than it is in the money by, as nearly all of those are exercised. Its positions
 * stay open, so the doubt flags each holder for just as long as a delivery or a trade has not closed theirs. It counts as
 * settled in every other way, since shards may judge it differently and must still forget it together.
 */
public record Lapses(Sections state, Effects effects) {
    /** Some files give this for an option that is worth nothing. */
    private static final long CENT = Decimals.ONE / 100;

    /** Whether the positions must stay open if the instrument is settled at this price. */
    boolean isDoubtful(int id, long price) {
        if (!state.versions.has(RuleChange.CHECKED_DELIVERIES) || !state.instruments.isOption(id)) {
            return false;
        }
        Anchor now = Anchor.of(state.instruments.presentMarket(), id);
        return new MarksAtExpiry(state)
                .closes(id)
                .mapToObj(close -> now.at(close, now.mark()))
                .anyMatch(anchor -> anchor.isFarUnderIntrinsic(price)
                        || (state.versions.has(RuleChange.EXERCISE_FROM_A_CENT) && anchor.isFarUnderExercise(price)));
    }

    /**
     * Takes a price that came as a record. It may be the close by which options that are settled already should have been judged.
     * Only a change of the judgement counts, so a confirmation stands.
     */
    public Verdict around(int underlying, long timeNs, Supplier<Verdict> take) {
        Map<Integer, Boolean> before = new TreeMap<>();
        noteJudgements(underlying, timeNs, _ -> true, before);
        Verdict verdict = take.get();
        judgeAgain(before);
        return verdict;
    }

    /**
     * The same for a feed's ticks that are dated before the settlement came, and so would have counted had they not been late. Later
     * ones are the evening's trading. A live tick stops at the first comparison.
     */
    public void around(Marks ticks, Runnable take) {
        Map<Integer, Boolean> before = new TreeMap<>();
        long latestNs = state.arrivals.latestSettledNs();
        for (int row = 0; row < ticks.size(); row++) {
            long timeNs = ticks.timeNs(row);
            if (timeNs < latestNs
                    && state.instruments.isListed(ticks.instrument(row))
                    && timeNs
                            > state.instruments
                                    .latestTick(ticks.instrument(row))
                                    .timeNs()) {
                noteJudgements(
                        ticks.instrument(row), timeNs, option -> timeNs < state.arrivals.settledNs(option), before);
            }
        }
        take.run();
        judgeAgain(before);
    }

    private void noteJudgements(int underlying, long timeNs, IntPredicate chosen, Map<Integer, Boolean> judgements) {
        if (state.versions.has(RuleChange.SETTLED_NEAR_ITS_VALUE) && state.instruments.isListed(underlying)) {
            state.instruments.forEachOptionOn(underlying, option -> {
                if (state.adjustments.isSettled(option)
                        && chosen.test(option)
                        && mayBeItsClose(option, underlying, timeNs)) {
                    judgements.put(
                            option, isDoubtful(option, settlementOf(option).price()));
                }
            });
        }
    }

    private void judgeAgain(Map<Integer, Boolean> before) {
        before.forEach((option, wasDoubtful) -> {
            // An epoch may have had it forgotten.
            if (state.adjustments.isSettled(option)) {
                boolean isDoubtful = isDoubtful(option, settlementOf(option).price());
                if (isDoubtful && !wasDoubtful) {
                    reopen(settlementOf(option));
                } else if (wasDoubtful && !isDoubtful) {
                    end(option);
                }
            }
        });
    }

    /** A later price is still better than one that is not known to be from the last day at all, unless the settlement's own says where that ended. */
    private boolean mayBeItsClose(int option, int underlying, long timeNs) {
        long endNs = new MarksAtExpiry(state).endNs(option);
        return state.instruments.get(option).expiry() != null
                && (timeNs < endNs
                        || (settlementOf(option).price() <= CENT
                                && state.instruments.latestTick(underlying).timeNs() < endNs - Times.NS_PER_DAY));
    }

    private Settlement settlementOf(int option) {
        return Objects.requireNonNull(state.adjustments.of(option).settlement());
    }

    private void reopen(Settlement closed) {
        int id = closed.instrument();
        if (!closed.awaitsDeliveries()) {
            Settlement open = new Settlement(id, closed.currency(), closed.multiplier(), closed.price(), true);
            state.adjustments.set(id, state.adjustments.of(id).settledAt(open));
            effects.reopened(closed);
            raise(id);
        }
    }

    void raise(int option) {
        state.doubts.raiseOnInstrument(option, Reason.Cause.AWAITED_DELIVERY, Phrase.NONE);
    }

    /** Lets what is still held lapse after all. It does nothing to any other instrument. */
    public void end(int id) {
        Adjustment adjustment = state.adjustments.of(id);
        Settlement open = adjustment.settlement();
        if (open != null && open.awaitsDeliveries()) {
            Settlement closed = new Settlement(id, open.currency(), open.multiplier(), open.price(), false);
            state.adjustments.set(id, adjustment.settledAt(closed));
            effects.expired(closed);
            state.doubts.endOnInstrument(id, Reason.Cause.AWAITED_DELIVERY);
        }
    }
}
