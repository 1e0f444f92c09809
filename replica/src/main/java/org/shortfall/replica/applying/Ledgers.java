package org.shortfall.replica.applying;

import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.shortfall.consensus.Snapshot;
import org.shortfall.ledger.Crossings;
import org.shortfall.ledger.Ledger;
import org.shortfall.ledger.LedgerListener;
import org.shortfall.ledger.effects.ListedInstrument;
import org.shortfall.model.Reason;
import org.shortfall.model.Tag;
import org.shortfall.prices.PriceDesk;
import org.shortfall.protocol.Epoch;
import org.shortfall.replica.Stages;
import org.shortfall.replica.answers.Answers;
import org.shortfall.replica.answers.LateTickDoubts;
import org.shortfall.replica.answers.ShortfallStream;
import org.shortfall.replica.files.SnapshotLoader;
import org.shortfall.replica.files.SnapshotTransfers;
import org.shortfall.replica.index.FillIndex;
import org.shortfall.storage.DataFolder;
import org.shortfall.storage.identities.IdentityStore;

/** Makes each ledger that a replica runs, and connects the newest to the price desk and the shortfall stream. */
public final class Ledgers {
    private final int shard;
    private final Stages stages;
    private final DataFolder folder;
    private final FillIndex index;
    private final DamageGuard guard;
    private final PriceDesk desk;
    private final LateTickDoubts lateTicks;
    private final Answers answers;
    private final ShortfallStream stream;
    private final WarmUp warmUp;
    private volatile @Nullable LedgerListener newest;
    private @Nullable IdentityStore store;

    public Ledgers(
            int shard,
            Stages stages,
            DataFolder folder,
            FillIndex index,
            DamageGuard guard,
            PriceDesk desk,
            LateTickDoubts lateTicks,
            Answers answers,
            ShortfallStream stream,
            WarmUp warmUp) {
        this.shard = shard;
        this.stages = stages;
        this.folder = folder;
        this.index = index;
        this.guard = guard;
        this.desk = desk;
        this.lateTicks = lateTicks;
        this.answers = answers;
        this.stream = stream;
        this.warmUp = warmUp;
    }

    /** {@code ready} gets, on the sequencer's thread, a ledger that holds the snapshot. {@code loaded} gets its state hash first. */
    void restore(Snapshot snapshot, int segmentPages, LongConsumer loaded, Consumer<Ledger> ready) {
        Connections connections = new Connections();
        newest = connections;
        lateTicks.dropLedger();
        stages.applyThread().execute(() -> stream.interrupt("this node is loading a snapshot"));
        Executor applyThread = guard.forLedger(stages.applyThread());
        IdentityStore newStore = index.newStore(segmentPages, applyThread, guard::forStore);
        store = newStore;
        Ledger ledger = new Ledger(shard, applyThread, stages.workers(), connections, newStore);
        ledger.setSkipMarkers(folder.skipMarkers());
        Runnable announce = () -> index.whenWhole(newStore, () -> {
            ledger.passOriginalsTo(index);
            lateTicks.follow(ledger);
            // By then the index knows which originals it must have, so the node can tell whether it lacks any.
            applyThread.execute(() -> stages.sequencer().execute(() -> ready.accept(ledger)));
        });
        if (snapshot.equals(Snapshot.NONE)) {
            stages.sequencer().execute(() -> loaded.accept(0));
            announce.run();
        } else {
            SnapshotLoader.load(
                    folder.snapshots(), SnapshotTransfers.id(snapshot), ledger, newStore, stages.snapshots(), hash -> {
                        stages.sequencer().execute(() -> loaded.accept(hash));
                        announce.run();
                    });
        }
    }

    void whenIndexIsDurable(Runnable done) {
        index.whenDurable(done);
    }

    /** Whether the newest ledger should be given nothing more until its identities have reached the disk. */
    boolean awaitsDisk() {
        return index.isBehind() || (store != null && store.isBehind());
    }

    /** A ledger that has been replaced may still be working off its queue, and is not listened to. */
    private final class Connections implements LedgerListener {
        @Override
        public void listed(ListedInstrument listing) {
            if (equals(newest)) {
                answers.onFeedUsed(listing.feed(), listing.terms().feed());
                desk.listed(listing.id(), listing.terms(), listing.feed(), listing.mark(), listing.markTimeNs());
            }
        }

        @Override
        public void named(int spelling, String name, int instrument) {
            if (equals(newest)) {
                desk.named(spelling, name, instrument);
            }
        }

        @Override
        public void epoch(Tag tag, Epoch epoch) {
            if (equals(newest)) {
                desk.committed(tag.epoch(), epoch);
                warmUp.onEpoch(epoch);
            }
        }

        @Override
        public void unmentioned(BitSet instruments, BitSet disputed, BitSet settled) {
            if (equals(newest)) {
                desk.unmentioned(instruments, disputed, settled);
            }
        }

        @Override
        public void wentEx(int instrument, long quote) {
            if (equals(newest)) {
                desk.wentEx(instrument, quote);
            }
        }

        @Override
        public void vouchedUntil(long timeNs) {
            if (equals(newest)) {
                desk.freshness().vouchedUntil(timeNs);
            }
        }

        @Override
        public void epochNeededAt(long timeNs) {
            if (equals(newest)) {
                desk.cutAt(timeNs);
            }
        }

        @Override
        public void marksInUse(long feeds, List<Reason> stale) {
            if (equals(newest)) {
                stream.onMarksInUse(feeds, stale);
            }
        }

        @Override
        public void swept(Crossings crossings) {
            if (equals(newest)) {
                stream.onSwept(crossings);
                warmUp.onSwept(crossings.tag().epoch());
            }
        }

        @Override
        public void restored(Tag tag) {
            desk.restored(tag.timeNs());
        }

        @Override
        public void epochTook(long workNs) {
            desk.epochTook(workNs);
        }

        @Override
        public long monotonicNs() {
            return desk.monotonicNs();
        }

        @Override
        public <T> T workOnEpoch(Supplier<T> slice) {
            return stages.epochCpu().count(slice);
        }

        @Override
        public void onBackgroundTask() {
            stages.onBackgroundTask().run();
        }

        @Override
        public void streamBroken() {
            if (equals(newest)) {
                stream.interrupt("this node fell behind, and skipped some epochs to catch up");
            }
        }
    }
}
