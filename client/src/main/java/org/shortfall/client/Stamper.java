package org.shortfall.client;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.shortfall.protocol.Records;
import org.shortfall.protocol.StampRequest;
import org.shortfall.protocol.service.Receipt;
import org.shortfall.transport.NetworkLoop;

/**
 * Starts one shard's batches in order, and first gets a stamp for each that sets a value. A stamp is taken from the
 * shard's journal while its caller is still waiting, so any call that the caller makes afterwards gets a greater one.
 */
final class Stamper {
    private record Held(@Nullable Sending sending, long sinceNs, Waiters<Ack> waiters, LongFunction<Call> call) {}

    /** The stamps that one request was given. */
    private static final class Run implements LongSupplier {
        final long first;
        final long askedNs;
        final long givenNs;
        private int used;

        Run(long first, long askedNs, long givenNs) {
            this.first = first;
            this.askedNs = askedNs;
            this.givenNs = givenNs;
        }

        @Override
        public long getAsLong() {
            return first + Math.min(used++, StampRequest.STAMPS - 1);
        }
    }

    private final NetworkLoop loop;
    private final ShardRouter router;
    private final Queue<Held> held = new ArrayDeque<>();
    private @Nullable Run latest;
    private boolean asking;

    Stamper(NetworkLoop loop, ShardRouter router) {
        this.loop = loop;
        this.router = router;
    }

    /** {@code sending} is null for a batch that needs no stamp. */
    void start(@Nullable Sending sending, Waiters<Ack> waiters, LongFunction<Call> call) {
        held.add(new Held(sending, System.nanoTime(), waiters, call));
        release();
    }

    boolean isEmpty() {
        return held.isEmpty();
    }

    void close(ShortfallException failure) {
        while (!held.isEmpty()) {
            held.remove().waiters.failAll(failure);
        }
    }

    private void release() {
        while (!asking && !held.isEmpty()) {
            Sending sending = held.element().sending;
            LongSupplier stamps = sending == null ? () -> Records.UNSTAMPED : sending.stamps.get(router.shard());
            if (stamps == null) {
                ask();
            } else {
                start(held.remove(), stamps);
            }
        }
    }

    private void start(Held batch, LongSupplier stamps) {
        long stamp;
        try {
            stamp = stamps.getAsLong();
        } catch (ShortfallException e) {
            batch.waiters.failAll(e);
            return;
        }
        router.start(batch.call.apply(stamp), batch.sinceNs);
    }

    /**
     * Asks the shard for stamps for the calls that are held now. A call that begins later needs a later request, or its
     * stamp could be lower than that of a change made before it began.
     */
    private void ask() {
        asking = true;
        List<Sending> sendings = held.stream()
                .map(Held::sending)
                .filter(sending -> sending != null && !sending.stamps.containsKey(router.shard()))
                .distinct()
                .toList();
        long sinceNs = held.element().sinceNs;
        var _ = request(sendings, sinceNs)
                // Slow stamps may date from any moment of the wait, so dating them back
                // could put them long before the call.
                .thenCompose(run -> run.givenNs - run.askedNs > Sending.HELD_UP_NS
                        ? request(sendings, sinceNs)
                        : CompletableFuture.completedFuture(run))
                .thenCompose(run -> Gathered.all(sendings.stream()
                                .map(sending -> sending.caller.isWaiting().toCompletableFuture())
                                .toList())
                        .thenAcceptAsync(waiting -> share(run, sendings, waiting), loop))
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        sendings.forEach(sending -> sending.stamps.put(router.shard(), failing(failure)));
                    }
                    asking = false;
                    release();
                });
    }

    private CompletableFuture<Run> request(List<Sending> sendings, long sinceNs) {
        CompletableFuture<Receipt> given = new CompletableFuture<>();
        long askedNs = System.nanoTime();
        Call call = new BodyCall(new StampRequest(0), Gathered.into(given));
        call.lists = sendings;
        router.start(call, sinceNs);
        return given.thenApply(receipt -> new Run(receipt.number(), askedNs, System.nanoTime()));
    }

    private void share(Run run, List<Sending> sendings, List<Boolean> waiting) {
        for (int i = 0; i < sendings.size(); i++) {
            Sending sending = sendings.get(i);
            sending.stamps.put(
                    router.shard(),
                    waiting.get(i)
                            ? stampsFor(sending, run)
                            : failing(ShortfallException.unavailable("the caller has gone")));
        }
        latest = run;
    }

    /**
     * A call that was held up gets stamps dated back to its start, so that it can't undo a change made since. They are
     * never lower than those of this client's earlier calls.
     */
    private Run stampsFor(Sending sending, Run run) {
        if (!sending.isHeldUp(run.givenNs)) {
            return run;
        }
        long sinceNs = sending.caller.sinceNs();
        // The node read its clock at some moment of the round trip. Counting back from the earliest such moment keeps
        // the
        // stamps from falling before the call's start. They must not fall after its caller may have given up, either.
        long readNs = run.givenNs - Math.min(run.givenNs - run.askedNs, Sending.HELD_UP_NS);
        long backdated = Math.max(1, run.first - (readNs - sinceNs));
        return latest != null && latest.givenNs - sinceNs < 0 && latest.first >= backdated - StampRequest.STAMPS
                ? latest
                : new Run(backdated, run.askedNs, run.givenNs);
    }

    private static LongSupplier failing(Throwable thrown) {
        Throwable cause = thrown instanceof CompletionException ? thrown.getCause() : thrown;
        ShortfallException failure =
                cause instanceof ShortfallException own ? own : ShortfallException.unavailable(String.valueOf(cause));
        return () -> {
            throw failure;
        };
    }
}
