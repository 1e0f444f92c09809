package org.shortfall.ledger.backoffice.prices;

import org.shortfall.ledger.core.Verdict;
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

    Confirmations(Sections state) {
        this.state = state;
    }

    public Verdict take(PriceConfirmation confirmation) {
        if (!state.versions.has(RuleChange.ONE_GATE_FOR_MARKS)) {
            return state.prices.suspectMarks.confirm(confirmation);
        }
        // One with no time of its own is dated anew whenever it is sent, so only its words tell it from another.
        long key = RecentKeys.key(
                confirmation.instrument(),
                confirmation.operator(),
                confirmation.reason(),
                confirmation.undated() ? "" : Long.toString(confirmation.timeNs()));
        if (given.timeNs(key) == confirmation.timeNs()) {
            return Verdict.DUPLICATE;
        }
        // With no doubt here it is carried again, for a shard that was down and saw the jump only later.
        if (given.has(key) && !state.propagation.isTaking() && isInDoubt(confirmation.instrument())) {
            return Verdict.refused(
                    "%s was confirmed in these same words at %s, and is in doubt again: check it, and confirm it with another reason"
                            .formatted(confirmation.instrument(), Times.toInstant(given.timeNs(key))));
        }
        Verdict verdict = state.prices.suspectMarks.confirm(confirmation);
        if (verdict.holds()) {
            given.put(key, confirmation.timeNs());
        }
        return verdict;
    }

    private boolean isInDoubt(String instrument) {
        int id = state.instruments.listedId(instrument);
        return state.prices.suspectMarks.table.isSuspect(id)
                || state.prices.jumps.table.isSuspect(id)
                || Reason.anySets(Reason.Flag.INCOMPLETE, state.doubts.onInstruments.of(id));
    }
}
