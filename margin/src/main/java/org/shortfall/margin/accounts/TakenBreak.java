package org.shortfall.margin.accounts;

import org.shortfall.model.Accrual;

/**
 * A statement's cash break that was taken for a dividend which came later, so that the dividend was not paid again.
 *
 * @param position that of the input that booked the break
 */
public record TakenBreak(long position, int currency, Accrual dividend) {}
