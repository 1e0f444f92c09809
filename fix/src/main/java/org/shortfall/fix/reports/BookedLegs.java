package org.shortfall.fix.reports;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionAlias;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.OrderFill;

/**
 * Finds a booked leg by its figures and time, where its other form comes on another session, or long after it. Each
 * such leg is given an alias that is made of those, and another once it is paired with its other form.
 */
record BookedLegs(Sightings sightings) {
    private static final String PAIRED = OrderFill.HINT + "the pair of ";

    static List<ExecutionId> toLookUp(Execution leg, boolean isInSummary) {
        return Stream.concat(Stream.of(nameOf(leg, isInSummary, 0)), namesOfTwin(leg, isInSummary))
                .toList();
    }

    /** What to save with a leg that is booked. Of equal legs, only the first can be found. */
    List<ExecutionAlias> hintOf(Execution leg, boolean isInSummary) {
        return sightings.toSave(
                new ExecutionAlias(nameOf(leg, isInSummary, 0), leg.id().execId()));
    }

    static ExecutionAlias paired(ExecutionId booked) {
        return new ExecutionAlias(booked.derived(PAIRED), booked.execId());
    }

    static Stream<ExecutionId> signsOfPair(ExecutionId leg) {
        return Stream.of(leg, leg.derived(PAIRED));
    }

    boolean isPaired(ExecutionId booked) {
        return sightings.has(booked.derived(PAIRED));
    }

    /** The booked leg that this one has been made a name of. */
    Optional<ExecutionId> namedBy(ExecutionId leg) {
        return sightings.among(List.of(leg)).stream()
                .flatMap(seen -> sightings.tradeOf(seen).stream())
                .map(trade -> leg.withExecId(trade.id().execId()))
                .filter(booked -> !booked.equals(leg))
                .findFirst();
    }

    /** The same leg, if that was booked in the other form and has not been paired. */
    Optional<Execution> twinOf(Execution leg, boolean isInSummary) {
        return sightings.among(namesOfTwin(leg, isInSummary).toList()).stream()
                .flatMap(seen -> sightings.tradeOf(seen).stream())
                .filter(twin -> SpreadOrder.isSameTime(twin.timeNs(), leg.timeNs()) && !isPaired(twin.id()))
                .findFirst();
    }

    private static Stream<ExecutionId> namesOfTwin(Execution leg, boolean isInSummary) {
        return LongStream.rangeClosed(-1, 1).mapToObj(seconds -> nameOf(leg, !isInSummary, seconds));
    }

    private static ExecutionId nameOf(Execution leg, boolean isInSummary, long secondsLater) {
        long second = TimeUnit.NANOSECONDS.toSeconds(leg.timeNs()) + secondsLater;
        String figures =
                isInSummary + " " + second + " " + leg.exactSize() + " " + leg.price() + " " + leg.instrument();
        return leg.id().withExecId(OrderFill.HINT + UUID.nameUUIDFromBytes(figures.getBytes(UTF_8)));
    }
}
