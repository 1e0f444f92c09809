package org.shortfall.protocol.service;

import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Answer;
import org.shortfall.model.Method;
import org.shortfall.model.Tag;

/**
 * What an account's answer is made of. Amounts are in the currency named beside them.
 *
 * @param positions the largest by value, of {@code positionCount}
 * @param charges the largest first
 */
public record AccountDetail(
        Answer answer,
        Method method,
        Map<String, BigDecimal> cash,
        List<BookTotal> books,
        int positionCount,
        List<Position> positions,
        List<Charge> charges)
        implements Valued {
    @Override
    public Tag tag() {
        return answer.tag();
    }

    @Override
    public AccountDetail agedBy(long elapsedMs) {
        return new AccountDetail(answer.agedBy(elapsedMs), method, cash, books, positionCount, positions, charges);
    }

    /** A book's count of positions, and their value in USD. */
    public record BookTotal(String book, int positions, BigDecimal value) {}

    /** One book's holding of one instrument. */
    public record Position(
            String book, String instrument, BigDecimal quantity, BigDecimal mark, BigDecimal value, String currency) {}

    /**
     * A part of the requirement.
     *
     * @param subject the instrument, the class's stock or the currency
     * @param worstScenario for a class charged by its worst loss, the point, such as {@code down5}
     */
    public record Charge(
            String subject,
            String rule,
            BigDecimal amount,
            String currency,
            @Nullable String worstScenario) {}
}
