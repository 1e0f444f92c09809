package org.shortfall.fix.reports;

import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionAlias;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Input;
import org.shortfall.model.Side;
import org.shortfall.model.Sighting;
import org.shortfall.model.UnbookedReport;
import org.shortfall.protocol.service.Query;

/** Ties a trade to the ExecID that its venue gave it, where it is saved under another name or in another account. */
record Namesakes(Sightings sightings) {
    private static final long SAME_TIME_NS = Duration.ofSeconds(1).toNanos();

    static List<ExecutionId> toLookUp(Notice notice, Extras extras) {
        return switch (notice) {
            case Notice.Traded traded
            when !extras.execId().isEmpty() ->
                List.of(traded.execution().id(), traded.execution().id().withExecId(extras.execId()));
            case Notice.Traded traded
            when extras.isPossResend() -> List.of(traded.execution().id());
            default -> List.of();
        };
    }

    /** A wrapped trade goes under its trade number, unless a file or a capture has brought it under its ExecID. */
    Notice.Traded asSaved(Notice.Traded traded, Extras extras) {
        Execution fill = traded.execution();
        if (extras.execId().isEmpty() || sightings.has(fill.id())) {
            return traded;
        }
        ExecutionId given = fill.id().withExecId(extras.execId());
        return !sightings.has(given)
                ? traded
                : new Notice.Traded(
                        new Execution(
                                given,
                                fill.book(),
                                fill.instrument(),
                                fill.exactSize(),
                                fill.price(),
                                fill.timeNs(),
                                fill.dateInferred()),
                        traded.order(),
                        traded.isLeg(),
                        null);
    }

    /** Whichever of its two names the trade is not saved under. */
    static List<ExecutionAlias> otherName(ExecutionId read, ExecutionId saved, Extras extras) {
        if (extras.execId().isEmpty()) {
            return List.of();
        }
        return List.of(
                new ExecutionAlias(saved.equals(read) ? read.withExecId(extras.execId()) : read, saved.execId()));
    }

    /** A venue's file has each leg under its summary's ExecID, which so becomes a name of the first leg on each side. */
    static List<ExecutionAlias> namesOfSummary(Notice.Spread spread) {
        Set<Side> named = EnumSet.noneOf(Side.class);
        return spread.legs().stream()
                .map(Execution::id)
                .filter(leg -> named.add(leg.side()))
                .map(leg -> new ExecutionAlias(leg.withExecId(spread.id().execId()), leg.execId()))
                .toList();
    }

    /** A shard passes over the doubt about a refused trade whose identity is booked, so one with other figures needs its own. */
    List<UnbookedReport> underBookedId(Meaning.Refused refused, String cause) {
        ExecutionId id = refused.id();
        return sightings.among(List.of(id)).stream()
                .flatMap(seen -> Stream.ofNullable(seen.trade()))
                .filter(booked -> (refused.size() != null
                                && refused.size().signum() != 0
                                && !refused.size().equals(booked.exactSize()))
                        || !booked.instrument().startsWith(refused.symbol()))
                .map(_ -> new UnbookedReport(
                        id.source(),
                        id.tradeDate(),
                        "",
                        id.account(),
                        id.side(),
                        refused.symbol(),
                        "execution %s is booked with other figures, and %s".formatted(id.execId(), cause)))
                .toList();
    }

    /** A trade that is sent again for another account may have been moved there, so both are in doubt. */
    List<Input> inOtherAccounts(Execution fill) {
        ExecutionId id = fill.id();
        if (sightings.has(id)) {
            return List.of();
        }
        long startNs = System.nanoTime();
        List<Sighting> found =
                sightings.forAnyone(new Query.ReportedForAnyone(id.source(), id.tradeDate(), List.of(id.execId())));
        // The search takes a shard's ledger through all the source's accounts, so a run of them must leave it time.
        LockSupport.parkNanos(System.nanoTime() - startNs);
        List<Input> doubts = new ArrayList<>();
        for (Sighting seen : found) {
            ExecutionId other = seen.id();
            if (!other.equals(id)
                    && other.side() == id.side()
                    && Math.abs(timeOf(seen) - fill.timeNs()) < SAME_TIME_NS) {
                String cause = "execution %s is booked both in account %s and, sent again, in %s"
                        .formatted(id.execId(), other.account(), id.account());
                for (ExecutionId each : List.of(other, id)) {
                    doubts.add(new UnbookedReport(
                            id.source(), id.tradeDate(), "", each.account(), id.side(), fill.instrument(), cause));
                }
            }
        }
        return doubts;
    }

    /** An alias has no time of its own. */
    private long timeOf(Sighting seen) {
        return seen.timeNs() != 0
                ? seen.timeNs()
                : sightings.tradeOf(seen).map(Execution::timeNs).orElse(0L);
    }
}
