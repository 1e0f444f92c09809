package org.shortfall.fix.reports;

import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.shortfall.model.Charge;
import org.shortfall.model.CorrectionSent;
import org.shortfall.model.ExecutionCorrection;
import org.shortfall.model.Report;

/** Tells the shards which connection's time of sending ranks a correction. See {@link CorrectionSent}. */
final class Sendings {
    private final String sender;
    private final AtomicLong latestLogon =
            new AtomicLong(ThreadLocalRandom.current().nextLong());
    private long connection;
    private long sinceNs;

    Sendings(String sender) {
        this.sender = sender;
    }

    /** Precedes each Logon's messages, on any thread. */
    void takeUp() {
        latestLogon.incrementAndGet();
    }

    void beginBatch(List<String> messages, ReportReader reader) {
        long logon = latestLogon.get();
        if (connection != logon) {
            connection = logon;
            sinceNs = 0;
        }
        for (int i = 0; sinceNs == 0 && i < messages.size(); i++) {
            sinceNs = reader.sentNs(messages.get(i));
        }
    }

    /** What follows this bust or correction. It is empty unless the time of sending ranks it. */
    List<CorrectionSent> after(Report amendment, Notice.Target target, long tradeNs, List<Charge> charges) {
        return amendment instanceof ExecutionCorrection correction && target.isRankedByFirstSending(tradeNs)
                ? List.of(new CorrectionSent(correction.id(), sender, connection, sinceNs, target.sentNs(), charges))
                : List.of();
    }
}
