package org.shortfall.cli;

import java.io.Writer;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.shortfall.commands.TableWriter;
import org.shortfall.gateway.JsonViews;
import org.shortfall.model.Answer;
import org.shortfall.model.Margin;
import org.shortfall.model.Tag;

/** Answers as CSV, in order of account, with the JSON's field names. */
final class AnswerCsv {
    /** Gives the header, even when there are no accounts. */
    private static final Answer BLANK =
            new Answer("", new Margin(BigDecimal.ZERO, BigDecimal.ZERO, false, false), new Tag(0, 0, 0), 0, false);

    /** A row waits in a buffer for the next hundred or so. */
    private static final long BUFFERED_MS = 10;

    private AnswerCsv() {}

    /** Loads the code that writes a row, which would otherwise make the first answers stale. */
    static void warmUp() {
        writeWithAges(Writer.nullWriter(), Stream.of(BLANK, BLANK), () -> 0);
    }

    /** Each row has the age that it has reached as it is written. */
    static void writeWithAges(Writer out, Stream<Answer> answers, LongSupplier waitedMs) {
        write(out, answers, answer -> answer.agedBy(waitedMs.getAsLong() + BUFFERED_MS), Set.of());
    }

    /** Leaves just what every site and a recomputation agree on. */
    static void writeWithoutAges(Writer out, Stream<Answer> answers) {
        write(
                out,
                answers,
                answer -> new Answer(answer.account(), answer.margin(), answer.tag(), 0, false),
                Set.of("price_age_ms", "stale"));
    }

    private static void write(
            Writer out, Stream<Answer> answers, UnaryOperator<Answer> asWritten, Set<String> leftOut) {
        try (TableWriter table = new TableWriter(out, fields(BLANK, leftOut).keySet())) {
            answers.sorted(Comparator.comparing(Answer::account))
                    .forEach(answer ->
                            table.write(fields(asWritten.apply(answer), leftOut).values()));
        }
    }

    private static Map<String, Object> fields(Answer answer, Set<String> leftOut) {
        Map<String, Object> fields = JsonViews.answer(answer);
        fields.put(
                "reasons",
                answer.reasons().stream()
                        .map(reason -> reason.cause().label() + ": " + reason.message())
                        .collect(Collectors.joining(" | ")));
        leftOut.forEach(fields::remove);
        return fields;
    }
}
