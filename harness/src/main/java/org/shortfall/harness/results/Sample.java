package org.shortfall.harness.results;

import org.shortfall.model.Answer;
import org.shortfall.model.Margin;
import org.shortfall.model.Tag;

/** An answer as a client got it, kept to be checked after the run. */
public record Sample(String account, Tag tag, Margin margin) {
    public static Sample of(Answer answer) {
        return new Sample(answer.account(), answer.tag(), answer.margin());
    }
}
