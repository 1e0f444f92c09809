package org.shortfall.ledger;

import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.shortfall.ledger.state.Names;
import org.shortfall.margin.Book;
import org.shortfall.margin.Pass;
import org.shortfall.model.Tag;

/**
 * Shares accounts out by id, asks the partitions together and joins their answers. Waking a thread costs as much as
 * dozens of fills, so the steps of all the bodies that reached the apply thread together are handed over together.
 */
final class Partitions {
    /**
     * Once this many inputs are held, they are handed over without waiting for more, so that the partitions don't sit
     * idle.
     */
    private static final int MOST_INPUTS_HELD = 1024;

    private interface Asker {
        void ask(Partition partition, Valuations.Share share, Runnable valued);
    }

    private final Executor applyThread;
    private final List<Partition> all;
    private final int count;
    private final Runnable scheduledHandOver;
    private boolean handOverScheduled;
    private Tag reached;
    private volatile Tag sent;

    Partitions(Executor applyThread, List<Executor> executors, Tag start, LongSupplier monotonicNs) {
        this.applyThread = applyThread;
        count = executors.size();
        if (count == 0) {
            throw new IllegalArgumentException("a ledger needs at least one partition");
        }
        reached = start;
        sent = start;
        all = executors.stream()
                .map(executor -> new Partition(executor, start, this::handOverSoon, new Stopwatch(monotonicNs)))
                .toList();
        scheduledHandOver = () -> {
            handOverScheduled = false;
            handOver();
        };
    }

    List<Partition> all() {
        return all;
    }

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
        for (int index = 0; index < count; index++) {
            all.get(index).handOver();
        }
        sent = reached;
    }

    private void handOverSoon() {
        if (!handOverScheduled) {
            handOverScheduled = true;
            applyThread.execute(scheduledHandOver);
        }
    }

    /** From the apply thread, which is at {@code now}. */
    void whenApplied(Tag now, Runnable done) {
        Runnable arrive = afterAll(count, done);
        all.forEach(partition -> partition.submit(now, now, false, _ -> arrive.run()));
    }

    /** From the apply thread: values accounts at {@code now}, which is where it is, or after the fills that follow at once. */
    void answer(Names names, int[] accounts, Tag now, Consumer<? super Valuations> done) {
        ask(names, accounts, done, (partition, share, valued) -> partition.answer(now, share, valued));
    }

    /** From any thread, which has seen {@code known} as {@link #sent}. */
    void read(Names names, int[] accounts, Tag known, long atLeastPosition, Consumer<? super Valuations> done) {
        ask(names, accounts, done, (partition, share, valued) -> partition.read(known, atLeastPosition, share, valued));
    }

    private void ask(Names names, int[] accounts, Consumer<? super Valuations> done, Asker asker) {
        Valuations values = new Valuations(names, accounts, this);
        int asked = 0;
        for (int index = 0; index < count; index++) {
            asked += values.share(index).size() > 0 ? 1 : 0;
        }
        if (asked == 0) {
            done.accept(values);
            return;
        }
        Runnable arrive = afterAll(asked, () -> done.accept(values));
        for (int index = 0; index < count; index++) {
            Valuations.Share share = values.share(index);
            if (share.size() > 0) {
                asker.ask(all.get(index), share, arrive);
            }
        }
    }

    /** From the apply thread, which is at {@code now}: runs a pass in each partition and joins what it reports. */
    void collect(
            Names names,
            Tag now,
            BiFunction<Book, Book.Listener, Pass> start,
            Findings.Order order,
            Consumer<Findings> done) {
        Findings found = new Findings(names, now, order, count);
        Runnable arrive = afterAll(count, () -> done.accept(found));
        for (int index = 0; index < count; index++) {
            Partition partition = all.get(index);
            Book.Listener listener = found.listenerFor(index);
            partition.submit(now, now, false, book -> partition.value(start.apply(book, listener), arrive));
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
