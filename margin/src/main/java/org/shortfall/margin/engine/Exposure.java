package org.shortfall.margin.engine;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.shortfall.margin.accounts.AccountState;
import org.shortfall.margin.accounts.Lots;
import org.shortfall.margin.accounts.ReadAhead;
import org.shortfall.margin.rules.Breakdown;
import org.shortfall.margin.rules.Rules;
import org.shortfall.margin.rules.Terms;
import org.shortfall.margin.rules.Valuation;
import org.shortfall.model.Decimals;
import org.shortfall.model.Margin;
import org.shortfall.model.Method;
import org.shortfall.model.PackedMargins;
import org.shortfall.model.Quantity;

/**
 * An account as the engine follows it: its {@link Entries}, and a sleeve of the {@link Totals} for each currency. It
 * all derives from the {@link AccountState}, so it can be closed and built again at any time.
 *
 * <p>A position that the lists cannot hold is <i>wide</i>. One share or contract stands in for it there, and its net is
 * {@link SetAside}.
 */
final class Exposure {
    private static final long MOST_MILLIONTHS = Quantities.MOST * Quantity.ONE;
    private static final double MOST_UNITS = 0x1p58;
    private static final long PER_CENT = Decimals.ONE / 100;

    private final Instruments instruments;
    private final Totals totals;
    private final int account;
    private final AccountState state;
    private final Entries entries;
    private final Dependencies dependencies = new Dependencies();
    private final int usdSleeve;
    private List<ForeignSleeve> foreign = List.of();
    private Map<Integer, BigDecimal> wide = Map.of();

    private static final class ForeignSleeve {
        final int currency;
        final int sleeve;
        int positions;

        ForeignSleeve(int currency, int sleeve) {
            this.currency = currency;
            this.sleeve = sleeve;
        }
    }

    /** It starts with the cash. The caller {@linkplain #add adds} the lots. */
    Exposure(ByInstrument index, int account, AccountState state) {
        this.account = account;
        this.state = state;
        instruments = index.instruments();
        totals = index.totals();
        usdSleeve = openSleeve();
        entries = new Entries(index, state.method, state.lots.size());
        state.currencies()
                .forEach(currency -> addCash(currency, state.cash(currency).amount()));
    }

    /** Whether the account's USD sleeve is all there is to it. */
    boolean isPlain() {
        return foreign.isEmpty() && !hasHouseMultiplier();
    }

    private boolean hasHouseMultiplier() {
        return state.houseMultiplier != Decimals.ONE;
    }

    /** The totals depend only on whether there is one: the nets then also count what is exempt from it. */
    void followHouseMultiplier() {
        if (hasHouseMultiplier() == (totals.exemptCell(usdSleeve) == Totals.NO_CELL)) {
            entries.withoutNets(() -> {
                totals.setHasExempt(usdSleeve, hasHouseMultiplier());
                foreign.forEach(other -> totals.setHasExempt(other.sleeve, hasHouseMultiplier()));
            });
        }
    }

    Method method() {
        return state.method;
    }

    void addCash(int currency, long amount, long part) {
        int cell = Totals.equityCell(sleeve(currency));
        totals.add(cell, 1, amount);
        totals.addParts(cell, part, 1);
    }

    void addCash(int currency, BigDecimal amount) {
        totals.add(Totals.equityCell(sleeve(currency)), amount);
    }

    /** Adds to a position. */
    void add(int instrument, long millionths) {
        Terms terms = instruments.terms(instrument);
        long old = entries.quantity(instrument);
        if (Math.abs((double) millionths) <= 2.0 * MOST_MILLIONTHS
                && fits(terms, old + millionths)
                && !isWide(instrument)) {
            set(instrument, terms, old, old + millionths, false);
        } else {
            add(instrument, Quantity.toBigDecimal(millionths));
        }
    }

    /** The same for a quantity of any size. */
    void add(int instrument, BigDecimal change) {
        Terms terms = instruments.terms(instrument);
        BigDecimal quantity = quantity(instrument).add(change);
        long narrow = Lots.narrow(quantity);
        boolean isWide = narrow == Lots.WIDE || !fits(terms, narrow);
        if (isWide) {
            wide = wide.isEmpty() ? new HashMap<>() : wide;
            wide.put(instrument, quantity);
        } else if (!wide.isEmpty()) {
            wide.remove(instrument);
        }
        // What stands in for a wide quantity has no side.
        instruments.doubts.sideMayHaveChanged(account, instrument);
        set(instrument, terms, entries.quantity(instrument), isWide ? Quantity.ONE : narrow, isWide);
    }

    /** Takes a position out of the totals, and returns it. */
    BigDecimal remove(int instrument) {
        BigDecimal quantity = quantity(instrument);
        add(instrument, quantity.negate());
        return quantity;
    }

    /** Net over the books. */
    BigDecimal quantity(int instrument) {
        return isWide(instrument)
                ? Objects.requireNonNull(wide.get(instrument))
                : Quantity.toBigDecimal(entries.quantity(instrument));
    }

    boolean isWide(int instrument) {
        return !wide.isEmpty() && wide.containsKey(instrument);
    }

    private static boolean fits(Terms terms, long millionths) {
        return Math.abs(millionths) <= MOST_MILLIONTHS && Math.abs(terms.roughUnits(millionths)) <= MOST_UNITS;
    }

    Entries entries() {
        return entries;
    }

    /** For {@link Prefetcher}. */
    long touch() {
        return dependencies.feedMask() + entries.pairCount();
    }

    /** Names what a change of position will need first. */
    void expectPosition(int instrument, ReadAhead reads) {
        entries.expectPosition(instrument, reads);
        dependencies.expect(reads);
        reads.add(totals.cells(), Totals.equityCell(usdSleeve));
    }

    void setInShortfall(boolean isInShortfall) {
        totals.setInShortfall(usdSleeve, isInShortfall);
    }

    void close() {
        for (int instrument : entries.instruments()) {
            set(instrument, instruments.terms(instrument), Quantity.ONE, 0, false);
        }
        totals.close(usdSleeve);
        foreign.forEach(other -> totals.close(other.sleeve));
    }

    /** By these totals and the currencies' marks that go with them. */
    Valuation value(Totals sums, IntToLongFunction rates) {
        if (!isInLongs(sums)) {
            return valueInDecimals(sums, rates);
        }
        Margin margin = new Margin(
                BigDecimal.valueOf(equityCents(sums), 2),
                BigDecimal.valueOf(requirementCents(sums), 2),
                state.incomplete,
                dependencies.overridden());
        return new Valuation(margin, dependencies.feedMask());
    }

    /** The same, making no object for a plain account. Returns the mask of feeds. */
    long value(Totals sums, IntToLongFunction rates, PackedMargins into, int row) {
        if (!isInLongs(sums)) {
            Valuation valuation = valueInDecimals(sums, rates);
            into.set(row, valuation.margin());
            return valuation.feedMask();
        }
        into.set(row, equityCents(sums), requirementCents(sums), state.incomplete, dependencies.overridden());
        return dependencies.feedMask();
    }

    /** Reads what a value will need. */
    long touchValue() {
        return dependencies.feedMask() + (state.incomplete ? 1 : 0) + totals.cells()[Totals.equityCell(usdSleeve)];
    }

    private boolean isInLongs(Totals sums) {
        return isPlain() && sums.isNarrow(usdSleeve);
    }

    private long equityCents(Totals sums) {
        return Math.floorDiv(sums.cells()[Totals.equityCell(usdSleeve)], PER_CENT);
    }

    private long requirementCents(Totals sums) {
        return Math.ceilDiv(Math.max(0, sums.ceiling(Totals.requirementCell(usdSleeve))), PER_CENT);
    }

    /** False only if the account is certainly still on the given side. It spares a sweep the exact conversions. */
    boolean mayHaveLeft(boolean shortfall) {
        long[] cells = totals.cells();
        double house = (double) state.houseMultiplier / Decimals.ONE;
        double equity = 0;
        double requirement = 0;
        double size = 0;
        double partsLeftOut = 0;
        for (int i = -1; i < foreign.size(); i++) {
            int sleeve = i < 0 ? usdSleeve : foreign.get(i).sleeve;
            int currency = i < 0 ? Terms.USD : foreign.get(i).currency;
            int exemptCell = totals.exemptCell(sleeve);
            if (!totals.isNarrow(sleeve)
                    || (exemptCell != Totals.NO_CELL && !totals.isNarrow(Totals.sleeveOf(exemptCell)))) {
                return true;
            }
            double rate = (double) usdPerUnit(currency) / Decimals.ONE;
            double addOnRate = (double) addOnRate(currency) / Decimals.ONE;
            double value = rate * cells[Totals.equityCell(sleeve)];
            double charges = house * rate * cells[Totals.requirementCell(sleeve)];
            double addOn = house * Math.abs(value) * addOnRate;
            double exempt = exemptCell == Totals.NO_CELL ? 0 : (house - 1) * rate * cells[exemptCell];
            equity += value;
            requirement += charges + addOn - exempt;
            size += Math.abs(value) + Math.abs(charges) + addOn + Math.abs(exempt);
            partsLeftOut += Math.abs(rate) * house * (3 + addOnRate);
        }
        double excess = equity - Math.max(0, requirement);
        return (shortfall ? -excess : excess) <= 2 * PER_CENT + 1e-9 * size + partsLeftOut;
    }

    private Valuation valueInDecimals(Totals sums, IntToLongFunction rates) {
        List<Breakdown.Currency> currencies = new ArrayList<>(1 + foreign.size());
        currencies.add(totalsOf(sums, Terms.USD, usdSleeve, Decimals.ONE));
        long feedMask = dependencies.feedMask();
        boolean overridden = dependencies.overridden();
        for (ForeignSleeve other : foreign) {
            if (isInUse(other)) {
                currencies.add(totalsOf(sums, other.currency, other.sleeve, rates.applyAsLong(other.currency)));
                feedMask |= 1L << instruments.terms(other.currency).feed();
                overridden |= instruments.isOverridden(other.currency);
            }
        }
        return new Valuation(Rules.margin(currencies, state.houseMultiplier, state.incomplete, overridden), feedMask);
    }

    private boolean isInUse(ForeignSleeve other) {
        return other.positions > 0 || !state.cash(other.currency).isZero();
    }

    /** False only if none of {@link #otherMarks} is among these. It makes no object. */
    boolean mayUseOtherMarks(BitSet among) {
        for (int i = 0; i < foreign.size(); i++) {
            if (among.get(foreign.get(i).currency)) {
                return true;
            }
        }
        return false;
    }

    boolean uses(int currency) {
        return foreign.stream().anyMatch(other -> other.currency == currency && isInUse(other));
    }

    /** The marks that the value uses beyond those of its entries, which are its currencies'. */
    IntStream otherMarks() {
        return foreign.stream().filter(this::isInUse).mapToInt(other -> other.currency);
    }

    private Breakdown.Currency totalsOf(Totals sums, int currency, int sleeve, long usdPerUnit) {
        return new Breakdown.Currency(
                currency,
                state.cash(currency).amount(),
                sums.amount(Totals.equityCell(sleeve)),
                sums.amount(Totals.requirementCell(sleeve)),
                totals.exemptCell(sleeve) == Totals.NO_CELL ? BigDecimal.ZERO : sums.amount(totals.exemptCell(sleeve)),
                usdPerUnit,
                addOnRate(currency));
    }

    private long usdPerUnit(int currency) {
        return currency == Terms.USD ? Decimals.ONE : instruments.mark(currency);
    }

    private long addOnRate(int currency) {
        return currency == Terms.USD ? 0 : instruments.terms(currency).rates().longRate();
    }

    private void set(int instrument, Terms terms, long oldQuantity, long quantity, boolean isWide) {
        if ((oldQuantity | quantity) == 0) {
            return;
        }
        entries.set(sleeve(terms.currency()), instrument, quantity, isWide);
        int opened = Long.signum(Math.abs(quantity)) - Long.signum(Math.abs(oldQuantity));
        if (opened == 0) {
            if ((oldQuantity ^ quantity) < 0) {
                instruments.doubts.sideMayHaveChanged(account, instrument);
            }
            return;
        }
        countUse(instrument, opened);
        if (terms.kind().isOption()) {
            countUse(terms.underlying(), opened);
        }
        if (terms.currency() != Terms.USD) {
            foreignSleeve(terms.currency()).positions += opened;
        }
    }

    /** Counts the instrument's feed, and whether its mark is overridden. */
    void countSource(int instrument, int uses) {
        dependencies.count(instruments, instrument, uses);
    }

    private void countUse(int instrument, int uses) {
        countSource(instrument, uses);
        instruments.doubts.useChanged(account, instrument);
    }

    private int openSleeve() {
        int sleeve = totals.open(account);
        totals.setHasExempt(sleeve, hasHouseMultiplier());
        return sleeve;
    }

    int usdSleeve() {
        return usdSleeve;
    }

    int sleeve(int currency) {
        return currency == Terms.USD ? usdSleeve : foreignSleeve(currency).sleeve;
    }

    private ForeignSleeve foreignSleeve(int currency) {
        for (ForeignSleeve other : foreign) {
            if (other.currency == currency) {
                return other;
            }
        }
        instruments.usedAsCurrency(currency);
        foreign = new ArrayList<>(foreign);
        foreign.add(new ForeignSleeve(currency, openSleeve()));
        return foreign.getLast();
    }
}
