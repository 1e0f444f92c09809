package org.shortfall.cli;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import org.shortfall.cli.csv.BadRows;
import org.shortfall.client.Ack;
import org.shortfall.client.Handler;
import org.shortfall.client.ShortfallClient;
import org.shortfall.client.ShortfallException;
import org.shortfall.model.FirmOrder;
import org.shortfall.model.Input;
import org.shortfall.model.Outcome;
import org.shortfall.model.Stated;
import org.shortfall.model.Subject;

/** Sends rows in batches, with few enough in flight that live traffic never queues long, and counts the outcomes. */
@SuppressWarnings("EnumOrdinal") // A map would box a count for each row.
final class Upload {

    private final LongConsumer progress;
    private final Pace pace;

    // Written on the clients' threads under this lock, and read once all is sent.
    private final long[] outcomes = new long[Outcome.values().length];
    private final BadRows unsaved = new BadRows();

    private final Set<String> lacking = new HashSet<>();
    private volatile @Nullable ShortfallException failure;

    Upload(Pace pace, LongConsumer progress) {
        this.pace = pace;
        this.progress = progress;
    }

    /** Returns once all that {@code rows} gives, each with its line, is acknowledged. Threads may call it at once. */
    void send(ShortfallClient client, Consumer<ObjIntConsumer<Input>> rows) {
        Batch[] open = {new Batch()};
        rows.accept((input, line) -> {
            if (open[0].add(input, line) == pace.batchRows()) {
                start(client, open[0]);
                open[0] = new Batch();
            }
        });
        if (!open[0].inputs.isEmpty()) {
            start(client, open[0]);
        }
        pace.awaitAll();
        requireNoFailure();
    }

    long count(Outcome outcome) {
        return outcomes[outcome.ordinal()];
    }

    /** The rows that conflicted, were refused, were superseded in part, or could not be compared. */
    BadRows unsaved() {
        return unsaved;
    }

    boolean lacksARowOf(String account) {
        return lacking.contains(account);
    }

    private void start(ShortfallClient client, Batch batch) {
        requireNoFailure();
        pace.awaitRoom(roundTripsOf(batch.inputs.getFirst(), client.cluster().shardCount()));
        batch.sentNs = System.nanoTime();
        client.submitAll(Stated.asRows(batch.inputs), false, batch);
        progress.accept(batch.inputs.size());
    }

    /** One for its commit, one for a stamp, and two to be carried to the other shards and seen there. */
    private static int roundTripsOf(Input input, int shards) {
        return 1 + (Subject.of(input) == null ? 0 : 1) + (shards > 1 && FirmOrder.isOrdered(input) ? 2 : 0);
    }

    private synchronized void tally(Batch ended) {
        for (int row = 0; row < ended.inputs.size(); row++) {
            Ack ack = ended.acks[row];
            if (ack != null) {
                tally(ack, ended.lines[row]);
                if (ack.isLacking() && ended.inputs.get(row) instanceof Input.ForAccount own) {
                    lacking.add(own.account());
                }
            }
        }
    }

    private void tally(Ack ack, int line) {

        outcomes[ack.outcome().ordinal()]++;
        switch (ack.outcome()) {
            case CONFLICT ->
                unsaved.add(
                        line,
                        ack.reason().isEmpty() ? "it was saved before with other content, which stands" : ack.reason());
            case REFUSED -> unsaved.add(line, ack.reason());
            case SAVED, DUPLICATE -> {
                if (!ack.reason().isEmpty()) {
                    unsaved.add(line, ack.reason());
                }
            }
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

        /** Returns the new count of rows. */
        int add(Input input, int line) {
            lines[inputs.size()] = line;
            inputs.add(input);
            return inputs.size();
        }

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
