package org.shortfall.audit;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.shortfall.consensus.Entry;
import org.shortfall.consensus.LogFold;
import org.shortfall.ledger.state.ShardState;
import org.shortfall.model.Tag;
import org.shortfall.protocol.InputBatch;
import org.shortfall.protocol.SnapshotChunks;
import org.shortfall.storage.JournalRecord;
import org.shortfall.storage.Replay;
import org.shortfall.storage.SnapshotId;

/** Plays a snapshot, and the entries after it that the journal shows to be committed, into a shard's state. The checkpoint runs before each step, and may throw to end the replay. */
record Recording(Runnable checkpoint) {

    /** Stops at the first journal record that takes the state to {@code lastPosition} or past it, or at the end. */
    void play(Replay replay, ShardState state, long lastPosition) {
        restore(replay, state);
        playOn(replay, state, lastPosition);
    }

    /** The same, for a state that has been {@linkplain #restore restored}. */
    void playOn(Replay replay, ShardState state, long lastPosition) {
        var _ = playWhile(replay, state, tag -> tag.position() < lastPosition);
    }

    /** Returns whether the log, as far as it was read, is marked as damaged. */
    boolean playWhile(Replay replay, ShardState state, Predicate<Tag> goesOn) {
        return playWhile(replay, replay.snapshot(), state, goesOn, _ -> {});
    }

    /** The same, for a state that is at this snapshot, which need not be the replay's own. */
    boolean playWhile(
            Replay replay,
            @Nullable SnapshotId snapshot,
            ShardState state,
            Predicate<Tag> goesOn,
            Consumer<Entry> afterEntry) {
        LogFold fold =
                new LogFold(snapshot == null ? 0 : snapshot.index(), snapshot == null ? 0 : snapshot.term(), entry -> {
                    if (replay.admits(entry.index())) {
                        apply(entry, state);
                        afterEntry.accept(entry);
                    }
                });
        while (goesOn.test(state.tag())) {
            checkpoint.run();
            JournalRecord record = replay.next();
            if (record == null) {
                break;
            }
            // A gap is storage's own note. The log has a record of its own beside it.
            if (record.type() != JournalRecord.Type.GAP) {
                fold.accept(record.bytes());
            }
        }
        return fold.damaged();
    }

    static void apply(Entry entry, ShardState state) {
        InputBatch.unpack(entry.payload()).forEach(batch -> state.apply(batch.body()));
    }

    /** Restores only the first chunks of a snapshot, and closes it. */
    static void restoreWhile(InputStream snapshot, ShardState state, Predicate<ShardState> goesOn) {
        try (snapshot) {
            for (byte[] chunk; goesOn.test(state) && (chunk = SnapshotChunks.read(snapshot)) != null; ) {
                state.restore(chunk);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void restore(Replay replay, ShardState state) {
        restore(replay, state, () -> {});
    }

    void restore(Replay replay, ShardState state, Runnable beforeChunk) {
        if (replay.snapshot() == null) {
            return;
        }
        try (InputStream file = replay.readSnapshot()) {
            for (byte[] chunk = SnapshotChunks.read(file); chunk != null; chunk = SnapshotChunks.read(file)) {
                beforeChunk.run();
                checkpoint.run();
                state.restore(chunk);
            }
            state.finishRestore();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
