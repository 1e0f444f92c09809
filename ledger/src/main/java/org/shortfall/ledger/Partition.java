package org.shortfall.ledger;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.shortfall.margin.Book;
import org.shortfall.margin.Pass;
import org.shortfall.model.Tag;

/**
 * A share of the accounts, on its own executor. It takes steps in journal order. A step that moves the market waits
 * until no pass needs the marks as they are, and later steps wait with it; reads that need none of them go ahead.
 */
final class Partition {
    /** {@code before} is the last tag for which the book is right until this step runs. */
    private record Step(Tag before, boolean movesMarket, Consumer<Book> action) {}

    private final Executor executor;
    private final int index;
    private final int partitionCount;
    private final Book book = new Book();
    private final Queue<Step> waiting = new ArrayDeque<>();
    private final List<Pass> passes = new ArrayList<>();
    private Tag received;

    Partition(Executor executor, int index, int partitionCount, Tag start) {
        this.executor = executor;
        this.index = index;
        this.partitionCount = partitionCount;
        received = start;
    }

    /** The shard's id of an account that this partition's book knows as {@code local}. */
    int accountId(int local) {
        return local * partitionCount + index;
    }

    /** From the front: a step that takes the book from one tag to another. Bodies that don't touch it send none. */
    void submit(Tag before, Tag after, boolean movesMarket, Consumer<Book> action) {
        executor.execute(() -> {
            received = after;
            waiting.add(new Step(before, movesMarket, action));
            runSteps();
        });
    }

    /** From any thread. The front had sent every step up to {@code sent} before this call. */
    void read(Tag sent, long atLeastPosition, BiConsumer<Book, Tag> reader) {
        executor.execute(() -> {
            Tag latest = sent.position() > received.position() ? sent : received;
            Step next = waiting.peek();
            if (next == null) {
                reader.accept(book, latest);
            } else if (next.before.position() >= atLeastPosition) {
                reader.accept(book, next.before);
            } else {
                waiting.add(new Step(latest, false, _ -> reader.accept(book, latest)));
            }
        });
    }

    /** From any thread, between steps, whether or not any are waiting. */
    void execute(Runnable task) {
        executor.execute(task);
    }

    /** From within a step: runs a pass that values accounts, a slice at a time. */
    void value(Pass pass, Runnable done) {
        passes.add(pass);
        executor.execute(() -> slice(pass, done));
    }

    private void slice(Pass pass, Runnable done) {
        if (pass.advance(Pass.SLICE)) {
            passes.remove(pass);
            done.run();
        } else {
            executor.execute(() -> slice(pass, done));
        }
        runSteps();
    }

    private void runSteps() {
        for (Step step = waiting.peek(); step != null; step = waiting.peek()) {
            if (step.movesMarket && passes.stream().anyMatch(Pass::usesMarks)) {
                return;
            }
            waiting.remove().action.accept(book);
        }
    }
}
