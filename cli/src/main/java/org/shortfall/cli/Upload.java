package org.shortfall.cli;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.shortfall.cli.csv.BadRows;
import org.shortfall.client.Ack;
import org.shortfall.client.Handler;
import org.shortfall.client.ShortfallClient;
import org.shortfall.client.ShortfallException;
import org.shortfall.model.Input;
import org.shortfall.model.Outcome;

/** Sends rows in batches, with few enough in flight that live traffic never queues long, and counts the outcomes. */
final class Upload {
    private static final int BATCH_ROWS = 4096;
    private static final int BATCHES_IN_FLIGHT = 32;

    private final ShortfallClient client;
    private final LongConsumer progress;
    private final Semaphore room = new Semaphore(BATCHES_IN_FLIGHT);
    private Batch batch = new Batch();
    private long sentRows;

    // Written on the client's thread, and read after awaitAll.
    private final Map<Outcome, Long> outcomes = new EnumMap<>(Outcome.class);
    private final BadRows unsaved = new BadRows();
    private volatile @Nullable ShortfallException failure;

    Upload(ShortfallClient client, LongConsumer progress) {
        this.client = client;
        this.progress = progress;
    }

    void add(Input input, int line) {
        batch.lines[batch.inputs.size()] = line;
        batch.inputs.add(input);
        if (batch.inputs.size() == BATCH_ROWS) {
            send();
        }
    }

    /** Returns once every row so far is acknowledged. */
    void awaitAll() {
        if (!batch.inputs.isEmpty()) {
            send();
        }
        room.acquireUninterruptibly(BATCHES_IN_FLIGHT);
        room.release(BATCHES_IN_FLIGHT);
        requireNoFailure();
    }

    long count(Outcome outcome) {
        return outcomes.getOrDefault(outcome, 0L);
    }

    /** The rows that conflicted or were refused. */
    BadRows unsaved() {
        return unsaved;
    }

    private void send() {
        room.acquireUninterruptibly();
        requireNoFailure();
        client.submitAll(batch.inputs, false, batch);
        sentRows += batch.inputs.size();
        progress.accept(sentRows);
        batch = new Batch();
    }

    private void requireNoFailure() {
        ShortfallException cause = failure;
        if (cause != null) {
            throw new ShortfallException(
                    cause.reason(),
                    cause.getMessage() + ". The file may be partly loaded: loading it again doubles nothing");
        }
    }

    private final class Batch implements Handler<Ack> {
        final List<Input> inputs = new ArrayList<>(BATCH_ROWS);
        final int[] lines = new int[BATCH_ROWS];
        private int answered;

        @Override
        public void onResult(int index, Ack ack) {
            outcomes.merge(ack.outcome(), 1L, Long::sum);
            switch (ack.outcome()) {
                case CONFLICT -> unsaved.add(lines[index], "it was saved before with other content, which stands");
                case REFUSED -> unsaved.add(lines[index], ack.reason());
                case SAVED, DUPLICATE -> {}
            }
            countAnswer();
        }

        @Override
        public void onFailure(int index, ShortfallException cause) {
            failure = cause;
            countAnswer();
        }

        private void countAnswer() {
            if (++answered == inputs.size()) {
                room.release();
            }
        }
    }
}
