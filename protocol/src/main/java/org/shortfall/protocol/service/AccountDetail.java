package org.shortfall.protocol.service;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Added;
import org.shortfall.model.Answer;
import org.shortfall.model.Kind;
import org.shortfall.model.Margin;
import org.shortfall.model.Method;
import org.shortfall.model.Tag;
import org.shortfall.model.Version;

/**
 * What an account's answer is made of. Amounts are in the currency named beside them.
 *
 * @param books a page of {@code bookCount}, the largest first
 * @param positions the same, of {@code positionCount}
 * @param charges the same, of {@code chargeCount}
 * @param oldestManualPrice null if the answer uses no price of the feed {@code manual}
 * @param overriddenMarks the instruments, of those that it uses, at which an operator's price stands in
 * @param stakes the largest of the suspect marks that it uses, as many as a page has
 * @param ifTrusted its figures with those marks at their trusted prices; null if it uses none
 * @param schedule the name of the account's house schedule, or null
 * @param regulatoryRequirement its requirement without that schedule or a house multiplier; null if it has no schedule
 */
public record AccountDetail(
        Answer answer,
        Method method,
        Map<String, BigDecimal> cash,
        int bookCount,
        List<BookTotal> books,
        int positionCount,
        List<Position> positions,
        int chargeCount,
        List<Charge> charges,
        @Nullable ManualPrice oldestManualPrice,
        List<String> overriddenMarks,
        List<Stake> stakes,
        @Nullable Margin ifTrusted,
        @Added(since = Version.V6) @Nullable String schedule,
        @Added(since = Version.V6) @Nullable BigDecimal regulatoryRequirement)
        implements Valued {
    /** For an account that uses no override and has no schedule. */
    public AccountDetail(
            Answer answer,
            Method method,
            Map<String, BigDecimal> cash,
            int bookCount,
            List<BookTotal> books,
            int positionCount,
            List<Position> positions,
            int chargeCount,
            List<Charge> charges,
            @Nullable ManualPrice oldestManualPrice,
            List<Stake> stakes,
            @Nullable Margin ifTrusted) {
        this(
                answer,
                method,
                cash,
                bookCount,
                books,
                positionCount,
                positions,
                chargeCount,
                charges,
                oldestManualPrice,
                List.of(),
                stakes,
                ifTrusted,
                null,
                null);
    }

    @Override
    public Tag tag() {
        return answer.tag();
    }

    @Override
    public AccountDetail agedBy(long elapsedMs) {
        return new AccountDetail(
                answer.agedBy(elapsedMs),
                method,
                cash,
                bookCount,
                books,
                positionCount,
                positions,
                chargeCount,
                charges,
                oldestManualPrice,
                overriddenMarks,
                stakes,
                ifTrusted,
                schedule,
                regulatoryRequirement);
    }

    /** When a price was set by hand. An opening price has no time. */
    public record ManualPrice(String instrument, @Nullable Instant time) {}

    /** How far the account's equity would move, in USD, at a suspect mark's trusted price. */
    public record Stake(String instrument, String message, BigDecimal trustedPrice, BigDecimal atStake) {}

    /** A book's count of positions, and their value in USD. */
    public record BookTotal(String book, int positions, BigDecimal value) {}

    /** One book's holding of one instrument. */
    public record Position(
            String book, String instrument, BigDecimal quantity, BigDecimal mark, BigDecimal value, String currency) {}

    /**
     * A part of the requirement.
     *
     * @param subject the instrument, a strategy's underlying, the class, the group, the currency or the account
     * @param rule the strategy, such as {@code iron condor}, or another kind of charge
     * @param amount it can be negative, since options count in equity
     * @param worstScenario for a charge by the worst loss, the point or scenario, such as {@code down5}
     * @param working how the amount comes about, in words and figures
     * @param legs the first of {@code legCount}
     */
    public record Charge(
            String subject,
            String rule,
            BigDecimal amount,
            String currency,
            @Nullable String worstScenario,
            String working,
            int legCount,
            List<ChargeLeg> legs) {}

    /**
     * So much of a net position as a charge takes.
     *
     * @param strike an option's
     * @param gain for a charge by the worst loss, what the leg gains there
     * @param basis for an option in such a charge, where its gains come from, in words
     */
    public record ChargeLeg(
            String instrument,
            Kind kind,
            BigDecimal quantity,
            @Nullable BigDecimal strike,
            @Nullable LocalDate expiry,
            BigDecimal mark,
            BigDecimal value,
            @Nullable BigDecimal gain,
            @Nullable String basis) {}
}
