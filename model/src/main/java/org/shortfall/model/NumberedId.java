package org.shortfall.model;

/** A place in a source's numbering. */
public record NumberedId(String source, long sequence) implements ReportId {
    @Override
    public String toString() {
        return "number " + sequence + " of source " + source;
    }
}
