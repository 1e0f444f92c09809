package org.shortfall.ledger.backoffice.bookings;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.OrderSummary;
import org.shortfall.model.ReportDetails.DueLeg;

/**
 * Pairs a leg that is corrected to another quantity or instrument with a correction of its summary that says the same, and that
 * states the summary's charges again. The two have one order and one trade time, and either may come first.
 */
final class ResizedLegs {
    /** To forget one can only leave a flag. */
    private static final int MOST_UNPAIRED = 64;

    /** @param trade the leg, or the summary that gives it these figures */
    record Resized(ExecutionId trade, boolean isOfSummary, long timeNs, DueLeg figures) {}

    record Unpaired(List<Resized> all) {}

    private final Sections state;
    private final Notes<Unpaired> byOrder;

    ResizedLegs(Sections state) {
        this.state = state;
        byOrder = new Notes<>(state.reports, "resized in ", Unpaired.class);
    }

    /** Takes a leg as it now stands, and returns whether its summary has come first. */
    boolean isRestated(Execution leg, String order) {
        return !replace(leg, order, List.of(new DueLeg(leg.instrument(), leg.exactSize())))
                .isEmpty();
    }

    /** Takes the legs for which a summary has stated its charges again, and returns those that have come first. */
    List<ExecutionId> restate(Execution summary, String order, List<DueLeg> legs) {
        return replace(summary, order, legs);
    }

    /** What an earlier correction of the same trade left unpaired no longer stands. */
    private List<ExecutionId> replace(Execution trade, String order, List<DueLeg> legs) {
        ExecutionId id = OrderCharges.idOf(trade.id(), order);
        Unpaired known = byOrder.of(id);
        List<Resized> all = new ArrayList<>(known == null ? List.of() : known.all);
        all.removeIf(each -> each.trade.equals(trade.id()));
        List<ExecutionId> paired = new ArrayList<>();
        for (DueLeg leg : legs) {
            Resized next = new Resized(trade.id(), OrderSummary.is(trade), trade.timeNs(), leg);
            Resized partner = partnerOf(next, all);
            if (partner == null) {
                all.add(next);
            } else {
                all.remove(partner);
                paired.add(partner.trade);
            }
        }
        byOrder.put(id, new Unpaired(all.subList(Math.max(0, all.size() - MOST_UNPAIRED), all.size())));
        return paired;
    }

    private @Nullable Resized partnerOf(Resized one, List<Resized> others) {
        return others.stream()
                .filter(other -> other.isOfSummary != one.isOfSummary
                        && OtherNames.isSameTime(other.timeNs, one.timeNs)
                        && other.figures.size().equals(one.figures.size())
                        && mayBeOne(other.figures.instrument(), one.figures.instrument()))
                .findFirst()
                .orElse(null);
    }

    /** A summary need not name its legs' instruments. */
    private boolean mayBeOne(String instrument, String other) {
        return instrument.isEmpty()
                || other.isEmpty()
                || state.names
                        .instruments()
                        .symbol(instrument)
                        .equals(state.names.instruments().symbol(other));
    }
}
