package org.shortfall.ledger.legacy;

import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.shortfall.ledger.backoffice.bookings.Notes;
import org.shortfall.ledger.backoffice.bookings.SummaryLegs;
import org.shortfall.ledger.reports.Kept;
import org.shortfall.ledger.reports.KeptReports;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.OrderFill;
import org.shortfall.model.ReportDetails;
import org.shortfall.model.Trade;

/** Tells the fills of a spread of which every leg is busted. */
final class WholeBusts {
    /** An order's first in one instrument. */
    record FirstFill(long millionths, long timeNs) {}

    /** What an order had traded of one instrument before a leg: in how many reports, and how much. */
    record Place(int reports, long millionths) {
        static final Place FIRST = new Place(0, 0);
    }

    private static final long SAME_TIME_NS = TimeUnit.SECONDS.toNanos(1);

    private final KeptReports kept;

    /** By leg, the ExecID of the summary that gives its price. */
    private final Notes<String> summaries;

    /** By leg, unless it is the first. */
    private final Notes<Place> places;

    WholeBusts(KeptReports kept) {
        this.kept = kept;
        summaries = new Notes<>(kept, "summary of leg ", String.class);
        places = new Notes<>(kept, "place of leg ", Place.class);
    }

    /** Nothing but their order tells two equal fills of one time apart. */
    void notePlace(Trade leg, Map<String, Place> next) {
        Place place = next.getOrDefault(leg.instrument(), Place.FIRST);
        next.put(leg.instrument(), new Place(place.reports + 1, place.millionths + sizeOf(leg)));
        if (place.reports > 0) {
            places.put((ExecutionId) leg.id(), place);
        }
    }

    /** A node gives summaries to legs by their count, so a leg in two reports leaves later fills in doubt too. */
    private boolean shareAPlace(Trade one, Trade other, Map<String, FirstFill> firsts) {
        Place ofOne = placeOf(one);
        Place ofOther = placeOf(other);
        return ofOne.reports == ofOther.reports
                && scaled(ofOne.millionths, other, firsts).equals(scaled(ofOther.millionths, one, firsts));
    }

    private Place placeOf(Trade leg) {
        return Objects.requireNonNullElse(places.of((ExecutionId) leg.id()), Place.FIRST);
    }

    private static long sizeOf(Trade leg) {
        return leg.exactQuantity().abs().millionths();
    }

    void noteSummary(Kept.Root leg, ReportDetails details) {
        String name = details.id().execId();
        int end = name.lastIndexOf('/');
        ExecutionId id = (ExecutionId) leg.original().id();
        if (details.isOfTrade()
                && details.isOfSummary()
                && end > 0
                && !name.startsWith(OrderFill.SUMMARY)
                && summaries.of(id) == null) {
            summaries.put(id, name.substring(0, end));
        }
    }

    void removeFrom(List<ExecutionId> busted, Map<String, FirstFill> firsts) {
        for (ExecutionId leg : List.copyOf(busted)) {
            String summary = summaries.of(leg);
            if (summary != null && new SummaryLegs(kept).of(leg, summary).allMatch(each -> each.booked() == null)) {
                busted.remove(leg);
            } else if (summary == null && busted.contains(leg)) {
                root(leg).ifPresent(root -> removeFill(root.original(), busted, firsts));
            }
        }
    }

    /** With no summary to name them, a fill's legs are those of one time whose sizes and places are in the order's ratio. The time is exact if the order's first legs share theirs. */
    private void removeFill(Trade leg, List<ExecutionId> busted, Map<String, FirstFill> firsts) {
        boolean isExact =
                firsts.values().stream().map(FirstFill::timeNs).distinct().count() == 1;
        List<Trade> fill = firsts.keySet().stream()
                .flatMap(instrument -> busted.stream()
                        .flatMap(id -> root(id).stream())
                        .map(Kept.Root::original)
                        .filter(other -> other.instrument().equals(instrument)
                                && (isExact
                                        ? other.timeNs() == leg.timeNs()
                                        : Math.abs(other.timeNs() - leg.timeNs()) < SAME_TIME_NS)
                                && scaled(sizeOf(other), leg, firsts).equals(scaled(sizeOf(leg), other, firsts))
                                && shareAPlace(other, leg, firsts))
                        .limit(1))
                .toList();
        if (fill.size() == firsts.size()) {
            fill.forEach(each -> busted.remove((ExecutionId) each.id()));
        }
    }

    private static BigInteger scaled(long millionths, Trade by, Map<String, FirstFill> firsts) {
        return BigInteger.valueOf(millionths)
                .multiply(BigInteger.valueOf(firsts.getOrDefault(by.instrument(), new FirstFill(0, 0)).millionths));
    }

    private Optional<Kept.Root> root(ExecutionId id) {
        return Optional.ofNullable(kept.rootOf(id));
    }
}
