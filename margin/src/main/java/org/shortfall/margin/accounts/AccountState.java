package org.shortfall.margin.accounts;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.shortfall.margin.rules.Holdings;
import org.shortfall.margin.rules.Lot;
import org.shortfall.margin.rules.Terms;
import org.shortfall.margin.rules.Tie;
import org.shortfall.model.Decimals;
import org.shortfall.model.Method;

/** The replicated facts of one account. Nothing here depends on terms or marks. */
public final class AccountState {
    private static final SortedSet<Tie> NO_TIES = Collections.emptySortedSet();

    public final Lots lots;
    public Method method;
    public long houseMultiplier = Decimals.ONE;
    public @Nullable String schedule;
    public boolean incomplete;

    private final Balance usd = new Balance();

    // Most accounts have nothing in these, and share one empty collection. Otherwise they are sorted.
    private Map<Integer, Balance> foreign = Collections.emptyMap();
    private SortedSet<Tie> ties = NO_TIES;

    private Provenance provenance;

    /** Whether a frozen copy has been given this very provenance. */
    private boolean hasLentProvenance;

    public AccountState(Method method) {
        this(method, new Lots(), new Provenance());
    }

    private AccountState(Method method, Lots lots, Provenance provenance) {
        this.method = method;
        this.lots = lots;
        this.provenance = provenance;
    }

    /** See {@link Lots#freeze}. A snapshot may hold a copy of every account through a collection, so a copy has few objects. */
    AccountState freeze() {
        AccountState copy = new AccountState(method, lots.freeze(), provenance);
        hasLentProvenance = true;
        copy.incomplete = incomplete;
        copy.houseMultiplier = houseMultiplier;
        copy.schedule = schedule;
        copy.usd.set(usd);
        foreign.forEach((currency, balance) -> copy.cash(currency).set(balance));
        ties.forEach(tie -> copy.tiesToChange().add(tie));
        return copy;
    }

    /** It must not be changed, since another thread may be reading it. */
    public Provenance provenance() {
        return provenance;
    }

    public Provenance provenanceToChange() {
        if (hasLentProvenance && lots.isFrozen()) {
            provenance = provenance.copy();
        }
        hasLentProvenance = false;
        return provenance;
    }

    public List<Tie> ties() {
        return ties.isEmpty() ? List.of() : List.copyOf(ties);
    }

    /** Always the same set. */
    @SuppressWarnings("ReferenceEquality")
    public SortedSet<Tie> tiesToChange() {
        if (ties == NO_TIES) {
            ties = new TreeSet<>();
        }
        return ties;
    }

    public Balance cash(int currency) {
        if (currency == Terms.USD) {
            return usd;
        } else if (foreign.isEmpty()) {
            foreign = new TreeMap<>();
        }
        return foreign.computeIfAbsent(currency, _ -> new Balance());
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
        return new Holdings(method, incomplete, cash, held, List.of(), houseMultiplier, List.copyOf(ties), schedule);
    }
}
