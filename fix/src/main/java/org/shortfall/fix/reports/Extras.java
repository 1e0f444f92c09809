package org.shortfall.fix.reports;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Charge;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.ReportDetails;

/**
 * What a message says to one account besides its {@link Notice}. See {@link ReportDetails}.
 *
 * @param flaw why its charges can't be booked; otherwise empty
 * @param execId the ExecID that it gives, if it is saved under another name; otherwise empty
 * @param isPossResend it may have been sent before, as another message
 */
record Extras(
        List<Charge> charges,
        String flaw,
        boolean namesNoKind,
        ReportDetails.@Nullable Busted busted,
        String execId,
        boolean isPossResend) {
    static final Extras NONE = new Extras(List.of(), "", false, null, "", false);

    Extras withCharges(List<Charge> others) {
        return new Extras(others, flaw, namesNoKind, busted, execId, isPossResend);
    }

    Extras withFlaw(String why) {
        return new Extras(List.of(), why, namesNoKind, busted, execId, isPossResend);
    }

    /** Empty if there is nothing to say. */
    List<ReportDetails> details(ExecutionId id, boolean isOfTrade) {
        return charges.isEmpty() && !namesNoKind && busted == null
                ? List.of()
                : List.of(new ReportDetails(id, isOfTrade, charges, namesNoKind, busted));
    }
}
