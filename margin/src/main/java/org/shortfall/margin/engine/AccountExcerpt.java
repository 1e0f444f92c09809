package org.shortfall.margin.engine;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.margin.rules.Breakdown;
import org.shortfall.margin.rules.Holdings;
import org.shortfall.margin.rules.ListedMarket;
import org.shortfall.margin.rules.Market;
import org.shortfall.margin.rules.Reference;
import org.shortfall.margin.rules.Rules;
import org.shortfall.margin.rules.Valuation;
import org.shortfall.model.Margin;

/**
 * An account's exact totals, and the part of it that a what-if can change. Charges add up over netting sets, so the
 * supposed totals are the actual ones, less that part as it is, plus that part as supposed. Any thread may use it.
 *
 * @param part all of the account's cash, and some or all of its lots
 * @param market has the instruments of the part, and those that the what-if names
 */
public record AccountExcerpt(
        Valuation actual, List<Breakdown.Currency> totals, Holdings part, boolean isWhole, ListedMarket market) {
    /**
     * What a what-if changes, as instrument ids. Ids that are not defined are ignored.
     *
     * @param traded instruments and currencies whose quantities change
     * @param repriced instruments whose marks change
     * @param isEverything whether every lot is wanted
     */
    public record Scope(List<Integer> traded, List<Integer> repriced, boolean isEverything) {
        public Scope everything() {
            return new Scope(traded, repriced, true);
        }
    }

    /**
     * The whole account's margin if the part were this one, with the feeds and stale reasons of the part alone. Returns
     * null if the part's flags change, since the rest of the account then decides which flags remain.
     */
    public @Nullable Valuation valueWith(Holdings supposedPart, Market supposedMarket) {
        Breakdown after = Reference.explain(supposedPart, supposedMarket);
        if (isWhole) {
            return after.valuation();
        }
        Breakdown before = Reference.explain(part, market);
        if (!haveSameFlags(before.valuation().margin(), after.valuation().margin())) {
            return null;
        }
        Map<Integer, Breakdown.Currency> sums = new HashMap<>();
        Stream.of(
                        totals.stream(),
                        after.currencies().stream(),
                        before.currencies().stream().map(Breakdown.Currency::negated))
                .flatMap(Function.identity())
                .forEach(each -> sums.merge(each.currency(), each, Breakdown.Currency::plus));
        Margin flags = actual.margin();
        return new Valuation(
                Rules.margin(
                                sums.values(),
                                part.houseMultiplier(),
                                market.schedule(part.schedule()),
                                flags.incomplete(),
                                flags.overridden())
                        .withReasons(flags.reasons()),
                after.valuation().feedMask(),
                after.valuation().staleReasons());
    }

    private static boolean haveSameFlags(Margin one, Margin other) {
        return one.overridden() == other.overridden() && one.reasons().equals(other.reasons());
    }
}
