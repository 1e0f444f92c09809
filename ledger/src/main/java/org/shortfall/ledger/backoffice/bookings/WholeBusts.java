package org.shortfall.ledger.backoffice.bookings;

import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.shortfall.ledger.reports.Kept;
import org.shortfall.ledger.reports.KeptReports;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Limits;
import org.shortfall.model.OrderFill;
import org.shortfall.model.ReportDetails;
import org.shortfall.model.Side;
import org.shortfall.model.Trade;

/** Tells the fills of a spread of which every leg is busted. */
final class WholeBusts {
    /** An order's first in one instrument. */
    record FirstFill(long millionths, long timeNs) {}

    /** An order's latest in one instrument. Its place counts those before it that each came within a second of the next. */
    record LastFill(long timeNs, int place) {}

    private final KeptReports kept;

    /** By leg, the ExecID of the summary that gives its price. */
    private final Notes<String> summaries;

    /** By leg, its place, unless that is zero. */
    private final Notes<Integer> places;

    WholeBusts(KeptReports kept) {
        this.kept = kept;
        summaries = new Notes<>(kept, "summary of leg ", String.class);
        places = new Notes<>(kept, "place of leg ", Integer.class);
    }

    /** Nothing but their order tells two equal fills of one time apart, and a node gives them their summaries by it too. */
    void notePlace(Trade leg, Map<String, LastFill> lasts) {
        LastFill last = lasts.get(leg.instrument());
        int place = last != null && OtherNames.isSameTime(last.timeNs, leg.timeNs()) ? last.place + 1 : 0;
        lasts.put(leg.instrument(), new LastFill(leg.timeNs(), place));
        if (place > 0) {
            places.put((ExecutionId) leg.id(), place);
        }
    }

    private int placeOf(Trade leg) {
        return Objects.requireNonNullElse(places.of((ExecutionId) leg.id()), 0);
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
            if (summary != null && legsOf(leg, summary).allMatch(each -> each.booked() == null)) {
                busted.remove(leg);
            } else if (summary == null && busted.contains(leg)) {
                root(leg).ifPresent(root -> removeFill(root.original(), busted, firsts));
            }
        }
    }

    private Stream<Kept.Root> legsOf(ExecutionId leg, String summary) {
        return Stream.iterate(1, number -> number <= ExecutionId.MOST_LEGS, number -> number + 1)
                .map(number -> ExecutionId.ofLeg(summary, number))
                .filter(name -> name.length() <= Limits.MAX_NAME_LENGTH)
                .map(name -> Stream.of(Side.values())
                        .flatMap(side ->
                                root(new ExecutionId(leg.source(), leg.tradeDate(), name, leg.account(), side))
                                        .stream())
                        .toList())
                .takeWhile(found -> !found.isEmpty())
                .flatMap(List::stream);
    }

    /** With no summary to name them, a fill's legs are those of one time and place whose sizes are in the order's ratio. The time is exact if the order's first legs share theirs. */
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
                                        : OtherNames.isSameTime(other.timeNs(), leg.timeNs()))
                                && scaled(other, leg, firsts).equals(scaled(leg, other, firsts))
                                && placeOf(other) == placeOf(leg))
                        .limit(1))
                .toList();
        if (fill.size() == firsts.size()) {
            fill.forEach(each -> busted.remove((ExecutionId) each.id()));
        }
    }

    private static BigInteger scaled(Trade leg, Trade by, Map<String, FirstFill> firsts) {
        return BigInteger.valueOf(leg.exactQuantity().abs().millionths())
                .multiply(BigInteger.valueOf(firsts.getOrDefault(by.instrument(), new FirstFill(0, 0)).millionths));
    }

    private Optional<Kept.Root> root(ExecutionId id) {
        return Optional.ofNullable(kept.rootOf(id));
    }
}
