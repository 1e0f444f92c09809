package org.shortfall.replica.queries;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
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
        NameSearch search = query.search();
        RankedPage<AccountDetail.Position> positions = new RankedPage<>(query.offset(), query.limit());
        Map<String, AccountDetail.BookTotal> totals = new TreeMap<>();
        forEachPosition((position, usd) -> {
            totals.merge(
                    position.book(),
                    new AccountDetail.BookTotal(position.book(), 1, usd),
                    (sum, one) -> new AccountDetail.BookTotal(
                            sum.book(), sum.positions() + 1, sum.value().add(one.value())));
            if (search.finds(position.instrument()) || search.finds(position.book())) {
                positions.add(position, usd);
            }
        });
        RankedPage<AccountDetail.BookTotal> books = new RankedPage<>(query.offset(), query.limit());
        totals.values().stream()
                .filter(total -> search.finds(total.book()))
                .forEach(total -> books.add(total, total.value()));
        RankedPage<Supplier<AccountDetail.Charge>> charges = charges(query);
        TrustedMarket trusted = new TrustedMarket(copy.market());
        List<AccountDetail.Stake> stakes = stakes(trusted);
        Margin ifTrusted =
                stakes.isEmpty() ? null : Reference.value(holdings, trusted).margin();
        return new AccountDetail(
                aging.apply(TaggedValuation.of(query.account(), breakdown.valuation(), copy.tag())),
                holdings.method(),
                cash,
                books.count(),
                books.items(),
                positions.count(),
                positions.items(),
                charges.count(),
                charges.items().stream().map(Supplier::get).toList(),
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

    /** Gives each lot with its value in USD. */
    private void forEachPosition(BiConsumer<AccountDetail.Position, BigDecimal> visitor) {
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
                visitor.accept(position, inUsd(value, currency));
            }
        }
    }

    private RankedPage<Supplier<AccountDetail.Charge>> charges(Query.Detail query) {
        RankedPage<Supplier<AccountDetail.Charge>> page = new RankedPage<>(query.offset(), query.limit());
        new ChargeDetails(copy, holdings, query.limit())
                .forEach(query.account(), breakdown, (amount, currency, charge) -> {
                    if (query.search().equals(NameSearch.ALL) || concerns(charge.get(), query.search())) {
                        page.add(charge, inUsd(amount, currency));
                    }
                });
        return page;
    }

    private static boolean concerns(AccountDetail.Charge charge, NameSearch search) {
        return search.finds(charge.subject())
                || search.finds(charge.rule())
                || charge.legs().stream().anyMatch(leg -> search.finds(leg.instrument()));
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
