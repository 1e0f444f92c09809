package org.shortfall.ledger.actions;

import org.shortfall.ledger.effects.ListedInstrument;
import org.shortfall.model.Tick;

/** The last price of the shares that an instrument had between two splits. */
public record Quote(Origin origin, long price, long timeNs) {
    static final Quote CARRIED = new Quote(Origin.CARRIED, 0, Long.MIN_VALUE);

    public enum Origin {
        /** A tick, or the opening price. */
        SEEN,
        /** These shares have had no tick, so they have the price of those before, converted. */
        CARRIED,
        /** The split came late, after a tick in newer shares had replaced the price. This is that tick, converted back. */
        ESTIMATED
    }

    public static Quote seen(long price, long timeNs) {
        return new Quote(Origin.SEEN, price, timeNs);
    }

    static Quote estimated(long price) {
        return new Quote(Origin.ESTIMATED, price, Long.MIN_VALUE);
    }

    boolean isOpeningPrice() {
        return origin == Origin.SEEN && timeNs == ListedInstrument.NEVER_TICKED;
    }

    boolean supersedes(Quote old) {
        return Tick.supersedes(timeNs, price, old.timeNs, old.price);
    }
}
