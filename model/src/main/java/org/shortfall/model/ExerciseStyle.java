package org.shortfall.model;

/** When the holder of an option may exercise it. */
public enum ExerciseStyle {
    /** On any day until it expires. */
    AMERICAN,
    /** Only at its expiry. */
    EUROPEAN
}
