package org.shortfall.model;

import java.math.BigDecimal;

/** A deposit, or a withdrawal if negative. It shares its source's numbering with fills. */
public record CashMovement(String source, long sequence, String account, BigDecimal amount, String currency)
        implements Input.ForAccount {
    public CashMovement {
        Limits.name("source", source);
        Limits.sequence(sequence);
        Limits.name("account", account);
        amount = Limits.amount("amount", amount);
        Limits.name("currency", currency);
    }
}
