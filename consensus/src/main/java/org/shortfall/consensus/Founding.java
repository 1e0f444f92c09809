package org.shortfall.consensus;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Lets two of a new shard's nodes begin it. None votes until the parent's journal says that the shard begins. So a boot that
 * finds no such word there has no earlier boot's promise to keep, and its disk can't be too old. Confined to the sequencer's thread.
 */
public final class Founding {
    private static final long RETRY_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private final Sequencer sequencer;
    private final Executor sequencerThread;
    private boolean hasAsked;
    private boolean isRecorded;
    private boolean isAsking;
    private long askedAtNs;

    public Founding(Sequencer sequencer, Executor sequencerThread, long nowNs) {
        this.sequencer = sequencer;
        this.sequencerThread = sequencerThread;
        askedAtNs = nowNs - RETRY_NS;
    }

    /** Call often. {@code askParent} takes whether to record the beginning, and says whether the shard is then still to begin. */
    public void review(long nowNs, Function<Boolean, CompletableFuture<Boolean>> askParent) {
        sequencer.setAwaitsFounding(!isRecorded);
        // To record it before an election is possible would only cost a slower peer its standing.
        boolean records = hasAsked && sequencer.hearsAnElectorate();
        if (isRecorded || isAsking || sequencer.hasBegun() || (hasAsked && !records) || nowNs - askedAtNs < RETRY_NS) {
            return;
        }
        isAsking = true;
        askedAtNs = nowNs;
        var _ = askParent
                .apply(records)
                .whenComplete((isToBegin, failure) -> sequencerThread.execute(() -> {
                    isAsking = false;
                    if (failure == null) {
                        onAnswer(isToBegin);
                    }
                }));
    }

    private void onAnswer(boolean isToBegin) {
        hasAsked = true;
        isRecorded = !isToBegin;
        if (isToBegin) {
            sequencer.onFounder();
        }
    }
}
