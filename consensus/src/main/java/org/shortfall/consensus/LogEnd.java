package org.shortfall.consensus;

/** Where a log ends. The greater of two is the more up to date, in Raft's sense. */
record LogEnd(long term, long index) implements Comparable<LogEnd> {
    @Override
    public int compareTo(LogEnd other) {
        return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
    }
}
