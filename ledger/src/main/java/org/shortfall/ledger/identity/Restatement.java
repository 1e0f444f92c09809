package org.shortfall.ledger.identity;

/** What a shard can tell of a claim that a number was saved here with a given content. */
public enum Restatement {
    /** The number has not arrived. */
    UNSEEN,
    /** The content matches, or is too old to check. */
    ACCEPTED,
    DIFFERENT,
    /** The number is known only from a settled range, so another shard has it. */
    ELSEWHERE
}
