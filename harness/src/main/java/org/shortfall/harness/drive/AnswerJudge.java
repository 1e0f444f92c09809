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
import org.shortfall.harness.results.Gap;
import org.shortfall.harness.results.Measure;
import org.shortfall.harness.results.Meter;
import org.shortfall.harness.results.Sample;
import org.shortfall.harness.workload.Accounts;
import org.shortfall.model.Answer;
import org.shortfall.model.Outcome;

/**
 * Times one client's acknowledgements and answers, on that client's thread. A stale answer does not end a wait: the
 * account is queued to be read again.
 */
final class AnswerJudge {
    private static final int SAMPLES = 1_000;

    /** A wait that a stale answer left open. */
    record Reread(Purpose purpose, int account, long scheduledNs) {}

    private final Stage stage;
    private final Meter meter;
    private final Queue<Reread> rereads = new ConcurrentLinkedQueue<>();
    private final AtomicLong queuedRereads = new AtomicLong();
    private final AtomicLong endedWaits = new AtomicLong();
    private final long[] lastAcksNs;
    private final long samplePeriodNs;
    private long nextSampleNs;
    private volatile boolean failed;

    AnswerJudge(Stage stage) {
        this.stage = stage;
        meter = Meter.of(stage.schedule());
        lastAcksNs = new long[stage.folder().config().shardCount() + 1];
        samplePeriodNs = stage.schedule().endNs() / SAMPLES;
    }

    Meter meter() {
        return meter;
    }

    long endedWaits() {
        return endedWaits.get();
    }

    long queuedRereads() {
        return queuedRereads.get();
    }

    /** Whether the client has given up on a call, which spoils the run. */
    boolean hasFailed() {
        return failed;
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
                meter.wrongs().add("a call at site " + stage.part().site() + " failed: " + failure.getMessage());
                failed = true;
            }
        };
    }

    private void acknowledged(Batch batch, int index, Ack ack) {
        long nowNs = stage.clock().nowNs();
        meter.time(Measure.FILL_TO_ACK, batch.scheduledNs(index), nowNs);
        if (batch.purpose(index) == Purpose.FILL) {
            meter.count(Count.FILLS, nowNs);
        }
        if (ack.outcome() == Outcome.DUPLICATE) {
            meter.count(Count.DUPLICATES, nowNs);
        } else if (ack.outcome() != Outcome.SAVED) {
            meter.wrongs().add("a fill was answered " + ack.outcome() + " " + ack.reason());
        }
        Answer answer = ack.answer();
        if (answer != null) {
            noteGap(answer.tag().shard(), batch.scheduledNs(index), nowNs);
        }
        firstAnswer(batch, index, answer, nowNs);
    }

    private void noteGap(int shard, long scheduledNs, long nowNs) {
        long quietSinceNs = Math.max(lastAcksNs[shard], scheduledNs);
        if (nowNs - quietSinceNs >= Gap.LEAST_NS) {
            meter.gaps().add(new Gap(shard, quietSinceNs, nowNs));
        }
        lastAcksNs[shard] = nowNs;
    }

    private void firstAnswer(Batch batch, int index, @Nullable Answer answer, long nowNs) {
        meter.count(Count.ANSWERS, nowNs);
        if (answer != null && answer.stale()) {
            meter.count(Count.STALE, nowNs);
        }
        answered(batch, index, answer, nowNs);
    }

    private void answered(Batch batch, int index, @Nullable Answer answer, long nowNs) {
        int account = batch.account(index);
        String name = stage.workload().accounts().name(account);
        if (answer == null || !answer.account().equals(name) || answer.margin().incomplete()) {
            meter.wrongs().add("the answer for " + name + " was " + answer);
        } else if (answer.stale() && nowNs < stage.graceEndNs()) {
            rereads.add(new Reread(batch.purpose(index), account, batch.scheduledNs(index)));
            queuedRereads.incrementAndGet();
            return;
        } else if (answer.stale()) {
            meter.count(Count.UNFINISHED, nowNs);
        } else if (nowNs >= nextSampleNs) {
            meter.samples().add(Sample.of(answer));
            nextSampleNs = nowNs + samplePeriodNs;
        }
        endWait(batch.purpose(index) == Purpose.READ, account, batch.scheduledNs(index), nowNs);
    }

    private void endWait(boolean read, int account, long scheduledNs, long nowNs) {
        meter.time(read ? Measure.READ : Measure.FILL_TO_ANSWER, scheduledNs, nowNs);
        if (account == Accounts.LARGEST) {
            meter.time(read ? Measure.LARGEST_READ : Measure.LARGEST_FILL_TO_ANSWER, scheduledNs, nowNs);
        }
        if (read) {
            meter.count(Count.READS, nowNs);
        }
        endedWaits.setRelease(endedWaits.getPlain() + 1);
    }
}
