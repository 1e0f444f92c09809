package org.shortfall.ledger;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import org.shortfall.margin.Book;
import org.shortfall.margin.Pass;
import org.shortfall.model.Tag;

/** Shares accounts out by id, asks the partitions together and joins their answers. It has no state of its own. */
final class Partitions {
    private final List<Partition> all;
    private final int count;

    Partitions(List<Executor> executors, Tag start) {
        count = executors.size();
        if (count == 0) {
            throw new IllegalArgumentException("a ledger needs at least one partition");
        }
        all = IntStream.range(0, count)
                .mapToObj(index -> new Partition(executors.get(index), index, count, start))
                .toList();
    }

    List<Partition> all() {
        return all;
    }

    int indexOf(int account) {
        return account % count;
    }

    /** The account's id in its partition's book. */
    int localId(int account) {
        return account / count;
    }

    /** From the front, which is at {@code now}. */
    void whenApplied(Tag now, Runnable done) {
        Runnable arrive = afterAll(count, done);
        all.forEach(partition -> partition.submit(now, now, false, _ -> arrive.run()));
    }

    /** From any thread. An id of {@link Names#UNKNOWN}, or one that no book has, is answered with null. */
    void read(Names names, int[] accounts, Tag sent, long atLeastPosition, Consumer<List<@Nullable Valuation>> done) {
        @Nullable Valuation[] answers = new Valuation[accounts.length];
        boolean[] asked = new boolean[count];
        int askedCount = 0;
        for (int account : accounts) {
            if (account != Names.UNKNOWN && !asked[indexOf(account)]) {
                asked[indexOf(account)] = true;
                askedCount++;
            }
        }
        Runnable arrive = afterAll(askedCount + 1, () -> done.accept(Arrays.asList(answers)));
        IntStream.range(0, count)
                .filter(index -> asked[index])
                .forEach(index -> all.get(index).read(sent, atLeastPosition, (book, tag) -> {
                    answer(index, book, tag, names, accounts, answers);
                    arrive.run();
                }));
        arrive.run();
    }

    /** A busy account has many rows in a batch, and is valued once. */
    private void answer(int index, Book book, Tag tag, Names names, int[] accounts, @Nullable Valuation[] answers) {
        Int2ObjectHashMap<Valuation> valued = new Int2ObjectHashMap<>(2 * accounts.length / count, 0.65f);
        for (int row = 0; row < accounts.length; row++) {
            int account = accounts[row];
            if (account != Names.UNKNOWN && indexOf(account) == index && book.hasAccount(localId(account))) {
                Valuation valuation = valued.get(account);
                if (valuation == null) {
                    valuation = Valuation.of(names.name(account), book.value(localId(account)), tag);
                    valued.put(account, valuation);
                }
                answers[row] = valuation;
            }
        }
    }

    /** From the front, which is at {@code now}: runs a pass in each partition and joins what it reports. */
    void collect(
            Names names,
            Tag now,
            BiFunction<Book, Book.Listener, Pass> start,
            Comparator<Findings.Row> order,
            Consumer<Findings> done) {
        List<List<Findings.Row>> found =
                all.stream().<List<Findings.Row>>map(_ -> new ArrayList<>()).toList();
        Runnable arrive = afterAll(count, () -> done.accept(new Findings(found, order)));
        for (int index = 0; index < count; index++) {
            Partition partition = all.get(index);
            List<Findings.Row> rows = found.get(index);
            Book.Listener listener = (local, value) -> {
                int id = partition.accountId(local);
                rows.add(new Findings.Row(id, Valuation.of(names.name(id), value, now)));
            };
            partition.submit(now, now, false, book -> partition.value(start.apply(book, listener), arrive));
        }
    }

    private static Runnable afterAll(int arrivals, Runnable done) {
        AtomicInteger missing = new AtomicInteger(arrivals);
        return () -> {
            if (missing.decrementAndGet() == 0) {
                done.run();
            }
        };
    }
}
