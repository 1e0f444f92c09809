package org.shortfall.gateway;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.shortfall.client.ShortfallClient;
import org.shortfall.cluster.FixHealth;
import org.shortfall.protocol.service.NodeStatus;
import org.shortfall.protocol.service.Query;

/** The calls for operators, load balancers and Prometheus. */
record OperationsEndpoints(ShortfallClient client, String node, Metrics metrics, Supplier<List<FixHealth>> fix) {
    static final String METRICS = "/metrics";
    static final String STATUS = "/v1/status";

    List<HttpRoute> routes() {
        return List.of(
                HttpRoute.open(
                        "/healthz", _ -> CompletableFuture.completedFuture(HttpReply.ok(Json.object("status", "up")))),
                HttpRoute.open("/readyz", _ -> ownStatus().thenApply(this::readiness)),
                HttpRoute.open("/readyz/fix", _ -> CompletableFuture.completedFuture(fixReadiness())),
                HttpRoute.get(METRICS, _ -> ownStatus().thenApply(metrics::scrape)),
                HttpRoute.get(
                        "/v1/nodes",
                        _ -> CompletableFuture.completedFuture(HttpReply.ok(JsonViews.addresses(client.cluster())))),
                HttpRoute.get(
                        STATUS,
                        _ -> client.status()
                                .thenApply(reports -> HttpReply.ok(JsonViews.status(client.cluster(), reports)))));
    }

    private CompletableFuture<NodeStatus> ownStatus() {
        return client.queryNode(node, new Query.Status());
    }

    /**
     * A rolling restart goes on once this says yes, so the node's vote must count too. Of a FIX session's troubles only
     * the node's own failure makes it say no: a counterparty must not be able to take nodes out of service.
     */
    private HttpReply readiness(NodeStatus status) {
        return status.serving() && status.verified()
                ? readyUnless(state -> state == FixHealth.State.FAILED, shortageOf(status))
                : unavailable(status.explanation());
    }

    /** A full shard still answers reads, and every node refuses inputs alike, so callers have nowhere better to go. */
    private static String shortageOf(NodeStatus status) {
        return status.gauges().getOrDefault("refusing_inputs", 0L) == 0 ? "" : status.explanation();
    }

    private HttpReply fixReadiness() {
        return readyUnless(state -> !state.isSound(), "");
    }

    private HttpReply readyUnless(Predicate<FixHealth.State> disqualifies, String shortage) {
        List<FixHealth> sessions = fix.get();
        String troubles = sessions.stream()
                .filter(session -> disqualifies.test(session.state()))
                .map(session ->
                        "FIX session " + session.source() + " is not booking all it should: " + session.reason())
                .collect(Collectors.joining("; "));
        if (!troubles.isEmpty()) {
            return unavailable(troubles);
        }
        boolean sound = sessions.stream().allMatch(session -> session.state().isSound());
        return HttpReply.ok(Json.object("status", sound && shortage.isEmpty() ? "ready" : "degraded")
                .with("reason", shortage.isEmpty() ? null : shortage)
                .with("fix", sessions.isEmpty() ? null : sessions));
    }

    private static HttpReply unavailable(String reason) {
        return new HttpFailure(HttpResponseStatus.SERVICE_UNAVAILABLE, reason).reply();
    }
}
