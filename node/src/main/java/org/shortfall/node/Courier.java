package org.shortfall.node;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.shortfall.client.Consistency;
import org.shortfall.client.Seen;
import org.shortfall.client.ShardSender;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.ledger.backoffice.firm.Propagation;
import org.shortfall.protocol.Carried;
import org.shortfall.protocol.Delivered;
import org.shortfall.protocol.service.Receipt;
import org.shortfall.protocol.service.Reply;
import org.shortfall.replica.Replica;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * While this node leads, carries the firm-wide inputs that its shard has accepted to each other shard. It keeps nothing
 * that matters: the outbox is replicated, and a shard takes a batch once however often it comes.
 */
final class Courier implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Courier.class);

    private static final Duration REST = Duration.ofMillis(20);
    private static final Duration REVIEW = Duration.ofSeconds(1);
    private static final int MOST_IN_FLIGHT = 64;

    private final Replica replica;
    private final ShardSender sender;
    private final List<Round> rounds;
    private final List<Thread> threads;

    Courier(ShardSender sender, NodeConfig node, Replica replica) {
        this.replica = replica;
        this.sender = sender;
        rounds = IntStream.rangeClosed(1, sender.client().cluster().shardCount())
                .filter(shard -> shard != node.shard())
                .mapToObj(Round::new)
                .toList();
        threads = rounds.stream()
                .map(round -> Thread.ofVirtual()
                        .name(node.name() + "-courier-" + round.shard)
                        .start(round::run))
                .toList();
        replica.reachOtherShardsBy(query -> rounds.stream()
                .map(round -> sender.client()
                        .query(round.shard, query, Consistency.CONFIRMED)
                        .thenApply(Seen::value))
                .toList());
        replica.whenOutboxChanges(() -> rounds.forEach(round -> round.work.release()));
    }

    @Override
    public void close() {
        threads.forEach(Thread::interrupt);
    }

    /** Journals how far every shard has taken the outbox. A lost report is made again at the next review, as inputs may wait for it. */
    private void reportDelivered(Propagation propagation) {
        long delivered = rounds.stream().mapToLong(round -> round.taken).min().orElseThrow();
        if (propagation.after(0).stream().limit(1).anyMatch(oldest -> oldest.number() <= delivered)) {
            replica.service().submit(new Delivered(delivered), false, Reply.of(_ -> {}, _ -> {}));
        }
    }

    /** The way to one shard. */
    private final class Round {
        final int shard;
        final Semaphore work = new Semaphore(0);

        /** The last batch that the shard is known to have. */
        volatile long taken;

        /** Until the shard has answered, batches go one at a time: it may be down, or have them all. */
        private boolean answering;

        private boolean warned;

        Round(int shard) {
            this.shard = shard;
        }

        void run() {
            try {
                while (true) {
                    var _ = work.tryAcquire(REVIEW.toMillis(), TimeUnit.MILLISECONDS);
                    work.drainPermits();
                    carryAll();
                }
            } catch (InterruptedException _) {
                LOG.debug("Stopped carrying to shard {}", shard);
            }
        }

        private void carryAll() throws InterruptedException {
            for (Propagation propagation; (propagation = replica.propagationIfLeading()) != null; ) {
                reportDelivered(propagation);
                List<Carried> batches = propagation
                        .toSend(taken)
                        .limit(answering ? MOST_IN_FLIGHT : 1)
                        .toList();
                if (batches.isEmpty()) {
                    return;
                }
                answering = carry(batches);
                if (!answering) {
                    Thread.sleep(REST);
                }
            }
        }

        /** Returns whether the shard has taken any. */
        private boolean carry(List<Carried> batches) throws InterruptedException {
            List<CompletableFuture<Receipt>> receipts =
                    batches.stream().map(batch -> sender.send(shard, batch)).toList();
            String problem = "it has not taken batch " + batches.getFirst().number();
            for (CompletableFuture<Receipt> receipt : receipts) {
                try {
                    taken = Math.max(taken, receipt.get().number());
                } catch (ExecutionException e) {
                    problem = String.valueOf(e.getMessage());
                }
            }
            boolean moved = taken >= batches.getFirst().number();
            if (!moved && !warned) {
                LOG.warn("Firm-wide inputs are waiting for shard {}: {}", shard, problem);
            } else if (moved && warned) {
                LOG.info("Shard {} takes firm-wide inputs again", shard);
            }
            warned = !moved;
            return moved;
        }
    }
}
