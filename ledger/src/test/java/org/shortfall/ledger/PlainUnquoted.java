package org.shortfall.ledger;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;
import org.shortfall.ledger.market.MarkHistory;
import org.shortfall.margin.rules.Anchor;
import org.shortfall.model.Decimals;
import org.shortfall.model.Reason;

/** The options of a {@link RandomJournal} that were not quoted through a large move. No feed has named any. */
final class PlainUnquoted {
    private record Seen(long quoteNs, long quotedAt) {}

    /** The ledger's own class, which {@code MarkHistoryTest} checks. */
    final MarkHistory history = new MarkHistory();

    private final Map<Integer, Seen> seen = new HashMap<>();
    private final Set<Integer> doubted = new HashSet<>();

    void look(int option, Anchor at, long quoteNs, boolean hasOnlyTheStockTicked, boolean isStockSuspect) {
        Seen old = seen.get(option);
        long quotedAt = at.underlyingMark();
        long standsFromNs = history.nearestFromNs(at.option().underlying());
        if (old != null) {
            if (quoteNs < standsFromNs && quoteNs != old.quoteNs) {
                quotedAt = history.markNearest(at.option().underlying(), quoteNs, quotedAt);
                doubted.remove(option);
            } else if (quoteNs < standsFromNs || (hasOnlyTheStockTicked && quoteNs == old.quoteNs)) {
                quotedAt = old.quotedAt;
            }
        }
        seen.put(option, new Seen(quoteNs, quotedAt));
        if (!at.hasMovedFarFrom(quotedAt)) {
            doubted.remove(option);
        } else if (!isStockSuspect && at.misstatesLossSince(quotedAt)) {
            doubted.add(option);
        }
    }

    /** Those in doubt that have been quoted since they were looked at. */
    List<Integer> quotedAgain(IntToLongFunction pricedNs) {
        return doubted.stream()
                .filter(option -> pricedNs.applyAsLong(option) != seen.get(option).quoteNs)
                .toList();
    }

    Stream<Reason> reasons(int option, String name) {
        return doubted.contains(option)
                ? Stream.of(new Reason(
                        Reason.Cause.UNQUOTED_OPTION,
                        name,
                        "",
                        "",
                        "its mark goes with the underlying at " + Decimals.format(seen.get(option).quotedAt)
                                + ": price it, supply its vector, or confirm it"))
                : Stream.empty();
    }
}
