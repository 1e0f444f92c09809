package org.shortfall.ledger.backoffice.bookings;

import java.util.ArrayList;
import java.util.List;
import org.shortfall.ledger.core.Verdicts;
import org.shortfall.ledger.identity.Identities;
import org.shortfall.ledger.identity.Lookup;
import org.shortfall.ledger.identity.StatedTime;
import org.shortfall.protocol.Original;

/** A batch of fills whose numbers are all taken. Each is a true repeat, or has its original in the fill index. */
public final class RepeatedBatch {
    private final Verdicts verdicts;
    private final List<Lookup> lookups = new ArrayList<>();
    /** Of the fills that must be looked up. */
    private final long[] fingerprints;

    private final StatedTime[] stated;

    RepeatedBatch(int fills) {
        verdicts = new Verdicts(fills);
        fingerprints = new long[fills];
        stated = new StatedTime[fills];
    }

    void lookUp(Lookup lookup, long fingerprint, StatedTime time) {
        stated[lookups.size()] = time;
        fingerprints[lookups.size()] = fingerprint;
        lookups.add(lookup);
    }

    /** They hold only if the batch {@link #matches} its originals. */
    public Verdicts verdicts() {
        return verdicts;
    }

    public List<Lookup> lookups() {
        return lookups;
    }

    /** Takes what the index found for the {@link #lookups}. */
    public boolean matches(List<Original> found) {
        for (int i = 0; i < lookups.size(); i++) {
            if (!Identities.isRepeatOf(found.get(i), fingerprints[i], stated[i])) {
                return false;
            }
        }
        return true;
    }
}
