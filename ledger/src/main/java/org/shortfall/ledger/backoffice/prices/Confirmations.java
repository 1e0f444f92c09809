package org.shortfall.ledger.backoffice.prices;

import org.shortfall.ledger.actions.SplitHistory;
import org.shortfall.ledger.core.Verdict;
import org.shortfall.ledger.marks.TrustedMark;
import org.shortfall.ledger.snapshot.RecentKeys;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.PriceConfirmation;
import org.shortfall.model.Reason;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Times;

/** Lets each confirmation count once, so that neither a copy of it nor its file loaded again trusts a later misprint. */
public final class Confirmations {
    public final RecentKeys given = new RecentKeys();

    private final Sections state;

    /** Whether the confirmation in hand may be about a jump. It counts only within one input, so it is not stored. */
    private boolean isOfJump;

    Confirmations(Sections state) {
        this.state = state;
    }

    public Verdict take(PriceConfirmation confirmation) {
        if (!state.versions.has(RuleChange.ONE_GATE_FOR_MARKS)) {
            return state.prices.suspectMarks.confirm(confirmation, false);
        }
        // One with no time of its own is dated anew whenever it is sent, so only its words tell it from another.
        long key = RecentKeys.key(
                confirmation.instrument(),
                confirmation.operator(),
                confirmation.reason(),
                confirmation.undated() ? "" : Long.toString(confirmation.timeNs()));
        if (given.timeNs(key) == confirmation.timeNs()) {
            // Nothing says any more what it ended, so a shard that has lost it learns only the price.
            isOfJump = true;
            return Verdict.DUPLICATE;
        }
        if (given.has(key) && !state.propagation.isTaking()) {
            return repeat(confirmation, key);
        }
        Verdict verdict = confirm(confirmation);
        if (verdict.holds()) {
            given.put(key, confirmation.timeNs());
        }
        return verdict;
    }

    /** Another shard may have a doubt that this one can't see, so a repeat ends none, and is carried with the price alone. */
    private Verdict repeat(PriceConfirmation confirmation, long key) {
        if (isInDoubt(confirmation.instrument())) {
            return Verdict.refused(
                    "%s was confirmed in these same words at %s, and is in doubt again: check it, and confirm it with another reason"
                            .formatted(confirmation.instrument(), Times.toInstant(given.timeNs(key))));
        }
        isOfJump = true;
        given.put(key, confirmation.timeNs());
        return Verdict.SAVED;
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

    private boolean isInDoubt(String instrument) {
        int id = state.instruments.listedId(instrument);
        return state.prices.suspectMarks.table.isSuspect(id)
                || state.prices.jumps.table.isSuspect(id)
                || Reason.anySets(Reason.Flag.INCOMPLETE, state.doubts.onInstruments.of(id));
    }
}
