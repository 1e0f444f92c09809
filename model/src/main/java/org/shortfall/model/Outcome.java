package org.shortfall.model;

/** What a committed input did. Only {@link #SAVED} changed anything. */
public enum Outcome {
    SAVED,
    /** It is a copy of an input that was saved before. */
    DUPLICATE,
    /** Its identity was saved before, with other content or with content that can no longer be compared. */
    CONFLICT,
    /** It can never be applied, for a reason that comes with it. */
    REFUSED;

    /** Begins the reason of a refused input that was sound, but older than one which the shard already had. */
    public static final String SUPERSEDED = "superseded: ";

    /** Begins the reason of a conflict whose input was not proved to be a copy of its original, and may yet be one. */
    public static final String POSSIBLE_COPY = "possible copy: ";

    public boolean isSuperseded(String reason) {
        return this == REFUSED && reason.startsWith(SUPERSEDED);
    }
}
