package org.shortfall.replica;

import java.util.concurrent.Executor;
import org.shortfall.ledger.Applied;
import org.shortfall.ledger.Inquiry;
import org.shortfall.model.Clock;
import org.shortfall.protocol.Comparisons;
import org.shortfall.protocol.service.Reply;
import org.shortfall.replica.index.FillIndex;

/** Holds a receipt back until its repeats and busts have been compared with their originals. Safe on any thread. */
record Comparer(FillIndex index, Submissions submissions, ReplicaState progress, Executor sequencer, Clock clock) {
    Reply<Applied> before(Reply<Applied> reply) {
        return reply.after(receipt -> complete(receipt, reply));
    }

    private void complete(Applied receipt, Reply<Applied> reply) {
        if (receipt.questions().isEmpty()) {
            reply.succeed(receipt);
            return;
        }
        Inquiry inquiry = new Inquiry(receipt);
        index.find(
                inquiry.lookups(),
                reply.after(found -> inquiry.compare(found)
                        .ifPresentOrElse(
                                comparisons -> journal(comparisons, inquiry, reply),
                                () -> reply.succeed(inquiry.receipt()))));
    }

    private void journal(Comparisons comparisons, Inquiry inquiry, Reply<Applied> reply) {
        byte[] body = comparisons.encode();
        Reply<Applied> applied = reply.after(
                second -> progress.withLatest(reply, ledger -> inquiry.receipt(second, ledger, reply::succeed)));
        sequencer.execute(() -> submissions.add(body, applied, clock.monotonicNs()));
    }
}
