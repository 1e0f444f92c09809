package org.shortfall.model;

/**
 * Gives a saved execution, bust or correction a second identity, by which later reports may name it. It books nothing.
 * It is a conflict if that identity already belongs to another trade.
 */
public record ExecutionAlias(ExecutionId id, String refExecId) implements Input.ForAccount {
    public ExecutionAlias {
        id.requireOther(refExecId);
    }

    public ExecutionId target() {
        return id.withExecId(refExecId);
    }

    @Override
    public String account() {
        return id.account();
    }
}
