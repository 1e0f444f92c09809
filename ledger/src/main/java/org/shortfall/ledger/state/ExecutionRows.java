package org.shortfall.ledger.state;

import org.shortfall.model.Execution;
import org.shortfall.protocol.ExecutionColumns;
import org.shortfall.protocol.Postings;

/** Judges the identities in a batch of executions. */
final class ExecutionRows {
    private final NameTables names;
    private final RecordsApplier records;

    ExecutionRows(Sections state, RecordsApplier records) {
        names = state.names;
        this.records = records;
    }

    Verdict refer(Postings postings, int row, int source, int account, int book, int spelling) {
        ExecutionColumns columns = postings.executions();
        Execution execution = new Execution(
                columns.id(row, names.sources().name(source), names.accounts().name(account)),
                names.books().name(book),
                names.instruments().spellings().name(spelling),
                postings.quantity(row).abs(),
                postings.price(row),
                postings.timeNs(row));
        return records.take(execution, columns.orders().get(row));
    }
}
