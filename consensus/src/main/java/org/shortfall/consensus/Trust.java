package org.shortfall.consensus;

/** How far a node's disk can be relied on to hold what the node once promised. */
enum Trust {
    /** Known to have lost something. */
    DAMAGED,
    /** Looks whole, but may be an old copy. Every start begins here at best. */
    UNVERIFIED,
    VERIFIED
}
