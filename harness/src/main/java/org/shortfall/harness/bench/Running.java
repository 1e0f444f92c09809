package org.shortfall.harness.bench;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.harness.drive.RunClock;
import org.shortfall.harness.drive.Stage;
import org.shortfall.harness.drive.TickSupply;
import org.shortfall.harness.drive.Traffic;
import org.shortfall.harness.results.FillRoute;
import org.shortfall.harness.results.Results;
import org.shortfall.harness.results.Run;
import org.shortfall.harness.results.TrafficShare;
import org.shortfall.harness.verify.RunLog;
import org.shortfall.harness.workload.Schedule;
import org.shortfall.harness.workload.Workload;
import org.shortfall.model.Clock;
import org.shortfall.model.InvalidInputException;

/** The parts of a run that this process sends. */
public final class Running {
    /** Time to open connections and prepare the streams. */
    private static final long LEAD_MS = 1_500;

    /** A process that drives every site usually shares its host with the nodes, so it makes this much of the ticks before the run. */
    private static final int SECONDS_MADE_AHEAD = 60;

    private final RunClock clock;
    private final List<Traffic> traffic;

    private Running(
            ClusterFolder folder,
            Workload workload,
            Run run,
            RunClock clock,
            List<TrafficShare> parts,
            TickSupply ticks,
            @Nullable ClusterFolder floor) {

        this.clock = clock;
        new RunLog(folder).note(run);
        traffic = parts.stream()
                .map(part -> new Traffic(new Stage(folder, workload, run, part, clock), ticks, floor))
                .toList();
    }

    /** All three sites' traffic, starting in a moment. */
    public static Running everySite(
            ClusterFolder folder,
            Workload workload,
            Schedule schedule,
            FillRoute route,
            @Nullable ClusterFolder floor) {
        List<TrafficShare> parts = folder.config().sites().stream()
                .map(site -> new TrafficShare(site.name(), 1, 1))
                .toList();
        TickSupply ticks = new TickSupply(workload, schedule, _ -> true, parts.size(), SECONDS_MADE_AHEAD);
        ticks.awaitReady();
        long offsetNs = RunClock.offsetToSlowestNodeNs(folder, parts.getFirst().site());
        DaySetUp.prepare(folder, workload, schedule, Long.MAX_VALUE, parts.getFirst(), offsetNs);
        long startMs = (Clock.SYSTEM.wallNs() + offsetNs) / 1_000_000
                + LEAD_MS
                + workload.instruments().count() / 1_000;
        Run run = new Run(workload.shape(), schedule, startMs, route);
        return new Running(folder, workload, run, new RunClock(startMs, offsetNs), parts, ticks, floor);
    }

    /** One part, at a start that the other load processes have been given too. Refuses a start that has passed. */
    public static Running onePart(
            ClusterFolder folder, Workload workload, Run run, TrafficShare part, @Nullable ClusterFolder floor) {
        TickSupply ticks = new TickSupply(workload, run.schedule(), part::takes, 1, 0);
        long offsetNs = RunClock.offsetToSlowestNodeNs(folder, part.site());
        RunClock clock = new RunClock(run.startMs(), offsetNs);
        if (clock.nowNs() > 0) {
            throw new InvalidInputException("the start was " + clock.nowNs() / 1_000_000
                    + " ms ago when this load process was ready; choose a later one");
        }
        DaySetUp.prepare(folder, workload, run.schedule(), run.startMs(), part, offsetNs);
        return new Running(folder, workload, run, clock, List.of(part), ticks, floor);
    }

    public RunClock clock() {
        return clock;
    }

    public List<Traffic> traffic() {
        return traffic;
    }

    /** Waits until every fill has been acknowledged. */
    public Results finish() {
        return Results.merge(traffic.stream().map(Traffic::finish).toList());
    }
}
