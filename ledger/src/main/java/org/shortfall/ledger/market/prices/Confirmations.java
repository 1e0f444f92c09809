package org.shortfall.ledger.market.prices;

import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.shortfall.ledger.actions.SplitHistory;
import org.shortfall.ledger.backoffice.definitions.TermColumn;
import org.shortfall.ledger.backoffice.definitions.TermTimes;
import org.shortfall.ledger.core.Verdict;
import org.shortfall.ledger.legacy.ConfirmationsByWords;
import org.shortfall.ledger.market.TrustedMark;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.PriceConfirmation;
import org.shortfall.model.Reason.Cause;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Times;

/** Lets each confirmation count once, so that neither a copy of it nor its file loaded again trusts a later misprint. */
public final class Confirmations {
    public final ConfirmationsByWords byWords;

    private final Sections state;

    /** Whether the confirmation in hand may be about a jump. It counts only within one input, so it is not stored. */
    private boolean isOfJump;

    Confirmations(Sections state) {
        this.state = state;
        byWords = new ConfirmationsByWords(state);
    }

    public Verdict take(PriceConfirmation confirmation) {
        if (!state.versions.has(RuleChange.ONE_GATE_FOR_MARKS)) {
            return state.prices.suspectMarks.confirm(confirmation, false);
        }
        return state.versions.has(RuleChange.LATEST_STATEMENT_STANDS)
                ? takeIfLatest(confirmation)
                : byWords.take(confirmation, this::confirm, () -> isOfJump = true);
    }

    private Verdict takeIfLatest(PriceConfirmation confirmation) {
        if (confirmation.undated() && !state.propagation.isTaking()) {
            return Verdict.refused(
                    "an old confirmation must not trust a later misprint: give the time at which this one was given in stated_at, or for a whole file with --stated-at");
        }
        int id = state.instruments.listedId(confirmation.instrument());
        TermTimes times = state.latestTerms.ofInstruments;
        long latestNs = state.latestTerms.heldNs(times, id, TermColumn.CONFIRMATION);
        if (confirmation.timeNs() > 0 && confirmation.timeNs() == times.timeNs(id, TermColumn.CONFIRMATION)) {
            // Nothing says any more what it ended, so a shard that has lost it learns only the price.
            isOfJump = true;
            return Verdict.DUPLICATE;
        } else if (confirmation.timeNs() < latestNs && !state.propagation.isTaking()) {
            return Verdict.superseded(
                    "a confirmation of %s counts only if it was given after %s, the time of its last or of the upgrade"
                            .formatted(confirmation.instrument(), Times.toInstant(latestNs)));
        }
        Verdict verdict = confirm(confirmation);
        if (verdict.holds()) {
            times.set(id, Set.of(TermColumn.CONFIRMATION), Math.max(TermTimes.NEVER, confirmation.timeNs()));
        }
        return verdict;
    }

    /** Shards see a jump at different times, so the others go by the price that the deciding one trusts, and not by the time. */
    private Verdict confirm(PriceConfirmation confirmation) {
        int id = state.instruments.listedId(confirmation.instrument());
        Long trusted = confirmation.trustedPrice();
        if (trusted != null && state.propagation.isTaking()) {
            SplitHistory splits = state.adjustments.of(id).splits();
            trust(id, splits == null ? trusted : splits.inPresentShares(trusted, state.propagation.acceptedNs()));
            return Verdict.SAVED;
        }
        isOfJump = state.prices.suspectMarks.table.isSuspect(id)
                || (state.prices.jumps.table.isSuspect(id) && !state.prices.options.isAboveCeiling(id));
        return state.prices.suspectMarks.confirm(
                confirmation, isOfJump && carriesPrices() && !state.propagation.isTaking());
    }

    /** An operator can't have answered for a trouble that arose after the confirmation was given. */
    void endDoubts(int id, long givenNs) {
        Set<Cause> answered = Stream.of(Cause.values())
                .filter(cause ->
                        cause.isConfirmable() && !state.doubts.onInstruments.hasArisenAfter(id, cause, givenNs))
                .collect(Collectors.toCollection(TreeSet::new));
        if (answered.contains(Cause.DISPUTED_ACTION)) {
            state.lostActions.confirmed(id);
        }
        if (answered.remove(Cause.AWAITED_DELIVERY)) {
            state.prices.lapses.end(id);
        }
        if (answered.remove(Cause.LAGGING_OPTION)) {
            state.prices.lagging.end(id);
        }
        if (answered.remove(Cause.CONTRADICTED_RATES)) {
            state.prices.contradictedRates.confirmed(id);
        }
        if (answered.remove(Cause.UNQUOTED_OPTION)) {
            state.prices.unquoted.confirm(id);
        }
        answered.forEach(cause -> state.doubts.endOnInstrument(id, cause));
        if (answered.contains(Cause.UNADJUSTED_OPTION)) {
            state.owedTerms.end(id);
        }
    }

    private void trust(int id, long price) {
        if (state.adjustments.isSettled(id)) {
            return;
        } else if (state.instruments.isOption(id)) {
            state.prices.jumps.trust(id, price);
            state.prices.options.lookAgain(id);
        } else {
            state.prices.suspectMarks.trust(id, price);
        }
    }

    /** The confirmation that has just been taken, as the other shards must get it. */
    public PriceConfirmation asCarried(PriceConfirmation taken) {
        int id = state.names.instruments().id(taken.instrument());
        return taken.trusting(isOfJump && carriesPrices() && state.instruments.isListed(id) ? trustedPrice(id) : null);
    }

    private long trustedPrice(int id) {
        if (state.prices.suspectMarks.table.get(id) instanceof TrustedMark.Suspect suspect) {
            return suspect.reference();
        }
        return state.prices.jumps.table.isSuspect(id)
                ? state.prices.jumps.trustedPrice(id)
                : state.adjustments.marketMark(id);
    }

    private boolean carriesPrices() {
        return state.versions.has(RuleChange.CONFIRMED_PRICES_ARE_CARRIED);
    }
}
