package org.shortfall.model;

/**
 * Gives an {@link Execution} new figures. The trade keeps its book and its time.
 *
 * @param instrument empty to leave the trade in the one that it has
 * @param timeNs when the correction was made, which decides between two that don't name one another
 * @param undated its sender gave no time, so that is only when it was sent
 */
public record ExecutionCorrection(
        ExecutionId id,
        String refExecId,
        String instrument,
        @StoredAs("size") Quantity exactSize,
        long price,
        long timeNs,
        @Added(since = Version.V6, dispensable = true) boolean undated)
        implements Amendment.OfExecution {
    public ExecutionCorrection {
        id.requireOther(refExecId);
        Limits.optionalName("instrument", instrument);
        exactSize.requireUnsigned();
        Limits.price("price", price);
    }

    public ExecutionCorrection(
            ExecutionId id, String refExecId, String instrument, Quantity exactSize, long price, long timeNs) {
        this(id, refExecId, instrument, exactSize, price, timeNs, false);
    }

    @Override
    public long madeNs() {
        return undated ? 0 : timeNs;
    }

    /** A correction to a whole size. */
    public ExecutionCorrection(
            ExecutionId id, String refExecId, String instrument, long size, long price, long timeNs) {
        this(id, refExecId, instrument, Quantity.of(size), price, timeNs);
    }

    /** As a whole number. It throws {@link ArithmeticException} for a fraction: see {@link #exactSize}. */
    public long size() {
        return exactSize.wholeExact();
    }
}
