package org.shortfall.harness.workload;

import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.shortfall.model.Reason;

/** The options that never tick. A crash leaves their marks behind, which rightly flags some who hold them. */
public final class SilentOptions {
    private final Set<String> names;
    private final Set<String> onIndexes;

    public SilentOptions(Workload workload, Day day) {
        WorkloadInstruments instruments = workload.instruments();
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
        return (reason.cause() == Reason.Cause.LAGGING_OPTION && onIndexes.contains(reason.instrument()))
                || (reason.cause() == Reason.Cause.UNQUOTED_OPTION && names.contains(reason.instrument()));
    }
}
