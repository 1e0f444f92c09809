package org.shortfall.replica.answers;

import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.Census;
import org.shortfall.ledger.Ledger;
import org.shortfall.model.Tag;

/**
 * Lists the shortfalls again for the subscribers that want updates, so that sweeps need look only for crossings. A list
 * is delivered only while its epoch is the latest swept, which keeps the stream in order. Confined to the ledger's
 * apply thread.
 */
final class RepeatedLists {
    private static final int HEARTBEATS_APART = 4;

    private final Ledger ledger;
    private final Executor applyThread;
    private final Consumer<Census> deliver;
    private @Nullable Tag listed;
    private @Nullable Tag sweptAtLastReview;
    private boolean awaitsEpoch;
    private boolean awaitsList;
    private int heartbeats;

    RepeatedLists(Ledger ledger, Executor applyThread, Consumer<Census> deliver) {
        this.ledger = ledger;
        this.applyThread = applyThread;
        this.deliver = deliver;
    }

    /** A new subscriber needs a list although nothing has changed. */
    void outdate() {
        listed = null;
    }

    void onHeartbeat(Tag swept) {
        if (++heartbeats % HEARTBEATS_APART != 0 || swept.equals(listed)) {
            return;
        }
        if (!awaitsEpoch) {
            awaitsEpoch = true;
            ledger.shortfallsAtNextEpoch(list -> {
                awaitsEpoch = false;
                take(list);
            });
        } else if (swept.equals(sweptAtLastReview) && !awaitsList) {
            // An idle shard cuts no next epoch, but it still stands at its last one.
            awaitsList = true;
            ledger.shortfalls(list -> applyThread.execute(() -> {
                awaitsList = false;
                take(list);
            }));
        }
        sweptAtLastReview = swept;
    }

    private void take(Census list) {
        listed = list.tag();
        deliver.accept(list);
    }
}
