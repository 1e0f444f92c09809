package org.shortfall.protocol.service;

import java.util.List;
import org.shortfall.model.Answer;
import org.shortfall.model.Limits;
import org.shortfall.model.Tag;

/**
 * Many accounts' answers.
 *
 * @param total how many accounts qualified, which a limit may have cut
 * @param priceAgeMs the age of the oldest feed in use, which also says how far the absence of an account can be trusted
 */
public record Listing(Tag tag, List<Answer> answers, int total, int priceAgeMs, boolean stale) implements Valued {
    @Override
    public Listing agedBy(long elapsedMs) {
        int ageMs = (int) Math.min(Answer.UNKNOWN_AGE, priceAgeMs + elapsedMs);
        List<Answer> aged =
                answers.stream().map(answer -> answer.agedBy(elapsedMs)).toList();
        return new Listing(tag, aged, total, ageMs, stale || ageMs > Limits.FRESH_MS);
    }
}
