package org.shortfall.node;

import java.time.Duration;
import java.util.Optional;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.ledger.Ledger;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Timing;
import org.shortfall.protocol.Notice;
import org.shortfall.protocol.service.Reply;
import org.shortfall.replica.Replica;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** While this node leads shard 1, closes the {@link Notice} once it is idle, so that the other shards stay fresh if shard 1 then fails. */
final class NoticeCloser implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(NoticeCloser.class);
    private static final Duration GLANCE = Duration.ofMillis(100);

    /** Idleness is counted in glances, so that a pause of this process does not close the notice on inputs that paused with it. */
    private static final long IDLE_GLANCES = 15 + Timing.SLACK_NS / GLANCE.toNanos();

    private final Thread thread;

    NoticeCloser(NodeConfig node, Replica replica) {
        thread = Thread.ofVirtual().name(node.name() + "-notice").start(() -> run(replica));
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    private static void run(Replica replica) {
        try {
            Optional<Notice> before = Optional.empty();
            for (int idle = 0; ; Thread.sleep(GLANCE)) {
                Optional<Notice> closing = Optional.ofNullable(replica.ledgerIfLeading())
                        .filter(ledger -> ledger.version().has(RuleChange.FIRM_WIDE_INPUTS_NEED_NOTICE))
                        .map(Ledger::notices)
                        .flatMap(notices -> notices.closing());
                idle = closing.isPresent() && closing.equals(before) ? idle + 1 : 0;
                before = closing;
                if (idle == IDLE_GLANCES) {
                    idle = 0;
                    replica.service().submit(closing.orElseThrow(), false, Reply.of(_ -> {}, _ -> {}));
                }
            }
        } catch (InterruptedException _) {
            LOG.debug("Stopped closing the notice");
        }
    }
}
