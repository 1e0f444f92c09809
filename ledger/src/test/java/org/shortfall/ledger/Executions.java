package org.shortfall.ledger;

import static org.shortfall.model.Decimals.ONE;

import java.time.LocalDate;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionBust;
import org.shortfall.model.ExecutionCorrection;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Side;

/** Purchases by account A, with text identities, in few words. */
public final class Executions {
    static final LocalDate DAY = LocalDate.of(2026, 3, 2);

    private Executions() {}

    public static ExecutionId id(String execId) {
        return new ExecutionId("drop", DAY, execId, "A", Side.BUY);
    }

    public static Execution execution(String execId, String instrument, long size, long price) {
        return new Execution(id(execId), "", instrument, size, price * ONE, 5);
    }

    public static ExecutionBust bust(String execId, String ref) {
        return new ExecutionBust(id(execId), ref);
    }

    public static ExecutionCorrection correction(String execId, String ref, long size, long price, long timeNs) {
        return new ExecutionCorrection(id(execId), ref, "", size, price * ONE, timeNs);
    }
}
