package org.shortfall.consensus;

import org.jspecify.annotations.Nullable;

/**
 * What a voter tells one peer about {@link Partnership}, in every greeting.
 *
 * @param serial counts this boot's offers and withdrawals. While it is 0, a promise from an earlier boot still stands
 * @param offer the promise to form no majority without the recipient, who may hold it once its own log has reached this
 *     end. Null if there is none, or it is withdrawn
 * @param seenSerial the recipient's latest serial that the sender has acted on, or {@link #HOLDS_NO_MORE}
 * @param vouches the sender has been in every majority since before the recipient started
 * @param leavesOut the sender is bound to the other peer, or that peer to the sender
 * @param missesThird the other peer is dark to the sender
 */
record PairState(
        long serial, @Nullable LogEnd offer, long seenSerial, boolean vouches, boolean leavesOut, boolean missesThird) {
    /** The sender is stopping, and will never again hold a promise or withdraw one. */
    static final long HOLDS_NO_MORE = Long.MAX_VALUE;

    static final PairState NONE = new PairState(0, null, 0, false, false, false);
}
