package org.shortfall.ledger.backoffice.bookings;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.reports.Kept;
import org.shortfall.ledger.reports.Rank;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Amendment;
import org.shortfall.model.ExecutionBust;
import org.shortfall.model.ExecutionCorrection;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Limits;
import org.shortfall.model.ReportDetails;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Trade;
import org.shortfall.model.naming.Roots;

/** Reads what a bust or correction states against the trade that it names. */
final class StatedFigures {
    private final Sections state;
    private final Notes<ReportDetails> details;

    /** By trade, the rank of the correction that gave it its instrument. */
    private final Notes<Rank> namedBy;

    final SummaryFigures summaries;

    StatedFigures(Sections state) {
        summaries = new SummaryFigures(state);
        this.state = state;
        details = new Notes<>(state.reports, "details of ", ReportDetails.class);
        namedBy = new Notes<>(state.reports, "instrument of ", Rank.class);
    }

    boolean areRead() {
        return state.versions.has(RuleChange.AMENDMENTS_READ_AGAINST_TRADES);
    }

    /** Keeps them until their amendment has found its trade. */
    void keep(ReportDetails stated) {
        details.put(stated.id(), stated);
    }

    /** A refused amendment leaves its identity free for one with other figures. */
    void forget(Amendment refused) {
        if (of(refused) != null) {
            details.forget((ExecutionId) refused.id());
        }
    }

    @Nullable
    ReportDetails of(Amendment amendment) {
        return areRead() && amendment.id() instanceof ExecutionId id ? details.of(id) : null;
    }

    /** Whether a bust gives figures that its trade had neither at first nor as it stands. */
    boolean contradicts(Amendment amendment, Kept.Root root) {
        ReportDetails stated = of(amendment);
        return contradicts(stated, root)
                || (stated != null
                        && stated.isOfSummary()
                        && stated.busted() != null
                        && root.booked() != null
                        && amendment instanceof ExecutionBust bust
                        && state.versions.has(RuleChange.SPREADS_ARE_BUSTED_WHOLE)
                        && contradictsAnotherLeg(bust, root));
    }

    /** The figures of all the legs are journaled first, and then their busts in order. So an earlier leg stands only if its bust was refused. */
    private boolean contradictsAnotherLeg(ExecutionBust bust, Kept.Root own) {
        List<Kept.Root> legs = new SummaryLegs(state.reports)
                .of(bust.id(), SummaryLegs.summaryOf(bust.refExecId()))
                .toList();
        boolean isEarlier = true;
        for (int i = 0; i < legs.size(); i++) {
            Kept.Root leg = legs.get(i);
            ExecutionId id = (ExecutionId) leg.original().id();
            isEarlier &= !id.equals(own.original().id());
            String itsBust = ExecutionId.ofLeg(SummaryLegs.summaryOf(bust.id().execId()), i + 1);
            if (isEarlier
                    ? leg.booked() != null
                    : itsBust.length() > Limits.MAX_NAME_LENGTH
                            || contradicts(details.of(id.withExecId(itsBust)), leg)) {
                return true;
            }
        }
        return false;
    }

    private boolean contradicts(@Nullable ReportDetails stated, Kept.Root root) {
        Trade booked = root.booked();
        return stated != null
                && booked != null
                && (Stream.of(root.original(), booked).noneMatch(trade -> fits(stated, trade))
                        || summaries.contradict(stated, root));
    }

    private boolean fits(ReportDetails stated, Trade trade) {
        ReportDetails.Busted busted = stated.busted();
        if (busted == null) {
            return true;
        }
        int traded = state.names.instruments().id(trade);
        boolean isRoot = stated.namesNoKind() && isRootOf(busted.instrument(), trade);
        boolean isSame = busted.instrument().isEmpty()
                || busted.instrument().equals(trade.instrument())
                || state.names.instruments().everyMeaning(busted.instrument()).anyMatch(id -> id == traded);
        return (isRoot || isSame)
                && (busted.size().signum() == 0
                        || busted.size().equals(trade.exactQuantity().abs()))
                && (isRoot || busted.price() == 0 || busted.price() == trade.price());
    }

    /**
     * The instrument of a trade once this correction has joined it: that of the highest-ranked correction that names one.
     * A bare root of the contract that was traded names none.
     */
    String instrumentAfter(ExecutionCorrection correction, Rank rank, Kept.Root root, Trade booked) {
        return givesInstrument(correction, rank, root, booked) ? correction.instrument() : booked.instrument();
    }

    /** Precedes the correction's effect. */
    void noteInstrument(ExecutionCorrection correction, Rank rank, Kept.Root root, Trade booked) {
        boolean gives = givesInstrument(correction, rank, root, booked);
        namedBy.put((ExecutionId) booked.id(), gives ? rank : rankOfInstrument(root, booked));
    }

    private boolean givesInstrument(ExecutionCorrection correction, Rank rank, Kept.Root root, Trade booked) {
        String name = correction.instrument();
        ReportDetails stated = of(correction);
        boolean isRoot =
                stated != null && stated.namesNoKind() && (isRootOf(name, root.original()) || isRootOf(name, booked));
        return !name.isEmpty() && !isRoot && rank.isAbove(rankOfInstrument(root, booked));
    }

    /** A correction from before version 5 left no note, and counts as having named one. */
    private Rank rankOfInstrument(Kept.Root root, Trade booked) {
        Rank noted = namedBy.of((ExecutionId) booked.id());
        return noted == null ? root.rank() : noted;
    }

    private boolean isRootOf(String name, Trade trade) {
        int id = state.names.instruments().id(trade);
        return Roots.isRootOf(
                name,
                state.instruments.isListed(state.names.instruments().id(name)),
                trade.instrument(),
                state.instruments.isListed(id) ? state.instruments.given(id) : null);
    }
}
