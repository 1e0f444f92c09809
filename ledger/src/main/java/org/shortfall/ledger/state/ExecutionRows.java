package org.shortfall.ledger.state;

import org.shortfall.model.Execution;
import org.shortfall.protocol.ExecutionColumns;
import org.shortfall.protocol.Postings;

/** Judges the identities in a batch of executions. */
final class ExecutionRows implements FillJudge {
    private final NameTables names;
    private final RecordsApplier records;
    private FillRows rows = new FillRows();

    ExecutionRows(Sections state, RecordsApplier records) {
        names = state.names;
        this.records = records;
    }

    void start(FillRows batch) {
        rows = batch;
    }

    @Override
    public Sight identify(int row) {
        return Sight.UNSURE;
    }

    @Override
    public Verdict refer(int row) {
        Postings postings = rows.postings;
        ExecutionColumns columns = postings.executions();
        Execution execution = new Execution(
                columns.id(
                        row,
                        names.sources().name(rows.sources[row]),
                        names.accounts().name(rows.accounts[row])),
                names.books().name(rows.books[row]),
                names.instruments().spellings().name(rows.spellings[row]),
                postings.quantity(row).abs(),
                postings.price(row),
                postings.timeNs(row));
        return records.take(execution, columns.orders().get(row));
    }
}
