package org.shortfall.protocol.service;

import org.jspecify.annotations.Nullable;
import org.shortfall.model.Added;
import org.shortfall.model.Answer;
import org.shortfall.model.Margin;
import org.shortfall.model.Tag;
import org.shortfall.model.Version;

/**
 * An account's real answer, and what its margin would be at the same tag under a {@link Supposition}.
 *
 * @param actual has the age of the prices behind both margins
 * @param withoutProposal the answer as a read would give it, if the proposal brings in prices that the account does not use.
 */
public record Forecast(
        Answer actual,
        Margin supposed,
        @Added(since = Version.V7) @Nullable Answer withoutProposal) implements Valued {
    public Forecast(Answer actual, Margin supposed) {
        this(actual, supposed, null);
    }

    /** What a read at this tag would have given. */
    public Answer asRead() {
        return withoutProposal == null ? actual : withoutProposal;
    }

    @Override
    public Tag tag() {
        return actual.tag();
    }

    @Override
    public Forecast agedBy(long elapsedMs) {
        return new Forecast(
                actual.agedBy(elapsedMs), supposed, withoutProposal == null ? null : withoutProposal.agedBy(elapsedMs));
    }

    /** The supposed margin, with the real answer's tag and age. */
    public Answer supposedAnswer() {
        return new Answer(
                actual.account(), supposed, actual.tag(), actual.priceAgeMs(), actual.stale(), actual.reasonsOfAges());
    }
}
