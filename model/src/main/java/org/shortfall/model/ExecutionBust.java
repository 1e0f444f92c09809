package org.shortfall.model;

/** Undoes an {@link Execution}, which it names by its ExecID or by that of one of its corrections. */
public record ExecutionBust(
        ExecutionId id,
        String refExecId,
        @Added(since = Version.V6, dispensable = true) long madeNs) implements Amendment.OfExecution {
    public ExecutionBust {
        id.requireOther(refExecId);
    }

    /** A bust with no time. */
    public ExecutionBust(ExecutionId id, String refExecId) {
        this(id, refExecId, 0);
    }
}
