package org.shortfall.ledger.backoffice.openings;

import org.shortfall.ledger.backoffice.flags.Doubts;
import org.shortfall.ledger.core.Verdict;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.StoredReason;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.snapshot.ByAccount;
import org.shortfall.model.Reason;

/**
 * Flags an account from the first part of its opening until its sender says that the last has come. Cash without its positions, or
 * shorts without their longs, look like a whole account, so nothing but that statement can tell.
 */
public final class OpeningStages {
    private static final StoredReason HALF_LOADED = StoredReason.of(Reason.Cause.HALF_LOADED)
            .withInput(Phrase.of(Wording.OPENING))
            .withDetail(Wording.OPENING_NOT_ENDED);

    /** The names are stored. An account whose opening has ended has no stage. */
    public enum Stage {
        /** Its opening was ended before it was defined, and its positions wait in suspense. */
        ENDED_EARLY,
        /** It was defined with no cash and no cut-off, so it may simply be a new account. */
        EMPTY,
        LOADING
    }

    public final ByAccount<Stage> stages =
            new ByAccount<>((stage, out) -> out.string(stage.name()), in -> Stage.valueOf(in.string()));

    private final Doubts doubts;

    public OpeningStages(Doubts doubts) {
        this.doubts = doubts;
    }

    /** @param hasOpening the account has opening cash or a cut-off */
    void defined(int account, boolean hasOpening) {
        if (stages.get(account) == Stage.ENDED_EARLY) {
            stages.remove(account);
            return;
        }
        stages.put(account, Stage.EMPTY);
        if (hasOpening) {
            grew(account);
        }
    }

    /** Follows each opening position and each opening balance in a foreign currency. */
    void grew(int account) {
        if (stages.get(account) == Stage.EMPTY) {
            stages.put(account, Stage.LOADING);
            doubts.raise(account, HALF_LOADED);
        }
    }

    /** For an account that is not defined yet. */
    public Verdict endEarly(int account) {
        boolean isNew = stages.get(account) == null;
        stages.put(account, Stage.ENDED_EARLY);
        return isNew ? Verdict.SAVED : Verdict.DUPLICATE;
    }

    /** For an account that is defined. */
    public Verdict end(int account) {
        if (stages.get(account) == null) {
            return Verdict.DUPLICATE;
        }
        stages.remove(account);
        doubts.end(account, HALF_LOADED.cause(), HALF_LOADED.input());
        return Verdict.SAVED;
    }
}
