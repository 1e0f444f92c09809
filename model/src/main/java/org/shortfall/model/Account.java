package org.shortfall.model;

import java.math.BigDecimal;

/** Defines an account, or changes its method. The opening cash, in USD, counts only the first time. */
public record Account(String account, Method method, BigDecimal cash) implements Input.ForAccount {
    public Account {
        Limits.name("account", account);
        cash = Limits.amount("cash", cash);
    }
}
