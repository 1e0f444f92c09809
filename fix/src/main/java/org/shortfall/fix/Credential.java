package org.shortfall.fix;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.shortfall.client.Revocations;
import org.shortfall.model.Grant;
import org.shortfall.model.Role;

/**
 * The API token that an open connection logged on with. A session outlasts an election or the loss of its node's shard, during which the
 * node may miss a revocation. So it then keeps asking the other shards.
 */
final class Credential {
    private final String apiToken;
    private final Supplier<Grant> grant;
    private final Revocations revocations;
    private CompletableFuture<?> asked = CompletableFuture.completedFuture(true);
    private volatile boolean isRevoked;

    Credential(String apiToken, Supplier<Grant> grant, Revocations revocations) {
        this.apiToken = apiToken;
        this.grant = grant;
        this.revocations = revocations;
    }

    /** Call often, on one thread. */
    void review() {
        if (asked.isDone() && !isRevoked && grant.get().mayMissRevocation()) {
            asked = revocations.isCleared(apiToken, false).thenAccept(isCleared -> isRevoked = !isCleared);
        }
    }

    /** Null while the connection may go on. */
    @Nullable
    String refusal() {
        Grant.Refusal refusal = (isRevoked ? Grant.REVOKED : grant.get()).refusalOf(Role.FILLS);
        return refusal == null || refusal.cause() == Grant.Cause.UNDECIDED ? null : refusal.message();
    }
}
