package org.shortfall.replica.queries;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.AccountCopy;
import org.shortfall.ledger.TaggedValuation;
import org.shortfall.ledger.TrustedMarket;
import org.shortfall.ledger.effects.ListedInstrument;
import org.shortfall.ledger.market.FrozenMarket;
import org.shortfall.ledger.names.NameTables;
import org.shortfall.margin.rules.Breakdown;
import org.shortfall.margin.rules.Holdings;
import org.shortfall.margin.rules.Lot;
import org.shortfall.margin.rules.MarkedTerms;
import org.shortfall.margin.rules.Reference;
import org.shortfall.margin.rules.Terms;
import org.shortfall.model.Answer;
import org.shortfall.model.Decimals;
import org.shortfall.model.Margin;
import org.shortfall.model.Reason;
import org.shortfall.model.Times;
import org.shortfall.protocol.service.AccountDetail;
import org.shortfall.protocol.service.NameSearch;
import org.shortfall.protocol.service.Query;

/** Puts names to the reference calculation's breakdown of one account. */
final class AccountDetails {
    private final AccountCopy copy;
    private final NameTables names;
    private final Holdings holdings;
    private final Breakdown breakdown;
    private final Map<Integer, BigDecimal> usdPerUnit = new HashMap<>();

    private record Ranked<T>(T item, BigDecimal usd) {}

    private AccountDetails(AccountCopy copy) {
        this.copy = copy;
        names = copy.names();
        holdings = copy.holdings();
        breakdown = Reference.explain(holdings, copy.market());
        breakdown
                .currencies()
                .forEach(each -> usdPerUnit.put(each.currency(), Decimals.toBigDecimal(each.usdPerUnit())));
    }

    static AccountDetail of(Query.Detail query, @Nullable AccountCopy copy, Function<TaggedValuation, Answer> aging) {
        if (copy == null) {
            throw QueryException.noSuchAccount(query.account());
        }
        return new AccountDetails(copy).describe(query, aging);
    }

    private AccountDetail describe(Query.Detail query, Function<TaggedValuation, Answer> aging) {
        Map<String, BigDecimal> cash = new TreeMap<>();
        breakdown.currencies().forEach(each -> cash.put(currency(each.currency()), each.cash()));
        List<Ranked<AccountDetail.Position>> positions = positions();
        NameSearch search = query.search();
        List<Ranked<AccountDetail.BookTotal>> books = books(positions, search);
        positions.removeIf(each -> !search.finds(each.item().instrument())
                && !search.finds(each.item().book()));
        List<Ranked<Supplier<AccountDetail.Charge>>> charges = charges(query);
        List<AccountDetail.BookTotal> booksShown = page(books, query);
        List<AccountDetail.Position> positionsShown = page(positions, query);
        List<AccountDetail.Charge> chargesShown =
                page(charges, query).stream().map(Supplier::get).toList();
        TrustedMarket trusted = new TrustedMarket(copy.market());
        List<AccountDetail.Stake> stakes = stakes(trusted);
        Margin ifTrusted =
                stakes.isEmpty() ? null : Reference.value(holdings, trusted).margin();
        return new AccountDetail(
                aging.apply(TaggedValuation.of(query.account(), breakdown.valuation(), copy.tag())),
                holdings.method(),
                cash,
                books.size(),
                booksShown,
                positions.size(),
                positionsShown,
                charges.size(),
                chargesShown,
                oldestManualPrice(),
                overriddenMarks(),
                stakes.stream().limit(Math.max(0, query.limit())).toList(),
                ifTrusted,
                holdings.schedule(),
                holdings.schedule() == null ? null : breakdown.regulatoryRequirement());
    }

    private List<AccountDetail.Stake> stakes(TrustedMarket trusted) {
        List<AccountDetail.Stake> stakes = new ArrayList<>();
        trusted.stakesOf(holdings)
                .forEach((instrument, amount) -> copy.market().doubts(instrument).stream()
                        .filter(reason -> reason.cause() == Reason.Cause.SUSPECT_MARK)
                        .forEach(reason -> stakes.add(new AccountDetail.Stake(
                                reason.instrument(), reason.message(), trusted.price(instrument), amount))));
        stakes.sort(Comparator.comparing(AccountDetail.Stake::atStake)
                .reversed()
                .thenComparing(AccountDetail.Stake::instrument));
        return stakes;
    }

    private IntStream marksInUse() {
        FrozenMarket market = copy.market();
        IntStream ofLots = holdings.lots().stream()
                .filter(lot -> lot.quantity().signum() != 0)
                .flatMapToInt(lot -> IntStream.of(
                        lot.instrument(),
                        market.listing(lot.instrument()).terms().underlying()));
        return IntStream.concat(ofLots, breakdown.currencies().stream().mapToInt(Breakdown.Currency::currency))
                .filter(market::isListed);
    }

    private List<String> overriddenMarks() {
        return marksInUse()
                .filter(instrument -> copy.market().listing(instrument).overridden())
                .distinct()
                .mapToObj(names.instruments()::name)
                .sorted()
                .toList();
    }

    private AccountDetail.@Nullable ManualPrice oldestManualPrice() {
        FrozenMarket market = copy.market();
        return marksInUse()
                .filter(market::hasManualPrice)
                .mapToObj(market::entry)
                .min(Comparator.comparingLong(ListedInstrument::markTimeNs))
                .map(oldest -> new AccountDetail.ManualPrice(
                        oldest.terms().instrument(),
                        oldest.markTimeNs() == ListedInstrument.NEVER_TICKED
                                ? null
                                : Times.toInstant(oldest.markTimeNs())))
                .orElse(null);
    }

    private List<Ranked<AccountDetail.Position>> positions() {
        List<Ranked<AccountDetail.Position>> positions = new ArrayList<>();
        for (Lot lot : holdings.lots()) {
            if (lot.quantity().signum() != 0) {
                MarkedTerms listing = copy.market().listing(lot.instrument());
                BigDecimal quantity = lot.quantity();
                BigDecimal mark = Decimals.toBigDecimal(copy.market().valuedAt(lot.instrument()));
                BigDecimal value = quantity.multiply(
                                listing.terms().multiplier().toBigDecimal())
                        .multiply(mark);
                int currency = listing.terms().currency();
                var position = new AccountDetail.Position(
                        names.books().name(lot.book()),
                        names.instruments().name(lot.instrument()),
                        quantity,
                        mark,
                        value,
                        currency(currency));
                positions.add(new Ranked<>(position, inUsd(value, currency)));
            }
        }
        return positions;
    }

    private static List<Ranked<AccountDetail.BookTotal>> books(
            List<Ranked<AccountDetail.Position>> positions, NameSearch search) {
        Map<String, AccountDetail.BookTotal> books = new TreeMap<>();
        for (Ranked<AccountDetail.Position> position : positions) {
            String book = position.item().book();
            books.merge(
                    book,
                    new AccountDetail.BookTotal(book, 1, position.usd()),
                    (sum, one) -> new AccountDetail.BookTotal(
                            book, sum.positions() + 1, sum.value().add(one.value())));
        }
        return books.values().stream()
                .filter(total -> search.finds(total.book()))
                .map(total -> new Ranked<>(total, total.value()))
                .toList();
    }

    private List<Ranked<Supplier<AccountDetail.Charge>>> charges(Query.Detail query) {
        List<Ranked<Supplier<AccountDetail.Charge>>> ranked = new ArrayList<>();
        new ChargeDetails(copy, query.limit())
                .forEach(
                        query.account(),
                        breakdown,
                        (amount, currency, charge) -> ranked.add(new Ranked<>(charge, inUsd(amount, currency))));
        if (!query.search().equals(NameSearch.ALL)) {
            ranked.removeIf(each -> !concerns(each.item().get(), query.search()));
        }
        return ranked;
    }

    private static boolean concerns(AccountDetail.Charge charge, NameSearch search) {
        return search.finds(charge.subject())
                || search.finds(charge.rule())
                || charge.legs().stream().anyMatch(leg -> search.finds(leg.instrument()));
    }

    private static <T> List<T> page(List<Ranked<T>> all, Query.Detail query) {
        Comparator<Ranked<T>> bySize =
                Comparator.comparing(ranked -> ranked.usd().abs());
        return all.stream()
                .sorted(bySize.reversed())
                .skip(Math.max(0, query.offset()))
                .limit(Math.max(0, query.limit()))
                .map(Ranked::item)
                .toList();
    }

    private BigDecimal inUsd(BigDecimal amount, int currency) {
        return amount.multiply(usdPerUnit.computeIfAbsent(
                currency,
                id -> id == Terms.USD
                        ? BigDecimal.ONE
                        : Decimals.toBigDecimal(copy.market().listing(id).mark())));
    }

    private String currency(int currency) {
        return ChargeDetails.currencyName(names, currency);
    }
}
