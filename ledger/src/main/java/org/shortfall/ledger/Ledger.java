package org.shortfall.ledger;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Clock;
import org.shortfall.model.Tag;

/**
 * A shard's deterministic state machine. Every method may be called from any thread and returns at once; calls from one
 * thread take effect in order. Callbacks run on one of the ledger's executors and must be quick.
 */
@SuppressWarnings("DoNotCallSuggester")
public final class Ledger {
    public Ledger(int shard, Executor front, List<Executor> partitions, Clock clock, LedgerListener listener) {}

    /** Applies the journal's next body. The bytes must not change afterwards. */
    public void apply(ByteBuffer body) {
        throw new UnsupportedOperationException();
    }

    /** The same, with a receipt. Receipts without answers come in order; those with answers may be overtaken. */
    public void apply(ByteBuffer body, boolean withAnswers, Consumer<Receipt> done) {
        throw new UnsupportedOperationException();
    }

    /** Calls back, in order, once every partition has applied all that came before. */
    public void whenApplied(Consumer<Tag> done) {
        throw new UnsupportedOperationException();
    }

    /** How far the front has applied. A read may ask for any position up to this one. */
    public Tag applied() {
        throw new UnsupportedOperationException();
    }

    /** Epochs that the front has applied and whose sweeps have not ended. An epoch cut while this is 0 never waits. */
    public int unsweptEpochs() {
        throw new UnsupportedOperationException();
    }

    /** While catching up, epochs set marks and sweep nothing. Reads stay exact. The next epoch after it values all. */
    public void catchingUp(boolean catchingUp) {
        throw new UnsupportedOperationException();
    }

    public NameTables names() {
        throw new UnsupportedOperationException();
    }

    /** The terms of the instrument with this id, or null if it is not defined. */
    public org.shortfall.model.@Nullable Instrument terms(int instrument) {
        throw new UnsupportedOperationException();
    }

    /** Values accounts at {@code atLeastPosition} (no more than {@link #applied}) or later. Null is an unknown account. */
    public void read(List<String> accounts, long atLeastPosition, Consumer<List<@Nullable Valuation>> done) {
        throw new UnsupportedOperationException();
    }

    /** Every account, at the position reached by the calls before this one. */
    public void census(Consumer<Census> done) {
        throw new UnsupportedOperationException();
    }

    /** The accounts in shortfall, worst first, at the position reached by the calls before this one. */
    public void shortfalls(Consumer<Census> done) {
        throw new UnsupportedOperationException();
    }

    /**
     * The accounts in shortfall as of the next epoch, worst first. It is delivered on the front's executor just after
     * {@link LedgerListener#swept} for that epoch, so the stream joins it with nothing missed or repeated.
     */
    public void shortfallsAtNextEpoch(Consumer<Census> done) {
        throw new UnsupportedOperationException();
    }

    /**
     * The crossings of the swept epochs after {@code epoch} (empty ones left out), or null if they are no longer known
     * and the subscriber must take the list again. Delivered on the front's executor, between calls to the listener.
     */
    public void crossingsAfter(long epoch, Consumer<@Nullable List<Crossings>> done) {
        throw new UnsupportedOperationException();
    }

    /** The oldest inputs in suspense. */
    public void suspense(int limit, Consumer<List<Suspended>> done) {
        throw new UnsupportedOperationException();
    }

    public void catalogue(Consumer<List<Listing>> done) {
        throw new UnsupportedOperationException();
    }

    public void counts(Consumer<Counts> done) {
        throw new UnsupportedOperationException();
    }

    /** Writes the state at the position reached by the calls before this one, while later bodies are applied. */
    public void snapshot(SnapshotSink sink) {
        throw new UnsupportedOperationException();
    }

    /** Gives a new ledger a snapshot's next chunk. {@code taken} runs when it is used up, for push-back. */
    public void restore(byte[] chunk, Runnable taken) {
        throw new UnsupportedOperationException();
    }

    /** Follows the last chunk. Bodies may be applied straight after this call; reads must wait for {@code done}. */
    public void finishRestore(Consumer<Tag> done) {
        throw new UnsupportedOperationException();
    }
}
