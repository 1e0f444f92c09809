package org.shortfall.audit;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.shortfall.consensus.Entry;
import org.shortfall.ledger.state.ShardState;
import org.shortfall.storage.DamagedFileException;
import org.shortfall.storage.History;
import org.shortfall.storage.Replay;
import org.shortfall.storage.SnapshotId;
import org.shortfall.storage.StorageException;
import org.shortfall.storage.identities.IdentityStore;

/** A replay that makes lost files of the fill index again. Where the node's own journal breaks off, it can go on with entries from elsewhere. */
public final class Remake implements AutoCloseable {
    private final IdentityStore store;
    private final ShardState state;
    private final Recording recording;
    private final BooleanSupplier isDone;
    private long index;
    private long term;

    private Remake(History history, Recording recording, IdentityStore store, BooleanSupplier isDone) {
        this.store = store;
        this.recording = recording;
        this.isDone = isDone;
        state = new Reconstruction(history, _ -> false, store).state();
    }

    /** Plays the node's own journal, from the latest snapshot that is early enough. */
    static Remake begin(
            History history,
            Recording recording,
            Supplier<IdentityStore> stores,
            Predicate<ShardState> isEarlyEnough,
            BooleanSupplier isDone) {
        for (long position = Long.MAX_VALUE; position >= 0; ) {
            Remake remake = new Remake(history, recording, stores.get(), isDone);
            if (remake.isDone()) {
                return remake;
            }
            boolean hasBegun = false;
            Replay replay = remake.open(history, position);
            try (replay) {
                SnapshotId start = replay.snapshot();
                position = start == null ? -1 : start.position() - 1;
                recording.restore(replay, remake.state);
                if (isEarlyEnough.test(remake.state)) {
                    remake.play(replay);
                    hasBegun = true;
                    return remake;
                }
            } catch (DamagedFileException _) {
                // The snapshot names a lost segment, so an earlier one is needed.
            } finally {
                if (!hasBegun) {
                    remake.close();
                }
            }
        }
        throw new StorageException("the history of " + history.identity().node() + " does not go back far enough");
    }

    private Replay open(History history, long position) {
        try {
            return history.from(position);
        } catch (RuntimeException e) {
            close();
            throw e;
        }
    }

    private void play(Replay replay) {
        SnapshotId start = replay.snapshot();
        if (start != null) {
            index = start.index();
            term = start.term();
        }
        var _ = recording.playWhile(replay, start, state, _ -> !isDone(), this::note);
    }

    public boolean isDone() {
        return isDone.getAsBoolean();
    }

    /** Of the last entry that it has applied. */
    public long index() {
        return index;
    }

    public long term() {
        return term;
    }

    /** Applies the committed entries that follow {@link #index}. */
    public void goOn(List<Entry> entries) {
        for (Entry entry : entries) {
            if (!isDone()) {
                recording.checkpoint().run();
                Recording.apply(entry, state);
                note(entry);
            }
        }
    }

    private void note(Entry entry) {
        index = entry.index();
        term = entry.term();
    }

    @Override
    public void close() {
        store.close();
    }
}
