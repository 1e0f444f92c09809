package org.shortfall.margin.accounts;

/**
 * A copy of an account's lots, in no order. A loop over these has no vacancies to skip, so the processor does not mispredict it, and
 * overlaps the cache misses of many lots.
 *
 * @param quantities in millionths, or {@link Lots#WIDE}
 */
@SuppressWarnings("ArrayRecordComponent")
public record LotColumns(int count, int[] instruments, int[] books, long[] quantities) {}
