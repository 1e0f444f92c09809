package org.shortfall.client;

import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Answer;
import org.shortfall.model.Limits;
import org.shortfall.model.Reason;
import org.shortfall.protocol.service.Listing;
import org.shortfall.protocol.wire.Request;
import org.shortfall.protocol.wire.Response;

/** One shard's part of a subscription. It follows the router from site to site, each time from the cursor. */
final class ShardStream {
    private final ClusterStream whole;
    private final ShardRouter router;
    private @Nullable Leg leg;
    private boolean stopped;

    /** The links that have just turned the stream down, as a mask. */
    private int declined;

    private long declinedNs;
    private int heardAgeMs = Answer.UNKNOWN_AGE;
    /** Null until a heartbeat has been heard, and after a gap. */
    private @Nullable List<Reason> heardReasons;

    private long heardNs = System.nanoTime();

    ShardStream(ClusterStream whole, ShardRouter router) {
        this.whole = whole;
        this.router = router;
    }

    void follow(long nowNs) {
        if (declined != 0
                && (leg == null || !leg.link.isWell())
                && router.choice().hasRested(nowNs - declinedNs)) {
            declined = 0;
        }
        NodeLink wanted = router.choice().avoiding(declined);
        ShortfallException refusal = router.choice().refusal();
        if (stopped) {
            return;
        }
        if (refusal != null) {
            whole.end(refusal);
        } else if (wanted != null && (leg == null || leg.link != wanted)) {
            leave();
            leg = new Leg(wanted);
            router.start(leg);
        }
    }

    void stop() {
        stopped = true;
        leave();
    }

    boolean heardSince(long timeNs) {
        return heardNs - timeNs > 0;
    }

    List<Reason> staleReasons(long nowNs) {
        return heardReasons == null || Call.toMs(nowNs - heardNs) > Limits.FRESH_MS
                ? List.of(Reason.of(Reason.Cause.SHARD_SILENT).withDetail("shard " + router.shard()))
                : Reason.atAge(priceAgeMs(nowNs), heardReasons);
    }

    int priceAgeMs(long nowNs) {
        return (int) Math.min(Answer.UNKNOWN_AGE, heardAgeMs + Call.toMs(nowNs - heardNs));
    }

    private void leave() {
        if (leg != null) {
            router.cancel(leg);
            if (leg.holders != 0) {
                leg.link.send(new Request.Unsubscribe(leg.id));
            }
            leg = null;
        }
    }

    private void onEvent(Response.Event event, Listing listing, long agedNs) {
        OptionalLong lastEpoch = whole.cursor().lastEpoch(router.shard());
        if (event == Response.Event.LIST) {
            whole.onList(listing, agedNs);
        } else if (event == Response.Event.HEARTBEAT && lastEpoch.isPresent()) {
            heardAgeMs = listing.priceAgeMs();
            heardReasons = listing.reasons();
            heardNs = System.nanoTime();
            whole.onHeartbeat(listing.tag());
        } else if (event == Response.Event.CHANGES && listing.tag().epoch() > lastEpoch.orElse(Long.MAX_VALUE)) {
            passOn(listing, changes -> whole.onChanges(changes, agedNs));
        } else if (event == Response.Event.UPDATES && listing.tag().epoch() >= lastEpoch.orElse(Long.MAX_VALUE)) {
            passOn(listing, updates -> whole.onUpdates(updates, agedNs));
        }
    }

    private void passOn(Listing answers, Consumer<Listing> to) {
        if (whole.isTooOld(answers.tag())) {
            leave();
            onGap("the changes since the cursor are older than the read token");
        } else {
            to.accept(answers);
        }
    }

    private void onGap(String reason) {
        heardReasons = null;
        whole.onGap(router.shard(), reason);
    }

    /** The stream as one connection carries it. */
    private final class Leg extends Call {
        private final NodeLink link;

        Leg(NodeLink link) {
            super(link);
            this.link = link;
        }

        @Override
        void sendOn(NodeLink to) {
            to.send(new Request.Subscribe(
                    id, whole.gate(router.shard()), whole.cursor().lastEpoch(router.shard()), whole.updates()));
        }

        @Override
        void onResponse(NodeLink from, Response response) {
            if (response instanceof Response.Streamed streamed) {
                long nowNs = System.nanoTime();
                long transitNs = from.health().sinceNs(streamed.agedAtNs(), nowNs);
                onEvent(streamed.event(), streamed.listing().agedBy(toMs(transitNs)), nowNs);
            } else {
                leg = null;
                onGap(((Response.StreamGap) response).reason());
            }
        }

        @Override
        void fail(ShortfallException failure) {
            leg = null;
            if (failure.reason() == ShortfallException.Reason.UNAVAILABLE) {
                declined |= link.bit();
                declinedNs = System.nanoTime();
            } else {
                whole.end(failure);
            }
        }

        @Override
        boolean endsWith(Response response) {
            return response instanceof Response.StreamGap;
        }

        @Override
        boolean mayRunLong() {
            return true;
        }
    }
}
