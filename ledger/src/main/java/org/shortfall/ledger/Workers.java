package org.shortfall.ledger;

import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.shortfall.ledger.names.Names;
import org.shortfall.margin.accounts.Pass;
import org.shortfall.margin.engine.Book;
import org.shortfall.margin.sheet.Team;
import org.shortfall.model.Tag;

/**
 * Knows where each account is, asks the workers together and joins their answers. Waking a thread costs as much as
 * dozens of fills, so the steps of all the bodies that reached the apply thread together are handed over together.
 */
final class Workers {
    /**
     * Once this many inputs are held, they are handed over without waiting for more, so that the workers don't sit
     * idle.
     */
    private static final int MOST_INPUTS_HELD = 4096;

    final SheetRounds rounds;

    private final Executor applyThread;
    private final List<Worker> all;
    private final int count;
    private final Runnable scheduledHandOver;
    private boolean handOverScheduled;
    private Tag reached;
    private volatile Tag sent;
    private long bodies;
    private volatile long bodiesSent;

    /** @param onRemovedInShortfall see {@link RowReader} */
    Workers(
            Executor applyThread,
            List<Executor> executors,
            Tag start,
            LedgerListener listener,
            Runnable onRemovedInShortfall) {
        this.applyThread = applyThread;
        count = executors.size();
        if (count == 0 || count > Byte.MAX_VALUE) {
            throw new IllegalArgumentException("a ledger needs from 1 to " + Byte.MAX_VALUE + " workers");
        }
        reached = start;
        sent = start;
        rounds = new SheetRounds(applyThread, this);
        Team team = new Team(count);
        all = executors.stream()
                .map(executor -> new Worker(
                        executor, new Inbox(this, start), team, rounds, start, listener, onRemovedInShortfall))
                .toList();
        scheduledHandOver = () -> {
            handOverScheduled = false;
            handOver();
        };
    }

    List<Worker> all() {
        return all;
    }

    /** Moving busy accounts to idle workers gained nothing: see journal/balancing.md. */
    int indexOf(int account) {
        return account % count;
    }

    /** On the apply thread: every step up to this tag has been submitted. */
    Tag reached() {
        return reached;
    }

    /** On any thread: every step up to this tag has been handed over, so a read that names it arrives behind them. */
    Tag sent() {
        return sent;
    }

    /** On the apply thread: how many bodies have had all their steps submitted. */
    long bodies() {
        return bodies;
    }

    /** On any thread: how many bodies every worker has finished. */
    long finishedBodies() {
        // A step that is made after this count was read holds back none of its bodies.
        long finished = bodiesSent;
        for (Worker worker : all) {
            Step unfinished = worker.inbox.steps.peek();
            finished = unfinished == null ? finished : Math.min(finished, unfinished.bodiesBefore());
        }
        return finished;
    }

    /** From the apply thread, once it has submitted a body's last step. */
    void endBody(Tag tag) {
        bodies++;
        reach(tag);
    }

    /** From the apply thread, once it has submitted every step up to the tag. */
    void reach(Tag tag) {
        reached = tag;
        if (tag.position() - sent.position() >= MOST_INPUTS_HELD || tag.epoch() != sent.epoch()) {
            handOver();
        } else {
            handOverSoon();
        }
    }

    /** From the apply thread, between bodies. */
    void handOver() {
        rounds.beforeHandOver(reached);
        for (int index = 0; index < count; index++) {
            all.get(index).handOver();
        }
        sent = reached;
        bodiesSent = bodies;
    }

    /** From the apply thread: sees to a hand-over behind the tasks that it has waiting. */
    void handOverSoon() {
        if (!handOverScheduled) {
            handOverScheduled = true;
            applyThread.execute(scheduledHandOver);
        }
    }

    /** From the apply thread, which is at {@code now}. */
    void whenApplied(Tag now, Runnable done) {
        Runnable arrive = afterAll(count, done);
        all.forEach(worker -> worker.inbox.add(now, now, new Step.Visit(_ -> arrive.run(), false)));
    }

    /** From the apply thread: values accounts at {@code now}, which is where it is, or after the fills that follow at once. */
    void answer(Names names, int[] accounts, Tag now, Consumer<? super Valuations> done) {
        if (accounts.length > 0) {
            rounds.beforeValuing(now);
        }
        ask(names, accounts, done, (worker, share) -> worker.inbox.answer(now, share));
    }

    /** From any thread, which has seen {@code known} as {@link #sent}. */
    void read(Names names, int[] accounts, Tag known, long atLeastPosition, Consumer<? super Valuations> done) {
        ask(names, accounts, done, (worker, share) -> worker.read(known, atLeastPosition, share));
    }

    private void ask(
            Names names,
            int[] accounts,
            Consumer<? super Valuations> done,
            BiConsumer<Worker, Valuations.Share> asker) {
        Valuations values = new Valuations(names, accounts, this, done);
        if (values.shares().isEmpty()) {
            done.accept(values);
        }
        for (Valuations.Share share : values.shares()) {
            asker.accept(all.get(share.worker), share);
        }
    }

    /** From the apply thread, which is at {@code now}: runs a pass in each worker and joins what it reports. */
    void collect(
            Names names,
            Tag now,
            BiFunction<Book, Book.Listener, Pass> start,
            Findings.Order order,
            Consumer<Findings> done) {
        Findings found = new Findings(names, now, order, count);
        Runnable arrive = afterAll(count, () -> done.accept(found));
        for (int index = 0; index < count; index++) {
            Worker worker = all.get(index);
            Book.Listener listener = found.listenerFor(index);
            worker.submit(now, now, false, book -> worker.value(start.apply(book, listener), arrive));
        }
    }

    static Runnable afterAll(int arrivals, Runnable done) {
        AtomicInteger missing = new AtomicInteger(arrivals);
        return () -> {
            if (missing.decrementAndGet() == 0) {
                done.run();
            }
        };
    }
}
