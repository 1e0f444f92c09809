package org.shortfall.protocol.service;

import java.util.List;

/**
 * The answers of some accounts that have changed. A pass over a shard's accounts takes one page, or several if many have changed.
 *
 * @param accounts the name for each row of {@code answers}
 * @param nextAccount where the pass goes on, or {@link #END}
 * @param envelope each answer is at least as new as its tag
 */
public record ChangePage(List<String> accounts, AnswerRows answers, int nextAccount, Envelope envelope) {
    public static final int END = 0;

    /** A worker values a page's accounts between two fills, so a page must not take it long. */
    public static final int MOST_ACCOUNTS = 4096;

    /** Asks for the accounts that have changed after this position, from the one with this id on. Every replica has the same ids. */
    public record Wanted(long afterPosition, int firstAccount) {}
}
