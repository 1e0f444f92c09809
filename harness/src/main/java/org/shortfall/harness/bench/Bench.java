package org.shortfall.harness.bench;

import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.harness.drive.RunClock;
import org.shortfall.harness.drive.Traffic;
import org.shortfall.harness.floor.LocalFloor;
import org.shortfall.harness.gateways.Gateways;
import org.shortfall.harness.local.LocalCluster;
import org.shortfall.harness.results.FillRoute;
import org.shortfall.harness.results.NodeReading;
import org.shortfall.harness.results.Results;
import org.shortfall.harness.verify.Verifier;
import org.shortfall.harness.workload.Schedule;
import org.shortfall.harness.workload.Workload;
import org.shortfall.protocol.service.NodeStatus;

/** The whole benchmark from one process: load the book, send every site's traffic, and check the answers. */
public record Bench(Workload workload, Schedule schedule, FillRoute route, Consumer<String> progress) {

    /** Against a cluster that is already running. */
    public Results on(ClusterFolder folder, @Nullable ClusterFolder floor) {
        return run(folder, () -> start(folder, floor).finish());
    }

    /** On a cluster of its own. With an outage, the leader's site is away for the middle third of the measured time. */
    public Results onLocalCluster(LocalCluster.Options options, @Nullable Outage outage) throws IOException {
        progress.accept("Starting " + options.describeProcesses());
        try (LocalCluster cluster = LocalCluster.start(options, route.isFix() ? Gateways.FIX_SESSIONS : List.of());
                LocalFloor floor = new LocalFloor(cluster.scratch().resolve("floor"), options.wan())) {
            return cluster.supervise(() -> run(
                    cluster.folder(),
                    () -> outage == null
                            ? start(cluster.folder(), floor.folder()).finish()
                            : sendThrough(outage, cluster, floor.folder())));
        }
    }

    private Results run(ClusterFolder folder, Supplier<Results> traffic) {
        progress.accept(String.format(
                Locale.ROOT, "Loading %,d positions", workload.shape().positions()));
        new BookLoader(folder, folder.config().sites().getFirst().name(), workload).load();
        progress.accept("Running for " + schedule.seconds() + " s");
        Results results = traffic.get();
        progress.accept("Checking the answers");
        return results.with(Verifier.check(folder, workload, results));
    }

    private Running start(ClusterFolder folder, @Nullable ClusterFolder floor) {
        return Running.everySite(folder, workload, schedule, route, floor);
    }

    /** On a busy machine the readings of each second can miss the old leader or the new one, so this waits for each. */
    private Results sendThrough(Outage outage, LocalCluster cluster, ClusterFolder floor) {
        ClusterConfig config = cluster.folder().config();
        NodeReading before = NodeReading.of(config, -Schedule.NS_PER_S, cluster.leader());
        Running running = start(cluster.folder(), floor);
        loseLeaderSite(cluster, outage, running);
        Results results = running.finish();
        NodeStatus leader = cluster.leader();
        return results.between(before, NodeReading.of(config, running.clock().nowNs(), leader));
    }

    /**
     * A FIX session that loses its node before its first report is saved can't prove that it has lost none, and is rightly
     * flagged. So on a slow machine the outage waits for those reports, and is no shorter for that.
     */
    private void loseLeaderSite(LocalCluster cluster, Outage outage, Running running) {
        RunClock clock = running.clock();
        long measuredFromNs = schedule.warmUpS() * Schedule.NS_PER_S;
        long thirdNs = (schedule.endNs() - measuredFromNs) / 3;
        running.traffic().forEach(Traffic::awaitSessions);
        long fromNs = Math.max(measuredFromNs + thirdNs, clock.nowNs());
        String site = cluster.leaderSiteAfter(() -> clock.sleepUntil(fromNs));
        progress.accept(String.format(Locale.ROOT, "Losing site %s at %.3f s", site, clock.nowNs() / 1e9));
        outage.begin(cluster, site);
        clock.sleepUntil(fromNs + thirdNs);
        outage.end(cluster, site);
        progress.accept(String.format(Locale.ROOT, "Site %s brought back at %.3f s", site, clock.nowNs() / 1e9));
    }
}
