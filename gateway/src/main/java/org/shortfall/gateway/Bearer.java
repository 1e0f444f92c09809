package org.shortfall.gateway;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.shortfall.client.Revocations;
import org.shortfall.cluster.Access;
import org.shortfall.model.Grant;
import org.shortfall.model.Holder;
import org.shortfall.model.Role;

/** The API token that one request showed. It can be revoked at any moment, so a stream asks again and again. */
final class Bearer {
    /** A leader that can be reached answers well within this. */
    private static final long LEADER_WAIT_MS = 2000;

    /** Longer than {@link Revocations} waits for a silent shard, and short enough that it recalls the silence at the next message. */
    private static final long FEED_WAIT_MS = 1500;

    private final String apiToken;
    private final Role needed;
    private final boolean showsOnlyNodes;
    private final Supplier<Grant> grant;
    private final Revocations revocations;
    private volatile Holder holder = Holder.UNBOUND;
    private CompletableFuture<?> checked = CompletableFuture.completedFuture(true);

    Bearer(
            String apiToken,
            Role needed,
            boolean showsOnlyNodes,
            boolean isFromThisHost,
            Access access,
            Revocations revocations) {
        this.apiToken = apiToken;
        this.needed = needed;
        this.showsOnlyNodes = showsOnlyNodes;
        this.revocations = revocations;
        Supplier<Grant> granted = access.grantOf(apiToken);
        grant = isFromThisHost ? granted : () -> granted.get().fromAnotherHost();
    }

    /** Throws unless this node allows the call, and says whether it may have missed a revocation. */
    boolean requireRole() {
        Grant held = grant.get().withoutLapse();
        // A feed's message is for every shard at its site, so one shard's outage must not stop it.
        Grant.Refusal refusal = needed == Role.PRICES ? held.refusalOnceCleared(needed) : held.refusalOf(needed);
        if (refusal != null) {
            throw HttpFailure.of(refusal);
        }
        if (showsOnlyNodes && held.holder().scope().limitsAccounts()) {
            throw HttpFailure.of(Holder.NOT_FIRM_WIDE);
        }
        holder = held.holder();
        return held.mayMissRevocation();
    }

    /** As of the last time that the call was allowed. */
    Holder holder() {
        return holder;
    }

    CompletableFuture<HttpReply> whenAllowed(Supplier<CompletableFuture<HttpReply>> answer) {
        return requireRole() ? askShards().thenComposeAsync(_ -> answer.get(), Gateway.WORKERS) : answer.get();
    }

    /** For a stream, which does not wait for the shards' word but ends once it has come. */
    void requireStillAllowed() {
        boolean inDoubt = requireRole();
        if (checked.isCompletedExceptionally()) {
            throw HttpFailure.of(checked.exceptionNow());
        }
        if (inDoubt && checked.isDone()) {
            checked = askShards();
        }
    }

    private CompletableFuture<?> askShards() {
        Grant.Refusal own = grant.get().withoutLapse().refusalOf(needed);
        if (own != null && revocations.isEveryLeaderSilent(apiToken)) {
            // A handler may post to the sites in turn, so a wait here would make the others stale.
            return CompletableFuture.failedFuture(HttpFailure.of(own));
        }
        // A node that is cut off must go on saying so in its metrics and its status.
        boolean hasLapsed = grant.get().knowledge() == Grant.Knowledge.LAPSED && !showsOnlyNodes;
        CompletableFuture<Boolean> cleared = revocations.isCleared(apiToken, needed != Role.READ || hasLapsed);
        return (hasLapsed && needed == Role.READ ? orLapsed(cleared) : orRefused(cleared, own))
                .thenAccept(isCleared -> {
                    if (!isCleared) {
                        throw HttpFailure.of(Objects.requireNonNull(Grant.REVOKED.refusal()));
                    }
                });
    }

    /** If this node would refuse the call on its own word, that refusal stands unless a leader answers soon. */
    private static CompletableFuture<Boolean> orRefused(
            CompletableFuture<Boolean> cleared, Grant.@Nullable Refusal own) {
        if (own == null) {
            return cleared;
        }
        return cleared.orTimeout(FEED_WAIT_MS, TimeUnit.MILLISECONDS).exceptionally(_ -> {
            throw HttpFailure.of(own);
        });
    }

    private static CompletableFuture<Boolean> orLapsed(CompletableFuture<Boolean> cleared) {
        return cleared.orTimeout(LEADER_WAIT_MS, TimeUnit.MILLISECONDS).exceptionally(_ -> {
            throw HttpFailure.busy(
                    "this node has reached no leader for over %d s, so the API token may have been revoked; use another site, or a command with admin.token on this node's host"
                            .formatted(TimeUnit.MILLISECONDS.toSeconds(Grant.TRUSTED_FOR_MS)));
        });
    }
}
