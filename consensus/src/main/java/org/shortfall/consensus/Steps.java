package org.shortfall.consensus;

/**
 * How far two boots have come, counted in their writes and their promises. A count falls only if its process is restored from an image
 * of its memory, which the process then learns from the first message of any peer that remembers.
 *
 * @param ofSender the sender's count
 * @param ofRecipient the highest that the sender has heard from the recipient's boot
 */
record Steps(long ofSender, long ofRecipient) {}
