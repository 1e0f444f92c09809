package org.shortfall.model;

/** A place in a source's numbering. */
public record NumberedId(String source, long sequence) implements ReportId, Comparable<NumberedId> {
    @Override
    public String toString() {
        return "number " + sequence + " of source " + source;
    }

    @Override
    public int compareTo(NumberedId other) {
        return sequence != other.sequence ? Long.compare(sequence, other.sequence) : source.compareTo(other.source);
    }
}
