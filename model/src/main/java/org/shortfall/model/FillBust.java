package org.shortfall.model;

/** Undoes a {@link Fill}. It shares its source's numbering with fills and cash. */
public record FillBust(String source, long sequence, Fill fill) implements Amendment.OfFill {
    public FillBust {
        fill.requireOther(source, sequence);
    }
}
