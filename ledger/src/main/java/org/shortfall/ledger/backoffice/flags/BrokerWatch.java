package org.shortfall.ledger.backoffice.flags;

import org.shortfall.model.SessionBookmark.Broker;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;

/** The firm that one FIX session last sent a report for. The shard keeps it, because the next firm's report may come to another node. */
final class BrokerWatch {
    private Broker latest = new Broker("", 0);

    /** Returns whether the session's reports have changed their firm since the last call. */
    boolean hasChangedTo(Broker reported) {
        Broker before = latest;
        latest = reported;
        return !reported.equals(before)
                && (reported.changes() > 0
                        || !(before.name().isEmpty() || before.name().equals(reported.name())));
    }

    void writeTo(ByteWriter out) {
        out.string(latest.name()).varint(latest.changes());
    }

    void restore(ByteReader in) {
        latest = new Broker(in.string(), in.varint());
    }
}
