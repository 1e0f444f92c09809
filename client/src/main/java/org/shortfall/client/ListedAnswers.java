package org.shortfall.client;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.shortfall.model.Answer;
import org.shortfall.protocol.service.AccountDetail;
import org.shortfall.protocol.service.AnswerRows;
import org.shortfall.protocol.service.Forecast;
import org.shortfall.protocol.service.HolderList;
import org.shortfall.protocol.service.Listing;
import org.shortfall.protocol.service.Stress;

/** Tells {@link LatestAnswers} of the answers in a query's result, so that no read or event gives an older one afterwards. */
final class ListedAnswers {
    /** A long list is noted in slices, since acknowledgements wait for the loop meanwhile. */
    private static final int SLICE = 1024;

    private final LatestAnswers latest;
    private final Dictionary dictionary;
    private final Executor loop;
    private final long timeoutNs;
    private volatile boolean isNoting;

    ListedAnswers(LatestAnswers latest, Dictionary dictionary, Executor loop, long timeoutNs) {
        this.latest = latest;
        this.dictionary = dictionary;
        this.loop = loop;
        this.timeoutNs = timeoutNs;
    }

    /** A client that never asks for a session's order, such as a gateway's, need not keep every account that it exports. */
    void startNoting() {
        isNoting = true;
    }

    /** Waits for the loop, so it must be called on another thread. */
    void note(Object result, long agedNs) {
        if (isNoting) {
            answersIn(result)
                    .gather(Gatherers.windowFixed(SLICE))
                    .forEach(slice ->
                            // A loop that is being closed may never run the task.
                            CompletableFuture.runAsync(() -> noteOnLoop(slice, agedNs), loop)
                                    .orTimeout(timeoutNs, TimeUnit.NANOSECONDS)
                                    .join());
        }
    }

    private void noteOnLoop(List<Answer> answers, long agedNs) {
        int[] accounts = answers.stream()
                .map(Answer::account)
                .mapToInt(dictionary::numberOfExisting)
                .toArray();
        latest.note(AnswerRows.of(answers.toArray(Answer[]::new)), accounts, agedNs);
    }

    private static Stream<Answer> answersIn(Object result) {
        return switch (result) {
            case Listing list -> Stream.concat(list.answers().stream(), list.doubtful().stream());
            case AccountDetail detail -> Stream.of(detail.answer());
            case Forecast forecast -> Stream.of(forecast.asRead());
            case Stress stress ->
                Stream.concat(stress.worst().stream().map(Forecast::actual), answersIn(stress.summary()));
            case HolderList holders ->
                Stream.concat(holders.largest().stream().map(HolderList.Holder::answer), answersIn(holders.summary()));
            default -> Stream.empty();
        };
    }
}
