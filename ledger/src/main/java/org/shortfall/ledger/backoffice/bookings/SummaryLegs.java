package org.shortfall.ledger.backoffice.bookings;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.shortfall.ledger.reports.Kept;
import org.shortfall.ledger.reports.KeptReports;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Limits;
import org.shortfall.model.Side;

/** Finds the legs that were booked from a spread's summary, by their names. */
public record SummaryLegs(KeptReports kept) {
    private static final Pattern LEG = Pattern.compile(".+/[1-9][0-9]?");

    static boolean namesALeg(String execId) {
        return LEG.matcher(execId).matches();
    }

    static String summaryOf(String leg) {
        return leg.substring(0, Math.max(0, leg.lastIndexOf('/')));
    }

    /** In their order. {@code report} gives the source, the date and the account. */
    public Stream<Kept.Root> of(ExecutionId report, String summary) {
        return Stream.iterate(1, number -> number <= ExecutionId.MOST_LEGS, number -> number + 1)
                .map(number -> ExecutionId.ofLeg(summary, number))
                .filter(name -> name.length() <= Limits.MAX_NAME_LENGTH)
                .map(name -> Stream.of(Side.values())
                        .flatMap(side -> Stream.ofNullable(
                                kept.rootOf(report.withExecId(name).onSide(side))))
                        .toList())
                .takeWhile(found -> !found.isEmpty())
                .flatMap(List::stream);
    }
}
