package org.shortfall.harness.drive;

import java.time.Duration;
import java.util.function.ToLongFunction;
import org.shortfall.client.ClientOptions;
import org.shortfall.client.ShortfallClient;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.harness.results.Run;
import org.shortfall.harness.results.TrafficShare;
import org.shortfall.harness.workload.Load;
import org.shortfall.harness.workload.Schedule;
import org.shortfall.harness.workload.TermsDay;
import org.shortfall.harness.workload.TrafficShape;
import org.shortfall.harness.workload.Workload;

/** What the actors of one load process share. */
public record Stage(
        ClusterFolder folder, Workload workload, Run run, TrafficShare part, RunClock clock, TermsDay terms) {
    private static final int CORES = Runtime.getRuntime().availableProcessors();

    /** The least time between an actor's sends. It is part of every wait, so it is short unless cores are scarce. */
    static final long PACE_NS = CORES < 4 ? 5_000_000 : CORES < 8 ? 1_000_000 : 250_000;

    /** After the schedule, feeds stay live this long, for the waits that are still open in any load process. */
    private static final long GRACE_NS = 1_500_000_000;

    /** A site may be cut off for minutes. Only after this long does a run give up on it. */
    private static final Duration PATIENCE = Duration.ofMinutes(10);

    public Stage(ClusterFolder folder, Workload workload, Run run, TrafficShare part, RunClock clock) {
        this(folder, workload, run, part, clock, TermsDay.of(workload, run.schedule()));
    }

    Schedule schedule() {
        return run.schedule();
    }

    long graceEndNs() {
        return schedule().endNs() + GRACE_NS;
    }

    int siteIndex() {
        return folder.config().sites().indexOf(folder.config().site(part.site()));
    }

    boolean isAtMetroSite() {
        return folder.config().site(part.site()).preferred();
    }

    TrafficShape shape() {
        return TrafficShape.of(run.book(), schedule());
    }

    TrafficShape.AtSite atSite() {
        return shape().sites().get(siteIndex());
    }

    ShortfallClient openClient() {
        return openClient(siteIndex());
    }

    ShortfallClient openClient(int siteIndex) {
        String site = folder.config().sites().get(siteIndex).name();
        return ShortfallClient.open(
                ClientOptions.of(folder, site, folder.adminToken()).withTimeout(PATIENCE));
    }

    long highest(ToLongFunction<Load> rate) {
        return schedule().steps().stream().mapToLong(rate).max().orElseThrow();
    }
}
