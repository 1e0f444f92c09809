package org.shortfall.harness.workload;

/** The kind of trading day. */
public enum Day {
    PEAK,
    /** Five times the fills and ticks for one second, half way through the run. */
    AUCTION,
    /** Half way through the run every price moves, and a third of the accounts end up in shortfall. */
    CRASH,
    /** The largest account sends half of all fills. */
    RUNAWAY
}
