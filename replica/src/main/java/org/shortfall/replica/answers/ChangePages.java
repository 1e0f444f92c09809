package org.shortfall.replica.answers;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import org.shortfall.ledger.Ledger;
import org.shortfall.ledger.names.Names;
import org.shortfall.model.Clock;
import org.shortfall.model.Scope;
import org.shortfall.model.Tag;
import org.shortfall.protocol.service.AccountRefs;
import org.shortfall.protocol.service.AnswerRows;
import org.shortfall.protocol.service.ChangePage;
import org.shortfall.protocol.service.Envelope;
import org.shortfall.protocol.service.Failure;
import org.shortfall.protocol.service.Gate;
import org.shortfall.protocol.service.Reply;
import org.shortfall.replica.ReplicaState;

/**
 * Serves the subscribers to accounts' answers. Each asks for what has changed after its own position, and its call waits here until
 * the journal has moved on. So a node keeps no queue for a subscriber, and one that is slow only gets each account less often.
 */
public final class ChangePages {
    /** A call that has waited this long gets an empty page, which is the subscription's heartbeat. */
    private static final long LONGEST_WAIT_NS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final int MOST_WAITING = 20_000;

    private record Waiter(Ledger ledger, long afterPosition, long deadlineNs, Runnable answer) {}

    private final ReadGates gates;
    private final FreshReplies replies;
    private final ReplicaState progress;
    private final Executor sequencerThread;
    private final Executor afterWait;
    private final Clock clock;
    private final Deque<Waiter> waiting = new ArrayDeque<>();

    /** @param afterWait takes the search for changed accounts off the sequencer's thread */
    public ChangePages(
            ReadGates gates,
            FreshReplies replies,
            ReplicaState progress,
            Executor sequencerThread,
            Executor afterWait) {
        this.gates = gates;
        this.replies = replies;
        this.progress = progress;
        this.sequencerThread = sequencerThread;
        this.afterWait = afterWait;
        clock = replies.clock();
    }

    /** Safe on any thread. */
    public void read(ChangePage.Wanted wanted, Scope scope, Gate gate, Reply<ChangePage> reply) {
        gates.pass(gate, afterWait, reply.after(opening -> {
            Ledger ledger = opening.ledger();
            Runnable answer = () -> answer(opening, wanted, scope, reply);
            if (ledger.applied().position() > wanted.afterPosition()) {
                answer.run();
                return;
            }
            Waiter waiter = new Waiter(ledger, wanted.afterPosition(), clock.monotonicNs() + LONGEST_WAIT_NS, answer);
            sequencerThread.execute(() -> {
                if (waiting.size() < MOST_WAITING) {
                    waiting.add(waiter);
                } else {
                    reply.fail(Failure.unavailable("too many subscribers are waiting at this node"));
                }
            });
        }));
    }

    /** On the sequencer's thread: answers the calls for which there is news, or which have waited long enough. */
    public void release(long nowNs) {
        for (int left = waiting.size(); left > 0; left--) {
            Waiter waiter = waiting.remove();
            if (waiter.ledger.applied().position() > waiter.afterPosition || nowNs - waiter.deadlineNs >= 0) {
                afterWait.execute(waiter.answer);
            } else {
                waiting.add(waiter);
            }
        }
    }

    @SuppressWarnings("ReferenceEquality") // A ledger is replaced when a snapshot loads.
    private void answer(ReadGates.Opening opening, ChangePage.Wanted wanted, Scope scope, Reply<ChangePage> reply) {
        Ledger ledger = opening.ledger();
        if (ledger != progress.readable()) {
            reply.fail(Failure.unavailable("this node is catching up"));
            return;
        }
        Tag tag = ledger.applied();
        Names names = ledger.names().accounts();
        IntPredicate isInScope = scope.limitsAccounts() ? id -> scope.namesAccount(names.name(id)) : _ -> true;
        int[] ids = ledger.changedAccounts()
                .after(wanted.afterPosition(), wanted.firstAccount(), ChangePage.MOST_ACCOUNTS, isInScope);
        int next = ids.length == ChangePage.MOST_ACCOUNTS ? ids[ids.length - 1] + 1 : ChangePage.END;
        Answers answers = replies.answers();
        Envelope envelope = new Envelope(
                tag,
                answers.isOutOfTouch(opening.unordered()),
                ledger.recoveries().isOpen(),
                answers.isShardFull());
        List<String> accounts = Arrays.stream(ids).mapToObj(names::name).toList();
        replies.read(
                new ReadGates.Opening(ledger, tag.position(), opening.unordered()),
                new AccountRefs(ids, List.of()),
                reply.<AnswerRows>from(rows -> new ChangePage(accounts, rows, next, envelope)));
    }
}
