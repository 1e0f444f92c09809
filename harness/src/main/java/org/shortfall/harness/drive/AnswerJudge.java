package org.shortfall.harness.drive;

import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import org.shortfall.client.Ack;
import org.shortfall.client.Handler;
import org.shortfall.client.ShortfallException;
import org.shortfall.harness.drive.Batch.Purpose;
import org.shortfall.harness.results.Count;
import org.shortfall.harness.results.Measure;
import org.shortfall.harness.results.Meter;
import org.shortfall.harness.workload.WorkloadAccounts;
import org.shortfall.model.Answer;

/**
 * Times one client's acknowledgements and answers, on that client's thread. A stale answer does not end a wait: the
 * account is queued to be read again.
 */
final class AnswerJudge {
    /** A wait that a stale answer left open. */
    record Reread(Purpose purpose, int account, long scheduledNs) {}

    private final Stage stage;
    private final AnswerCheck check;
    private final Meter meter;
    private final Queue<Reread> rereads = new ConcurrentLinkedQueue<>();
    private final AtomicLong queuedRereads = new AtomicLong();
    private final AtomicLong endedWaits = new AtomicLong();
    private final AtomicLong endedElsewhere = new AtomicLong();
    private final AckJudge acks;
    private volatile boolean failed;

    AnswerJudge(Stage stage) {
        this.stage = stage;
        check = new AnswerCheck(stage);
        meter = check.meter();
        acks = new AckJudge(stage, meter);
    }

    Meter meter() {
        return meter;
    }

    long endedWaits() {
        return endedWaits.get() + endedElsewhere.get();
    }

    long queuedRereads() {
        return queuedRereads.get();
    }

    /** Whether the client has given up on a call, which spoils the run. */
    boolean hasFailed() {
        return failed;
    }

    void giveUp(Throwable failure) {
        check.failed(failure);
        failed = true;
    }

    /** Any thread may call it, for waits that it has timed itself. */
    void onEndedElsewhere(int waits) {
        endedElsewhere.addAndGet(waits);
    }

    /** Any thread may call it. */
    void readAgain(Batch batch, int index) {
        rereads.add(new Reread(batch.purpose(index), batch.account(index), batch.scheduledNs(index)));
        queuedRereads.incrementAndGet();
    }

    Batch takeRereads(int most) {
        Batch batch = new Batch(0);
        for (Reread next; batch.size() < most && (next = rereads.poll()) != null; ) {
            batch.add(next.purpose(), next.account(), next.scheduledNs());
        }
        queuedRereads.addAndGet(-batch.size());
        return batch;
    }

    Handler<Ack> forFills(Batch batch) {
        return handler((ack, index) -> acknowledged(batch, index, ack));
    }

    Handler<Optional<Answer>> forReads(Batch batch) {
        return handler((answer, index) ->
                firstAnswer(batch, index, answer.orElse(null), stage.clock().nowNs()));
    }

    Handler<Optional<Answer>> forRereads(Batch batch, RereadRound round) {
        return handler((answer, index) -> {
            answered(batch, index, answer.orElse(null), stage.clock().nowNs());
            round.answered(answer.isPresent() && !answer.get().stale());
        });
    }

    private <T> Handler<T> handler(ObjIntConsumer<T> onResult) {
        return new Handler<>() {
            @Override
            public void onResult(int index, T result) {
                onResult.accept(result, index);
            }

            @Override
            public void onFailure(int index, ShortfallException failure) {
                giveUp(failure);
            }
        };
    }

    private void acknowledged(Batch batch, int index, Ack ack) {
        long nowNs = stage.clock().nowNs();
        acks.acknowledged(batch, index, nowNs);
        check.acknowledged(ack, nowNs);
        Answer answer = ack.answer();
        if (answer != null) {
            acks.noteGap(answer.tag().shard(), batch.scheduledNs(index), nowNs);
        }
        firstAnswer(batch, index, answer, nowNs);
    }

    private void firstAnswer(Batch batch, int index, @Nullable Answer answer, long nowNs) {
        check.countFirst(answer, nowNs);
        answered(batch, index, answer, nowNs);
    }

    private void answered(Batch batch, int index, @Nullable Answer answer, long nowNs) {
        int account = batch.account(index);
        boolean stale = check.checkAndTellIfStale(account, answer, nowNs);
        if (stale && nowNs < stage.graceEndNs()) {
            readAgain(batch, index);
            return;
        }
        if (stale) {
            meter.count(Count.UNFINISHED, nowNs);
        }
        endWait(batch.purpose(index) == Purpose.READ, account, batch.scheduledNs(index), nowNs);
    }

    private void endWait(boolean read, int account, long scheduledNs, long nowNs) {
        meter.time(read ? Measure.READ : Measure.FILL_TO_ANSWER, scheduledNs, nowNs);
        if (account == WorkloadAccounts.LARGEST) {
            meter.time(read ? Measure.LARGEST_READ : Measure.LARGEST_FILL_TO_ANSWER, scheduledNs, nowNs);
        }
        if (read) {
            meter.count(Count.READS, nowNs);
        }
        endedWaits.setRelease(endedWaits.getPlain() + 1);
    }
}
