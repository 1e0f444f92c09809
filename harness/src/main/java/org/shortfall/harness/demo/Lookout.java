package org.shortfall.harness.demo;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.shortfall.client.Consistency;
import org.shortfall.client.ShortfallClient;
import org.shortfall.client.ShortfallPage;
import org.shortfall.cluster.Site;
import org.shortfall.harness.bench.Running;
import org.shortfall.harness.drive.Traffic;
import org.shortfall.harness.local.LocalCluster;
import org.shortfall.harness.results.Count;
import org.shortfall.harness.workload.Schedule;
import org.shortfall.protocol.service.Query;

/** Keeps the latest word from each site, without ever waiting for one. */
final class Lookout implements AutoCloseable {
    private static final int SHORTFALLS_SHOWN = 8;

    private final Map<String, ShortfallClient> clients = new TreeMap<>();
    private final Map<String, String> roles = new ConcurrentHashMap<>();
    private final ShortfallClient farClient;
    private CompletableFuture<?> listing = CompletableFuture.completedFuture(true);
    private volatile @Nullable ShortfallPage shortfalls;

    /** Shortfalls are read at the last site, which never leads for long and so is never the one made dark. */
    Lookout(LocalCluster cluster) {
        List<Site> sites = cluster.folder().config().sites();
        sites.forEach(site -> clients.put(site.name(), cluster.openClient(site.name())));
        farClient = Objects.requireNonNull(clients.get(sites.getLast().name()));
    }

    /** Shows the replies to the last call's questions, and asks again. */
    DemoFrame look(Running running, @Nullable String darkSite) {
        clients.forEach(this::askRole);
        if (listing.isDone()) {
            listing = farClient
                    .shortfalls(0, SHORTFALLS_SHOWN, Consistency.SESSION)
                    .handle((seen, _) -> shortfalls = seen == null ? null : seen.value());
        }
        long nowNs = running.clock().nowNs();
        return new DemoFrame(
                running.traffic().stream()
                        .map(site -> state(site, site.site().equals(darkSite), nowNs))
                        .toList(),
                shortfalls);
    }

    private void askRole(String site, ShortfallClient client) {
        client.cluster().members(1).stream()
                .filter(node -> node.site().equals(site))
                .forEach(node -> {
                    var _ = client.queryNode(node.name(), new Query.Status())
                            .handle((status, _) -> roles.put(site, status == null ? "down" : status.role()));
                });
    }

    private DemoFrame.SiteState state(Traffic site, boolean dark, long nowNs) {
        long fromNs = nowNs - Schedule.NS_PER_S;
        return new DemoFrame.SiteState(
                site.site(),
                roles.getOrDefault(site.site(), "starting"),
                dark,
                site.sum(Count.FILLS, fromNs, nowNs),
                site.timelines()
                        .mapToDouble(timeline -> timeline.longestWaitMs(fromNs, nowNs))
                        .max()
                        .orElse(0),
                site.sum(Count.STALE, fromNs, nowNs) > 0);
    }

    @Override
    public void close() {
        clients.values().forEach(ShortfallClient::close);
    }
}
