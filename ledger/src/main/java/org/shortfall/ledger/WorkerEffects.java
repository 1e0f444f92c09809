package org.shortfall.ledger;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.actions.Settlement;
import org.shortfall.ledger.actions.Settlements;
import org.shortfall.ledger.state.Effects;
import org.shortfall.ledger.state.ListedInstrument;
import org.shortfall.ledger.state.Openings;
import org.shortfall.ledger.state.Verdicts;
import org.shortfall.margin.engine.Book;
import org.shortfall.margin.rules.RiskVector;
import org.shortfall.margin.rules.Terms;
import org.shortfall.model.Method;
import org.shortfall.model.Tag;
import org.shortfall.model.Version;
import org.shortfall.protocol.Epoch;

/** Gathers one body's effects for each worker, and sends each its share as one step. */
final class WorkerEffects implements Effects {
    private final Workers workers;
    private final Balancer balancer;
    private final LedgerListener listener;
    private final Runnable onRemovedInShortfall;
    private final Changes[] changes;
    private final IntArrayList markedInstruments = new IntArrayList();
    private final LongArrayList marks = new LongArrayList();
    private Settlements expiries = new Settlements();
    private @Nullable EpochMarks epochMarks;
    private Repriced repriced = Repriced.NONE;
    private int input = -1;
    private boolean hasOpenings;

    @SuppressWarnings("ArrayRecordComponent")
    private record EpochMarks(int[] instruments, long[] prices) {}

    @SuppressWarnings("ArrayRecordComponent")
    private record Repriced(int[] options, RiskVector[] vectors) {
        static final Repriced NONE = new Repriced(new int[0], new RiskVector[0]);

        void applyTo(Book book) {
            book.setVectors(options, vectors);
        }
    }

    /** @param onRemovedInShortfall runs on a worker, for each account that leaves the shard while it is counted as short */
    WorkerEffects(Workers workers, Balancer balancer, LedgerListener listener, Runnable onRemovedInShortfall) {
        this.onRemovedInShortfall = onRemovedInShortfall;
        this.workers = workers;
        this.balancer = balancer;
        this.listener = listener;
        changes = new Changes[workers.all().size()];
        Arrays.setAll(changes, _ -> new Changes());
    }

    /**
     * Ends the body. Returns whether its receipt must wait for the workers: they judge opening positions, and a change
     * of terms can cost them so much that its sender should feel it.
     */
    boolean send(Tag before, Tag after, Verdicts verdicts, boolean willSweep) {
        boolean provisional = hasOpenings;
        closeExpired();
        for (int index = 0; index < changes.length; index++) {
            EpochMarks epoch = willSweep && changes[index].rowCount() == 1 ? epochMarks : null;
            Repriced vectors = repriced;
            if (epoch == null && vectors.options.length > 0) {
                changes[index].toMarket(vectors::applyTo);
            }
            if (changes[index].rowCount() > 0 && changes[index].hasOnlyTrades()) {
                workers.all().get(index).trade(before, after, changes[index]);
            } else if (changes[index].rowCount() > 0) {
                Changes share = changes[index].take();
                provisional |= share.movesMarket();
                Worker worker = workers.all().get(index);
                if (epoch != null) {
                    worker.reprice(
                            before,
                            after,
                            book -> book.reprice(
                                    epoch.instruments,
                                    epoch.prices,
                                    vectors.options,
                                    vectors.vectors,
                                    Book.MARKS_IN_SLICE));
                } else {
                    worker.submit(before, after, share.movesMarket(), book -> share.applyTo(book, verdicts));
                }
            }
        }
        epochMarks = null;
        repriced = Repriced.NONE;
        input = -1;
        hasOpenings = false;
        return provisional;
    }

    @Override
    public void beforeInput(long position) {
        input++;
    }

    @Override
    public void activated(Version version) {
        toEveryMarket(book -> BookEffects.activated(book, version));
    }

    @Override
    public void account(int account, Method method) {
        changesOf(account).toAccount(book -> book.defineAccount(account, method));
    }

    @Override
    public void removed(int account) {
        changesOf(account).toAccount(book -> {
            if (book.removeAccount(account)) {
                onRemovedInShortfall.run();
            }
        });
    }

    @Override
    public void incomplete(int account, boolean incomplete) {
        changesOf(account).toAccount(book -> BookEffects.incomplete(book, account, incomplete));
    }

    @Override
    public void cash(int account, int currency, BigDecimal amount) {
        changesOf(account).toAccount(book -> book.addCash(account, currency, amount));
    }

    @Override
    public void trade(int account, int book, int instrument, long millionths, long price) {
        int worker = workers.indexOf(account);
        balancer.traded(worker, account);
        changes[worker].trade(account, book, instrument, millionths, price);
    }

    @Override
    public void opening(int account, int book, int instrument, long millionths) {
        hasOpenings = true;
        changesOf(account).opening(input, account, book, instrument, millionths);
    }

    @Override
    public void restored(int account, ByteBuffer holdings) {
        changesOf(account).toAccount(book -> book.read(account, holdings));
    }

    @Override
    public void listed(ListedInstrument listing, Terms terms) {
        listener.listed(listing);
        toEveryMarket(book -> BookEffects.listed(book, listing, terms));
    }

    @Override
    public void named(int spelling, String name, int instrument) {
        listener.named(spelling, name, instrument);
    }

    @Override
    public void scenarios(int instrument, List<Long> gains) {
        toEveryMarket(book -> book.setScenarios(instrument, gains));
    }

    @Override
    public void vectors(int[] options, RiskVector[] vectors) {
        repriced = new Repriced(options, vectors);
    }

    @Override
    public void ticked(ListedInstrument listing) {
        listener.listed(listing);
        toEveryMarket(book -> book.setMark(listing.id(), listing.mark()));
    }

    @Override
    public void mark(int instrument, long price) {
        markedInstruments.addInt(instrument);
        marks.addLong(price);
    }

    @Override
    public void epoch(Tag tag, Epoch epoch) {
        listener.epoch(tag, epoch);
        int[] instruments = markedInstruments.toIntArray();
        long[] prices = marks.toLongArray();
        markedInstruments.clear();
        marks.clear();
        epochMarks = new EpochMarks(instruments, prices);
        toEveryMarket(book -> book.setMarks(instruments, prices, instruments.length));
    }

    @Override
    public void repriced(int instrument, long mark, boolean overridden) {
        toEveryMarket(book -> {
            book.setOverridden(instrument, overridden);
            book.setMark(instrument, mark);
        });
    }

    @Override
    public void toHolders(Consumer<Book> change) {
        toEveryMarket(change);
    }

    @Override
    public void toAccount(int account, ObjIntConsumer<Book> change) {
        changesOf(account).toAccount(book -> change.accept(book, account));
    }

    @Override
    public void judged(int account, Judgement change) {
        hasOpenings = true;
        int judged = input;
        changesOf(account)
                .toVerdicts(
                        (book, verdicts) -> verdicts.overrule(judged, Openings.verdict(change.applyTo(book, account))));
    }

    @Override
    public void expired(Settlement settlement) {
        expiries.add(settlement);
    }

    @Override
    public void forgotten(BitSet instruments) {
        closeExpired();
        toEveryMarket(book -> book.history().forget(instruments));
    }

    private void closeExpired() {
        if (!expiries.isEmpty()) {
            toEveryMarket(expiries::closeAll);
            expiries = new Settlements();
        }
    }

    @Override
    public void epochNeededAt(long timeNs) {
        listener.epochNeededAt(timeNs);
    }

    @Override
    public void unmentioned(BitSet instruments, BitSet settled) {
        listener.unmentioned(instruments, settled);
    }

    private void toEveryMarket(Consumer<Book> change) {
        for (Changes share : changes) {
            share.toMarket(change);
        }
    }

    private Changes changesOf(int account) {
        return changes[workers.indexOf(account)];
    }
}
