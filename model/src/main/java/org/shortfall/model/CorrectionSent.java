package org.shortfall.model;

import java.util.List;

/**
 * Follows an {@link ExecutionCorrection} that has no time of its own, and that a drop copy therefore ranks by its time of sending. It
 * books nothing. From version 6 only its {@code id} is read.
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

    /** Each time of sending stands for a sender of its own, so that a shard of version 5 flags different corrections too. */
    public CorrectionSent(ExecutionId id, long sentNs, List<Charge> charges) {
        this(id, Long.toString(sentNs), 0, 0, sentNs, charges);
    }

    @Override
    public String account() {
        return id.account();
    }
}
