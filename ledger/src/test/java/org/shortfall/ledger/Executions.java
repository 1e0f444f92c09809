package org.shortfall.ledger;

import static org.shortfall.model.Decimals.ONE;

import java.time.LocalDate;
import java.util.List;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionBust;
import org.shortfall.model.ExecutionCorrection;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Input;
import org.shortfall.model.OrderFill;
import org.shortfall.model.Side;
import org.shortfall.protocol.Postings;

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

    static Postings columns(List<? extends Input> inputs) {
        Postings batch = new Postings(Postings.Type.EXECUTIONS, 0);
        for (Input input : inputs) {
            Execution execution = input instanceof OrderFill fill ? fill.execution() : (Execution) input;
            ExecutionId id = execution.id();
            batch.addExecution(
                    batch.addLiteral(id.source()),
                    id.tradeDate().toEpochDay(),
                    batch.addLiteral(id.account()),
                    id.side(),
                    batch.addLiteral(execution.book()),
                    batch.addLiteral(execution.instrument()),
                    execution.exactQuantity().millionths(),
                    execution.price(),
                    execution.timeNs());
            batch.executions().setDateInferred(batch.size() - 1, execution.dateInferred());
            batch.executions().execIds().add(id.execId());
            batch.executions().orders().add(input instanceof OrderFill fill ? fill.order() : "");
        }
        return batch;
    }
}
