package org.shortfall.model;

import java.util.List;

/**
 * Follows an {@link ExecutionCorrection} that a drop copy ranks by its time of sending, even one that is a repeat. It books
 * nothing. Each copy has its own such times, so a shard must know whether those of one trade are of one copy.
 *
 * @param id that of the correction
 * @param sender the counterparty's CompID
 * @param connection a number that tells one Logon's messages from another's
 * @param sinceNs when the first message that this connection brought was first sent
 * @param sentNs when the correction was first sent
 * @param charges those that the correction states
 */
public record CorrectionSent(
        ExecutionId id, String sender, long connection, long sinceNs, long sentNs, List<Charge> charges)
        implements Input.ForAccount {
    public CorrectionSent {
        Limits.whole("the length of a sender's id", sender.length(), 0, Limits.MAX_NAME_LENGTH);
        Limits.whole("the number of charges", charges.size(), 0, ReportDetails.MOST_CHARGES);
        charges = List.copyOf(charges);
    }

    @Override
    public String account() {
        return id.account();
    }
}
