package org.shortfall.ledger;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.shortfall.ledger.backoffice.bookings.Suspended;
import org.shortfall.ledger.effects.ListedInstrument;
import org.shortfall.model.Dismissal;
import org.shortfall.model.Input;
import org.shortfall.model.Margin;
import org.shortfall.model.Reason;
import org.shortfall.model.Stated;
import org.shortfall.model.Tag;
import org.shortfall.model.Version;
import org.shortfall.protocol.Activation;
import org.shortfall.protocol.Body;
import org.shortfall.protocol.HeldDeliveries;
import org.shortfall.protocol.Records;
import org.shortfall.protocol.Timed;
import org.shortfall.storage.identities.IdentityStore;

/** A ledger whose executors take turns on the test's thread, in an order drawn from a seed. */
public final class Rig implements LedgerListener {
    public final Ledger ledger;
    final List<Crossings> swept = new ArrayList<>();
    final List<ListedInstrument> listed = new ArrayList<>();
    BitSet disputed = new BitSet();
    int breaks;
    int slicesOfEpochWork;
    int backgroundTasks;
    long epochNeededAtNs;
    long vouchedUntilNs = Long.MAX_VALUE;
    final IdentityStore store = IdentityStore.temporary();
    private final List<Queue<Runnable>> queues = new ArrayList<>();
    private final Random random;
    private boolean stepping;

    /** Keeps a snapshot, and takes its chunks at once unless it is stalled. */
    public static final class Saved implements SnapshotSink {
        public final List<byte[]> chunks = new ArrayList<>();
        final List<Runnable> owed = new ArrayList<>();
        public Tag tag;
        Long hash;
        StateDigest digest;
        boolean stalled;

        @Override
        public void begin(Tag at) {
            tag = at;
        }

        @Override
        public void write(byte[] chunk, Runnable written) {
            chunks.add(chunk);
            owed.add(written);
            if (!stalled) {
                resume();
            }
        }

        void resume() {
            stalled = false;
            owed.forEach(Runnable::run);
            owed.clear();
        }

        @Override
        public void finish(Tag at, StateDigest finished) {
            hash = finished.facts();
            digest = finished;
        }
    }

    public Rig(int workers, long seed) {
        this(workers, seed, Version.CURRENT);
    }

    /** At {@link Version#V1} it has applied nothing, and can take a snapshot's chunks. */
    public Rig(int workers, long seed, Version version) {
        this(1, workers, seed, version);
    }

    Rig(int shard, int workers, long seed, Version version) {
        random = new Random(seed);
        ledger = new Ledger(
                shard,
                executor(),
                Stream.generate(this::executor).limit(workers).toList(),
                this,
                store);
        if (version != Version.V1) {
            ledger.apply(bytes(new Activation(version)));
        }
    }

    static Rig restored(List<byte[]> chunks, int workers, long seed) {
        return restored(1, chunks, workers, seed);
    }

    static Rig restored(int shard, List<byte[]> chunks, int workers, long seed) {
        Rig rig = new Rig(shard, workers, seed, Version.V1);
        withHoldingsEarly(chunks).forEach(chunk -> rig.ledger.restore(chunk, () -> {}));
        rig.<Tag>await(rig.ledger::finishRestore);
        return rig;
    }

    /**
     * In a large snapshot, holdings come among the other parts. A small one has them last, which would hide a part that changes
     * accounts as it is restored. A chunk's second byte is its part.
     */
    private static List<byte[]> withHoldingsEarly(List<byte[]> chunks) {
        List<byte[]> ordered = new ArrayList<>(chunks);
        List<byte[]> holdings = chunks.stream().filter(chunk -> chunk[1] == 100).toList();
        ordered.removeAll(holdings);
        int place = ordered.size();
        while (place > 0 && ordered.get(place - 1)[1] != 2) {
            place--;
        }
        ordered.addAll(place, holdings);
        return ordered;
    }

    private Executor executor() {
        Queue<Runnable> queue = new ArrayDeque<>();
        queues.add(queue);
        return new CallerRunsExecutor() {
            @Override
            public void execute(Runnable task) {
                queue.add(task);
            }

            @Override
            public boolean runIfIdle(Runnable task) {
                boolean idle = queue.isEmpty() && !stepping;
                if (idle) {
                    task.run();
                }
                return idle;
            }
        };
    }

    @Override
    public <T> T workOnEpoch(Supplier<T> slice) {
        slicesOfEpochWork++;
        return slice.get();
    }

    @Override
    public void onBackgroundTask() {
        backgroundTasks++;
    }

    /** Runs one task, if there is any. */
    boolean step() {
        List<Queue<Runnable>> busy =
                queues.stream().filter(queue -> !queue.isEmpty()).toList();
        if (busy.isEmpty()) {
            return false;
        }
        stepping = true;
        busy.get(random.nextInt(busy.size())).remove().run();
        stepping = false;
        return true;
    }

    void runFront() {
        while (!queues.getFirst().isEmpty()) {
            queues.getFirst().remove().run();
        }
    }

    void settle() {
        while (step()) {}
    }

    /** Makes a call and runs everything to its end. */
    public <T> T await(Consumer<Consumer<T>> call) {
        List<T> results = new ArrayList<>();
        call.accept(results::add);
        settle();
        if (results.size() != 1) {
            throw new AssertionError("a call was answered " + results.size() + " times");
        }
        return results.getFirst();
    }

    static ByteBuffer bytes(Body body) {
        return ByteBuffer.wrap(asEdits(body).encode());
    }

    /** Each input that sets a value and has no time is an edit, as it would be in a Java call of its own. */
    private static Body asEdits(Body body) {
        return switch (body) {
            case Timed timed -> new Timed(timed.timeNs(), asEdits(timed.body()));
            case Records it ->
                new Records(
                        it.requestId(),
                        it.stamp(),
                        it.toCarry(),
                        it.inputs().stream().map(Stated::asEdit).toList(),
                        it.turnedDown());
            default -> body;
        };
    }

    /** Follows the body up as a node does, if it lets deliveries be booked. */
    public Applied apply(Body body) {
        Applied receipt = await(done -> ledger.apply(bytes(body), true, done));
        if (!receipt.heldDeliveries().isEmpty()) {
            var _ = apply(new HeldDeliveries(receipt.heldDeliveries()));
        }
        return receipt;
    }

    Applied apply(Input... inputs) {
        return apply(new Records(random.nextLong(), List.of(inputs)));
    }

    /** Dismisses the flags that the end of a recovery has left on accounts, so that a test sees any others. */
    void dismissUnverified() {
        record Flag(int account, long position) {}
        List<Flag> flags = ledger.pastMeanings().state().doubts.ofGaps.all().stream()
                .filter(doubt -> doubt.reason().cause() == Reason.Cause.UNVERIFIED)
                .flatMap(doubt -> doubt.accounts().stream().mapToObj(account -> new Flag(account, doubt.position())))
                .toList();
        for (Flag flag : flags) {
            apply(new Dismissal(ledger.names().accounts().name(flag.account), flag.position, "kim", "checked"));
        }
    }

    TaggedValuation read(String account) {
        return this.<List<TaggedValuation>>await(done -> ledger.read(List.of(account), 0, done))
                .getFirst();
    }

    Margin margin(String account) {
        return read(account).margin();
    }

    List<Suspended> suspense() {
        return await(done -> ledger.suspense(100, done));
    }

    public Saved snapshot() {
        Saved saved = new Saved();
        ledger.snapshot(saved);
        settle();
        return saved;
    }

    @Override
    public void listed(ListedInstrument listing) {
        listed.add(listing);
    }

    @Override
    public void swept(Crossings crossings) {
        swept.add(crossings);
    }

    @Override
    public void unmentioned(BitSet instruments, BitSet nowDisputed, BitSet settled) {
        disputed = nowDisputed;
    }

    @Override
    public void vouchedUntil(long timeNs) {
        vouchedUntilNs = timeNs;
    }

    @Override
    public void epochNeededAt(long timeNs) {
        epochNeededAtNs = timeNs;
    }

    @Override
    public void streamBroken() {
        breaks++;
    }
}
