package org.shortfall.ledger.effects;

import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;

/**
 * The cut-offs of the latest statements for one account.
 *
 * @param tradesNs zero if the account has had no statement
 * @param changedAt the position of the latest change to what it held at the cut-off
 * @param run that of the latest adjustment
 * @param parts how many of that run's parts are booked
 * @param halfAdjusted more are to come
 */
public record Closed(long tradesNs, long cashNs, long changedAt, long run, int parts, boolean halfAdjusted) {
    public static final Closed NEVER = new Closed(0, 0, 0, 0, 0, false);

    public boolean coversTrade(long timeNs) {
        return tradesNs != 0 && timeNs <= tradesNs;
    }

    public boolean coversCash(long timeNs) {
        return cashNs != 0 && timeNs <= cashNs;
    }

    public void write(ByteWriter out) {
        out.varint(tradesNs)
                .varint(cashNs)
                .varint(changedAt)
                .i64(run)
                .varint(parts)
                .bool(halfAdjusted);
    }

    public static Closed read(ByteReader in) {
        return new Closed(in.varint(), in.varint(), in.varint(), in.i64(), (int) in.varint(), in.bool());
    }
}
