package org.shortfall.node.order;

import static java.math.BigDecimal.ONE;
import static java.math.BigDecimal.ZERO;
import static java.math.RoundingMode.CEILING;
import static java.math.RoundingMode.DOWN;
import static java.math.RoundingMode.FLOOR;
import static java.math.RoundingMode.HALF_EVEN;
import static java.math.RoundingMode.HALF_UP;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The manual's rules for inputs that come once each, in the order of their own times. It uses nothing of the product, and has no
 * notion of arrival.
 */
final class Model {
    static final String USD = "USD";
    static final BigDecimal CONTRACT_MARGIN = new BigDecimal("600");

    enum Kind {
        STOCK,
        FUTURE,
        FX,
        CALL,
        PUT
    }

    static final class Instrument {
        final String id;
        final Kind kind;
        String name;
        String currency = USD;
        BigDecimal mark;
        BigDecimal multiplier = ONE;
        BigDecimal deliverable = ONE;
        BigDecimal strike = ZERO;
        Instrument underlying;
        LocalDate expiry;

        /** Null unless it has an OSI symbol. */
        String root;

        /** It has been settled or merged away, or was never listed. */
        boolean gone;

        Instrument(String id, Kind kind, BigDecimal mark) {
            this.id = id;
            this.kind = kind;
            this.mark = mark;
            name = id;
        }

        boolean isOption() {
            return underlying != null;
        }

        /** The manual's S. */
        BigDecimal underlyingPrice() {
            return underlying.mark.multiply(deliverable).divide(multiplier, 8, HALF_EVEN);
        }

        BigDecimal inTheMoney() {
            BigDecimal over = underlyingPrice().subtract(strike);
            return (kind == Kind.CALL ? over : over.negate()).max(ZERO);
        }

        BigDecimal price() {
            return isOption() ? mark.max(inTheMoney().subtract(share("0.02", underlyingPrice()))) : mark;
        }

        BigDecimal value(BigDecimal quantity, BigDecimal price) {
            return quantity.multiply(multiplier).multiply(price);
        }

        void nameByTerms() {
            if (root != null) {
                name = "%-6s%s%s%08d"
                        .formatted(
                                root,
                                DateTimeFormatter.ofPattern("yyMMdd").format(expiry),
                                kind == Kind.CALL ? "C" : "P",
                                strike.movePointRight(3).longValueExact());
            }
        }
    }

    record Holding(String book, Instrument instrument) {}

    record Unpaid(String currency, BigDecimal amount, int until) {}

    static final class Dividend {
        final Map<Account, BigDecimal> earned = new HashMap<>();
        Instrument stock;
        int time;
        int paidAt;

        /** For each share as it is now. */
        BigDecimal amount;
    }

    static final class Account {
        final Map<Holding, BigDecimal> holdings = new LinkedHashMap<>();
        final Map<String, BigDecimal> cash = new TreeMap<>(Map.of(USD, ZERO));
        final List<Unpaid> dividends = new ArrayList<>();

        /** Those that were unpaid when it opened with their stocks. */
        final List<Dividend> openedWith = new ArrayList<>();

        /** Those among them whose long and short lots cancelled out. */
        final List<Dividend> openedFlat = new ArrayList<>();

        /** For each that was unpaid then, what its opening's quantity would have earned, less what it did earn. */
        final Map<Dividend, BigDecimal> misjudged = new HashMap<>();

        void credit(String currency, BigDecimal amount) {
            cash.merge(currency, amount, BigDecimal::add);
        }

        void add(Holding holding, BigDecimal quantity) {
            if (holdings.merge(holding, quantity, BigDecimal::add).signum() == 0) {
                holdings.remove(holding);
            }
        }

        BigDecimal net(Instrument instrument) {
            return holdings.entrySet().stream()
                    .filter(lot -> lot.getKey().instrument == instrument)
                    .map(Map.Entry::getValue)
                    .reduce(ZERO, BigDecimal::add);
        }
    }

    private interface LotAction {
        void on(Account account, Holding holding, BigDecimal quantity);
    }

    final Map<String, Instrument> instruments = new LinkedHashMap<>();
    final Map<String, Account> accounts = new TreeMap<>();
    final List<Dividend> dividends = new ArrayList<>();

    Instrument instrument(String id) {
        return instruments.get(id);
    }

    Account account(String name) {
        return accounts.computeIfAbsent(name, _ -> new Account());
    }

    List<Instrument> optionsOn(String stock) {
        return instruments.values().stream()
                .filter(option -> !option.gone && option.underlying == instrument(stock))
                .toList();
    }

    void trade(String account, String book, String id, BigDecimal quantity, BigDecimal price) {
        Instrument instrument = instrument(id);
        account(account).add(new Holding(book, instrument), quantity);
        account(account)
                .credit(instrument.currency, instrument.value(quantity, price).negate());
    }

    void split(String stock, BigDecimal newShares, BigDecimal oldShares) {
        convert(instrument(stock), newShares, oldShares);
        dividends.stream()
                .filter(dividend -> dividend.stock == instrument(stock))
                .forEach(dividend ->
                        dividend.amount = dividend.amount.multiply(oldShares).divide(newShares, 16, HALF_EVEN));
        for (Instrument option : optionsOn(stock)) {
            if (newShares.remainder(oldShares).signum() == 0) {
                convert(option, newShares, oldShares);
                BigDecimal strike = option.strike.multiply(oldShares);
                option.strike =
                        option.root == null ? strike.divide(newShares, 8, DOWN) : strike.divide(newShares, 2, HALF_UP);
                option.nameByTerms();
            } else {
                option.deliverable = option.deliverable.multiply(newShares).divide(oldShares, 8, HALF_EVEN);
            }
        }
    }

    /** What is cut off is paid in cash, so that equity does not move. */
    private void convert(Instrument instrument, BigDecimal newShares, BigDecimal oldShares) {
        BigDecimal oldMark = instrument.mark;
        instrument.mark = oldMark.multiply(oldShares).divide(newShares, 8, DOWN);
        forEachLot(instrument, (account, holding, before) -> {
            int places = before.stripTrailingZeros().scale() > 0 ? 6 : 0;
            BigDecimal after = before.multiply(newShares).divide(oldShares, places, DOWN);
            account.add(holding, after.subtract(before));
            account.credit(
                    instrument.currency,
                    instrument.value(before, oldMark).subtract(instrument.value(after, instrument.mark)));
        });
    }

    void adjust(String id, String root, BigDecimal strike, BigDecimal multiplier, BigDecimal deliverable) {
        Instrument option = instrument(id);
        option.mark = option.mark.multiply(option.multiplier).divide(multiplier, 8, DOWN);
        option.root = root;
        option.strike = strike;
        option.multiplier = multiplier;
        option.deliverable = deliverable;
        option.nameByTerms();
    }

    void dividend(String id, BigDecimal amount, int time, int paidAt) {
        Instrument stock = instrument(id);
        Dividend dividend = new Dividend();
        dividend.stock = stock;
        dividend.time = time;
        dividend.paidAt = paidAt;
        dividend.amount = amount;
        dividends.add(dividend);
        stock.mark = stock.mark.subtract(amount);
        forEachLot(stock, (account, _, quantity) -> {
            account.credit(stock.currency, stock.value(quantity, amount));
            account.dividends.add(new Unpaid(stock.currency, stock.value(quantity, amount), paidAt));
            dividend.earned.merge(account, stock.value(quantity, amount), BigDecimal::add);
        });
    }

    /** Its opening's cash has every dividend so far, so no bank reports their payments. */
    void opened(String name, int time) {
        Account account = account(name);
        account.dividends.clear();
        dividends.stream().filter(dividend -> dividend.paidAt > time).forEach(dividend -> {
            if (account.holdings.keySet().stream().anyMatch(holding -> holding.instrument == dividend.stock)) {
                account.openedWith.add(dividend);
                if (account.net(dividend.stock).signum() == 0) {
                    account.openedFlat.add(dividend);
                }
            }
            BigDecimal assumed = dividend.stock.value(account.net(dividend.stock), dividend.amount);
            account.misjudged.put(dividend, assumed.subtract(dividend.earned.getOrDefault(account, ZERO)));
        });
    }

    void merge(String target, String buyer) {
        forEachLot(instrument(target), (account, holding, quantity) -> {
            account.add(holding, quantity.negate());
            account.add(new Holding(holding.book, instrument(buyer)), quantity);
        });
        optionsOn(target).forEach(option -> option.underlying = instrument(buyer));
        instrument(target).gone = true;
    }

    /** Negative contracts are assigned. */
    void deliver(String name, String id, BigDecimal contracts) {
        Instrument option = instrument(id);
        BigDecimal bought = option.kind == Kind.CALL ? contracts : contracts.negate();
        account(name).add(new Holding("", option), contracts.negate());
        account(name).add(new Holding("", option.underlying), bought.multiply(option.deliverable));
        account(name)
                .credit(option.currency, option.value(bought, option.strike).negate());
    }

    void settle(String id, BigDecimal price) {
        Instrument instrument = instrument(id);
        instrument.gone = true;
        forEachLot(instrument, (account, holding, quantity) -> {
            account.add(holding, quantity.negate());
            account.credit(instrument.currency, instrument.value(quantity, price));
        });
    }

    private void forEachLot(Instrument instrument, LotAction action) {
        for (Account account : accounts.values()) {
            new LinkedHashMap<>(account.holdings).forEach((holding, quantity) -> {
                if (holding.instrument == instrument) {
                    action.on(account, holding, quantity);
                }
            });
        }
    }

    /** It pairs no options, so it gives no requirement for an account that holds any. */
    Figures figures(String name, Predicate<Dividend> isMisjudged) {
        Account account = account(name);
        Map<String, BigDecimal> cash = new TreeMap<>(account.cash);
        account.misjudged.keySet().stream()
                .filter(isMisjudged)
                .forEach(dividend ->
                        cash.merge(dividend.stock.currency, account.misjudged.get(dividend), BigDecimal::add));
        Map<String, BigDecimal> positions = new TreeMap<>();
        Map<String, BigDecimal> worth = new TreeMap<>(cash);
        account.holdings.forEach((holding, quantity) -> {
            Instrument held = holding.instrument;
            positions.put(Figures.position(holding.book, held.name), quantity);
            worth.merge(held.currency, held.value(quantity, held.price()), BigDecimal::add);
        });
        BigDecimal equity = ZERO;
        BigDecimal requirement = ZERO;
        for (Map.Entry<String, BigDecimal> part : worth.entrySet()) {
            BigDecimal dollars = inDollars(part.getKey(), part.getValue());
            equity = equity.add(dollars);
            requirement = part.getKey().equals(USD) ? requirement : requirement.add(share("0.025", dollars.abs()));
        }
        for (Instrument instrument : instruments.values()) {
            requirement = requirement.add(inDollars(instrument.currency, charge(instrument, account.net(instrument))));
        }
        boolean hasOptions = account.holdings.keySet().stream().anyMatch(holding -> holding.instrument.isOption());
        return new Figures(
                positions, cash, equity.setScale(2, FLOOR), hasOptions ? null : requirement.setScale(2, CEILING));
    }

    private BigDecimal inDollars(String currency, BigDecimal amount) {
        return currency.equals(USD) ? amount : amount.multiply(instrument(currency).mark);
    }

    private BigDecimal inCurrency(String currency, String dollars) {
        BigDecimal amount = new BigDecimal(dollars);
        return currency.equals(USD) ? amount : amount.divide(instrument(currency).mark, 8, CEILING);
    }

    private BigDecimal charge(Instrument instrument, BigDecimal quantity) {
        BigDecimal mark = instrument.mark;
        BigDecimal five = inCurrency(instrument.currency, "5");
        BigDecimal each;
        if (instrument.kind == Kind.FUTURE) {
            each = CONTRACT_MARGIN;
        } else if (quantity.signum() > 0) {
            each = share("0.25", mark);
        } else {
            each = share("0.30", mark)
                    .max(mark.compareTo(five) >= 0 ? five : mark.max(inCurrency(instrument.currency, "2.50")));
        }
        return each.setScale(8, CEILING).multiply(quantity.abs());
    }

    static BigDecimal share(String rate, BigDecimal of) {
        return new BigDecimal(rate).multiply(of);
    }
}
