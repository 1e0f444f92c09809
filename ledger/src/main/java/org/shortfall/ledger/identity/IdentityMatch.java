package org.shortfall.ledger.identity;

/** How a number, with the content that an input gives it, compares with what the shard has saved. */
public enum IdentityMatch {
    NEW,
    SAME,
    /** The content is the same, and the stated time is not. */
    REDATED,
    DIFFERENT,
    /** The number is known only from another shard, or from a settled range. */
    ELSEWHERE,
    /** The number is taken, and only a fill index can say by what. */
    INDEXED,
    /** The number is taken, and what is left of its original is not enough to compare with. */
    UNKNOWN,
    CLOSED
}
