package org.shortfall.harness.workload;

import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.shortfall.model.Reason;

/**
 * The options that never tick. A crash leaves their marks behind, which rightly flags some who hold them. At a low rate of ticks it
 * leaves underlyings behind too, and their options' marks are then rightly suspect until they follow.
 */
public final class SilentOptions {
    private final Set<String> names;
    private final Set<String> onIndexes;

    private final Set<String> mayLeadUnderlyings;

    public SilentOptions(Workload workload, Schedule schedule) {
        WorkloadInstruments instruments = workload.instruments();
        Day day = schedule.day();
        mayLeadUnderlyings =
                day == Day.CRASH && PricePaths.outrunsTicks(instruments.count(), schedule.loadIn(schedule.eventS()))
                        ? IntStream.range(instruments.options.first(), instruments.options.end())
                                .mapToObj(instruments::name)
                                .collect(Collectors.toSet())
                        : Set.of();
        int[] silent = IntStream.range(0, day == Day.CRASH ? instruments.count() : 0)
                .filter(instruments::isSilent)
                .toArray();
        names = IntStream.of(silent).mapToObj(instruments::name).collect(Collectors.toSet());
        onIndexes = IntStream.of(silent)
                .filter(each -> instruments.indexes.holds(instruments.underlying(each)))
                .mapToObj(instruments::name)
                .collect(Collectors.toSet());
    }

    public boolean explains(Reason reason) {
        return explainsAtClose(reason)
                || (reason.cause() == Reason.Cause.SUSPECT_MARK && mayLeadUnderlyings.contains(reason.instrument()));
    }

    /** By then every underlying has followed. */
    public boolean explainsAtClose(Reason reason) {
        return (reason.cause() == Reason.Cause.LAGGING_OPTION && onIndexes.contains(reason.instrument()))
                || (reason.cause() == Reason.Cause.UNQUOTED_OPTION && names.contains(reason.instrument()));
    }
}
