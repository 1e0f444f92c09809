package org.shortfall.ledger.backoffice.bookings;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.shortfall.ledger.backoffice.flags.Doubts;
import org.shortfall.ledger.core.Verdict;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.StoredReason;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.names.NameTables;
import org.shortfall.ledger.reports.Kept;
import org.shortfall.ledger.reports.KeptReports;
import org.shortfall.ledger.reports.Rank;
import org.shortfall.model.Charge;
import org.shortfall.model.ExecutionCorrection;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Reason;
import org.shortfall.model.Trade;

/**
 * Flags a trade with two different corrections of which the venue has not said which is the later. It has if one refers to the other,
 * directly or through others, or if each has a time of its own and those differ. It changes no figure.
 */
final class CorrectionOrder {
    private static final int MOST_KEPT = 16;
    private static final long NO_TIME = Long.MIN_VALUE;

    /**
     * @param parent the name of the correction that it refers to, or empty for the trade
     * @param figures a fingerprint of the trade as it leaves it
     */
    record Correction(String name, String parent, long timeNs, long figures, List<Charge> charges) {
        boolean differsFrom(Correction other) {
            return figures != other.figures
                    || (!charges.isEmpty()
                            && !other.charges.isEmpty()
                            && !Set.copyOf(charges).equals(Set.copyOf(other.charges)));
        }

        Correction withNoTime() {
            return new Correction(name, parent, NO_TIME, figures, charges);
        }
    }

    record History(List<Correction> latest) {
        boolean isInDoubt() {
            return latest.stream()
                    .anyMatch(one -> latest.stream()
                            .anyMatch(other -> one.differsFrom(other) && !follows(one, other) && !follows(other, one)));
        }

        private boolean follows(Correction later, Correction earlier) {
            return (earlier.timeNs != NO_TIME && later.timeNs > earlier.timeNs)
                    || latest.stream()
                            .anyMatch(parent -> parent.name.equals(later.parent)
                                    && latest.indexOf(parent) < latest.indexOf(later)
                                    && (parent.equals(earlier) || follows(parent, earlier)));
        }
    }

    private final NameTables names;
    private final Doubts doubts;
    private final KeptReports kept;
    private final Notes<History> histories;

    /** The corrections with no time of their own that have come before their trade. */
    private final Notes<Boolean> early;

    CorrectionOrder(NameTables names, Doubts doubts, KeptReports kept) {
        this.names = names;
        this.doubts = doubts;
        this.kept = kept;
        histories = new Notes<>(kept, "order of corrections of ", History.class);
        early = new Notes<>(kept, "no time for ", Boolean.class);
    }

    /**
     * Precedes the effect of a correction of a trade that stands.
     *
     * @param parent the rank of what it refers to
     * @param standingFigures those of the trade as it stands
     */
    void add(
            ExecutionCorrection correction,
            Rank parent,
            long figures,
            List<Charge> charges,
            Kept.Root trade,
            long standingFigures) {
        History known = histories.of((ExecutionId) trade.original().id());
        List<Correction> all = new ArrayList<>(known == null ? List.of() : known.latest);
        if (known == null && trade.rank().depth() > 0) {
            // Of the corrections from before version 6, only the one that stands is known.
            all.add(new Correction(trade.rank().name(), "", trade.rank().order(), standingFigures, List.of()));
        }
        boolean isTimed = correction.timeNs() != trade.original().timeNs() && early.of(correction.id()) == null;
        all.add(new Correction(
                correction.id().execId(), parent.name(), isTimed ? correction.timeNs() : NO_TIME, figures, charges));
        save(trade, all.subList(Math.max(0, all.size() - MOST_KEPT), all.size()));
    }

    /** The time by which this correction is ranked is not the venue's. */
    Verdict hasNoTime(ExecutionId correction) {
        names.sources().intern(correction.source());
        names.accounts().intern(correction.account());
        if (kept.get(correction) instanceof Kept.Orphan) {
            early.put(correction, true);
            return Verdict.SAVED;
        }
        Kept.Root trade = kept.rootOf(correction);
        History known = trade == null
                ? null
                : histories.of((ExecutionId) trade.original().id());
        if (trade == null || known == null || trade.booked() == null) {
            return Verdict.DUPLICATE;
        }
        List<Correction> all = known.latest.stream()
                .map(each -> each.name.equals(correction.execId()) ? each.withNoTime() : each)
                .toList();
        if (all.equals(known.latest)) {
            return Verdict.DUPLICATE;
        }
        save(trade, all);
        return Verdict.SAVED;
    }

    /** Nothing stands of a trade that is busted. */
    void busted(Trade trade) {
        doubts.end(names.accounts().id(trade.account()), Reason.Cause.CONFLICT, inputOf(trade));
    }

    private void save(Kept.Root root, List<Correction> corrections) {
        Trade trade = root.original();
        History history = new History(corrections);
        histories.put((ExecutionId) trade.id(), history);
        if (history.isInDoubt()) {
            int account = names.accounts().id(trade.account());
            doubts.end(account, Reason.Cause.CONFLICT, inputOf(trade));
            doubts.raise(
                    account,
                    StoredReason.of(Reason.Cause.CONFLICT)
                            .withInstrument(trade.instrument())
                            .withInput(inputOf(trade))
                            .withDetail(Wording.IN_NO_ORDER, corrections.getLast().name));
        }
    }

    private static Phrase inputOf(Trade trade) {
        return Phrase.of(Wording.CORRECTIONS, trade.id());
    }
}
