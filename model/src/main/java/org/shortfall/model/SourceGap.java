package org.shortfall.model;

/**
 * Some of a source's reports have not arrived. They may be for any account, so each is in doubt
 * until a {@link GapDismissal}.
 *
 * @param gap the name by which it is dismissed
 */
public record SourceGap(String source, String gap, String cause) implements Input.ForEveryShard {
    public SourceGap {
        Limits.name("source", source);
        Limits.name("gap", gap);
    }
}
