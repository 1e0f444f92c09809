package org.shortfall.model;

/** What a committed input did. Only {@link #SAVED} changed anything. */
public enum Outcome {
    SAVED,
    /** Its identity was saved before. */
    DUPLICATE,
    /** Its identity was saved before, with other content. */
    CONFLICT,
    /** It can never be applied, for a reason that comes with it. */
    REFUSED;

    /** Begins the reason of a refused input that was sound, but older than one which the shard already had. */
    public static final String SUPERSEDED = "superseded: ";

    public boolean isSuperseded(String reason) {
        return this == REFUSED && reason.startsWith(SUPERSEDED);
    }
}
