package org.shortfall.ledger;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.Version;
import org.shortfall.protocol.Activation;
import org.shortfall.protocol.Body;
import org.shortfall.protocol.Epoch;
import org.shortfall.protocol.Marks;
import org.shortfall.protocol.Mentions;
import org.shortfall.protocol.Records;
import org.shortfall.storage.identities.IdentityStore;

/** A ledger for made-up inputs, which runs on its caller's thread and is thrown away. */
final class RehearsalLedger implements AutoCloseable {
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final IdentityStore store = IdentityStore.temporary();
    private final Ledger ledger = new Ledger(1, tasks::add, List.of(tasks::add), new LedgerListener() {}, store);
    private long requests;

    RehearsalLedger() {
        apply(new Activation(Version.CURRENT));
    }

    void skipSweeps() {
        ledger.catchingUp(true);
    }

    void load(Stream<Input> inputs) {
        inputs.gather(Gatherers.windowFixed(Records.MAX_INPUTS))
                .forEach(batch -> apply(new Records(++requests, batch)));
    }

    /** The main feed names the first so many instruments. */
    void mention(long nowNs, int instruments) {
        Mentions all = new Mentions(
                Instrument.MAIN_FEED, IntStream.range(0, instruments).boxed().toList());
        apply(new Epoch(nowNs, 0, 0, Epoch.KEEP_DATES, Marks.NONE, List.of(), List.of(all)));
    }

    /** A refusal would leave the rehearsal with nothing to do, and nobody would notice. */
    void apply(Body body) {
        ledger.apply(ByteBuffer.wrap(body.encode()), false, applied -> {
            if (!applied.reasons().isEmpty()) {
                throw new IllegalStateException("the rehearsal's inputs were refused: " + applied.reasons());
            }
        });
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
    }

    @Override
    public void close() {
        store.close();
    }
}
