package org.shortfall.protocol.service;

import org.shortfall.model.Answer;
import org.shortfall.model.Margin;
import org.shortfall.model.Tag;

/** An account's real answer, and what its margin would be at the same tag under a {@link Supposition}. */
public record Forecast(Answer actual, Margin supposed) implements Valued {
    @Override
    public Tag tag() {
        return actual.tag();
    }

    @Override
    public Forecast agedBy(long elapsedMs) {
        return new Forecast(actual.agedBy(elapsedMs), supposed);
    }

    /** The supposed margin, with the real answer's tag and age. */
    public Answer supposedAnswer() {
        return new Answer(
                actual.account(), supposed, actual.tag(), actual.priceAgeMs(), actual.stale(), actual.reasonsOfAges());
    }
}
