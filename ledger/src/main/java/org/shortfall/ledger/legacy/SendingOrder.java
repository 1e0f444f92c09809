package org.shortfall.ledger.legacy;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.shortfall.ledger.backoffice.bookings.Notes;
import org.shortfall.ledger.core.Verdict;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.StoredReason;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.reports.Kept;
import org.shortfall.ledger.reports.Rank;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Charge;
import org.shortfall.model.CorrectionSent;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Reason;
import org.shortfall.model.Times;

/** In version 5, doubts a trade whose different corrections are ranked by the times of sending of more than one copy. It changes no figure. */
public final class SendingOrder {
    private static final int MOST_KEPT = 16;

    /** One connection's report of a correction, and the rank under which that is saved. */
    record Sending(String sender, long connection, long sinceNs, long sentNs, Rank rank) {}

    /**
     * What is known of one trade's corrections.
     *
     * @param figures a fingerprint of the trade as the first left it
     * @param charges the first that any stated
     * @param droppedNs the last time of sending that {@code latest} has had to leave out
     * @param differ some have other figures or charges
     * @param branch they are no single chain, in which each names the one before and so outranks it
     */
    record History(
            long figures,
            List<Charge> charges,
            List<Sending> latest,
            long droppedNs,
            boolean differ,
            boolean branch,
            boolean areOfTwoCopies) {
        History with(Sending next, long nextFigures, List<Charge> nextCharges) {
            List<Sending> all = new ArrayList<>(latest);
            all.add(next);
            boolean chargesDiffer = !charges.isEmpty()
                    && !nextCharges.isEmpty()
                    && !Set.copyOf(charges).equals(Set.copyOf(nextCharges));
            return new History(
                    figures,
                    charges.isEmpty() ? nextCharges : charges,
                    all.subList(Math.max(0, all.size() - MOST_KEPT), all.size()),
                    all.size() > MOST_KEPT ? Math.max(droppedNs, all.getFirst().sentNs) : droppedNs,
                    differ || figures != nextFigures || chargesDiffer,
                    branch || latest.stream().anyMatch(each -> areRivals(each.rank, next.rank)),
                    areOfTwoCopies
                            || latest.stream()
                                    .anyMatch(each -> wasMissed(each, next, all, droppedNs)
                                            || wasMissed(next, each, all, droppedNs)));
        }

        boolean isInDoubt() {
            return differ && branch && areOfTwoCopies;
        }
    }

    private final Sections state;
    private final Notes<History> histories;

    public SendingOrder(Sections state) {
        this.state = state;
        histories = new Notes<>(state.reports, "corrections of ", History.class);
    }

    public Verdict take(CorrectionSent sent) {
        state.names.sources().intern(sent.id().source());
        int account = state.names.accounts().intern(sent.account());
        if (!(state.reports.get(sent.id()) instanceof Kept.Link link
                && link.root() instanceof ExecutionId trade
                && state.reports.get(trade) instanceof Kept.Root root
                && root.booked() != null)) {
            return Verdict.DUPLICATE;
        }
        History known = histories.of(trade);
        History before =
                known != null ? known : new History(link.result(), List.of(), List.of(), 0, false, false, false);
        Sending next = new Sending(sent.sender(), sent.connection(), sent.sinceNs(), sent.sentNs(), link.rank());
        if (before.latest.contains(next)) {
            return Verdict.DUPLICATE;
        }
        state.reports.requireRoom(trade);
        History after = before.with(next, link.result(), sent.charges());
        histories.put(trade, after);
        // What was saved before changes nothing, so a resend does not undo a dismissal.
        boolean isNews = !before.isInDoubt() || before.latest.stream().noneMatch(each -> each.rank.equals(next.rank));
        if (after.isInDoubt() && isNews) {
            Phrase input = Phrase.of(Wording.CORRECTIONS, trade);
            state.doubts.end(account, Reason.Cause.CONFLICT, input);
            state.doubts.raise(
                    account,
                    StoredReason.of(Reason.Cause.CONFLICT)
                            .withInstrument(root.original().instrument())
                            .withInput(input)
                            .withDetail(Wording.SENT_BY_TWO_COPIES, Times.toInstant(sent.sentNs())));
        }
        return Verdict.SAVED;
    }

    private static boolean areRivals(Rank one, Rank other) {
        return one.depth() == other.depth() && !one.name().equals(other.name());
    }

    /**
     * Whether the connection of {@code other} would have brought {@code one} at its time, if they were of one copy, and did not.
     * A copy that moves to another node resends with the first times, and brings all that it has sent since.
     */
    private static boolean wasMissed(Sending one, Sending other, List<Sending> all, long droppedNs) {
        boolean isSpanned = other.sinceNs < one.sentNs && one.sentNs < other.sentNs;
        boolean isRepeated = one.rank.equals(other.rank) && one.sentNs < other.sentNs;
        return !one.sender.equals(other.sender)
                || ((isSpanned || isRepeated)
                        && one.sentNs > droppedNs
                        && all.stream()
                                .noneMatch(each -> each.connection == other.connection && each.sentNs == one.sentNs));
    }
}
