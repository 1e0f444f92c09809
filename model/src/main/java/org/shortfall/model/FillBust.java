package org.shortfall.model;

/** Undoes a {@link Fill}. It shares its source's numbering with fills and cash. */
public record FillBust(
        String source,
        long sequence,
        Fill fill,
        @Added(since = Version.V6) long madeNs) implements Amendment.OfFill {
    public FillBust {
        fill.requireOther(source, sequence);
    }

    /** A bust with no time. */
    public FillBust(String source, long sequence, Fill fill) {
        this(source, sequence, fill, 0);
    }
}
