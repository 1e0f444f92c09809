package org.shortfall.harness.drive;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import org.shortfall.harness.workload.PricedTicks;
import org.shortfall.harness.workload.Schedule;
import org.shortfall.harness.workload.Workload;

/** Generates each feed's ticks once for all the sites that this process drives. */
public final class TickSupply {
    private final Workload workload;
    private final Schedule schedule;
    private final int sites;
    private final Map<Integer, Queue<PricedTicks>> untakenByFeed = new HashMap<>();

    public TickSupply(Workload workload, Schedule schedule, int sites) {
        this.workload = workload;
        this.schedule = schedule;
        this.sites = sites;
    }

    /** Every site must take a feed once, since a cursor that nobody advances keeps all of the feed's ticks in memory. */
    synchronized PricedTicks take(int feed) {
        return untakenByFeed
                .computeIfAbsent(feed, _ -> new ArrayDeque<>(PricedTicks.cursors(workload, schedule, feed, sites)))
                .remove();
    }
}
