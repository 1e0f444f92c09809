package org.shortfall.margin.sheet;

import java.util.BitSet;
import org.shortfall.margin.rules.Terms;

/** Chooses the tiles that a round sweeps, so that a quiet epoch or a few new terms cost little. Only speed depends on the choice of scope. */
final class RoundPlanner {
    /** A partial round sweeps each of its tiles twice, so it pays only if they have under a third of the work. */
    private static final int COST_OF_PARTIAL = 3;

    /** A book's very large sums take more room with each change, until a full round replaces them. */
    private static final int MOST_PARTIAL_IN_A_ROW = 255;

    private final Catalogue catalogue;
    private final Tiling tiling;

    // These include each instrument that a row in use depends on; that a grouped row does; and that a row in another
    // tile does.
    private final BitSet inUse = new BitSet();
    private final BitSet inGroups = new BitSet();
    private final BitSet inOtherTiles = new BitSet();

    /** Their nets enter a group only after the next round has swept, so that round need not sweep the groups for them. */
    private final BitSet joiningGroups = new BitSet();

    private final BitSet changedTiles = new BitSet();
    private boolean hasGroupedChange;
    private int partialInARow;

    RoundPlanner(Catalogue catalogue, Tiling tiling) {
        this.catalogue = catalogue;
        this.tiling = tiling;
    }

    /** The instrument's rows have come into use, or it has new terms. */
    void noteUse(int instrument, boolean isJoiningGroup) {
        int head = catalogue.head(instrument);
        inUse.set(instrument);
        inUse.set(head);
        if (catalogue.group(instrument) != Catalogue.NO_GROUP) {
            (isJoiningGroup ? joiningGroups : inGroups).set(instrument);
            (isJoiningGroup ? joiningGroups : inGroups).set(head);
        }
        if (catalogue.terms(head).kind().isOption()) {
            inOtherTiles.set(head);
        }
        if (catalogue.currency(instrument) != Terms.USD) {
            inUse.set(catalogue.currency(instrument));
            inOtherTiles.set(catalogue.currency(instrument));
        }
    }

    Scope plan(Outdated outdated) {
        Scope scope = choose(outdated);
        inGroups.or(joiningGroups);
        joiningGroups.clear();
        return scope;
    }

    private Scope choose(Outdated outdated) {
        changedTiles.clear();
        hasGroupedChange = false;
        long budget = tiling.sum(Tile::work) / COST_OF_PARTIAL;
        for (int changed = outdated.next(0); changed >= 0; changed = outdated.next(changed + 1)) {
            if (inUse.get(changed)) {
                int tile = catalogue.tile(changed);
                budget -= changedTiles.get(tile) ? 0 : tiling.get(tile).work();
                changedTiles.set(tile);
                hasGroupedChange |= inGroups.get(changed);
                if (budget < 0 || inOtherTiles.get(changed) || partialInARow == MOST_PARTIAL_IN_A_ROW) {
                    changedTiles.set(0, tiling.count());
                    partialInARow = 0;
                    return Scope.ALL_TILES;
                }
            }
        }
        partialInARow += changedTiles.isEmpty() ? 0 : 1;
        return changedTiles.isEmpty() ? Scope.NOTHING : Scope.SOME_TILES;
    }

    /** Those of the last plan. */
    int[] tiles() {
        return changedTiles.stream().toArray();
    }

    boolean hasGroupedChange() {
        return hasGroupedChange;
    }
}
