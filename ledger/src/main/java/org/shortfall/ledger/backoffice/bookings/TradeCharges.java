package org.shortfall.ledger.backoffice.bookings;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.core.Verdict;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.legacy.MatchedCharges;
import org.shortfall.ledger.names.InstrumentNames;
import org.shortfall.ledger.reports.Kept;
import org.shortfall.ledger.reports.Rank;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.CashMovement;
import org.shortfall.model.Charge;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.ReportDetails;
import org.shortfall.model.ReportedFigures;
import org.shortfall.model.Trade;

/**
 * A trade has {@link Charges} of its own, and the first leg of a spread may also bear its summary's. The two are kept apart, so
 * a correction replaces only those of its own form. {@link OrderCharges} decides which of a report's charges are booked.
 */
final class TradeCharges {
    private final InstrumentNames names;
    private final SummaryChecks checks;
    private final Charges own;
    private final Charges ofSummaries;
    private final OrderCharges orders;
    private final MatchedCharges version5;

    TradeCharges(
            Sections state,
            SummaryChecks checks,
            BiConsumer<CashMovement, Trade> book,
            BiConsumer<CashMovement, Trade> bookLate) {
        names = state.names.instruments();
        this.checks = checks;
        own = new Charges(state, Charge.OF, book, bookLate);
        ofSummaries = new Charges(state, "summary's charges of ", book, bookLate);
        version5 = new MatchedCharges(state, own);
        orders = new OrderCharges(state, own, ofSummaries, checks, version5::mayHaveCharged);
    }

    void noteNew(Execution trade) {
        own.noteNew(trade);
        ofSummaries.noteNew(trade);
    }

    void booked(Trade trade, boolean isLate) {
        own.booked(trade, isLate);
        ofSummaries.booked(trade, isLate);
    }

    /** See {@link Charges#corrected}. */
    void corrected(Trade original, Trade before, Execution booked, Trade stated, Rank rank) {
        own.corrected(original, before, booked, stated, rank);
        ofSummaries.corrected(original, before, booked, stated, rank);
        if (!before.exactQuantity().equals(booked.exactQuantity()) || names.id(before) != names.id(booked)) {
            orders.resized(booked);
        }
        if (before.price() != booked.price()) {
            checks.repriced(booked);
        }
    }

    /** Follows a summary's correction that stands, and gives these legs another quantity or instrument. */
    void resizedLegs(Execution summary, ReportDetails details, List<ReportDetails.DueLeg> legs) {
        orders.resizedLegs(summary, details, legs);
    }

    void giveUp(Execution trade) {
        own.giveUp(trade);
        ofSummaries.giveUp(trade);
    }

    void reversed(Trade trade) {
        own.reversed(trade);
        ofSummaries.reversed(trade);
    }

    void doubt(ExecutionId id, Charge charge, Wording why) {
        own.doubt(id, charge, why);
    }

    Verdict take(Kept.Root root, Rank rank, ReportDetails details) {
        Verdict verdict = take(root, rank, details, charges -> ofForm(details).take(root, rank, charges));
        Trade booked = root.booked();
        ReportedFigures subject = details.subject();
        if (booked != null
                && root.rank().depth() > 0
                && !details.isOfSummary()
                && subject != null
                && subject.equals(ReportedFigures.of(booked.instrument(), booked))) {
            own.restated(booked, details.charges());
        }
        return verdict;
    }

    void takeOfCorrection(Kept.Root root, Rank rank, ReportDetails details) {
        take(root, rank, details, charges -> ofForm(details).takeOfCorrection(root, rank, charges));
    }

    private Verdict take(Kept.Root root, Rank rank, ReportDetails details, Function<List<Charge>, Verdict> book) {
        Verdict verdict = version5.appliesTo(root.original())
                ? book.apply(version5.toBook(root, rank, details))
                : orders.take(root, rank, details, book);
        if (details.inPercent() != null) {
            ofForm(details).statedInPercent(root, details.inPercent());
        }
        return verdict;
    }

    private Charges ofForm(ReportDetails details) {
        return details.isOfSummary() ? ofSummaries : own;
    }

    /** See {@link OrderCharges#orderOf(ExecutionId)}. */
    @Nullable
    String orderOf(ExecutionId trade) {
        return orders.orderOf(trade);
    }

    /** Whether a drop copy has reported this trade as a leg, or with charges. */
    boolean hasOrder(Kept.Root trade) {
        return orderOf((ExecutionId) trade.original().id()) != null || version5.appliesTo(trade.original());
    }

    /** Follows the first bust of a trade. */
    void busted(Trade original) {
        if (!(original instanceof Execution trade)) {
            return;
        }
        own.busted(trade);
        ofSummaries.busted(trade);
        if (version5.appliesTo(trade)) {
            version5.busted(trade);
        } else {
            orders.busted(trade);
        }
    }
}
