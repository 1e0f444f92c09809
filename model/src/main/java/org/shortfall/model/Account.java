package org.shortfall.model;

import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * Defines an account, or changes its method. The opening cash, in USD, counts only the first time.
 *
 * @param houseMultiplier what multiplies its requirement, as a {@link Decimals}. Null keeps it, and a new account has 1
 * @param complete no opening position is still to come. Otherwise a new account that opens with cash, a cut-off or positions is
 *     incomplete until {@link LoadNotice#endOfOpening}
 */
public record Account(
        String account,
        Method method,
        BigDecimal cash,
        @Added @Nullable Long houseMultiplier,
        @Added(since = Version.V6) long statedAtNs,
        @Added(since = Version.V6) boolean complete)
        implements Input.ForAccount, Stated<Account> {
    public Account {
        Limits.name("account", account);
        cash = Limits.amount("cash", cash);
        if (houseMultiplier != null) {
            Limits.houseMultiplier(houseMultiplier);
        }
    }

    public Account(String account, Method method, BigDecimal cash) {
        this(account, method, cash, null);
    }

    public Account(String account, Method method, BigDecimal cash, @Nullable Long houseMultiplier) {
        this(account, method, cash, houseMultiplier, UNDATED, false);
    }

    @Override
    public Account statedAt(long timeNs) {
        return new Account(account, method, cash, houseMultiplier, timeNs, complete);
    }

    /** An account whose opening is this cash and any positions that were sent before it. */
    public static Account complete(String account, Method method, BigDecimal cash) {
        return new Account(account, method, cash, null, UNDATED, true);
    }
}
