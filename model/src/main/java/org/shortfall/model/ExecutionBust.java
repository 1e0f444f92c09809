package org.shortfall.model;

/** Undoes an {@link Execution}, which it names by its ExecID or by that of one of its corrections. */
public record ExecutionBust(ExecutionId id, String refExecId) implements Amendment.OfExecution {
    public ExecutionBust {
        id.requireOther(refExecId);
    }
}
