package org.shortfall.harness.workload;

/**
 * What {@link Day#PATCHY} does to the feeds of the metro sites. Its two spells meet in the middle of the run, and are
 * shortened if the run has no room for them. On any other day they have no length.
 */
public final class PatchyDay {
    private static final long SPELL_NS = 10 * Schedule.NS_PER_S;
    private static final long LAG_NS = 600_000_000;
    private static final int LOST_ONE_IN = 8;

    private final WorkloadInstruments instruments;
    private final long middleNs;
    private final long spellNs;

    public PatchyDay(Workload workload, Schedule schedule) {
        instruments = workload.instruments();
        middleNs = schedule.eventS() * Schedule.NS_PER_S;
        long roomNs = middleNs - schedule.warmUpS() * Schedule.NS_PER_S;
        spellNs = schedule.day() == Day.PATCHY ? Math.min(SPELL_NS, roomNs) : 0;
    }

    /** Whether this moment is in either spell. */
    public boolean isUnderWay(long timeNs) {
        return timeNs >= middleNs - spellNs && timeNs < middleNs + spellNs;
    }

    /** Whether a tick reaches only the far site. The metro sites' handlers don't notice, and go on vouching. */
    public boolean loses(int instrument, long timeNs) {
        return isUnderWay(timeNs) && timeNs < middleNs && instruments.placeInFeed(instrument) % LOST_ONE_IN == 0;
    }

    /** How far the metro sites' ticks and watermarks are behind at this moment. */
    public long lagNs(long timeNs) {
        return isUnderWay(timeNs) && timeNs >= middleNs ? LAG_NS : 0;
    }
}
