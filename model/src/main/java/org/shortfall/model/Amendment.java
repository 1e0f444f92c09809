package org.shortfall.model;

/**
 * A bust or a correction. It has an identity of its own, and names a trade or an earlier correction of it. If that has
 * not arrived, it waits in suspense. A bust is final, and otherwise the latest correction stands.
 */
public sealed interface Amendment extends Report permits Amendment.OfFill, Amendment.OfExecution {
    ReportId target();

    /** When it was made, or zero if its sender has not said. It decides whether a statement allows for it. */
    long madeNs();

    /** A shard does not keep a numbered fill's content, so its amendment restates it. */
    sealed interface OfFill extends Amendment permits FillBust, FillCorrection {
        String source();

        long sequence();

        /** The fill as it was sent, or an earlier correction's identity with the fill as that left it. */
        Fill fill();

        @Override
        default NumberedId id() {
            return new NumberedId(source(), sequence());
        }

        @Override
        default NumberedId target() {
            return fill().id();
        }

        @Override
        default String account() {
            return fill().account();
        }
    }

    /** It has the source, trade date, account and side of its trade. */
    sealed interface OfExecution extends Amendment permits ExecutionBust, ExecutionCorrection {
        @Override
        ExecutionId id();

        String refExecId();

        @Override
        default ExecutionId target() {
            return id().withExecId(refExecId());
        }

        @Override
        default String account() {
            return id().account();
        }
    }
}
