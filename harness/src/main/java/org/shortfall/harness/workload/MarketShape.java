package org.shortfall.harness.workload;

import java.util.ArrayList;
import java.util.List;

/**
 * The ways in which a book's instruments can differ from the standard ones. Each makes an epoch cost more.
 *
 * @param noVectors no option has a supplied vector, so the cluster prices them all
 * @param longChains the same number of options are on a few underlyings, which have hundreds of series each
 * @param groupedStocks every stock is in a group, except for those of the {@link Probes}
 * @param schedules a fifth of the accounts are on {@link WorkloadSchedules house schedules}
 */
public record MarketShape(boolean noVectors, boolean longChains, boolean groupedStocks, boolean schedules) {
    public static final MarketShape STANDARD = new MarketShape(false, false, false);

    public MarketShape(boolean noVectors, boolean longChains, boolean groupedStocks) {
        this(noVectors, longChains, groupedStocks, false);
    }

    /** A short name for each difference from the standard. */
    public List<String> differences() {
        List<String> names = new ArrayList<>();
        if (noVectors) {
            names.add("no-vectors");
        }
        if (longChains) {
            names.add("long-chains");
        }
        if (groupedStocks) {
            names.add("grouped-stocks");
        }
        if (schedules) {
            names.add("schedules");
        }
        return names;
    }
}
