package org.shortfall.client;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Answer;
import org.shortfall.protocol.service.AnswerRows;

/** Who waits for each row of a batch. One batch gathers the items of many callers. */
final class Waiters<T> {
    private static final int LEAST_CAPACITY = 8;

    private final List<Handler<T>> handlers;
    private String[] accounts;
    private int[] accountNumbers;
    private int[] indexes;

    Waiters(int expectedRows) {
        int capacity = Math.max(LEAST_CAPACITY, expectedRows);
        handlers = new ArrayList<>(capacity);
        accounts = new String[capacity];
        accountNumbers = new int[capacity];
        indexes = new int[capacity];
    }

    void add(Handler<T> handler, int index, String account, int accountNumber) {
        int row = size();
        if (row == indexes.length) {
            accounts = Arrays.copyOf(accounts, 2 * row);
            accountNumbers = Arrays.copyOf(accountNumbers, 2 * row);
            indexes = Arrays.copyOf(indexes, 2 * row);
        }
        accounts[row] = account;
        accountNumbers[row] = accountNumber;
        indexes[row] = index;
        handlers.add(handler);
    }

    int size() {
        return handlers.size();
    }

    String account(int row) {
        return accounts[row];
    }

    /** By row, from the {@link Dictionary}, or {@link NameNumbers#UNKNOWN}. It is not a copy, and may be too long. */
    int[] accountNumbers() {
        return accountNumbers;
    }

    /** A row's answer with its account's name, and aged by the time that it took. */
    @Nullable
    Answer answer(AnswerRows answers, int row, long elapsedMs) {
        return answers.has(row) ? answers.answer(row, accounts[row]).agedBy(elapsedMs) : null;
    }

    void deliver(int row, T result) {
        handlers.get(row).onResult(indexes[row], result);
    }

    void fail(int row, ShortfallException failure) {
        handlers.get(row).onFailure(indexes[row], failure);
    }

    void failAll(ShortfallException failure) {
        for (int row = 0; row < size(); row++) {
            fail(row, failure);
        }
    }
}
