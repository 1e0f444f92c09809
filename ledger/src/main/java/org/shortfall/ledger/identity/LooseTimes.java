package org.shortfall.ledger.identity;

import java.util.concurrent.TimeUnit;
import org.shortfall.ledger.identity.StatedTime.Span;

/** Version 5 took a repeat for a copy if it had no time, or one within five minutes of its original's. */
final class LooseTimes {
    private static final long SAME_WITHIN_NS = TimeUnit.MINUTES.toNanos(5);

    private LooseTimes() {}

    static boolean differ(Span own, Span original, boolean mayBeADate) {
        if (!own.isInstant() && !original.isInstant()) {
            return own.gapNs(original) >= 0;
        }
        return own.gapNs(original) > (mayBeADate ? StatedTime.SAME_DATE_WITHIN_NS : SAME_WITHIN_NS);
    }
}
