package org.shortfall.node.order;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.shortfall.ledger.Applied;
import org.shortfall.ledger.FrozenHoldings;
import org.shortfall.ledger.Ledger;
import org.shortfall.ledger.LedgerListener;
import org.shortfall.ledger.SnapshotSink;
import org.shortfall.ledger.StateDigest;
import org.shortfall.ledger.TaggedValuation;
import org.shortfall.model.Margin;
import org.shortfall.model.Tag;
import org.shortfall.model.Version;
import org.shortfall.protocol.Activation;
import org.shortfall.protocol.Body;
import org.shortfall.protocol.EntryTime;
import org.shortfall.protocol.Epoch;
import org.shortfall.protocol.HeldDeliveries;
import org.shortfall.protocol.Marks;
import org.shortfall.protocol.Postings;
import org.shortfall.protocol.Timed;
import org.shortfall.protocol.service.Inventory;
import org.shortfall.protocol.service.Query;
import org.shortfall.storage.identities.IdentityStore;

/** A real ledger on the test's thread, which is given the bodies that a node would journal. */
final class Shard implements LedgerListener {
    final int number;
    Ledger ledger;
    boolean away;

    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private long epochNeededAtNs = Long.MAX_VALUE;
    private long nowNs;

    Shard(int number) {
        this.number = number;
        ledger = newLedger();
        journal(new Activation(Version.CURRENT));
    }

    private Ledger newLedger() {
        Executor queue = tasks::add;
        return new Ledger(number, queue, List.of(queue), this, IdentityStore.temporary());
    }

    /** A quiet shard cuts only the epochs that its ledger asks for. One that has been away has missed them. */
    void advance(long timeNs, boolean cutEpoch) {
        while (!away && epochNeededAtNs <= timeNs && epochNeededAtNs > nowNs) {
            nowNs = epochNeededAtNs;
            epoch(new Marks.Builder(1).build());
        }
        nowNs = timeNs;
        if (!away && (cutEpoch || epochNeededAtNs <= timeNs)) {
            epoch(new Marks.Builder(1).build());
        }
    }

    void epoch(Marks marks) {
        journal(Epoch.of(nowNs, marks));
    }

    /** Follows the body up before it answers, as a node does. */
    Applied submit(Body body) {
        boolean isUntimed = body instanceof Postings postings && postings.type() != Postings.Type.EXECUTIONS;
        Applied receipt = journal(isUntimed ? body : new Timed(nowNs, body));
        if (!receipt.questions().isEmpty()) {
            throw new AssertionError("no original is old enough to need the fill index: " + receipt.questions());
        }
        for (List<Long> held = receipt.heldDeliveries(); !held.isEmpty(); ) {
            held = journal(new HeldDeliveries(held)).heldDeliveries();
        }
        return receipt;
    }

    Applied journal(Body body) {
        ledger.apply(ByteBuffer.wrap(new EntryTime(nowNs).encode()));
        return await(done -> ledger.apply(ByteBuffer.wrap(body.encode()), false, done));
    }

    Inventory inventory(Query.Holdings query) {
        return this.<FrozenHoldings>await(done -> ledger.frozenHoldings(query.accounts(), query.cutOffNs(), done))
                .inventory((_, _) -> {
                    throw new AssertionError("a week's postings are all kept in memory");
                });
    }

    Margin margin(String account) {
        return this.<List<TaggedValuation>>await(done -> ledger.read(List.of(account), 0, done))
                .getFirst()
                .margin();
    }

    void restoreFromSnapshot() {
        List<byte[]> chunks = new ArrayList<>();
        this.<Tag>await(done -> ledger.snapshot(new SnapshotSink() {
            @Override
            public void begin(Tag tag) {}

            @Override
            public void write(byte[] chunk, Runnable written) {
                chunks.add(chunk);
                written.run();
            }

            @Override
            public void finish(Tag tag, StateDigest digest) {
                done.accept(tag);
            }
        }));
        ledger = newLedger();
        chunks.forEach(chunk -> ledger.restore(chunk, () -> {}));
        this.<Tag>await(ledger::finishRestore);
    }

    <T> T await(Consumer<Consumer<T>> call) {
        List<T> results = new ArrayList<>();
        call.accept(results::add);
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
        return results.getFirst();
    }

    @Override
    public void epochNeededAt(long timeNs) {
        epochNeededAtNs = timeNs;
    }
}
