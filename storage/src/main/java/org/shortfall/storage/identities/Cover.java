package org.shortfall.storage.identities;

/**
 * The part of a run that counts. A run may reach past the log's end, when a ledger starts from an earlier snapshot, and after
 * a restored backup that part may even be of another history.
 *
 * @param from the first segment
 * @param to one past the last
 */
record Cover(Run run, int from, int to) {
    int segments() {
        return to - from;
    }

    boolean includes(long address, long segmentBytes) {
        return from * segmentBytes <= address && address < to * segmentBytes;
    }
}
