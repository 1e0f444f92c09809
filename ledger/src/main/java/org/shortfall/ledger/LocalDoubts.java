package org.shortfall.ledger;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.shortfall.margin.rules.InstrumentReason;
import org.shortfall.model.Reason;

/**
 * One replica's own doubts on instruments, which make their holders' answers stale. They are no part of the replicated
 * state, so a new ledger starts with none. Any thread may call this.
 *
 * <p>A doubt begins at once, ahead of whatever the books have yet to apply. It ends only behind all that the ledger has
 * been given, so an answer from before the epoch that ended it is still flagged.
 */
public final class LocalDoubts {
    private record Key(int instrument, Reason.Cause cause) {}

    private final Executor applyThread;
    private final Workers workers;
    private final Map<Key, InstrumentReason> open = new HashMap<>();

    /** Ended, but the apply thread has not reached the place where they end. */
    private final List<List<InstrumentReason>> ending = new ArrayList<>();

    LocalDoubts(Executor applyThread, Workers workers) {
        this.applyThread = applyThread;
        this.workers = workers;
    }

    /** Each call wakes every worker, so give many at once. One that is open with the same cause is passed over. */
    public synchronized void raise(List<InstrumentReason> doubts) {
        List<InstrumentReason> raised = new ArrayList<>();
        for (InstrumentReason doubt : doubts) {
            if (doubt.reason().flag() != Reason.Flag.STALE) {
                throw new IllegalArgumentException(doubt.reason().cause() + " is a replicated doubt");
            }
            if (open.putIfAbsent(new Key(doubt.instrument(), doubt.reason().cause()), doubt) == null) {
                raised.add(doubt);
            }
        }
        if (!raised.isEmpty()) {
            workers.all().forEach(worker -> worker.atOnce(book -> book.raiseDoubtsAtOnce(raised)));
        }
    }

    /** Instruments that have no doubt of this cause are passed over. */
    public synchronized void end(Reason.Cause cause, int... instruments) {
        List<InstrumentReason> ended = new ArrayList<>();
        for (int instrument : instruments) {
            InstrumentReason doubt = open.remove(new Key(instrument, cause));
            if (doubt != null) {
                ended.add(doubt);
            }
        }
        if (!ended.isEmpty()) {
            ending.add(ended);
            applyThread.execute(this::endOldest);
        }
    }

    /** On the apply thread: the doubts that concern an answer at its position. */
    synchronized List<InstrumentReason> all() {
        List<InstrumentReason> all = new ArrayList<>(open.values());
        ending.forEach(all::addAll);
        return all;
    }

    /** On the apply thread: the same, by instrument. */
    IntFunction<List<Reason>> frozen() {
        Map<Integer, List<Reason>> byInstrument = all().stream()
                .collect(Collectors.groupingBy(
                        InstrumentReason::instrument,
                        Collectors.mapping(InstrumentReason::reason, Collectors.toList())));
        return instrument -> byInstrument.getOrDefault(instrument, List.of());
    }

    private synchronized void endOldest() {
        List<InstrumentReason> ended = ending.removeFirst();
        for (Worker worker : workers.all()) {
            worker.submit(workers.reached(), workers.reached(), true, book -> book.endDoubts(ended));
        }
    }
}
