package org.shortfall.margin.sheet;

/** Values one book's nets, a tile at a time. Any of the team's threads may call it during a round, and gives its own number. */
public interface TileSweeper {
    /** Stands for the tile of a net whose rows are in several. The book sweeps those itself, once every tile has been written. */
    int AFTER_TILES = -1;

    /** Counts the tile's nets at its new rows. Returns a measure of the work that took. */
    long sweepTile(int tile, int thread);

    /**
     * In a round of all tiles, the book's own thread may call this after each tile in turn, while the rows are in its cache. Otherwise the
     * classes that are in groups wait until the round's end, because only that thread can add to the groups.
     */
    void sweepGroups(int tile);

    /** In a {@linkplain Scope#SOME_TILES partial} round, takes the tile's nets out at its old rows. */
    void withdrawTile(int tile, int thread);
}
