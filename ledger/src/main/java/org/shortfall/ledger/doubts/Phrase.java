package org.shortfall.ledger.doubts;

import java.time.LocalDate;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.NumberedId;
import org.shortfall.model.Reason;
import org.shortfall.model.ReportId;
import org.shortfall.model.Side;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;

/** A part of a stored reason: either a {@link Wording} with its arguments, or a value such as a name or a number. */
public record Phrase(@Nullable Wording wording, List<Phrase> arguments, String value) implements Comparable<Phrase> {
    /** It sorts before every other. */
    public static final Phrase NONE = value("");

    /** An argument is another phrase, a {@link ReportId}, or a value whose {@code toString} will never change. */
    public static Phrase of(Wording wording, Object... arguments) {
        return new Phrase(
                wording,
                Stream.of(arguments)
                        .map(argument -> switch (argument) {
                            case Phrase phrase -> phrase;
                            case ReportId id -> of(id);
                            default -> value(argument.toString());
                        })
                        .toList(),
                "");
    }

    public static Phrase of(ReportId id) {
        return switch (id) {
            case NumberedId numbered -> of(Wording.NUMBERED_INPUT, numbered.sequence(), numbered.source());
            case ExecutionId text -> ofExecution(text.source(), text.execId(), text.side(), text.tradeDate());
        };
    }

    /** As much of an execution's identity as is known. */
    public static Phrase ofExecution(String source, String execId, @Nullable Side side, @Nullable LocalDate date) {
        Phrase report = execId.isEmpty() ? of(Wording.UNNAMED_REPORT, source) : of(Wording.EXECUTION, execId, source);
        String known = Stream.of(side, date)
                .filter(Objects::nonNull)
                .map(part -> String.valueOf(part).toLowerCase(Locale.ROOT))
                .collect(Collectors.joining(", "));
        return known.isEmpty() ? report : of(Wording.WITH_SIDE_AND_DATE, report, known);
    }

    /** The source, if {@link #ofExecution} made this phrase. */
    public Optional<String> sourceOfExecution() {
        if (wording == Wording.WITH_SIDE_AND_DATE) {
            return arguments.getFirst().sourceOfExecution();
        }
        return wording == Wording.EXECUTION || wording == Wording.UNNAMED_REPORT
                ? Optional.of(arguments.getLast().value)
                : Optional.empty();
    }

    /** Text that came with an input, and so is the same in every release. */
    public static Phrase value(String text) {
        return new Phrase(null, List.of(), Reason.storable(text));
    }

    String worded() {
        return wordedBy(Wording::template);
    }

    /** As version 2 stored it. */
    Phrase asSentence() {
        return wording == null ? this : value(wordedBy(Version2Sentences::template));
    }

    private String wordedBy(Function<Wording, String> templates) {
        return wording == null
                ? value
                : templates
                        .apply(wording)
                        .formatted(arguments.stream()
                                .map(argument -> argument.wordedBy(templates))
                                .toArray());
    }

    private String code() {
        return wording == null ? "" : wording.name();
    }

    @Override
    public int compareTo(Phrase other) {

        int order = wording == other.wording ? value.compareTo(other.value) : code().compareTo(other.code());
        for (int i = 0; order == 0 && i < Math.min(arguments.size(), other.arguments.size()); i++) {
            order = arguments.get(i).compareTo(other.arguments.get(i));
        }
        return order != 0 ? order : arguments.size() - other.arguments.size();
    }

    void writeTo(ByteWriter out) {
        out.string(code());
        if (wording == null) {
            out.string(value);
        } else {
            out.varint(arguments.size());
            arguments.forEach(argument -> argument.writeTo(out));
        }
    }

    static Phrase read(ByteReader in) {
        String code = in.string();
        if (code.isEmpty()) {
            return value(in.string());
        }
        long count = in.varint();
        return new Phrase(
                Wording.valueOf(code),
                Stream.generate(() -> read(in)).limit(count).toList(),
                "");
    }
}
