package org.shortfall.ledger.backoffice.openings;

import org.shortfall.ledger.core.Verdict;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.StoredReason;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.snapshot.ByAccount;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.LoadNotice;
import org.shortfall.model.Reason;
import org.shortfall.model.Times;

/** Flags each account from the notice that a load of its positions begins to the notice that it has ended. */
public final class Loads {
    /** An account's latest load. */
    public record Load(long startedNs, boolean ended) {
        private Phrase label() {
            return Phrase.of(Wording.LOAD, Times.toInstant(startedNs));
        }
    }

    public final ByAccount<Load> latest = new ByAccount<>(
            (load, out) -> out.varint(load.startedNs).bool(load.ended), in -> new Load(in.varint(), in.bool()));

    private final Sections state;

    public Loads(Sections state) {
        this.state = state;
    }

    public Verdict take(LoadNotice notice) {
        int account = state.names.accounts().intern(notice.account());
        Load old = latest.get(account);
        if (old != null
                && (notice.startedNs() < old.startedNs
                        || (notice.startedNs() == old.startedNs && (old.ended || !notice.ended())))) {
            return Verdict.DUPLICATE;
        }
        end(account);
        Load load = new Load(notice.startedNs(), notice.ended());
        latest.put(account, load);
        if (!load.ended) {
            state.doubts.raise(
                    account,
                    StoredReason.of(Reason.Cause.HALF_LOADED)
                            .withInput(load.label())
                            .withDetail(Wording.LOAD_AGAIN));
        }
        return Verdict.SAVED;
    }

    /** A later load, or a statement of the whole account, makes up for one that was interrupted. */
    public void end(int account) {
        Load load = latest.get(account);
        if (load != null && !load.ended) {
            latest.put(account, new Load(load.startedNs, true));
            state.doubts.end(account, Reason.Cause.HALF_LOADED, load.label());
        }
    }
}
