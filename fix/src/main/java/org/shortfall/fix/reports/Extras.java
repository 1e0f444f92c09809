package org.shortfall.fix.reports;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Charge;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.ReportDetails;

/**
 * What a message says to one account besides its {@link Notice}. See {@link ReportDetails}.
 *
 * @param flaw what it states that can't be booked with its trade; otherwise empty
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

    /** Empty if there is nothing to say. */
    List<ReportDetails> details(ExecutionId id, Notice notice) {
        if (charges.isEmpty() && !namesNoKind && busted == null) {
            return List.of();
        }
        // An amendment is of its trade's order, whichever it names.
        String order = switch (notice) {
            case Notice.Traded traded -> traded.isLeg() || !traded.order().isEmpty() ? traded.order() : null;
            case Notice.Spread spread -> spread.order();
            case Notice.Amended _, Notice.SpreadAmended _ -> null;
        };
        boolean isOfTrade = notice instanceof Notice.Traded || notice instanceof Notice.Spread;
        boolean isOfSummary = notice instanceof Notice.Spread || notice instanceof Notice.SpreadAmended;
        return List.of(new ReportDetails(id, isOfTrade, charges, namesNoKind, busted, order, isOfSummary));
    }
}
