package org.shortfall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.shortfall.consensus.LogFold;
import org.shortfall.ledger.AccountCopy;
import org.shortfall.ledger.Census;
import org.shortfall.ledger.Ledger;
import org.shortfall.ledger.LedgerListener;
import org.shortfall.ledger.SnapshotSink;
import org.shortfall.ledger.StateDigest;
import org.shortfall.ledger.TaggedValuation;
import org.shortfall.margin.rules.Reference;
import org.shortfall.model.Tag;
import org.shortfall.protocol.Body;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.InputBatch;
import org.shortfall.storage.FileDisk;
import org.shortfall.storage.History;
import org.shortfall.storage.JournalRecord;
import org.shortfall.storage.Replay;
import org.shortfall.storage.identities.IdentityStore;

/**
 * Plays a node's journal into two ledgers, of which one restarts from its own snapshot again and again. Both must keep the
 * same state, and the reference calculation's figures. One real restart would find only what its moment happens to lose.
 */
final class FuzzReplay {
    private final int shard;
    private final Queue<Runnable> tasks = new ArrayDeque<>();

    private FuzzReplay(int shard) {
        this.shard = shard;
    }

    static void check(Path folder, int bodiesPerRestart) {
        History history = History.open(FileDisk.readOnly(folder), null);
        new FuzzReplay(history.identity().shard()).check(bodiesIn(history), bodiesPerRestart);
    }

    private void check(List<ByteBuffer> bodies, int bodiesPerRestart) {
        Ledger steady = ledger(1);
        Ledger restarted = ledger(3);
        for (int from = 0; from < bodies.size(); from += bodiesPerRestart) {
            List<ByteBuffer> some = bodies.subList(from, Math.min(bodies.size(), from + bodiesPerRestart));
            for (ByteBuffer body : some) {
                steady.apply(body.duplicate());
                restarted.apply(body.duplicate());
            }
            List<byte[]> chunks = snapshot(restarted);
            Set<String> expected = items(snapshot(steady));
            Set<String> found = items(chunks);
            if (!found.equals(expected)) {
                throw new AssertionError("after a restart and %s, the state has %s in place of %s"
                        .formatted(describe(some), onlyIn(found, expected), onlyIn(expected, found)));
            }
            requireReferenceFigures(steady, some);
            requireReferenceFigures(restarted, some);
            restarted = restore(chunks);
        }
    }

    private void requireReferenceFigures(Ledger ledger, List<ByteBuffer> latest) {
        for (TaggedValuation value : this.<Census>call(ledger::census).accounts()) {
            AccountCopy copy = call(done -> ledger.copy(value.account(), done));
            assertThat(value.margin())
                    .as(() -> "%s at %s, after %s".formatted(value.account(), value.tag(), describe(latest)))
                    .isEqualTo(Reference.value(copy.holdings(), copy.market()).margin());
        }
    }

    private Ledger ledger(int workers) {
        Executor executor = tasks::add;
        return new Ledger(
                shard,
                executor,
                Collections.nCopies(workers, executor),
                new LedgerListener() {},
                IdentityStore.temporary());
    }

    private Ledger restore(List<byte[]> chunks) {
        Ledger ledger = ledger(3);
        chunks.forEach(chunk -> ledger.restore(chunk, () -> {}));
        this.<Tag>call(ledger::finishRestore);
        return ledger;
    }

    private List<byte[]> snapshot(Ledger ledger) {
        List<byte[]> chunks = new ArrayList<>();
        return call(done -> ledger.snapshot(new SnapshotSink() {
            @Override
            public void begin(Tag tag) {}

            @Override
            public void write(byte[] chunk, Runnable written) {
                chunks.add(chunk);
                written.run();
            }

            @Override
            public void offload(Runnable work) {
                tasks.add(work);
            }

            @Override
            public void finish(Tag tag, StateDigest digest) {
                done.accept(chunks);
            }
        }));
    }

    private <T> T call(Consumer<Consumer<T>> start) {
        List<T> result = new ArrayList<>();
        start.accept(result::add);
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
        return result.getFirst();
    }

    /** Each item with the code of its part, so that a difference can be traced. The last chunk is only their hash. */
    private static Set<String> items(List<byte[]> chunks) {
        Set<String> items = new TreeSet<>();
        for (byte[] chunk : chunks.subList(0, chunks.size() - 1)) {
            for (ByteReader in = new ByteReader(chunk, 2, chunk.length - 2); in.remaining() > 0; ) {
                items.add("part " + chunk[1] + ": " + HexFormat.of().formatHex(in.bytes()));
            }
        }
        return items;
    }

    private static List<String> onlyIn(Set<String> items, Set<String> others) {
        return items.stream()
                .filter(item -> !others.contains(item))
                .limit(5)
                .map(item -> item.substring(0, Math.min(item.length(), 200)))
                .toList();
    }

    private static List<Body> describe(List<ByteBuffer> bodies) {
        return bodies.stream()
                .map(body ->
                        Body.read(new ByteReader(body.array(), body.arrayOffset() + body.position(), body.remaining())))
                .toList();
    }

    private static List<ByteBuffer> bodiesIn(History history) {
        List<ByteBuffer> bodies = new ArrayList<>();
        LogFold fold = new LogFold(
                0, 0, entry -> InputBatch.unpack(entry.payload()).forEach(batch -> bodies.add(batch.body())));
        try (Replay replay = history.from(0)) {
            for (JournalRecord record = replay.next(); record != null; record = replay.next()) {
                fold.accept(record.bytes());
            }
        }
        return bodies;
    }

    /** Takes a data folder that a failed seed has left, and how many bodies to apply between restarts. */
    public static void main(String[] arguments) {
        check(Path.of(arguments[0]), Integer.parseInt(arguments[1]));
    }
}
