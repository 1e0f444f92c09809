package org.shortfall.model.span;

import java.time.LocalDate;
import java.util.Comparator;
import java.util.List;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Limits;

/**
 * What a SPAN file says of itself.
 *
 * @param created {@code yyyyMMddHHmmss} or the start of that, in the clearing house's local time
 * @param validThrough the last of the journal's dates on which the file is not overdue
 * @param pairedScenarios for each scenario, the one with the same price move and the opposite volatility move, counted from 0
 */
public record SpanHeader(
        String clearingHouse,
        LocalDate businessDate,
        String created,
        LocalDate validThrough,
        List<Integer> pairedScenarios) {
    /** Of a clearing house's files, the last in this order is in force. */
    public static final Comparator<SpanHeader> ORDER = Comparator.comparing(SpanHeader::businessDate)
            .thenComparing(SpanHeader::created)
            .thenComparing(SpanHeader::validThrough);

    public SpanHeader {
        Limits.name("the clearing house", clearingHouse);
        if (!created.matches("[0-9]{8,14}")) {
            throw new InvalidInputException(
                    "the SPAN file's time of creation is not of the form 202703011800: " + created);
        }
        if (validThrough.isBefore(businessDate)) {
            throw new InvalidInputException(
                    "a SPAN file of %s can't be valid only through %s".formatted(businessDate, validThrough));
        }
        pairedScenarios = List.copyOf(pairedScenarios);
        if (pairedScenarios.size() != SpanSeries.SCENARIOS
                || pairedScenarios.stream().anyMatch(pair -> pair < 0 || pair >= SpanSeries.SCENARIOS)) {
            throw new InvalidInputException("a SPAN file must define 16 scenarios, each with its pair");
        }
    }

    /** A day's file is used throughout the next weekday, at the end of which its successor is published. */
    public static LocalDate usuallyValidThrough(LocalDate businessDate) {
        return businessDate.plusDays(
                switch (businessDate.getDayOfWeek()) {
                    case FRIDAY -> 3;
                    case SATURDAY -> 2;
                    default -> 1;
                });
    }

    public String describe() {
        return "%s's file of %s, created %s".formatted(clearingHouse, businessDate, created);
    }
}
