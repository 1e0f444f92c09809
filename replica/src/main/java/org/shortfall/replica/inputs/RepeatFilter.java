package org.shortfall.replica.inputs;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.Applied;
import org.shortfall.ledger.Ledger;
import org.shortfall.model.Clock;
import org.shortfall.model.Tag;
import org.shortfall.protocol.Original;
import org.shortfall.protocol.service.Gate;
import org.shortfall.replica.answers.ReadGates;
import org.shortfall.replica.index.FillIndex;
import org.shortfall.replica.inputs.Submissions.Call;

/**
 * Keeps resent history out of the journal. A backlog's batch whose fills are all saved already would change nothing, so
 * this replica's ledger answers it, and the others never hear of it. Confined to the sequencer's thread.
 */
public final class RepeatFilter {
    private static final long MOST_CHECKING_BYTES = 32 << 10;

    private record Held(Call call, Ledger ledger) {}

    private final Submissions submissions;
    private final ReadGates gates;
    private final FillIndex index;
    private final Executor sequencerThread;
    private final Clock clock;
    private final Queue<Held> waiting = new ArrayDeque<>();
    private final Map<Long, Integer> heldByConnection = new HashMap<>();

    /** Epochs wait behind what the ledger is checking, so that is kept small. */
    private long checkingBytes;

    public RepeatFilter(
            Submissions submissions, ReadGates gates, FillIndex index, Executor sequencerThread, Clock clock) {
        this.submissions = submissions;
        this.gates = gates;
        this.index = index;
        this.sequencerThread = sequencerThread;
        this.clock = clock;
    }

    /** A live batch is held only if it would otherwise pass an earlier one of its connection. */
    public void add(Call call, Ledger ledger) {
        if (call.priority() == Priority.LIVE && !heldByConnection.containsKey(call.connection())) {
            submissions.add(call, clock.monotonicNs());
            return;
        }
        heldByConnection.merge(call.connection(), 1, Integer::sum);
        waiting.add(new Held(call, ledger));
        check();
    }

    private void check() {
        while (!waiting.isEmpty() && checkingBytes < MOST_CHECKING_BYTES) {
            Held next = waiting.remove();
            checkingBytes += next.call.body().length;
            next.ledger.checkRepeats(
                    ByteBuffer.wrap(next.call.body()),
                    next.call.batchId(),
                    repeated -> sequencerThread.execute(() -> onChecked(next.call, repeated)));
        }
    }

    /** Only the journal can give an answer that is no older than any that its client has seen at another site. */
    private void onChecked(Call call, Ledger.@Nullable Repeated repeated) {
        checkingBytes -= call.body().length;
        heldByConnection.computeIfPresent(call.connection(), (_, held) -> held == 1 ? null : held - 1);
        if (repeated == null || call.withAnswers()) {
            submissions.add(call, clock.monotonicNs());
        } else if (repeated.batch().lookups().isEmpty()) {
            settle(call, repeated, List.of());
        } else {
            index.find(
                    repeated.batch().lookups(),
                    call.reply().after(found -> sequencerThread.execute(() -> settle(call, repeated, found))));
        }
        check();
    }

    /** A batch that differs from its originals books nothing, so it does no harm that later ones have passed it. */
    private void settle(Call call, Ledger.Repeated repeated, List<Original> found) {
        if (repeated.batch().matches(found)) {
            // A site that is cut off acknowledges nothing, or its clients would have no reason to leave it.
            gates.pass(Gate.CONFIRMED, call.reply().after(opening -> acknowledge(call, repeated.receipt(), opening)));
        } else {
            submissions.add(call, clock.monotonicNs());
        }
    }

    /**
     * The ledger that judged the batch may have been behind. Only a tag that is taken after the confirmation covers what
     * the caller has saved or seen at other sites.
     */
    private static void acknowledge(Call call, Applied judged, ReadGates.Opening opening) {
        Ledger ledger = opening.ledger();
        Tag confirmed = ledger.applied();
        if (confirmed.position() > judged.tag().position()) {
            judged.moveTo(confirmed, judged.heldDeliveries(), ledger, call.reply()::succeed);
        } else {
            call.reply().succeed(judged);
        }
    }
}
