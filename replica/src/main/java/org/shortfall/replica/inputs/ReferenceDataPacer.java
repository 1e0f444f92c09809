package org.shortfall.replica.inputs;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Account;
import org.shortfall.model.AccountChange;
import org.shortfall.model.Alias;
import org.shortfall.model.Dividend;
import org.shortfall.model.Expiry;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.InstrumentChange;
import org.shortfall.model.OptionAdjustment;
import org.shortfall.model.Split;
import org.shortfall.model.SymbolChange;
import org.shortfall.model.Timing;
import org.shortfall.protocol.Body;
import org.shortfall.protocol.Records;
import org.shortfall.protocol.StampRequest;
import org.shortfall.protocol.service.Failure;
import org.shortfall.protocol.service.Reply;
import org.shortfall.protocol.service.ShardService;
import org.shortfall.replica.inputs.Submissions.Call;

/**
 * While the shard is taking fills, lets each connection have only one large batch of reference data on its way to the workers. A change of terms
 * can cost thousands of times as much as a fill of the same size, so the {@link AdmissionWindow} would admit a second's work at once,
 * and every fill and epoch would wait for it. Confined to the sequencer's thread. journal/terms-in-slices.md has the measurements.
 */
public final class ReferenceDataPacer {
    /** A smaller batch is a few edits, which must not wait a round trip each. */
    private static final int LEAST_PACED_INPUTS = 32;

    /** How a body is treated. */
    public enum Sort {
        /** The connection's next reference data waits until this has been applied. */
        MUCH_REFERENCE_DATA,
        /** It keeps its place behind that. */
        LITTLE_REFERENCE_DATA,
        /** A stamp depends on no earlier input, so it passes. */
        STAMP,
        /** It may be a fill, so it must neither wait nor pass. The reference data ahead of it therefore goes at once. */
        URGENT;

        public static Sort of(Body body) {
            if (body instanceof Records records && records.inputs().stream().allMatch(Sort::isReferenceData)) {
                return records.inputCount() >= LEAST_PACED_INPUTS ? MUCH_REFERENCE_DATA : LITTLE_REFERENCE_DATA;
            }
            return body instanceof StampRequest ? STAMP : URGENT;
        }

        private static boolean isReferenceData(Input input) {
            return switch (input) {
                case Instrument _, InstrumentChange _, Account _, AccountChange _ -> true;
                case Split _, Dividend _, OptionAdjustment _, Expiry _, SymbolChange _, Alias _ -> true;
                default -> false;
            };
        }
    }

    private record Held(Call call, Sort sort) {}

    /** A connection's paced batch, and those that wait for it. */
    private static final class Line {
        final Queue<Held> held = new ArrayDeque<>();

        @Nullable
        Call paced;

        long sentAtNs;
        /** The next batch goes then, whether or not this one has had a reply. */
        long endsAtNs;
    }

    private final Consumer<Call> next;
    private final LongSupplier committedFillBatches;
    private final Executor sequencerThread;
    private final Map<Long, Line> lines = new LinkedHashMap<>();
    private long nowNs;
    private long seenFillBatches;
    private long lastFillNs;

    public ReferenceDataPacer(Consumer<Call> next, LongSupplier committedFillBatches, Executor sequencerThread) {
        this.next = next;
        this.committedFillBatches = committedFillBatches;
        this.sequencerThread = sequencerThread;
    }

    public void add(Call call, Sort sort) {
        boolean startsLine = sort == Sort.MUCH_REFERENCE_DATA && call.connection() != ShardService.NO_CONNECTION;
        if (sort == Sort.STAMP || !(startsLine || lines.containsKey(call.connection()))) {
            next.accept(call);
            return;
        }
        lines.computeIfAbsent(call.connection(), _ -> new Line()).held.add(new Held(call, sort));
        send(call.connection(), sort != Sort.URGENT && isTrading());
    }

    /** A call that is withdrawn gets no reply, and nor does one whose ledger is replaced. */
    public void tick(long newNowNs) {
        nowNs = newNowNs;
        if (committedFillBatches.getAsLong() != seenFillBatches) {
            seenFillBatches = committedFillBatches.getAsLong();
            lastFillNs = nowNs;
        }
        List.copyOf(lines.values()).forEach(this::sendNextIfDue);
    }

    private void sendNextIfDue(Line line) {
        Call paced = line.paced;
        if (paced != null && (paced.isWithdrawn().getAsBoolean() || nowNs - line.endsAtNs >= 0)) {
            line.paced = null;
            send(paced.connection(), isTrading());
        }
    }

    /** Fails every call that has yet to go, for the same reason as {@link Submissions#withdrawAll}. */
    public void withdrawHeld() {
        List<Held> failed =
                lines.values().stream().flatMap(line -> line.held.stream()).toList();
        lines.clear();
        failed.forEach(each ->
                each.call.reply().fail(Failure.unavailable("the shard ran short of room while the inputs waited")));
    }

    private boolean isTrading() {
        return seenFillBatches > 0 && nowNs - lastFillNs < Timing.STUCK_NS;
    }

    /** A slow batch has left fills waiting, so they get the shard to themselves for twice as long as it overran. */
    private void onEnded(Call call) {
        Line line = lines.get(call.connection());
        if (line != null && call.equals(line.paced)) {
            line.endsAtNs = nowNs + Math.min(2 * (nowNs - line.sentAtNs - Timing.ROUND_NS), Timing.BACKLOG_AGE_NS);
            sendNextIfDue(line);
        }
    }

    private void send(long connection, boolean isPacing) {
        Line line = Objects.requireNonNull(lines.get(connection));
        while (!line.held.isEmpty() && !(isPacing && line.paced != null)) {
            Held first = line.held.remove();
            if (isPacing && first.sort == Sort.MUCH_REFERENCE_DATA) {
                line.paced = first.call;
                line.sentAtNs = nowNs;
                line.endsAtNs = nowNs + Timing.STUCK_NS;
                next.accept(watched(first.call));
            } else {
                next.accept(first.call);
            }
        }
        if (line.paced == null) {
            lines.remove(connection);
        }
    }

    /** The caller hears of a failure first, so that it can withdraw the batches that must not pass this one. */
    private Call watched(Call call) {
        return call.withReply(Reply.of(
                applied -> {
                    call.reply().succeed(applied);
                    sequencerThread.execute(() -> onEnded(call));
                },
                failure -> {
                    call.reply().fail(failure);
                    sequencerThread.execute(() -> onEnded(call));
                }));
    }
}
