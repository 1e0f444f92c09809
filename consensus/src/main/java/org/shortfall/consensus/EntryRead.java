package org.shortfall.consensus;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.shortfall.consensus.Message.Append;

/** A batch of committed entries that a leading witness has only on its disk, and must read before it can send them to a peer. */
public final class EntryRead {
    private final int peer;
    private final LogEnd previous;
    private final long[] terms;
    private final List<Entry> entries = new ArrayList<>();

    EntryRead(int peer, EntryLog log, long after, long through) {
        this.peer = peer;
        previous = log.endAt(after);
        terms = LongStream.rangeClosed(after + 1, through).map(log::termAt).toArray();
    }

    public int peer() {
        return peer;
    }

    public long afterIndex() {
        return previous.index();
    }

    public long lastIndex() {
        return previous.index() + terms.length;
    }

    public boolean isComplete() {
        return entries.size() == terms.length;
    }

    /** Takes the journal's next record, until the batch is complete. An entry that was later overwritten has another term, and is passed over. */
    public void accept(ByteBuffer record) {
        if (LogRecord.decode(record) instanceof LogRecord.Appended(Entry entry, long _)
                && entry.index() == previous.index() + entries.size() + 1
                && entry.term() == terms[entries.size()]) {
            entries.add(entry);
        }
    }

    Append toAppend(long commitIndex, long pass) {
        return new Append(previous, commitIndex, pass, entries);
    }
}
