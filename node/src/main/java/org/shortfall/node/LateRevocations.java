package org.shortfall.node;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import org.shortfall.client.ShardSender;
import org.shortfall.model.FirmOrder;
import org.shortfall.model.Limits;
import org.shortfall.model.Reason;
import org.shortfall.model.SourceGap;
import org.shortfall.protocol.Records;
import org.shortfall.replica.PropagationLag;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Flags the accounts when this node has admitted a token after another shard had revoked it. Nothing says which inputs were that token's.
 * What the node has admitted, and has yet to flag, is kept in a file, as it may restart first. Safe on any thread.
 */
final class LateRevocations implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LateRevocations.class);
    private static final String LATE = "late.";

    private record Flag(String token, Records gap) {}

    private final ShardSender sender;
    private final int shard;
    private final PropagationLag lag;
    private final NotesFile file;
    private final Queue<Flag> unsent = new ConcurrentLinkedQueue<>();
    private final Map<String, String> notesOfUnsaved = new HashMap<>();

    LateRevocations(ShardSender sender, int shard, PropagationLag lag, Path path) {
        this.sender = sender;
        this.shard = shard;
        this.lag = lag;
        file = new NotesFile(path);
        Map<String, String> earlier = file.notes();
        earlier.forEach((key, token) -> {
            if (key.startsWith(LATE)) {
                add(token);
            }
        });
        lag.unconfirmedTokens().resume(earlier, this::keep);
    }

    /** @param unheard the shards whose revocations from this node's absence may still be missing */
    synchronized void find(Set<Integer> unheard) {
        lag.tokensRevokedUnawares(Set.copyOf(unheard)).forEach(this::add);
        keep();
    }

    /** Call regularly, as it also sends again what has failed. */
    void send() {
        for (Flag flag : List.copyOf(unsent)) {
            unsent.remove(flag);
            var _ = sender.send(FirmOrder.DECIDING_SHARD, flag.gap).whenComplete((_, failure) -> {
                if (failure == null) {
                    onSaved(flag.token);
                } else {
                    unsent.add(flag);
                }
            });
        }
    }

    @Override
    public void close() {
        file.close();
    }

    private void add(String token) {
        SourceGap gap = gapFor(token);
        LOG.error("The API token {} was revoked, but {}", token, gap.cause());
        notesOfUnsaved.put(LATE + token, token);
        unsent.add(new Flag(token, new Records(ThreadLocalRandom.current().nextLong(), List.of(gap))));
    }

    private synchronized void onSaved(String token) {
        notesOfUnsaved.remove(LATE + token);
        keep();
    }

    private synchronized void keep() {
        Map<String, String> all = new HashMap<>(lag.unconfirmedTokens().notes());
        all.putAll(notesOfUnsaved);
        file.set(all);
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
