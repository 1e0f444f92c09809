package org.shortfall.fix.reports;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Charge;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.ReportDetails;
import org.shortfall.model.ReportedFigures;
import org.shortfall.model.UnbookedReport;

/**
 * What a message says to one account besides its {@link Notice}. See {@link ReportDetails}.
 *
 * @param inPercent the sorts of charge that are reckoned on the price
 * @param flaw what it states that can't be booked with its trade; otherwise empty
 * @param execId the ExecID that it gives, if it is saved under another name; otherwise empty
 * @param isPossResend it may have been sent before, as another message
 * @param ofSummary the symbol, side and price that it gives a spread whose legs are booked from its summary; otherwise null
 */
record Extras(
        List<Charge> charges,
        List<String> inPercent,
        String flaw,
        boolean namesNoKind,
        ReportDetails.@Nullable Busted busted,
        String execId,
        boolean isPossResend,
        @Nullable ReportedFigures ofSummary) {
    static final Extras NONE = of(List.of());

    static Extras of(List<Charge> charges) {
        return new Extras(charges, List.of(), "", false, null, "", false, null);
    }

    /** The doubt about the charges of a trade that is rejected. A file may bring the trade, but has no charges. */
    List<UnbookedReport> unbookedCharges(Notice notice, String cause) {
        ExecutionId id = switch (notice) {
            case Notice.Traded traded -> traded.execution().id();
            case Notice.Spread spread -> spread.id();
            default -> null;
        };
        return id == null || charges.isEmpty()
                ? List.of()
                : List.of(new UnbookedReport(
                        id.source(),
                        id.tradeDate(),
                        id.derived(Charge.OF).execId(),
                        id.account(),
                        notice instanceof Notice.Traded ? id.side() : null,
                        "",
                        cause));
    }

    /**
     * Empty if there is nothing to say.
     *
     * @param needsOrder the shard must know its order, even if it has no charges
     */
    List<ReportDetails> details(ExecutionId id, Notice notice, boolean needsOrder) {
        List<ReportDetails.DueLeg> legsApart = switch (notice) {
            case Notice.Spread spread -> spread.legsApart();
            case Notice.SpreadAmended amended -> amended.legsApart();
            default -> List.of();
        };
        // A bust's figures go with each of its legs.
        ReportedFigures subject =
                notice instanceof Notice.SpreadAmended amended && amended.isBust() ? null : subjectOf(notice);
        if (charges.isEmpty()
                && !namesNoKind
                && busted == null
                && !needsOrder
                && legsApart.isEmpty()
                && (ofSummary == null || subject == null)) {
            return List.of();
        }
        // An amendment is of its trade's order, whichever it names.
        String order = switch (notice) {
            case Notice.Traded traded -> traded.isLeg() || !traded.order().isEmpty() ? traded.order() : null;
            case Notice.Spread spread -> spread.order();
            case Notice.OrderTotal total -> total.order();
            case Notice.Amended _, Notice.SpreadAmended _ -> null;
        };
        boolean isOfTrade = !(notice instanceof Notice.Amended || notice instanceof Notice.SpreadAmended);
        boolean isOfSummary = !(notice instanceof Notice.Traded || notice instanceof Notice.Amended);
        return List.of(new ReportDetails(
                id,
                isOfTrade,
                charges,
                namesNoKind,
                busted,
                order,
                isOfSummary,
                subject,
                legsApart.isEmpty() ? null : legsApart,
                inPercent.isEmpty() ? null : inPercent));
    }

    private @Nullable ReportedFigures subjectOf(Notice notice) {
        return switch (notice) {
            case Notice.OrderTotal total -> total.subject();
            case Notice.Traded(Execution fill, var _, var _, Notice.Capture capture)
            when capture != null && !capture.reportId().isEmpty() -> ReportedFigures.of(fill.instrument(), fill);
            default -> ofSummary;
        };
    }
}
