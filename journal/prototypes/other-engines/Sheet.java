// Run by way of EngineBench: sh journal/prototypes/other-engines/run.sh EngineBench
package org.shortfall.margin;

/** One epoch's figures for a unit of every instrument, by slot. One thread writes it, and then all workers read it. */
final class Sheet {
    /** A row of `rules` or `lone`: value, long charge, minus the short charge, and a strike or a stock's add-on. */
    static final int FIGURES = 4, EXTRA = 3;
    /** A row of `points`: ten gains, value, and the class minimum for a long (low half) and a short (high half). */
    static final int POINTS = 12, VALUE = 10, MINIMUMS = 11;
    /** A row of `scans`, for a contract: sixteen gains, value, the short option minimum, and a future's spread margin or else -1. */
    static final int SCANS = 20, SCAN_VALUE = 16, SCAN_MINIMUM = 17, SCAN_SPREAD = 18;

    /** A position on its own under method rules, and one that is alone in its class under method portfolio. */
    final long[] rules, lone;
    final long[] points, scans;

    /** The slots whose bands this epoch dragged or whose vectors it renewed, and by how much at most for each unit. */
    final int[] dragged;
    final long[] distances;
    int drags;

    /** By slot, what the value of a unit (of a contract, in a scan) has gained since the last sheet. */
    final long[] changes;
    /** For each family that changed, twice its first slot, plus one unless only values changed. */
    final int[] families;
    int changedFamilies;

    /** The figures of method rules from one sheet, and the rest from another. */
    Sheet(Sheet ofRules, Sheet rest) {
        rules = ofRules.rules;
        lone = rest.lone;
        points = rest.points;
        scans = rest.scans;
        changes = distances = new long[0];
        dragged = new int[0];
        families = new int[ofRules.changedFamilies + rest.changedFamilies];
        for (int one = 0, other = 0; one < ofRules.changedFamilies || other < rest.changedFamilies; ) {
            int byRules = one < ofRules.changedFamilies ? ofRules.families[one] >> 1 : Integer.MAX_VALUE;
            int byRest = other < rest.changedFamilies ? rest.families[other] >> 1 : Integer.MAX_VALUE;
            families[changedFamilies++] = byRest <= byRules ? rest.families[other++] : 2 * byRules;
            one += byRules <= byRest ? 1 : 0;
        }
    }

    Sheet(Layout layout) {
        rules = new long[FIGURES * layout.firstScan];
        lone = new long[FIGURES * layout.firstScan];
        points = new long[POINTS * layout.firstScan];
        scans = new long[SCANS * (layout.count - layout.firstScan)];
        changes = new long[layout.count];
        families = new int[layout.count];
        dragged = new int[layout.count];
        distances = new long[layout.count];
    }
}
