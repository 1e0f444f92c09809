package org.shortfall.margin.rules;

import java.math.BigDecimal;

/**
 * What an account's schedule adds to one regulatory charge. It is above zero.
 *
 * @param subject the underlying, the class, or the concentrated stock
 */
public record Surcharge(Basis basis, int subject, int currency, BigDecimal amount) {
    /** Which of the schedule's terms it comes from. */
    public enum Basis {
        RATES,
        MOVES,
        /** A long rate that takes stocks out of a group. The subject is the first of them. */
        LOAN_VALUE,
        CONCENTRATION
    }
}
