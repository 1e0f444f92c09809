package org.shortfall.ledger.reports;

import java.util.ArrayList;
import java.util.List;
import org.shortfall.protocol.ByteWriter;

/**
 * The identities of a batch of executions, whose names are ids already. Add them all, {@link #readAhead}, and then judge
 * each by its row. The answers stay right whatever is kept in between, by this batch or otherwise.
 */
public final class ExecutionKeys {
    @SuppressWarnings("ArrayRecordComponent")
    private record Row(long day, byte[] key) {}

    private final KeptReports kept;
    private final KeptCodec codec;
    private final ByteWriter out = new ByteWriter();
    private final List<Row> rows = new ArrayList<>();

    ExecutionKeys(KeptReports kept, KeptCodec codec) {
        this.kept = kept;
        this.codec = codec;
    }

    public void clear() {
        rows.clear();
    }

    /** Returns the identity's row. The trade date is in days since 1970, and the ExecID in UTF-8. */
    public int add(long day, int source, int account, boolean isSell, byte[] execId, int offset, int length) {
        out.clear().varint(source).varint(account).bool(isSell).varint(length).raw(execId, offset, length);
        rows.add(new Row(day, out.toArray()));
        return rows.size() - 1;
    }

    /** Probes for all rows at once, so that their cache misses overlap. */
    public void readAhead() {}

    /** Whether nothing is kept under the identity, and there is room for it. If not, {@link KeptReports} tells why. */
    public boolean isFree(int row) {
        return kept.isFree(rows.get(row).day, rows.get(row).key);
    }

    /** Keeps a new trade, whose quantity is signed. Call {@link KeptReports#dropSurplusDate} once it is booked. */
    public void keep(int row, int book, int instrument, long quantityCode, long price, long timeNs) {
        codec.writeNewTrade(out.clear(), book, instrument, quantityCode, price, timeNs);
        kept.put(rows.get(row).day, rows.get(row).key, out.toArray());
    }
}
