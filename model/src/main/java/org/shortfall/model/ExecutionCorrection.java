package org.shortfall.model;

/**
 * Gives an {@link Execution} new figures. The trade keeps its book and its time.
 *
 * @param instrument empty for the one that the trade was first reported in
 * @param timeNs when the correction was made, which decides between two that don't name one another
 */
public record ExecutionCorrection(
        ExecutionId id, String refExecId, String instrument, long size, long price, long timeNs)
        implements Amendment.OfExecution {
    public ExecutionCorrection {
        id.requireOther(refExecId);
        Limits.optionalName("instrument", instrument);
        Limits.whole("quantity", size, 0, Limits.MAX_QUANTITY);
        Limits.price("price", price);
    }
}
