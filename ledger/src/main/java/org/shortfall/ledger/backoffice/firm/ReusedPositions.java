package org.shortfall.ledger.backoffice.firm;

/**
 * Between a recovery under version 6 or earlier and the upgrade, a shard went on counting from its backup, so the lost history may have
 * had other inputs at those positions. An operator names each of them by one of the positions that the upgrade skipped.
 *
 * @param after the last position that the first such recovery kept
 * @param until that of the upgrade
 * @param shift what is added to each
 */
public record ReusedPositions(long after, long until, long shift) {
    static final ReusedPositions NONE = new ReusedPositions(0, 0, 0);

    /** What lists and flags give for this position. */
    public long listed(long position) {
        return contains(position) ? position + shift : position;
    }

    boolean contains(long position) {
        return after < position && position <= until;
    }
}
