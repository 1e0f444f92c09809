package org.shortfall.replica.answers;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.shortfall.consensus.Sequencer;
import org.shortfall.ledger.Ledger;
import org.shortfall.model.Clock;
import org.shortfall.model.FirmOrder;
import org.shortfall.model.Timing;
import org.shortfall.protocol.service.Failure;
import org.shortfall.protocol.service.Gate;
import org.shortfall.protocol.service.Reply;
import org.shortfall.replica.ReplicaState;

/** Holds each read until this replica's state is new enough for it, or refuses it. */
public final class ReadGates {
    private static final int MOST_WAITING = 20_000;
    private static final long UNCONFIRMED = Long.MAX_VALUE;

    /**
     * Leave to read.
     *
     * @param position the oldest that the read may see
     * @param unordered the read gave up its order, and must be marked stale
     */
    public record Opening(Ledger ledger, long position, boolean unordered) {}

    private static final class Waiter {
        final Gate gate;
        final Reply<Opening> reply;
        final long deadlineNs;
        long ticket;
        long index;

        Waiter(Gate gate, Reply<Opening> reply, long deadlineNs) {
            this.gate = gate;
            this.reply = reply;
            this.deadlineNs = deadlineNs;
        }
    }

    private final Sequencer sequencer;
    private final ReplicaState progress;
    private final Executor sequencerThread;
    private final Clock clock;
    private final Supplier<String> explanation;
    private final Deque<Waiter> unconfirmed = new ArrayDeque<>();
    private final Deque<Waiter> waiting = new ArrayDeque<>();

    /** @param explanation why this replica is not serving */
    public ReadGates(
            Sequencer sequencer,
            ReplicaState progress,
            Executor sequencerThread,
            Clock clock,
            Supplier<String> explanation) {
        this.sequencer = sequencer;
        this.progress = progress;
        this.sequencerThread = sequencerThread;
        this.clock = clock;
        this.explanation = explanation;
    }

    /** Safe on any thread. A read whose token this replica has already passed never leaves the caller's thread. */
    public void pass(Gate gate, Reply<Opening> reply) {
        pass(gate, Runnable::run, reply);
    }

    /** The same, but {@code afterWait} takes a read that had to wait off the sequencer's thread. */
    public void pass(Gate gate, Executor afterWait, Reply<Opening> reply) {
        Ledger ledger = progress.readable();
        if (ledger != null && gate.mode() == Gate.Mode.AFTER && ledger.applied().position() >= gate.position()) {
            reply.succeed(new Opening(ledger, gate.position(), false));
        } else {
            sequencerThread.execute(() ->
                    hold(gate, reply.after(opening -> afterWait.execute(() -> reply.succeed(opening)))));
        }
    }

    private void hold(Gate gate, Reply<Opening> reply) {
        long nowNs = clock.monotonicNs();
        Waiter waiter = new Waiter(gate, reply, nowNs + Timing.LEFT_BEHIND_NS);
        if (waiting.size() >= MOST_WAITING) {
            reply.fail(Failure.unavailable("too many reads are waiting at this node"));
        } else if (gate.mode() == Gate.Mode.STALE_OK && !progress.isInTouch(nowNs)) {
            giveUp(waiter);
        } else {
            if (gate.mode() == Gate.Mode.CONFIRMED || gate.mode() == Gate.Mode.STALE_OK) {
                waiter.index = UNCONFIRMED;
                waiter.ticket = sequencer.requestRead(nowNs);
                unconfirmed.add(waiter);
            }
            waiting.add(waiter);
        }
    }

    public void onConfirmed(long ticket, long index) {
        while (!unconfirmed.isEmpty() && unconfirmed.element().ticket <= ticket) {
            unconfirmed.remove().index = index;
        }
    }

    /** Lets the reads go that need no more than this entry, which every worker has applied. */
    public void release(long appliedIndex) {
        Ledger ledger = progress.readable();
        if (ledger == null || waiting.isEmpty()) {
            return;
        }
        long position = ledger.applied().position();
        for (int left = waiting.size(); left > 0; left--) {
            Waiter waiter = waiting.remove();
            boolean carried = waiter.gate.mode() == Gate.Mode.CARRIED;
            boolean isReached = carried
                    ? ledger.propagation().has(FirmOrder.DECIDING_SHARD, waiter.gate.position())
                    : waiter.gate.position() <= position;
            if (waiter.index <= appliedIndex && isReached) {
                waiter.reply.succeed(new Opening(ledger, carried ? position : waiter.gate.position(), false));
            } else {
                waiting.add(waiter);
            }
        }
    }

    public void expire(long nowNs) {
        while (!unconfirmed.isEmpty() && nowNs - unconfirmed.element().deadlineNs >= 0) {
            unconfirmed.remove();
        }
        while (!waiting.isEmpty() && nowNs - waiting.element().deadlineNs >= 0) {
            giveUp(waiting.remove());
        }
    }

    private void giveUp(Waiter waiter) {
        Ledger ledger = progress.readable();
        if (ledger != null
                && waiter.gate.mode() == Gate.Mode.STALE_OK
                && ledger.applied().position() >= waiter.gate.position()) {
            waiter.reply.succeed(new Opening(ledger, waiter.gate.position(), true));
            return;
        }
        String what = switch (waiter.gate.mode()) {
            case AFTER -> "this node has not reached position " + waiter.gate.position();
            case CARRIED -> "this node has not taken firm-wide batch " + waiter.gate.position();
            case CONFIRMED, STALE_OK -> "this node could not confirm with a leader that it is current";
        };
        waiter.reply.fail(Failure.unavailable(what + " (" + explanation.get() + ")"));
    }
}
