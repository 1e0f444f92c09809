package org.shortfall.node;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.shortfall.client.Consistency;
import org.shortfall.client.ShortfallClient;
import org.shortfall.cluster.FixSession;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.model.SessionCopy;
import org.shortfall.model.SessionProgress;
import org.shortfall.protocol.service.Query;
import org.shortfall.replica.ReplicaState;

/**
 * Keeps a returning node's answers stale until its shard has caught up with the FIX connections that the other shards know. A
 * Logon does not wait for a shard that is down, so that shard returns with no sign that fills are on their way to it.
 */
final class SessionLagWatch implements AutoCloseable {
    private static final Duration RETRY = Duration.ofMillis(50);
    private static final Duration SHARD_PATIENCE = Duration.ofSeconds(1);

    /** By then the connection has been relayed to the shard and its lease has run out, so the shard has opened a gap itself. */
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(10);

    private final ShortfallClient client;
    private final int shard;
    private final ReplicaState replica;
    private final Thread thread;

    SessionLagWatch(ShortfallClient client, NodeConfig node, ReplicaState replica) {
        this.client = client;
        this.replica = replica;
        shard = node.shard();
        replica.requireSessionComparison();
        thread = Thread.ofVirtual().name(node.name() + "-session-lag").start(this::run);
    }

    private void run() {
        try {
            while (true) {
                if (replica.mayLackSessions() && isAnswering()) {
                    compare();
                } else {
                    Thread.sleep(RETRY.dividedBy(5));
                }
            }
        } catch (InterruptedException _) {
            // The node is stopping, or has another slot table.
        }
    }

    /** Until then its answers are stale anyway, so the wait must not be used up. */
    private boolean isAnswering() {
        return replica.isCurrent(System.nanoTime()) && !replica.mayLackAnything();
    }

    private void compare() throws InterruptedException {
        Runnable done = replica.beginSessionComparison();
        long startNs = System.nanoTime();
        while (!hasCaughtUp() && System.nanoTime() - startNs < LONGEST_WAIT.toNanos()) {
            Thread.sleep(RETRY);
        }
        done.run();
    }

    private boolean hasCaughtUp() {
        return client.cluster().fixSessions().stream().map(this::ask).toList().stream()
                .allMatch(this::hasCaughtUp);
    }

    private List<CompletableFuture<Optional<List<SessionCopy>>>> ask(FixSession session) {
        return IntStream.rangeClosed(1, client.cluster().shardCount())
                .mapToObj(each -> client.query(each, new Query.SessionCopies(session.name()), Consistency.CONFIRMED)
                        .thenApply(seen -> Optional.of(seen.value().copies()))
                        .exceptionally(_ -> Optional.empty())
                        .completeOnTimeout(Optional.empty(), SHARD_PATIENCE.toMillis(), TimeUnit.MILLISECONDS))
                .toList();
    }

    /** Every shard that was up has heard of a Logon, so one that does not answer is not waited for if another does. */
    private boolean hasCaughtUp(List<CompletableFuture<Optional<List<SessionCopy>>>> answers) {
        List<Optional<List<SessionCopy>>> others =
                new ArrayList<>(answers.stream().map(CompletableFuture::join).toList());
        Optional<List<SessionCopy>> own = others.remove(shard - 1);
        return own.isPresent()
                && others.stream().anyMatch(Optional::isPresent)
                && others.stream()
                        .flatMap(Optional::stream)
                        .flatMap(List::stream)
                        .filter(SessionCopy::isOpen)
                        .allMatch(theirs -> own.get().stream().anyMatch(ours -> accountsFor(ours, theirs.latest())));
    }

    /** Once a shard has a proof from a connection, that connection's lease tells it whether fills are outstanding. */
    private static boolean accountsFor(SessionCopy ours, SessionProgress theirs) {
        SessionProgress known = ours.latest();
        if (known.connection() != theirs.connection() && !known.continues().contains(theirs.connection())) {
            return false;
        }
        SessionProgress.Timing timing = known.timing();
        return !ours.isOpen()
                || (timing != null && timing.provedNs() != null)
                || (theirs.state() == SessionProgress.State.OPENING && !known.isSecondHand());
    }

    @Override
    public void close() {
        thread.interrupt();
    }
}
