package org.shortfall.fix;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.shortfall.client.Revocations;
import org.shortfall.model.Grant;
import org.shortfall.model.Role;

/**
 * The API token that an open connection logged on with. A session outlasts an election or the loss of its node's shard, during which the
 * node may miss a revocation. So it then keeps asking the other shards, and what comes meanwhile waits for a leader's word.
 */
final class Credential {
    /** Over two rounds of asking while a shard is silent, so that the fills of the others do not wait. */
    private static final long WORD_HOLDS_NS = Duration.ofMillis(2500).toNanos();

    private final String apiToken;
    private final Supplier<Grant> grant;
    private final Revocations revocations;
    private CompletableFuture<?> askedAnyNode = CompletableFuture.completedFuture(true);
    private CompletableFuture<?> askedLeaders = CompletableFuture.completedFuture(true);
    private volatile boolean isRevoked;

    /** When the latest message came that this node could not vouch for. */
    private volatile long doubtedNs = System.nanoTime();

    /** What had come by then may be booked. */
    private volatile long clearedNs = doubtedNs;

    Credential(String apiToken, Supplier<Grant> grant, Revocations revocations) {
        this.apiToken = apiToken;
        this.grant = grant;
        this.revocations = revocations;
    }

    /** Call often. */
    synchronized void review() {
        long nowNs = System.nanoTime();
        Grant held = held();
        if (!held.mayMissRevocation()) {
            onWord(refusalOf(held) == null, nowNs);
            return;
        }
        // A shard with no leader may be the only one to know of a revocation, but its word clears nothing.
        if (askedAnyNode.isDone()) {
            askedAnyNode = revocations.isCleared(apiToken, false).thenAccept(isCleared -> onWord(isCleared, clearedNs));
        }
        if (askedLeaders.isDone()) {
            askedLeaders = revocations
                    .isCleared(apiToken, true)
                    .thenAccept(isCleared -> onWord(isCleared, nowNs + WORD_HOLDS_NS));
        }
    }

    private synchronized void onWord(boolean isCleared, long untilNs) {
        isRevoked |= !isCleared;
        if (!isRevoked && untilNs - clearedNs > 0) {
            clearedNs = untilNs;
        }
    }

    /** A message has come. Returns null if the connection may go on. */
    @Nullable
    String admit() {
        Grant held = held();
        if (held.mayMissRevocation()) {
            doubtedNs = System.nanoTime();
        }
        return refusalOf(held);
    }

    /** For the messages that have come so far. It outlasts the connection. */
    Supplier<Clearance> clearance() {
        long cameNs = doubtedNs;
        return () -> {
            if (cameNs - clearedNs > 0) {
                review();
            }
            return cameNs - clearedNs <= 0 ? Clearance.GIVEN : isRevoked ? Clearance.DENIED : Clearance.AWAITED;
        };
    }

    private Grant held() {
        return isRevoked ? Grant.REVOKED : grant.get();
    }

    private static @Nullable String refusalOf(Grant held) {
        Grant.Refusal refusal = held.refusalOf(Role.FILLS);
        return refusal == null || refusal.cause() == Grant.Cause.UNDECIDED ? null : refusal.message();
    }
}
