package org.shortfall.cli;

import java.util.ArrayList;
import java.util.List;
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
@SuppressWarnings("EnumOrdinal") // A map would box a count for each row.
final class Upload {

    private final List<ShortfallClient> clients;
    private final LongConsumer progress;
    private final Pace pace;
    private Batch batch;
    private int sentBatches;
    private long sentRows;

    // Written on the clients' threads under this lock, and read after awaitAll.
    private final long[] outcomes = new long[Outcome.values().length];
    private final BadRows unsaved = new BadRows();
    private long resentDuplicates;
    private volatile @Nullable ShortfallException failure;

    /** The clients take batches in turn, so with more than one the rows may arrive in any order. */
    Upload(List<ShortfallClient> clients, Pace pace, LongConsumer progress) {
        this.clients = clients;
        this.pace = pace;
        batch = new Batch();
        this.progress = progress;
    }

    void add(Input input, int line) {
        batch.lines[batch.inputs.size()] = line;
        batch.inputs.add(input);
        if (batch.inputs.size() == pace.batchRows()) {
            send();
        }
    }

    /** Returns once every row so far is acknowledged. */
    void awaitAll() {
        if (!batch.inputs.isEmpty()) {
            send();
        }
        pace.awaitAll();
        requireNoFailure();
    }

    long count(Outcome outcome) {
        return outcomes[outcome.ordinal()];
    }

    /** Rows that are saved, by a first copy or by an earlier load. They are not among the {@link #count}s. */
    long resentDuplicates() {
        return resentDuplicates;
    }

    /** The rows that conflicted or were refused. */
    BadRows unsaved() {
        return unsaved;
    }

    private void send() {
        pace.awaitRoom();
        requireNoFailure();
        batch.sentNs = System.nanoTime();
        clients.get(sentBatches++ % clients.size()).submitAll(batch.inputs, false, batch);
        sentRows += batch.inputs.size();
        progress.accept(sentRows);
        batch = new Batch();
    }

    private synchronized void tally(Batch ended) {
        for (int row = 0; row < ended.inputs.size(); row++) {
            Ack ack = ended.acks[row];
            if (ack != null) {
                tally(ack, ended.lines[row]);
            }
        }
    }

    private void tally(Ack ack, int line) {
        if (ack.outcome() == Outcome.DUPLICATE && ack.resent()) {
            resentDuplicates++;
            return;
        }
        outcomes[ack.outcome().ordinal()]++;
        switch (ack.outcome()) {
            case CONFLICT -> unsaved.add(line, "it was saved before with other content, which stands");
            case REFUSED -> unsaved.add(line, ack.reason());
            case SAVED, DUPLICATE -> {}
        }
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
        final List<Input> inputs = new ArrayList<>(pace.batchRows());
        final int[] lines = new int[pace.batchRows()];
        final @Nullable Ack[] acks = new Ack[lines.length];
        long sentNs;
        private int answered;

        @Override
        public void onResult(int index, Ack ack) {
            acks[index] = ack;
            countAnswer();
        }

        @Override
        public void onFailure(int index, ShortfallException cause) {
            failure = cause;
            countAnswer();
        }

        private void countAnswer() {
            if (++answered == inputs.size()) {
                tally(this);
                pace.batchEnded(System.nanoTime() - sentNs);
            }
        }
    }
}
