package org.shortfall.harness.workload;

import java.util.ArrayList;
import java.util.List;

/**
 * The ways in which a book's instruments and their ticks can differ from the standard ones.
 *
 * @param noVectors no option has a supplied vector, so the cluster prices them all
 * @param longChains the same number of options are on a few underlyings, which have hundreds of series each
 * @param groupedStocks every stock is in a group, except for those of the {@link Probes}
 * @param schedules a fifth of the accounts are on {@link WorkloadSchedules house schedules}
 * @param flat the options take nine tenths of the ticks and share them more evenly, so fewer ticks are conflated
 * @param sequencedFeeds no tick is late or lost on its way to any site
 */
public record MarketShape(
        boolean noVectors,
        boolean longChains,
        boolean groupedStocks,
        boolean schedules,
        boolean flat,
        boolean sequencedFeeds) {
    public static final MarketShape STANDARD = new MarketShape(false, false, false);

    public MarketShape(boolean noVectors, boolean longChains, boolean groupedStocks) {
        this(noVectors, longChains, groupedStocks, false, false, false);
    }

    /** A short name for each difference from the standard book. The shape of the ticks does not change what is loaded. */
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
