package org.shortfall.storage.identities;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The runs that index a log's first segments, as the ledger's thread sees them. It never changes. */
final class Indexed {
    /**
     * The newest cover, if its run reaches past the log's end, as when the journal is replayed. That run has each new key
     * already, so its ceilings and its filter would rule none out.
     */
    final @Nullable Cover ahead;

    /** The others, newest first. */
    final List<Cover> covers;

    final Ceilings ceilings = new Ceilings();

    final @Nullable SharedFilter shared;

    /** How many of the covers the shared filter speaks for. */
    final int sharing;

    Indexed(List<Cover> covers, @Nullable Cover ahead, @Nullable SharedFilter shared) {
        this.ahead = ahead;
        this.shared = shared;
        sharing = shared == null
                ? 0
                : (int) covers.stream()
                        .filter(cover -> cover.from() >= shared.from)
                        .count();
        this.covers = List.copyOf(covers.reversed());
        covers.forEach(cover -> ceilings.addAll(cover.run().ceilings));
    }

    boolean mayBeInSmallRun(long hash) {
        for (int run = 0; run < sharing; run++) {
            if (covers.get(run).run().filter.mayHave(hash)) {
                return true;
            }
        }
        return false;
    }

    int segments() {
        return ahead != null
                ? ahead.to()
                : covers.isEmpty() ? 0 : covers.getFirst().to();
    }
}
