package org.shortfall.replica.queries;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.shortfall.ledger.AccountCopies;
import org.shortfall.ledger.Census;
import org.shortfall.ledger.market.FrozenMarket;
import org.shortfall.margin.accounts.FrozenAccount;
import org.shortfall.margin.rules.Terms;
import org.shortfall.model.Answer;
import org.shortfall.model.Decimals;
import org.shortfall.model.Margin;
import org.shortfall.model.Reason;
import org.shortfall.protocol.service.HolderList;
import org.shortfall.protocol.service.Listing;

/** Picks one instrument, and the options on it, out of copies of accounts. */
record HolderSearch(NamedMarket<FrozenMarket> named, int instrument) {
    HolderList among(AccountCopies copies, List<FrozenAccount> accounts, Function<Census, Listing> aging, int limit) {
        BitSet wanted = new BitSet();
        IntStream.range(0, named.names().instruments().size())
                .filter(id -> named.market().canValue(id)
                        && named.terms(id).kind().isOption()
                        && named.terms(id).underlying() == instrument)
                .forEach(wanted::set);
        wanted.set(instrument);
        Census census = copies.census();
        Listing actual = aging.apply(new Census(
                census.tag(),
                census.accounts(),
                copies.otherIncomplete().stream()
                        .filter(value -> mayHide(value.margin(), wanted))
                        .toList(),
                0));
        List<HolderList.Holder> holders = IntStream.range(0, accounts.size())
                .mapToObj(row -> holder(actual.answers().get(row), accounts.get(row), wanted))
                .filter(holder ->
                        holder.quantity().signum() != 0 || !holder.options().isEmpty())
                .sorted(HolderList.LARGEST_FIRST)
                .toList();
        Set<String> listed =
                holders.stream().map(holder -> holder.answer().account()).collect(Collectors.toSet());
        List<Answer> doubtful = Stream.concat(actual.answers().stream(), actual.doubtful().stream())
                .filter(answer -> !listed.contains(answer.account()) && mayHide(answer.margin(), wanted))
                .sorted(Comparator.comparing((Answer answer) -> answer.margin().excess())
                        .thenComparing(Answer::account))
                .toList();
        return HolderList.of(holders, doubtful, actual, limit);
    }

    /** Whether an account may hold one of these without showing it. Only a doubt about another known instrument rules that out. */
    private boolean mayHide(Margin margin, BitSet wanted) {
        return margin.reasons().size() >= Reason.MOST_PER_FLAG
                || margin.reasons().stream()
                        .mapToInt(reason -> named.names().instruments().id(reason.instrument()))
                        .anyMatch(id -> !named.market().canValue(id) || wanted.get(id));
    }

    private HolderList.Holder holder(Answer answer, FrozenAccount account, BitSet wanted) {
        SortedMap<Integer, BigDecimal> nets = account.netsOf(wanted);
        BigDecimal own = Objects.requireNonNullElse(nets.remove(instrument), BigDecimal.ZERO);
        List<HolderList.OptionHeld> options = nets.entrySet().stream()
                .filter(net -> net.getValue().signum() != 0)
                .map(net -> new HolderList.OptionHeld(
                        named.names().instruments().name(net.getKey()),
                        Decimals.shortest(net.getValue()),
                        usd(net.getKey(), net.getValue())))
                .toList();
        return new HolderList.Holder(answer, Decimals.shortest(own), usd(instrument, own), options);
    }

    private BigDecimal usd(int held, BigDecimal quantity) {
        Terms terms = named.terms(held);
        long usdPerUnit =
                terms.currency() == Terms.USD ? Decimals.ONE : named.market().valuedAt(terms.currency());
        return quantity.multiply(terms.multiplier().toBigDecimal())
                .multiply(Decimals.toBigDecimal(named.market().valuedAt(held)))
                .multiply(Decimals.toBigDecimal(usdPerUnit))
                .setScale(2, RoundingMode.HALF_EVEN);
    }
}
