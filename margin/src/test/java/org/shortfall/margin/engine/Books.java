package org.shortfall.margin.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.shortfall.margin.sheet.MarketDelta;
import org.shortfall.margin.sheet.Progress;
import org.shortfall.margin.sheet.Team;

/** Books that share a sheet and divide the accounts, as a node's workers do. */
final class Books {
    private final List<Book> books = new ArrayList<>();
    private final List<Semaphore> wakes = new ArrayList<>();
    private final boolean hasThreads;

    Books(Book only) {
        books.add(only);
        wakes.add(new Semaphore(0));
        hasThreads = false;
    }

    /** With threads, the books take rounds and bursts of fills at the same time. Without, they take turns in a seeded order. */
    Books(int count, int headsInTile, int wordsPerLine, boolean hasThreads) {
        this.hasThreads = hasThreads;
        Team team = new Team(count, headsInTile, wordsPerLine);
        for (int i = 0; i < count; i++) {
            wakes.add(new Semaphore(0));
            books.add(new Book(team, wakes.getLast()::release));
        }
    }

    int count() {
        return books.size();
    }

    Book of(int account) {
        return books.get(account % books.size());
    }

    void each(Consumer<Book> change) {
        books.forEach(change);
    }

    <T> List<T> map(Function<Book, T> question) {
        return books.stream().map(question).toList();
    }

    /** Gives each book its own accounts' rows, after a row that it must skip. */
    void fillAll(long[] rows) {
        together(index -> {
            long[] own = new long[Book.FILL_WIDTH + rows.length];
            int end = Book.FILL_WIDTH;
            for (int at = 0; at < rows.length; at += Book.FILL_WIDTH) {
                if (rows[at] % books.size() == index) {
                    System.arraycopy(rows, at, own, end, Book.FILL_WIDTH);
                    end += Book.FILL_WIDTH;
                }
            }
            books.get(index).fillAll(own, Book.FILL_WIDTH, end);
        });
    }

    /** Takes every book through a round. After each slice but its last, {@code unfinished} is given the book's index, on the book's thread. */
    void round(MarketDelta delta, Random order, IntConsumer unfinished) {
        if (hasThreads) {
            together(index -> roundOnOwnThread(index, delta, unfinished));
            return;
        }
        Progress[] progress = new Progress[books.size()];
        Arrays.fill(progress, Progress.WORKING);
        while (Stream.of(progress).anyMatch(each -> each != Progress.DONE)) {
            for (int index = 0; index < progress.length; index++) {
                if (wakes.get(index).drainPermits() > 0 && progress[index] == Progress.WAITING) {
                    progress[index] = Progress.WORKING;
                }
            }
            assertThat(progress).as("some book can go on").contains(Progress.WORKING);
            int index = order.nextInt(books.size());
            if (progress[index] == Progress.WORKING) {
                progress[index] = books.get(index).reprice(delta, 1);
            }
            if (progress[index] != Progress.DONE) {
                unfinished.accept(index);
            }
        }
    }

    private void roundOnOwnThread(int index, MarketDelta delta, IntConsumer unfinished) {
        Book book = books.get(index);
        for (Progress progress = book.reprice(delta, 1); progress != Progress.DONE; progress = book.reprice(delta, 1)) {
            unfinished.accept(index);
            if (progress == Progress.WAITING) {
                wakes.get(index).acquireUninterruptibly();
            }
        }
    }

    private void together(IntConsumer task) {
        IntStream indexes = IntStream.range(0, books.size());
        if (!hasThreads) {
            indexes.forEach(task);
            return;
        }
        indexes.mapToObj(index -> CompletableFuture.runAsync(() -> task.accept(index), Thread::startVirtualThread)
                        .orTimeout(2, TimeUnit.MINUTES))
                .toList()
                .forEach(CompletableFuture::join);
    }
}
