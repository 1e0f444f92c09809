package org.shortfall.client;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Answer;
import org.shortfall.model.PackedMargins;
import org.shortfall.model.Tag;
import org.shortfall.protocol.service.AnswerRows;

/**
 * Keeps answers from going back. The token orders a call after all that was seen before it began, but calls in flight
 * together can overtake each other. So each account's latest answer is kept, by its number in the {@link Dictionary}, and
 * is given in place of an older one.
 */
final class LatestAnswers {
    private static final int PAGE_ROWS = 1024;

    private static final int POSITION = 0;
    private static final int EPOCH = 1;
    private static final int AGE_AND_STALE = 2;
    private static final int VALUED_NS = 3;
    private static final int TIME_NS = 4;
    private static final int NOTES = 5;

    private @Nullable PackedMargins[] pages = new PackedMargins[0];

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the reads.
    private long fetched;

    /**
     * Replaces each answer that is older than one given before, and remembers the others.
     *
     * @param accounts the number of each answered row's account
     * @param valuedNs no later than when the answers' ages were right
     */
    void putInOrder(AnswerRows answers, int[] accounts, long valuedNs) {
        take(answers, accounts, valuedNs, true);
    }

    /** The same, for a call that asked for no order, and so keeps its own answers. */
    void note(AnswerRows answers, int[] accounts, long valuedNs) {
        take(answers, accounts, valuedNs, false);
    }

    private void take(AnswerRows answers, int[] accounts, long valuedNs, boolean replacesOlder) {
        fetch(answers, accounts);
        for (int row = 0; row < answers.size(); row++) {
            if (answers.has(row)) {
                PackedMargins page = pageOf(accounts[row]);
                int at = accounts[row] % PAGE_ROWS;
                if (page.note(at, POSITION) <= answers.tag(row).position()) {
                    remember(answers, row, page, at, valuedNs);
                } else if (replacesOlder) {
                    recall(answers, row, page, at, valuedNs);
                }
            }
        }
    }

    /** Reads both ends of each row ahead, so that the misses to memory overlap. */
    private void fetch(AnswerRows answers, int[] accounts) {
        long sum = 0;
        for (int row = 0; row < answers.size(); row++) {
            if (answers.has(row)) {
                PackedMargins page = pageOf(accounts[row]);
                int at = accounts[row] % PAGE_ROWS;
                sum += page.equityCents(at) + page.note(at, TIME_NS);
            }
        }
        fetched = sum;
    }

    private static void remember(AnswerRows answers, int row, PackedMargins page, int at, long valuedNs) {
        page.set(at, answers.margins(), row);
        page.setNote(at, POSITION, answers.tag(row).position());
        page.setNote(at, EPOCH, answers.tag(row).epoch());
        page.setNote(at, TIME_NS, answers.tag(row).timeNs());
        page.setNote(at, AGE_AND_STALE, (long) answers.priceAgeMs(row) << 1 | (answers.isStale(row) ? 1 : 0));
        page.setNote(at, VALUED_NS, valuedNs);
    }

    /**
     * Replaces the row with the remembered answer, whose age is brought forward to {@code valuedNs} to match the rest
     * of the batch.
     */
    private static void recall(AnswerRows answers, int row, PackedMargins page, int at, long valuedNs) {
        Tag tag = new Tag(
                answers.tag(row).shard(), page.note(at, POSITION), page.note(at, EPOCH), page.note(at, TIME_NS));
        long ageMs = (page.note(at, AGE_AND_STALE) >> 1) + Call.toMs(Math.max(0, valuedNs - page.note(at, VALUED_NS)));
        answers.margins().set(row, page, at);
        answers.complete(row, tag, (int) Math.min(Answer.UNKNOWN_AGE, ageMs), (page.note(at, AGE_AND_STALE) & 1) != 0);
    }

    private PackedMargins pageOf(int account) {
        int index = account / PAGE_ROWS;
        if (index >= pages.length) {
            pages = Arrays.copyOf(pages, 2 * index + 1);
        }
        PackedMargins page = pages[index];
        if (page == null) {
            page = new PackedMargins(PAGE_ROWS, NOTES);
            pages[index] = page;
        }
        return page;
    }
}
