package org.shortfall.harness.report;

import org.shortfall.harness.results.Count;
import org.shortfall.harness.results.Meter;
import org.shortfall.harness.results.NodeReading;
import org.shortfall.harness.workload.Schedule;

/** A span of a run. */
record RunSpan(long fromNs, long toNs) {
    static RunSpan ofStep(Schedule schedule, int step) {
        long fromS = schedule.warmUpS() + (long) step * schedule.stepLengthS();
        return new RunSpan(fromS * Schedule.NS_PER_S, (fromS + schedule.stepLengthS()) * Schedule.NS_PER_S);
    }

    /** The second of the day's event, such as a crash. */
    static RunSpan ofEvent(Schedule schedule) {
        return new RunSpan(schedule.eventS() * Schedule.NS_PER_S, (schedule.eventS() + 1) * Schedule.NS_PER_S);
    }

    static double seconds(long timeNs) {
        return Math.round(timeNs / 1e6) / 1e3;
    }

    long sum(Meter meter, Count count) {
        return meter.timeline().sum(count, fromNs, toNs);
    }

    long perS(Meter meter, Count count) {
        return Math.round(sum(meter, count) * 1e9 / (toNs - fromNs));
    }

    /** A node is read once a second, a moment after the second. */
    boolean holds(NodeReading reading) {
        return reading.atNs() >= fromNs && reading.atNs() < toNs + Schedule.NS_PER_S / 2;
    }
}
