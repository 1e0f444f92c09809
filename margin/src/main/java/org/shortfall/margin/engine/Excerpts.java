package org.shortfall.margin.engine;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.margin.accounts.AccountState;
import org.shortfall.margin.accounts.AccountStore;
import org.shortfall.margin.accounts.Lots;
import org.shortfall.margin.rules.Breakdown;
import org.shortfall.margin.rules.Holdings;
import org.shortfall.margin.rules.Lot;
import org.shortfall.margin.rules.Membership;
import org.shortfall.margin.rules.Terms;
import org.shortfall.model.Kind;

/** Copies an {@link AccountExcerpt} out of a book, on the book's thread. */
record Excerpts(Instruments instruments, AccountStore accounts, MarginCache cache) {
    /** Returns null if the excerpt would have more than {@code mostLots}. */
    @Nullable
    AccountExcerpt of(int account, AccountExcerpt.Scope scope, int mostLots) {
        BitSet changed = new BitSet();
        defined(scope.repriced()).forEach(id -> addWithDerivatives(id, changed));
        // An exchange rate converts the totals and the least charges of everything in its currency.
        List<Breakdown.Currency> totals = cache.totals(account);
        boolean isWhole = scope.isEverything()
                || changed.stream().anyMatch(id -> instruments.terms(id).kind() == Kind.FX)
                || totals.stream().anyMatch(each -> each.currency() != Terms.USD && changed.get(each.currency()));
        defined(scope.traded()).forEach(changed::set);
        BitSet wanted = isWhole ? new BitSet() : nettedWith(changed);
        // Credits between commodities can join any two contracts of a SPAN file.
        boolean wantsSpan = wanted.stream()
                .anyMatch(
                        id -> instruments.isDefined(id) && instruments.terms(id).isBySpan());
        AccountState state = accounts.get(account);
        List<Lot> lots = new ArrayList<>();
        Lots.Visitor copy = (instrument, book, _, quantity) -> {
            if (quantity != 0
                    && (isWhole
                            || wanted.get(instrument)
                            || (wantsSpan && instruments.terms(instrument).isBySpan()))
                    && lots.size() <= mostLots) {
                lots.add(new Lot(instrument, book, state.lots.exact(instrument, book, quantity)));
            }
        };
        if (isWhole || wantsSpan) {
            state.lots.forEach(copy);
        } else {
            state.lots.forEachIn(wanted, copy);
        }
        if (lots.size() > mostLots) {
            return null;
        }

        Holdings part = state.holdings(lots).withDoubts(instruments.doubts.ofAccount(account));
        MarketExcerpt market = new MarketExcerpt(instruments);
        lots.forEach(lot -> market.add(lot.instrument(), instruments));
        part.ties().forEach(tie -> market.add(tie.instrument(), instruments));
        Stream.of(part.cash().keySet(), scope.traded(), scope.repriced())
                .flatMap(Collection::stream)
                .forEach(id -> market.add(id, instruments));
        return new AccountExcerpt(cache.value(account), totals, part, isWhole, market);
    }

    /**
     * Every instrument that can share a netting set with a changed one, under either method. That may include a part of
     * another set, which does no harm: it is unchanged, so its charge is subtracted and added again.
     */
    private BitSet nettedWith(BitSet changed) {
        Set<Integer> heads = new HashSet<>();
        Set<Integer> classes = new HashSet<>();
        changed.stream().filter(instruments::isResolved).forEach(id -> {
            heads.add(instruments.terms(id).head(id));
            int riskClass = instruments.classOf(id);
            Membership membership = instruments.groupOf(riskClass);
            if (classes.add(riskClass) && membership != null) {
                classes.addAll(instruments.classesIn(membership.group()));
            }
        });
        classes.forEach(riskClass -> heads.addAll(instruments.namedIn(riskClass)));

        BitSet netted = new BitSet();
        for (int head : heads) {
            netted.set(head);
            instruments.optionsOn(head).forEachInt(netted::set);
        }
        return netted;
    }

    private void addWithDerivatives(int instrument, BitSet into) {
        if (!into.get(instrument)) {
            into.set(instrument);
            instruments.optionsOn(instrument).forEachInt(option -> addWithDerivatives(option, into));
        }
    }

    private Stream<Integer> defined(List<Integer> ids) {
        return ids.stream().filter(instruments::isDefined);
    }
}
