package org.shortfall.ledger;

import static org.shortfall.model.Decimals.ONE;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.shortfall.model.Account;
import org.shortfall.model.Expiry;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.Method;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Split;
import org.shortfall.model.Tag;
import org.shortfall.model.Tick;
import org.shortfall.model.Version;
import org.shortfall.protocol.Activation;
import org.shortfall.protocol.Epoch;
import org.shortfall.protocol.Marks;
import org.shortfall.protocol.Postings;
import org.shortfall.protocol.Records;
import org.shortfall.storage.identities.IdentityStore;

/**
 * Times a ledger alone, on 120,000 accounts with 9 million positions in 60,000 stocks. The argument is the number of
 * workers; with 0, one worker shares the apply thread's thread.
 */
public final class LedgerBench {
    private static final int ACCOUNTS = 120_000;
    private static final int INSTRUMENTS = 60_000;
    private static final int ROWS = 500;
    private static final int FILLS = 10_000_000;

    private final SplittableRandom random = new SplittableRandom(1);
    private final LongAccumulator longestFrontTaskNs = new LongAccumulator(Math::max, 0);
    private final LongAccumulator longestWorkerTaskNs = new LongAccumulator(Math::max, 0);
    private final int workers;
    private final Ledger ledger;
    private long sequence;

    private LedgerBench(int workers) {
        this.workers = workers;
        ledger = newLedger();
    }

    public static void main(String[] args) {
        new LedgerBench(Integer.parseInt(args[0])).run();
    }

    private void run() {
        List<ByteBuffer> book = book();
        time("load", 9_000_000, () -> apply(book, false));
        List<ByteBuffer> missed = fills();
        time("fills while catching up", FILLS, () -> apply(missed, false));
        time("first sweep", 9_000_000, () -> {
            ledger.apply(Rig.bytes(Epoch.of(1, Marks.NONE)));
            apply(List.of(Rig.bytes(Epoch.of(2, Marks.NONE))), false);
        });
        for (int round = 0; round < 3; round++) {
            splitAndExpire(round);
            List<ByteBuffer> fills = fills();
            time("fills", FILLS, () -> apply(fills, false));
            time("repeats (the front alone)", FILLS, () -> apply(fills, false));
            List<ByteBuffer> more = fills().subList(0, FILLS / ROWS / 10);
            time("fills with answers", FILLS / 10, () -> apply(more, true));
            time("reads", FILLS / 10, this::read);
            time("census", ACCOUNTS, () -> await(ledger::census));
            snapshotAndRestore();
        }
    }

    /** A stock that few hold, then one that a quarter of the accounts hold, with 200 options that 100 hold each. */
    private void splitAndExpire(int round) {
        String stock = "S" + round;
        List<Input> holdings = new ArrayList<>();
        List<Input> expiries = new ArrayList<>();
        for (int n = 0; n < ACCOUNTS / 4; n++) {
            holdings.add(new OpeningPosition("A" + n, "wide", stock, 101));
        }
        for (int strike = 1; strike <= 200; strike++) {
            String option = stock + "C" + strike;
            holdings.add(Instrument.option(option, Kind.CALL, ONE, stock, strike * ONE));
            expiries.add(new Expiry(option, ONE));
            random.ints(100, 0, ACCOUNTS).forEach(n -> holdings.add(new OpeningPosition("A" + n, "", option, -3)));
        }
        time("holdings to split", holdings.size(), () -> applyAndSweep(holdings));
        time(
                "split, few holders",
                1,
                () -> applyAndSweep(List.of(Split.inEffect("few", round, "S1" + round, 3, 2, 9))));
        time("split, 50,000 lots", 1, () -> applyAndSweep(List.of(Split.inEffect("many", round, stock, 3, 2, 9))));
        time("first tick after it", 1, () -> applyAndSweep(List.of(new Tick(stock, 33 * ONE, 10))));
        time("200 expiries", 1, () -> applyAndSweep(expiries));
    }

    private void applyAndSweep(List<Input> inputs) {
        List<ByteBuffer> bodies = new ArrayList<>();
        inputs.stream()
                .gather(Gatherers.windowFixed(ROWS))
                .forEach(part -> bodies.add(Rig.bytes(new Records(random.nextLong(), part))));
        // The second epoch waits for the sweep after the first.
        bodies.add(Rig.bytes(Epoch.of(2, Marks.NONE)));
        bodies.add(Rig.bytes(Epoch.of(2, Marks.NONE)));
        apply(bodies, false);
    }

    private void snapshotAndRestore() {
        List<byte[]> chunks = new ArrayList<>();
        time(
                "snapshot",
                9_000_000,
                () -> await(done -> ledger.snapshot(new SnapshotSink() {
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
                })));
        System.out.println(chunks.stream().mapToLong(chunk -> chunk.length).sum() + " bytes");
        time("restore", 9_000_000, () -> {
            Ledger copy = newLedger();
            chunks.forEach(chunk -> copy.restore(chunk, () -> {}));
            await(copy::finishRestore);
        });
    }

    private Ledger newLedger() {
        Executor applyThread = thread(longestFrontTaskNs);
        List<Executor> others = Stream.generate(() -> thread(longestWorkerTaskNs))
                .limit(workers)
                .toList();
        return new Ledger(
                1,
                applyThread,
                workers == 0 ? List.of(applyThread) : others,
                new LedgerListener() {},
                IdentityStore.temporary());
    }

    private List<ByteBuffer> book() {
        List<Input> definitions = new ArrayList<>();
        IntStream.range(0, INSTRUMENTS).forEach(n -> definitions.add(Inputs.stock("S" + n, 50)));
        IntStream.range(0, ACCOUNTS)
                .forEach(n -> definitions.add(
                        Account.complete("A" + n, n % 5 == 0 ? Method.PORTFOLIO : Method.RULES, BigDecimal.TEN)));
        definitions.add(Inputs.fill(sequence++, "A0", "S0", 1, 50));
        List<ByteBuffer> bodies = new ArrayList<>();
        bodies.add(Rig.bytes(new Activation(Version.CURRENT)));
        definitions.stream()
                .gather(Gatherers.windowFixed(ROWS))
                .forEach(inputs -> bodies.add(Rig.bytes(new Records(bodies.size(), inputs))));
        Postings batch = new Postings(Postings.Type.OPENING_POSITIONS, ROWS);
        for (int account = 0; account < ACCOUNTS; account++) {
            for (int slot = 0; slot < size(account); slot++) {
                batch.addOpeningPosition(account, 0, instrument(account, slot), random.nextInt(-500, 1000));
                if (batch.size() == ROWS) {
                    bodies.add(Rig.bytes(batch));
                    batch.clear();
                }
            }
        }
        return bodies;
    }

    private List<ByteBuffer> fills() {
        List<ByteBuffer> bodies = new ArrayList<>();
        Postings batch = new Postings(Postings.Type.FILLS, ROWS);
        while (bodies.size() < FILLS / ROWS) {
            int account = skewedAccount();
            int instrument = instrument(account, random.nextInt(size(account)));
            batch.addFill(0, sequence++, account, 0, instrument, random.nextInt(-100, 100), 50 * ONE, 0);
            if (batch.size() == ROWS) {
                bodies.add(Rig.bytes(batch));
                batch.clear();
            }
        }
        return bodies;
    }

    private static int size(int account) {
        return Math.min(INSTRUMENTS, 49 + 300_000 / (account + 1));
    }

    private static int instrument(int account, int slot) {
        return (int) ((account * 31L + slot * 7919L) % INSTRUMENTS);
    }

    private int skewedAccount() {
        return (int) Math.pow(ACCOUNTS, random.nextDouble()) - 1;
    }

    private void apply(List<ByteBuffer> bodies, boolean withAnswers) {
        Semaphore window = new Semaphore(8);
        for (int i = 0; i < bodies.size(); i++) {
            ledger.apply(bodies.get(i), withAnswers, _ -> {});
            if (i % 16 == 0) {
                window.acquireUninterruptibly();
                ledger.whenApplied(_ -> window.release());
            }
        }
        await(ledger::whenApplied);
    }

    private void read() {
        List<List<String>> batches = Stream.generate(() ->
                        Stream.generate(() -> "A" + skewedAccount()).limit(ROWS).toList())
                .limit(200)
                .toList();
        Semaphore window = new Semaphore(32);
        for (int i = 0; i < FILLS / ROWS / 10; i++) {
            window.acquireUninterruptibly();
            ledger.read(batches.get(i % batches.size()), 0, _ -> window.release());
        }
        window.acquireUninterruptibly(32);
    }

    private static Executor thread(LongAccumulator longestTaskNs) {
        Executor thread =
                Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().factory());
        return task -> thread.execute(() -> {
            long startNs = System.nanoTime();
            task.run();
            longestTaskNs.accumulate(System.nanoTime() - startNs);
        });
    }

    private static <T> T await(Consumer<Consumer<T>> call) {
        CompletableFuture<T> result = new CompletableFuture<>();
        call.accept(result::complete);
        return result.join();
    }

    private void time(String what, long count, Runnable work) {
        long startNs = System.nanoTime();
        work.run();
        double seconds = (System.nanoTime() - startNs) / 1e9;
        System.out.printf(
                "%-26s %7.3f s %6.2f M/s; longest task: front %.1f ms, worker %.1f ms%n",
                what,
                seconds,
                count / seconds / 1e6,
                longestFrontTaskNs.getThenReset() / 1e6,
                longestWorkerTaskNs.getThenReset() / 1e6);
    }
}
