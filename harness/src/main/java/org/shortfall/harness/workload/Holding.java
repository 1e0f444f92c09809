package org.shortfall.harness.workload;

/** One opening position of an account, by {@link Accounts#bookName book} and {@link Instruments instrument} index. */
public record Holding(int book, int instrument, long quantity) {}
