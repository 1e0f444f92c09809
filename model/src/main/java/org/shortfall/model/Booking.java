package org.shortfall.model;

/**
 * An operator's word that a statement or an opening lacks a trade, delivery or cash movement that its cut-off holds back
 * in suspense. The input is then booked at its own time. No later input has its position, so a late copy does no harm.
 *
 * @param position as the list of doubts gives it
 */
public record Booking(String account, long position, String operator, String reason) implements Input.ForAccount {
    public Booking {
        Limits.name("account", account);
        Limits.whole("position", position, 1, Long.MAX_VALUE);
        Limits.name("operator", operator);
        Limits.name("reason", reason);
    }
}
