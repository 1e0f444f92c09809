package org.shortfall.replica.inputs;

import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.shortfall.ledger.Applied;
import org.shortfall.ledger.Inquiry;
import org.shortfall.ledger.Ledger;
import org.shortfall.model.Clock;
import org.shortfall.protocol.Body;
import org.shortfall.protocol.HeldDeliveries;
import org.shortfall.protocol.InputBatch;
import org.shortfall.protocol.service.Reply;
import org.shortfall.replica.ReplicaState;
import org.shortfall.replica.index.FillIndex;

/**
 * Holds a receipt back until its repeats and busts have been compared with their originals, and its deliveries with their
 * holdings. If the node dies first, nothing was acknowledged, and the sender's resend starts again. Safe on any thread.
 */
public record Comparer(
        FillIndex index, Submissions submissions, ReplicaState progress, Executor sequencer, Clock clock) {
    public Reply<Applied> before(long batchId, Reply<Applied> reply) {
        return reply.after(receipt -> compareWithOriginals(batchId, receipt, reply));
    }

    private void compareWithOriginals(long batchId, Applied receipt, Reply<Applied> reply) {
        Consumer<Applied> next = compared -> bookHeldDeliveries(compared, reply);
        if (receipt.questions().isEmpty()) {
            next.accept(receipt);
            return;
        }
        Inquiry inquiry = new Inquiry(receipt);
        index.find(
                inquiry.lookups(),
                reply.after(found -> inquiry.compare(found)
                        .ifPresentOrElse(
                                comparisons -> journal(
                                        comparisons,
                                        InputBatch.ofComparisons(batchId),
                                        reply,
                                        (second, ledger) -> inquiry.receipt(second, ledger, next)),
                                () -> next.accept(inquiry.receipt()))));
    }

    /** Booking some may let others through. */
    private void bookHeldDeliveries(Applied receipt, Reply<Applied> reply) {
        if (receipt.heldDeliveries().isEmpty()) {
            reply.succeed(receipt);
            return;
        }
        journal(
                new HeldDeliveries(receipt.heldDeliveries()),
                InputBatch.NO_BATCH,
                reply,
                (second, ledger) -> receipt.moveTo(
                        second.tag(), second.heldDeliveries(), ledger, later -> bookHeldDeliveries(later, reply)));
    }

    private void journal(Body body, long batchId, Reply<Applied> reply, BiConsumer<Applied, Ledger> then) {
        byte[] encoded = body.encode();
        Reply<Applied> applied =
                reply.after(second -> progress.withLatest(reply, ledger -> then.accept(second, ledger)));
        sequencer.execute(() -> submissions.add(encoded, batchId, applied, clock.monotonicNs()));
    }
}
