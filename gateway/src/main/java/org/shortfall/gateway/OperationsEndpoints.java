package org.shortfall.gateway;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.shortfall.client.ShortfallClient;
import org.shortfall.protocol.service.NodeStatus;
import org.shortfall.protocol.service.Query;

/** The calls for operators, load balancers and Prometheus. */
record OperationsEndpoints(ShortfallClient client, String node, Metrics metrics) {
    List<Route> routes() {
        return List.of(
                Route.open("/healthz", _ -> CompletableFuture.completedFuture(Reply.ok(Json.object("status", "up")))),
                Route.open("/readyz", _ -> ownStatus().thenApply(OperationsEndpoints::readiness)),
                Route.get("/metrics", _ -> ownStatus().thenApply(metrics::scrape)),
                Route.get(
                        "/v1/status",
                        _ -> client.status()
                                .thenApply(reports -> Reply.ok(JsonViews.status(client.cluster(), reports)))));
    }

    private CompletableFuture<NodeStatus> ownStatus() {
        return client.queryNode(node, new Query.Status());
    }

    /** A rolling restart goes on once this says yes, so the node's vote must count too. */
    private static Reply readiness(NodeStatus status) {
        return status.serving() && status.verified()
                ? Reply.ok(Json.object("status", "ready"))
                : new HttpFailure(HttpResponseStatus.SERVICE_UNAVAILABLE, status.explanation()).reply();
    }
}
