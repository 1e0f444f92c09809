package org.shortfall.model;

import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * A deposit, or a withdrawal if negative. It shares its source's numbering with fills.
 *
 * @param timeNs see {@link Times}, or zero if it is not known, which flags an account that has a cut-off. It only
 *     places the movement before or after a cut-off, and is no part of the content that a repeat must match
 * @param purpose null if it is not stated, which flags an account that is owed a dividend. It is no part of that content
 *     either, so the movement can be sent again with its purpose
 */
public record CashMovement(
        String source,
        long sequence,
        String account,
        BigDecimal amount,
        String currency,
        @Added long timeNs,
        @Added @Nullable Purpose purpose)
        implements Input.ForAccount {
    public static final String PAYS_A_DIVIDEND =
            "purpose 'dividend' would count that money twice, as an account has each dividend from its ex time:"
                    + " leave the payment out, and load the dividend itself. Send any other part under its own purpose";

    /** The names are stored. */
    public enum Purpose {
        DEPOSIT,
        WITHDRAWAL,
        TRANSFER,
        INTEREST,
        FEE,
        /** All or part of it pays a dividend or a coupon. It is refused, because a {@link Dividend} books that money. */
        DIVIDEND,
        /** The opening balance in a foreign currency. It has no time, so only this tells its copy from a new movement. */
        @Added(since = Version.V7)
        OPENING
    }

    public CashMovement {
        Limits.name("source", source);
        Limits.sequence(sequence);
        Limits.name("account", account);
        amount = Limits.amount("amount", amount);
        Limits.name("currency", currency);
    }

    public NumberedId id() {
        return new NumberedId(source, sequence);
    }

    /** A movement with no stated purpose. */
    public CashMovement(String source, long sequence, String account, BigDecimal amount, String currency, long timeNs) {
        this(source, sequence, account, amount, currency, timeNs, null);
    }

    /** A movement with no time, which counts from when it is saved. */
    public CashMovement(String source, long sequence, String account, BigDecimal amount, String currency) {
        this(source, sequence, account, amount, currency, 0);
    }
}
