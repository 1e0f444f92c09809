package org.shortfall.protocol.service;

import java.util.List;
import org.shortfall.model.Answer;
import org.shortfall.model.Reason;
import org.shortfall.model.Tag;

/**
 * Receives one shard's shortfall stream, in order, on any thread. It must not block. A list is built when it is first
 * read, which is best done on another thread. {@code agedAtNs} is the node's monotonic time, read before the ages were.
 */
public interface StreamSink {
    /** Every account in shortfall as of an epoch, and every other that is incomplete. Comes first, and only if no cursor was given. */
    void onList(Tag tag, List<Answer> accounts, List<Answer> doubtful, long agedAtNs);

    /**
     * The accounts that entered or left shortfall at an epoch, in the same order at every site. An account has entered
     * if its margin is in shortfall. The {@code flagged} are the others that became or ceased to be incomplete.
     * Epochs that changed nothing are left out.
     */
    void onChanges(Tag tag, List<Answer> changes, List<Answer> flagged, long agedAtNs);

    /** Whether to call {@link #onShortfalls}, which costs the replica a pass over those accounts. */
    default boolean wantsShortfalls() {
        return false;
    }

    /** While any subscriber is, the shortfalls are not listed again. */
    default boolean isBusyWithShortfalls() {
        return false;
    }

    /** Every account in shortfall as of the latest epoch, up to ten times a second while there are new epochs. */
    default void onShortfalls(Tag tag, List<Answer> accounts, long agedAtNs) {}

    /** At least every 50 ms: nothing else happened up to this tag. The age is that of the oldest feed in use. */
    void onHeartbeat(Tag tag, int priceAgeMs, List<Reason> staleReasons, long agedAtNs);

    /** The end: this replica can't give every change after the cursor, so the list must be taken again. */
    void onGap(String reason);

    /** The end: resume at another site. */
    void onFailure(Failure failure);
}
