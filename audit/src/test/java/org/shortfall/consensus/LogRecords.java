package org.shortfall.consensus;

import java.nio.ByteBuffer;

/** Lets the audit's tests write the sequencer's records without running a sequencer. */
public final class LogRecords {
    private LogRecords() {}

    public static ByteBuffer entry(long index, long term, byte[] payload, long commitIndex) {
        return ByteBuffer.wrap(new LogRecord.Appended(new Entry(index, term, payload), commitIndex).encode());
    }

    public static ByteBuffer commit(long index) {
        return ByteBuffer.wrap(new LogRecord.CommitMark(index).encode());
    }

    public static ByteBuffer reset(long index) {
        return ByteBuffer.wrap(new LogRecord.Reset(index).encode());
    }
}
