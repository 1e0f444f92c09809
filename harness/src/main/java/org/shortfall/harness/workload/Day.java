package org.shortfall.harness.workload;

/** The kind of trading day. */
public enum Day {
    PEAK,
    /** Five times the fills and ticks for one second, half way through the run. */
    AUCTION,
    /** Half way through the run every price moves, and a third of the accounts end up in shortfall. */
    CRASH,
    /** The largest account sends half of all fills. */
    RUNAWAY,
    /** Some instruments tick only at the far site, and then the metro sites' feeds lag: see {@link PatchyDay}. */
    PATCHY,
    /** The most held stocks are suspect, and some instruments are never priced: see {@link DoubtsDay}. */
    DOUBTS,
    /** Half way through the run, rates, groups, symbols and more change at once: see {@link TermsDay}. */
    TERMS
}
