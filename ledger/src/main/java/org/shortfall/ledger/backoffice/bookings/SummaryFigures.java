package org.shortfall.ledger.backoffice.bookings;

import java.util.ArrayList;
import java.util.List;
import org.shortfall.ledger.reports.Kept;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.OrderSummary;
import org.shortfall.model.ReportDetails;
import org.shortfall.model.ReportedFigures;
import org.shortfall.model.RuleChange;

/** Keeps the price, symbol and side of a summary whose legs are booked from it, beside its first leg, for a bust to be compared with. */
final class SummaryFigures {
    private static final int MOST_KEPT = 8;

    /** What the summary stated at first, and then what its latest corrections did. */
    record Stated(List<ReportedFigures> all) {}

    private final Sections state;
    private final Notes<Stated> byFirstLeg;

    SummaryFigures(Sections state) {
        this.state = state;
        byFirstLeg = new Notes<>(state.reports, "summary's figures of ", Stated.class);
    }

    /** Takes the details of a summary or of its correction. A summary from before version 8 is never compared. */
    void note(Kept.Root firstLeg, ReportDetails details) {
        ReportedFigures figures = details.subject();
        if (figures == null || !areOfSpread(firstLeg, details) || details.busted() != null) {
            return;
        }
        ExecutionId id = (ExecutionId) firstLeg.original().id();
        Stated known = byFirstLeg.of(id);
        if (known == null ? details.isOfTrade() && firstLeg.rank().depth() == 0 : !known.all.contains(figures)) {
            List<ReportedFigures> all = new ArrayList<>(known == null ? List.of() : known.all);
            all.add(figures);
            if (all.size() > MOST_KEPT) {
                all.remove(1);
            }
            byFirstLeg.put(id, new Stated(all));
        }
    }

    /** Whether a bust states what the summary has never had. */
    boolean contradict(ReportDetails bust, Kept.Root leg) {
        ReportedFigures figures = bust.subject();
        if (figures == null || bust.busted() == null || !areOfSpread(leg, bust)) {
            return false;
        }
        Stated known = byFirstLeg.of((ExecutionId) leg.original().id());
        return known != null && known.all.stream().noneMatch(each -> fits(figures, each));
    }

    private boolean areOfSpread(Kept.Root leg, ReportDetails details) {
        return details.isOfSummary()
                && !OrderSummary.is(leg.original())
                && state.versions.has(RuleChange.BUSTS_REPEAT_THEIR_SUMMARY);
    }

    /** A spread can cost nothing, so only a bust's price of zero counts as absent. */
    private static boolean fits(ReportedFigures bust, ReportedFigures summary) {
        return !bust.ofOrder().contradict(summary.ofOrder()) && (bust.price() == 0 || bust.price() == summary.price());
    }
}
