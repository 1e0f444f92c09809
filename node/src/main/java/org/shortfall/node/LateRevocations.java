package org.shortfall.node;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import org.shortfall.client.ShardSender;
import org.shortfall.model.FirmOrder;
import org.shortfall.model.Limits;
import org.shortfall.model.Reason;
import org.shortfall.model.SourceGap;
import org.shortfall.protocol.Records;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Flags the accounts when this node has admitted a token after another shard had revoked it. Nothing says which inputs were that token's. */
final class LateRevocations {
    private static final Logger LOG = LoggerFactory.getLogger(LateRevocations.class);

    private final ShardSender sender;
    private final int shard;
    private final Queue<Records> unsent = new ConcurrentLinkedQueue<>();

    LateRevocations(ShardSender sender, int shard) {
        this.sender = sender;
        this.shard = shard;
    }

    /** Any thread. */
    void add(String token) {
        SourceGap gap = gapFor(token);
        LOG.error("The API token {} was revoked, but {}", token, gap.cause());
        unsent.add(new Records(ThreadLocalRandom.current().nextLong(), List.of(gap)));
    }

    /** Call regularly, as it also sends again what has failed. */
    void send() {
        for (Records gap : List.copyOf(unsent)) {
            unsent.remove(gap);
            var _ = sender.send(FirmOrder.DECIDING_SHARD, gap).whenComplete((_, failure) -> {
                if (failure != null) {
                    unsent.add(gap);
                }
            });
        }
    }

    private SourceGap gapFor(String token) {
        String whole = "revoked-" + token;
        String name = Reason.storable(whole.substring(0, Math.min(whole.length(), Limits.MAX_NAME_LENGTH)))
                .strip();
        return new SourceGap(
                name,
                name,
                "shard " + shard
                        + " missed the revocation, and admitted the token after it: reconcile the accounts, and dismiss this gap");
    }
}
