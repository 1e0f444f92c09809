package org.shortfall.margin.accounts;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.shortfall.margin.rules.Holdings;
import org.shortfall.margin.rules.Lot;
import org.shortfall.margin.rules.Terms;
import org.shortfall.margin.rules.Tie;
import org.shortfall.model.Decimals;
import org.shortfall.model.Method;

/** The replicated facts of one account. Nothing here depends on terms or marks. */
public final class AccountState {
    public final Lots lots;
    final PastLots pastLots = new PastLots();
    public final Provenance provenance = new Provenance();
    public final SortedSet<Tie> ties = new TreeSet<>();
    public Method method;
    public long houseMultiplier = Decimals.ONE;
    public boolean incomplete;

    private final Balance usd = new Balance();
    private final SortedMap<Integer, Balance> foreign = new TreeMap<>();

    public AccountState(Method method) {
        this(method, new Lots());
    }

    private AccountState(Method method, Lots lots) {
        this.method = method;
        this.lots = lots;
    }

    /** See {@link Lots#freeze}. */
    AccountState freeze() {
        AccountState copy = new AccountState(method, lots.freeze());
        copy.incomplete = incomplete;
        copy.houseMultiplier = houseMultiplier;
        copy.usd.set(usd);
        foreign.forEach((currency, balance) -> copy.cash(currency).set(balance));
        pastLots.copyTo(copy.pastLots);
        copy.provenance.copyFrom(provenance);
        copy.ties.addAll(ties);
        return copy;
    }

    public Balance cash(int currency) {
        return currency == Terms.USD ? usd : foreign.computeIfAbsent(currency, _ -> new Balance());
    }

    public long prefetch() {
        return usd.prefetch() + lots.pairCount();
    }

    /** The currencies whose balance is not zero, in order. */
    public List<Integer> currencies() {
        List<Integer> currencies = new ArrayList<>();
        if (!usd.isZero()) {
            currencies.add(Terms.USD);
        }
        foreign.forEach((currency, balance) -> {
            if (!balance.isZero()) {
                currencies.add(currency);
            }
        });
        return currencies;
    }

    public Holdings holdings() {
        return holdings(lots.all());
    }

    /** With other lots in place of its own. */
    public Holdings holdings(List<Lot> held) {
        Map<Integer, BigDecimal> cash = new TreeMap<>();
        for (int currency : currencies()) {
            cash.put(currency, cash(currency).amount());
        }
        return new Holdings(method, incomplete, cash, held, List.of(), houseMultiplier, List.copyOf(ties));
    }
}
