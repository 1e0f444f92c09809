package org.shortfall.model;

import java.util.List;

/**
 * A bust or correction whose trade is not in the account that it names, if it names one. Any other account that is later given a trade
 * under one of these names, by whatever route, gets its doubt.
 */
public record StrayAmendment(UnbookedAmendment amendment, List<String> names) implements Input.ForEveryShard {
    private static final int MOST_NAMES = 8;

    public StrayAmendment {
        Limits.whole("the number of names", names.size(), 1, MOST_NAMES);
        names.forEach(name -> Limits.name("exec_id", name));
        names = List.copyOf(names);
    }
}
