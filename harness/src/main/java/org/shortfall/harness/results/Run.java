package org.shortfall.harness.results;

import java.util.Objects;
import org.shortfall.harness.workload.BookShape;
import org.shortfall.harness.workload.Schedule;
import org.shortfall.harness.workload.Source;

/**
 * All that load processes must agree on.
 *
 * @param startMs when the warm-up starts, in milliseconds since 1970; it also names the run's sources
 */
public record Run(BookShape book, Schedule schedule, long startMs, FillRoute route) {
    public Run {
        // The notes of runs by release 0.3 have none.
        route = Objects.requireNonNullElse(route, FillRoute.NUMBERED);
    }

    public Run(BookShape book, Schedule schedule, long startMs) {
        this(book, schedule, startMs, FillRoute.NUMBERED);
    }

    public String sourceName(Source source) {
        return "venue-" + source.index() + "-" + Long.toString(startMs, Character.MAX_RADIX);
    }

    public long sourceTimeNs(long runTimeNs) {
        return startMs * 1_000_000 + runTimeNs;
    }
}
