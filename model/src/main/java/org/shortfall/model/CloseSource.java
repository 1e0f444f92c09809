package org.shortfall.model;

/** Ends a numbering: its numbers are forgotten, and anything that names it is refused. */
public record CloseSource(String source) implements Input.ForEveryShard {
    public CloseSource {
        Limits.name("source", source);
    }
}
