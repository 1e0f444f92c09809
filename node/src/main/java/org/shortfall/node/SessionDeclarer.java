package org.shortfall.node;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import org.shortfall.client.ClientOptions;
import org.shortfall.client.ShardSender;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.ledger.Ledger;
import org.shortfall.model.Outcome;
import org.shortfall.model.SessionDeclarations;
import org.shortfall.model.Version;
import org.shortfall.protocol.Records;
import org.shortfall.replica.ReplicaState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Journals the configured FIX sessions in this node's shard, if they differ from what it has. It does so once for each start, so
 * during a rolling restart the node that started last, with the new file, wins.
 */
final class SessionDeclarer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SessionDeclarer.class);
    private static final Duration RETRY = Duration.ofMillis(100);

    private final ClusterFolder cluster;
    private final NodeConfig node;
    private final ReplicaState replica;
    private final SessionDeclarations configured;
    private final Thread thread;

    /** Whether the shard has had all that the version before an upgrade could take. */
    private boolean hasDeclared;

    SessionDeclarer(ClusterFolder cluster, NodeConfig node, ReplicaState replica) {
        this.cluster = cluster;
        this.node = node;
        this.replica = replica;
        configured = cluster.config().sessionDeclarations();
        thread = Thread.ofVirtual().name(node.name() + "-declare").start(this::run);
    }

    private void run() {
        try {
            while (!tryToDeclare()) {
                Thread.sleep(RETRY);
            }
        } catch (InterruptedException _) {
            // The node is stopping, or has another slot table.
        }
    }

    /** During a rolling upgrade this waits for the version that can take the input. */
    private boolean tryToDeclare() throws InterruptedException {
        Ledger ledger = replica.readable();
        if (ledger == null
                || !replica.isCurrent(System.nanoTime())
                || replica.awaitsUpgrade()
                || !ledger.version().has(Version.OLDEST_PEER)) {
            return false;
        }
        SessionDeclarations whole = configured.withLaterOffsetsOf(ledger.declaredSessions());
        SessionDeclarations wanted = whole.asIn(ledger.version());
        boolean isWhole = wanted.equals(whole);
        if ((isWhole || !hasDeclared) && !ledger.declaredSessions().equals(wanted) && !send(wanted)) {
            return false;
        }
        hasDeclared = true;
        return isWhole;
    }

    private boolean send(SessionDeclarations wanted) throws InterruptedException {
        try (ShardSender sender = new ShardSender(ClientOptions.ofNode(cluster, node))) {
            Records body = new Records(ThreadLocalRandom.current().nextLong(), List.of(wanted));
            return sender.send(node.shard(), body).get().outcomes()[0] != Outcome.REFUSED;
        } catch (ExecutionException e) {
            LOG.warn("The FIX sessions are not journaled yet: {}", e.getMessage());
            return false;
        }
    }

    @Override
    public void close() {
        thread.interrupt();
    }
}
