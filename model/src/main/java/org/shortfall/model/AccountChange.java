package org.shortfall.model;

import java.math.BigDecimal;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A row of a file of accounts. It defines an account or changes it, and keeps what it does not state.
 *
 * @param cash the opening cash, in USD
 * @param houseMultiplier see {@link Account}
 * @param schedule the name of its {@link Schedule}, which must be loaded first, or {@link RiskTerms#NO_NAME}
 */
public record AccountChange(
        String account,
        @Nullable Method method,
        @Nullable BigDecimal cash,
        @Added @Nullable Long houseMultiplier,
        @Added(since = Version.V6) long statedAtNs,
        @Added(since = Version.V6) @Nullable String schedule)
        implements Input.ForAccount, Stated<AccountChange> {
    public AccountChange {
        Limits.name("account", account);
        Limits.name("schedule", Objects.requireNonNullElse(schedule, "-"));
        cash = cash == null ? null : Limits.amount("cash", cash);
        if (houseMultiplier != null) {
            Limits.houseMultiplier(houseMultiplier);
        }
    }

    public AccountChange(String account, @Nullable Method method, @Nullable BigDecimal cash) {
        this(account, method, cash, null);
    }

    public AccountChange(
            String account, @Nullable Method method, @Nullable BigDecimal cash, @Nullable Long houseMultiplier) {
        this(account, method, cash, houseMultiplier, UNDATED);
    }

    public AccountChange(
            String account,
            @Nullable Method method,
            @Nullable BigDecimal cash,
            @Nullable Long houseMultiplier,
            long statedAtNs) {
        this(account, method, cash, houseMultiplier, statedAtNs, null);
    }

    public static AccountChange ofSchedule(String account, String schedule) {
        return new AccountChange(account, null, null, null, UNDATED, schedule);
    }

    @Override
    public AccountChange statedAt(long timeNs) {
        return new AccountChange(account, method, cash, houseMultiplier, timeNs, schedule);
    }

    /** Takes the account's present method, which for a new one is {@link Method#RULES}. */
    public Account applyTo(Method present) {
        return new Account(
                account,
                Objects.requireNonNullElse(method, present),
                Objects.requireNonNullElse(cash, BigDecimal.ZERO),
                houseMultiplier);
    }
}
