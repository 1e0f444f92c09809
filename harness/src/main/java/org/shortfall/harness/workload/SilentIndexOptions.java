package org.shortfall.harness.workload;

import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.shortfall.model.Reason;

/** The index options that never tick. A crash leaves some far under their intrinsic value, which rightly flags their holders. */
public final class SilentIndexOptions {
    private final Set<String> names;

    public SilentIndexOptions(Workload workload, Day day) {
        WorkloadInstruments instruments = workload.instruments();
        names = IntStream.range(0, day == Day.CRASH ? instruments.count() : 0)
                .filter(each -> instruments.isSilent(each) && instruments.indexes.holds(instruments.underlying(each)))
                .mapToObj(instruments::name)
                .collect(Collectors.toSet());
    }

    public boolean explains(Reason reason) {
        return reason.cause() == Reason.Cause.LAGGING_OPTION && names.contains(reason.instrument());
    }
}
