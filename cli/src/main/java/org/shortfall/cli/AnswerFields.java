package org.shortfall.cli;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.shortfall.model.Answer;
import org.shortfall.model.Margin;
import org.shortfall.model.Tag;

/** An answer's fields, as the CSV and JSON forms name and order them. */
final class AnswerFields {
    /** What every site and a recomputation agree on. */
    static final List<String> REPLICATED = List.of(
            "account", "equity", "requirement", "excess", "shortfall", "shard", "position", "epoch", "incomplete");

    static final List<String> ALL = withAge(REPLICATED, "price_age_ms", "stale");

    private AnswerFields() {}

    static List<Object> of(String account, Margin margin, Tag tag) {
        return List.of(
                account,
                margin.equity(),
                margin.requirement(),
                margin.excess(),
                margin.shortfall(),
                tag.shard(),
                tag.position(),
                tag.epoch(),
                margin.incomplete());
    }

    static List<Object> of(Answer answer) {
        return withAge(of(answer.account(), answer.margin(), answer.tag()), answer.priceAgeMs(), answer.stale());
    }

    /** For a person: all that should make them doubt the figures. */
    static String warnings(Answer answer) {
        List<String> warnings = new ArrayList<>();
        if (answer.stale()) {
            warnings.add("STALE");
        }
        if (answer.margin().incomplete()) {
            warnings.add("INCOMPLETE");
        }
        if (answer.margin().overridden()) {
            warnings.add("PRICE OVERRIDDEN");
        }
        return String.join(", ", warnings);
    }

    private static <T> List<T> withAge(List<T> replicated, T age, T stale) {
        List<T> all = new ArrayList<>(replicated);
        all.addAll(all.size() - 1, List.of(age, stale));
        return Collections.unmodifiableList(all);
    }
}
