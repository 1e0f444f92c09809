package org.shortfall.ledger.backoffice.payouts;

import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.actions.Adjustment;
import org.shortfall.ledger.actions.Quote;
import org.shortfall.ledger.actions.SplitHistory;
import org.shortfall.ledger.backoffice.payouts.Dividends.Entry;
import org.shortfall.ledger.core.Verdict;
import org.shortfall.ledger.effects.ListedInstrument;
import org.shortfall.ledger.market.prices.Ticks;
import org.shortfall.ledger.names.InstrumentNames;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Dividend;
import org.shortfall.model.Kind;
import org.shortfall.model.Limits;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Tick;

/**
 * Lowers a stock's price from before a dividend by its amount, or equity would count that twice until the market opens. The
 * price is lowered in the shares of the ex time, and any later split converts it.
 *
 * @param ticks takes each lowered price, dated a nanosecond after the one that it replaces
 */
public record ExMarks(Sections state, Consumer<Tick> ticks) {
    /** {@code markPaid} adds the dividend to those that have been paid. */
    void paying(Entry entry, Runnable markPaid) {
        // That includes the shares of a split at the ex time itself, whose lowered price can't be dated before it.
        BitSet derived = derivedEras(entry.instrument(), entry.dividend().exTimeNs() - 1);
        markPaid.run();
        lower(entry.instrument(), List.of(entry.dividend()));
        deriveAgain(entry.instrument(), derived);
        lowerOverride(state, entry.instrument());
    }

    static void lowerOverride(Sections state, int id) {
        Adjustment standing = state.adjustments.of(id);
        if (standing.override() != null && state.versions.has(RuleChange.OVERRIDES_GO_EX)) {
            state.adjustments.set(id, exDividends(state, id, standing));
        }
    }

    static Adjustment exDividends(Sections state, int id, Adjustment adjustment) {
        return state.instruments.get(id).terms().kind() == Kind.STOCK && state.versions.has(RuleChange.OVERRIDES_GO_EX)
                ? adjustment.exDividends(state.dividends.paid(id))
                : adjustment;
    }

    /** Takes a price that is dated before a dividend which has been paid, and so still has that in it. */
    public Verdict late(int id, long timeNs, Supplier<Verdict> take) {
        BitSet derived = derivedEras(id, timeNs);
        Verdict verdict = take.get();
        if (verdict.equals(Verdict.SAVED) && quoteAt(id, timeNs).timeNs() == timeNs) {
            SplitHistory splits = erasOf(id);
            List<Dividend> inThePrice = state.dividends.paid(id).stream()
                    // Later shares with a price of their own have had their dividends taken out of that.
                    .filter(dividend -> splits == null
                            || splits.eraAt(dividend.exTimeNs()) == splits.eraAt(timeNs)
                            || (dividend.exTimeNs() > timeNs
                                    && quoteAt(id, dividend.exTimeNs()).origin() == Quote.Origin.CARRIED))
                    .sorted(Comparator.comparingLong(Dividend::exTimeNs))
                    .toList();
            lower(id, inThePrice);
            deriveAgain(id, derived);
        }
        return verdict;
    }

    /** Dividends at the very time of a split go together, as the first would leave a price that is dated then. */
    void lower(int id, List<Dividend> dividends) {
        if (erasOf(id) == null) {
            dividends.forEach(each -> lower(id, each.exTimeNs(), each.amount()));
        } else {
            dividends.stream()
                    .collect(Collectors.toMap(Dividend::exTimeNs, Dividend::amount, Long::sum, TreeMap::new))
                    .forEach((exTimeNs, amount) -> lower(id, exTimeNs, amount));
        }
    }

    /** A bond's price leaves out its coupon, and an opening price has no time to judge it by. */
    private void lower(int id, long exTimeNs, long amount) {
        Quote latest = quoteAt(id, exTimeNs);
        SplitHistory splits = state.adjustments.of(id).splits();
        long timeNs = latest.timeNs() + 1;
        long mark = state.adjustments.marketMark(id);
        if (splits != null) {
            int era = state.versions.has(RuleChange.LATE_PRICES_GO_EX) ? splits.eraAt(exTimeNs) : splits.presentEra();
            timeNs = Math.max(
                    timeNs, era == 0 ? 0 : splits.conversions().get(era - 1).effectiveNs());
            mark = era == splits.presentEra() ? mark : splits.price(era);
        }
        boolean isPriced = latest.origin() == Quote.Origin.CARRIED
                ? isPricedBefore(id, exTimeNs)
                : latest.origin() == Quote.Origin.SEEN && latest.timeNs() != ListedInstrument.NEVER_TICKED;
        if (state.instruments.get(id).terms().kind() == Kind.STOCK && isPriced && timeNs <= exTimeNs) {
            set(id, mark - amount, timeNs);
        }
    }

    private boolean isPricedBefore(int id, long timeNs) {
        SplitHistory splits = Objects.requireNonNull(erasOf(id));
        return splits.quotes().subList(0, splits.eraAt(timeNs)).stream()
                .anyMatch(quote ->
                        quote.origin() == Quote.Origin.SEEN && quote.timeNs() != ListedInstrument.NEVER_TICKED);
    }

    /**
     * Undoes what dividends that are for a late split's new shares took from a price in the old. Returns false if the mark is in the
     * new shares, or was never lowered.
     */
    boolean raiseOldMark(int stock, long effectiveNs, List<Entry> lowering) {
        long pricedNs = state.instruments.latestTick(stock).timeNs();
        if (pricedNs == ListedInstrument.NEVER_TICKED || pricedNs >= effectiveNs - 1) {
            return false;
        }
        long amounts =
                lowering.stream().mapToLong(entry -> entry.dividend().amount()).sum();
        set(stock, state.adjustments.marketMark(stock) + amounts, pricedNs + 1);
        return true;
    }

    /** The eras after this time whose price is only the one before, converted and lowered. They must follow a change of that. */
    private BitSet derivedEras(int id, long timeNs) {
        BitSet derived = new BitSet();
        SplitHistory splits = erasOf(id);
        for (int era = splits == null ? 0 : splits.eraAt(timeNs) + 1;
                splits != null && era <= splits.presentEra();
                era++) {
            Quote quote = splits.quotes().get(era);
            derived.set(
                    era,
                    quote.origin() == Quote.Origin.SEEN
                            && Ticks.mayBeLoweredFrom(
                                    splits.conversions().get(era - 1).effectiveNs(), quote.timeNs())
                            // A late split may have moved the era's dividends on, and put its price back.
                            && (paidIn(id, splits, era).findAny().isPresent()
                                    || quote.timeNs()
                                            > splits.conversions().get(era - 1).effectiveNs())
                            && quote.price() == derivedPrice(id, splits, era));
        }
        return derived;
    }

    private void deriveAgain(int id, BitSet eras) {
        eras.stream().forEach(era -> {
            SplitHistory splits = Objects.requireNonNull(erasOf(id));
            Quote quote = splits.quotes().get(era);
            if (quote.price() != derivedPrice(id, splits, era)) {
                set(id, derivedPrice(id, splits, era), quote.timeNs() + 1);
            }
        });
    }

    private long derivedPrice(int id, SplitHistory splits, int era) {
        return Math.max(
                0,
                splits.conversions().get(era - 1).ratio().price(splits.price(era - 1))
                        - paidIn(id, splits, era).sum());
    }

    private LongStream paidIn(int id, SplitHistory splits, int era) {
        return state.dividends.paid(id).stream()
                .filter(dividend -> splits.eraAt(dividend.exTimeNs()) == era)
                .mapToLong(Dividend::amount);
    }

    /** The last price of the shares of this time. */
    private Quote quoteAt(int id, long timeNs) {
        SplitHistory splits = erasOf(id);
        return splits == null
                ? state.instruments.latestTick(id)
                : splits.quotes().get(splits.eraAt(timeNs));
    }

    /** Null if the stock has not split. Before version 5 only its latest price was lowered. */
    private @Nullable SplitHistory erasOf(int id) {
        return state.versions.has(RuleChange.ACTIONS_IN_ANY_ORDER) && !state.adjustments.isSettled(id)
                ? state.adjustments.of(id).splits()
                : null;
    }

    private void set(int id, long price, long timeNs) {
        ticks.accept(new Tick(nameAt(id, timeNs), Math.clamp(price, 0, Limits.MAX_PRICE), timeNs));
    }

    /** A merged stock's present name is its buyer's. */
    private String nameAt(int id, long timeNs) {
        InstrumentNames names = state.names.instruments();
        return erasOf(id) == null || names.survives(id) ? names.nameToPrice(id, timeNs) : names.nameAt(id, timeNs);
    }
}
