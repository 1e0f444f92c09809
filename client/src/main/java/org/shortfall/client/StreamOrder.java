package org.shortfall.client;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.shortfall.model.Answer;
import org.shortfall.model.Tag;
import org.shortfall.protocol.service.AnswerRows;

/**
 * Keeps one shard's streamed answers in order with the client's reads, by giving the {@linkplain LatestAnswers latest} in place of one
 * that a read has overtaken.
 *
 * <p>The later answer may be on the other side of a crossing. The node reports only changes from what it sent, so it would say nothing
 * if the account crossed back before the next epoch. Such an account is therefore read again until the subscriber and the node agree.
 */
final class StreamOrder {
    /** Hears of an account that a later read found in another state than the subscriber knows. */
    interface Corrections {
        void onCorrected(Answer before, Answer now);
    }

    private static final class Disagreement {
        final Answer streamed;
        final Answer given;
        boolean isBeingRead;

        Disagreement(Answer streamed, Answer given) {
            this.streamed = streamed;
            this.given = given;
        }
    }

    private final Context context;
    private final Function<String, CompletableFuture<Optional<Answer>>> read;
    private final Corrections corrections;
    private final Map<String, Disagreement> disagreements = new HashMap<>();

    StreamOrder(Context context, Function<String, CompletableFuture<Optional<Answer>>> read, Corrections corrections) {
        this.context = context;
        this.read = read;
        this.corrections = corrections;
    }

    /** Whether the subscriber knows each account in the state that the node last streamed. */
    boolean isInStep() {
        return disagreements.isEmpty();
    }

    /** Whether the subscriber takes the account to be in shortfall, before an event in which the node saw no crossing. */
    boolean isKnownAsShort(Answer streamed) {
        Disagreement open = disagreements.get(streamed.account());
        return (open == null ? streamed : open.given).margin().inShortfall();
    }

    /** For when a new list replaces all that the subscriber knew. */
    void reset() {
        disagreements.clear();
    }

    /** @param agedNs no later than when the answers' ages were right */
    List<Answer> inOrder(List<Answer> streamed, long agedNs) {
        List<Answer> given = latestOf(streamed, agedNs);
        for (int row = 0; row < given.size(); row++) {
            note(streamed.get(row), given.get(row));
        }
        return given;
    }

    /** An update announces no change of state, so one that a read has overtaken with such a change is left out. */
    List<Answer> updatesInOrder(List<Answer> updates, long agedNs) {
        List<Answer> latest = latestOf(updates, agedNs);
        List<Answer> kept = new ArrayList<>();
        for (int row = 0; row < latest.size(); row++) {
            if (haveSameState(updates.get(row), latest.get(row))
                    && !disagreements.containsKey(latest.get(row).account())) {
                kept.add(latest.get(row));
            }
        }
        return kept;
    }

    /** The node has streamed every change up to this tag. */
    void onProgress(Tag tag) {
        disagreements.forEach((account, open) -> {
            if (!open.isBeingRead && open.given.tag().position() < tag.position()) {
                open.isBeingRead = true;
                var _ = read.apply(account)
                        .exceptionally(_ -> Optional.empty())
                        .thenAcceptAsync(found -> onRead(account, open, found), context.loop());
            }
        });
    }

    private void onRead(String account, Disagreement open, Optional<Answer> found) {
        open.isBeingRead = false;
        if (found.isPresent() && open.equals(disagreements.get(account))) {
            Answer before = open.given;
            Answer now = latestOf(List.of(found.get()), System.nanoTime()).getFirst();
            note(open.streamed, now);
            if (!haveSameState(before, now)) {
                corrections.onCorrected(before, now);
            }
        }
    }

    private void note(Answer streamed, Answer given) {
        if (haveSameState(streamed, given)) {
            disagreements.remove(streamed.account());
        } else {
            disagreements.put(streamed.account(), new Disagreement(streamed, given));
        }
    }

    private List<Answer> latestOf(List<Answer> answers, long agedNs) {
        AnswerRows rows = AnswerRows.of(answers.toArray(Answer[]::new));
        int[] accounts = answers.stream()
                .mapToInt(answer -> context.dictionary().numberOfExisting(answer.account()))
                .toArray();
        context.latest().putInOrder(rows, accounts, agedNs);
        List<Answer> latest = new ArrayList<>(answers);
        for (int row = 0; row < latest.size(); row++) {
            if (rows.tag(row).position() > answers.get(row).tag().position()) {
                // The remembered answer has grown older, so it may be stale by now.
                latest.set(row, rows.answer(row, answers.get(row).account()).agedBy(0));
            }
        }
        return latest;
    }

    private static boolean haveSameState(Answer one, Answer other) {
        return one.margin().inShortfall() == other.margin().inShortfall()
                && one.margin().incomplete() == other.margin().incomplete();
    }
}
