package org.shortfall.ledger.legacy;

import java.util.function.Function;
import org.shortfall.ledger.core.Verdict;
import org.shortfall.ledger.snapshot.RecentKeys;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.PriceConfirmation;
import org.shortfall.model.Reason;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Times;

/** Version 5 lets each confirmation count once by remembering its words, since a row of a file had no time. */
public final class ConfirmationsByWords {
    public final RecentKeys given = new RecentKeys();

    private final Sections state;

    public ConfirmationsByWords(Sections state) {
        this.state = state;
        state.versions.onActivation(RuleChange.LATEST_STATEMENT_STANDS, given::clear);
    }

    /** {@code carryPriceOnly} runs for a repeat, of which the other shards must learn only the trusted price */
    public Verdict take(
            PriceConfirmation confirmation, Function<PriceConfirmation, Verdict> confirm, Runnable carryPriceOnly) {
        // One with no time of its own is dated anew whenever it is sent, so only its words tell it from another.
        long key = RecentKeys.key(
                confirmation.instrument(),
                confirmation.operator(),
                confirmation.reason(),
                confirmation.undated() ? "" : Long.toString(confirmation.timeNs()));
        if (given.timeNs(key) == confirmation.timeNs()) {
            // Nothing says any more what it ended, so a shard that has lost it learns only the price.
            carryPriceOnly.run();
            return Verdict.DUPLICATE;
        }
        if (given.has(key) && !state.propagation.isTaking()) {
            return repeat(confirmation, key, carryPriceOnly);
        }
        Verdict verdict = confirm.apply(confirmation);
        if (verdict.holds()) {
            given.put(key, confirmation.timeNs());
        }
        return verdict;
    }

    /** Another shard may have a doubt that this one can't see, so a repeat ends none, and is carried with the price alone. */
    private Verdict repeat(PriceConfirmation confirmation, long key, Runnable carryPriceOnly) {
        if (isInDoubt(confirmation.instrument())) {
            return Verdict.refused(
                    "%s was confirmed in these same words at %s, and is in doubt again: check it, and confirm it with another reason"
                            .formatted(confirmation.instrument(), Times.toInstant(given.timeNs(key))));
        }
        carryPriceOnly.run();
        given.put(key, confirmation.timeNs());
        return Verdict.SAVED;
    }

    private boolean isInDoubt(String instrument) {
        int id = state.instruments.listedId(instrument);
        return state.prices.suspectMarks.table.isSuspect(id)
                || state.prices.jumps.table.isSuspect(id)
                || Reason.anySets(Reason.Flag.INCOMPLETE, state.doubts.onInstruments.of(id));
    }
}
