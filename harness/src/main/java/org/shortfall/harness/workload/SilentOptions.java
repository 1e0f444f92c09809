package org.shortfall.harness.workload;

import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.shortfall.model.Reason;

/**
 * The flags that a crash rightly raises on options. It leaves the marks of those that never tick behind for good. Ticks that are few or late
 * leave any option or underlying behind until its next tick, and late ones leave the marks behind the fills too.
 */
public final class SilentOptions {
    private final Set<String> options;
    private final Set<String> silent;
    private final Set<String> onIndexes;
    private final boolean areTicksFew;

    public SilentOptions(Workload workload, Schedule schedule) {
        WorkloadInstruments instruments = workload.instruments();
        options = names(instruments, schedule, instruments.options::holds);
        silent = names(instruments, schedule, instruments::isSilent);
        onIndexes = names(instruments, schedule, each -> instruments.indexes.holds(instruments.underlying(each)));
        areTicksFew = PricePaths.outrunsTicks(instruments.count(), schedule.loadIn(schedule.eventS()));
    }

    private static Set<String> names(WorkloadInstruments instruments, Schedule schedule, IntPredicate chosen) {
        return IntStream.range(0, schedule.day() == Day.CRASH ? instruments.count() : 0)
                .filter(chosen)
                .mapToObj(instruments::name)
                .collect(Collectors.toSet());
    }

    public boolean explains(Reason reason) {
        return explainsAtClose(reason) || (areTicksFew && awaitsATick(reason));
    }

    /** By then every instrument that ticks has followed. */
    public boolean explainsAtClose(Reason reason) {
        return isOfOldQuote(reason) && silent.contains(reason.instrument());
    }

    /** Whether the crash raises this doubt while only one of an option and its underlying has ticked. */
    public boolean awaitsATick(Reason reason) {
        return options.contains(reason.instrument())
                && (reason.cause() == Reason.Cause.SUSPECT_MARK
                        || isOfOldQuote(reason)
                        || (reason.cause() == Reason.Cause.CONTRADICTED_RATES
                                && onIndexes.contains(reason.instrument())
                                && !silent.contains(reason.instrument())));
    }

    /** Whether the crash raises this doubt, which lasts, if the ticks that explain a fill's price are overdue. */
    public boolean isOfFillAheadOfTicks(Reason reason) {
        return reason.cause() == Reason.Cause.SUSPECT_FILL && options.contains(reason.instrument());
    }

    private boolean isOfOldQuote(Reason reason) {
        return reason.cause() == Reason.Cause.UNQUOTED_OPTION
                || (reason.cause() == Reason.Cause.LAGGING_OPTION && onIndexes.contains(reason.instrument()));
    }
}
