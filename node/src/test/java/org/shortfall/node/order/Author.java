package org.shortfall.node.order;

import static java.math.BigDecimal.ZERO;
import static java.math.RoundingMode.HALF_UP;
import static java.math.RoundingMode.UP;

import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.shortfall.node.order.Call.Way;
import org.shortfall.node.order.Event.Route;
import org.shortfall.node.order.Model.Instrument;
import org.shortfall.node.order.Model.Kind;

/**
 * Plays the venues, the custodian and the clearing house: it goes through events in the order of their times, applies each to the
 * {@link Model}, and writes the true rows that report it. It passes over an event that could not happen at that point.
 */
final class Author {
    /** A trade as it now stands. */
    private static final class Deal {
        Event.Trade trade;
        Row original;
        Row latest;
        BigDecimal quantity;
        BigDecimal price;
    }

    final List<Row> setup;
    final List<Call> calls = new ArrayList<>();

    /** By account, the time of the last trade or cash movement that only a statement reports. */
    final Map<String, Integer> lastUnreported = new HashMap<>();

    Model model;

    private final Week week;
    private final List<Consumer<Model>> history = new ArrayList<>();
    private final Map<Integer, Deal> deals = new HashMap<>();
    private final Map<String, List<BigDecimal>> paid = new HashMap<>();
    private final Set<String> opened = new HashSet<>();
    private final Set<String> splitsTaken = new HashSet<>();
    private final Map<String, Integer> lastDelivery = new HashMap<>();
    private int now;
    private int parts;
    private int sequence;

    Author(Week week) {
        this.week = week;
        model = Firm.model(week);
        setup = Firm.rows(model);
        for (Event event : week.events()) {
            now = event.time();
            parts = 0;
            switch (event) {
                case Event.Opening opening -> open(opening);
                case Event.Trade trade -> trade(trade);
                case Event.Amendment amendment -> amend(amendment);
                case Event.Cash cash -> cash(cash);
                case Event.Statement statement -> state(statement.account());
                case Event.Price price -> price(price);
                case Event.Split split -> split(split.stock(), split.newShares(), split.oldShares(), null);
                case Event.Dividend dividend -> dividend(dividend);
                case Event.FalseDividend dividend -> takeBack(dividend);
                case Event.FalseSplit split -> withdraw(split);
                case Event.Renaming renaming -> rename(renaming.stock());
                case Event.StockMerger merger -> merge(merger.target(), merger.buyer());
                case Event.CashMerger merger -> buyOut(merger.stock());
                case Event.Exercise exercise -> deliver(exercise.account(), exercise.option(), exercise.percent());
                case Event.Expiry expiry -> expire(expiry);
                case Event.Payment payment -> pay(payment);
            }
        }
    }

    /** The opening also includes whatever the account has done before. */
    private void open(Event.Opening opening) {
        String account = opening.account();
        opened.add(account);
        happen(then -> then.account(account).credit(Model.USD, number(opening.cash())));
        happen(then -> then.account(account).credit(Firm.EURO, number(opening.euros())));
        new TreeMap<>(opening.positions()).forEach((id, quantity) -> {
            Instrument held = model.instrument(id);
            if (!held.gone) {
                BigDecimal cost = held.kind == Kind.FUTURE ? held.mark : ZERO;
                happen(then -> then.trade(account, "", id, number(quantity), cost));
            }
        });
        Map<String, BigDecimal> cash = balances(account);
        send("account", Way.OPEN, account, Row.of("accounts", "account", account, "cash", cents(cash.get(Model.USD))));
        // An account of cash alone may get a position of 0, as some statements list it. One with a debit, or a foreign
        // one, needs it.
        boolean mayOwe = cash.get(Model.USD).signum() < 0
                || all(Event.Cash.class)
                        .anyMatch(moved -> moved.account().equals(account)
                                && moved.amount() < 0
                                && !moved.currency().equals(Model.USD));
        List<Row> rows = positions(account).isEmpty()
                ? List.of(Row.of("positions", "account", account, "instrument", Firm.UNTRADED, "quantity", 0))
                : positions(account);
        if (week.has(Week.Trait.OPENINGS_IN_PARTS) && (!positions(account).isEmpty() || !mayOwe)) {
            positions(account).forEach(row -> send("positions " + parts, Way.OPEN, account, row));
        } else {
            send("positions", Way.OPEN, account, rows.toArray(Row[]::new));
        }
        if (week.has(Week.Trait.OPENINGS_AGAIN) && !positions(account).isEmpty()) {
            send("undated", Way.SECOND_ROUTE, account, rows.getFirst());
        }
        if (cash.get(Firm.EURO).signum() != 0) {
            Row row = numbered("cash", "bank").with("account", account, "amount", cents(cash.get(Firm.EURO)));
            send("euros", Way.LOAD, account, row.with("currency", Firm.EURO));
        }
        happen(then -> then.opened(account, opening.time()));
    }

    private void trade(Event.Trade trade) {
        Instrument traded = model.instrument(trade.instrument());
        if (traded.gone || !exists(trade.account())) {
            return;
        }
        Deal deal = new Deal();
        deal.trade = trade;
        deal.quantity = number(trade.quantity());
        deal.price = moved(Firm.fairPrice(traded), trade.offMark());
        happen(then -> then.trade(trade.account(), trade.book(), trade.instrument(), deal.quantity, deal.price));
        if (trade.route() == Route.STATEMENT && !traded.isOption() && leaveToStatement(trade.account(), true)) {
            return;
        }
        Row row = trade.route() == Route.EXECUTION
                ? execution("executions", trade).with("quantity", deal.quantity.abs())
                : numbered("fills", "venue").with("account", trade.account(), "quantity", deal.quantity);
        deal.original = row.with("book", trade.book(), "instrument", traded.name, "price", deal.price, "time", time());
        deal.latest = deal.original;
        if (opened.contains(trade.account())) {
            deals.put(now, deal);
        }
        report("trade", trade.account(), deal.original);
    }

    /** An amendment changes the past, so the model goes through the week again. */
    private void amend(Event.Amendment amendment) {
        Deal deal = deals.get(amendment.tradeTime());
        if (deal == null || deal.quantity.signum() == 0 || isReliedOn(deal.trade)) {
            return;
        }
        boolean isBust = amendment.percent() == 0;
        deal.quantity = isBust ? ZERO : part(deal.quantity, amendment.percent());
        deal.price = moved(deal.price, amendment.offPrice());
        model = Firm.model(week);
        history.forEach(step -> step.accept(model));

        Map<String, String> named = (amendment.namesCorrection() ? deal.latest : deal.original).cells();
        Row row;
        if (deal.trade.route() == Route.EXECUTION) {
            row = execution(isBust ? "execution-busts" : "execution-corrections", deal.trade)
                    .with("ref_exec_id", named.get("exec_id"));
            row = isBust ? row : row.with("quantity", deal.quantity.abs(), "price", deal.price);
        } else {
            Map<String, String> fill = deal.original.cells();
            row = numbered(isBust ? "busts" : "corrections", "venue")
                    .with("fill_sequence", named.get("sequence"), "account", fill.get("account"))
                    .with("book", fill.get("book"), "instrument", fill.get("instrument"))
                    .with("quantity", named.getOrDefault("new_quantity", named.get("quantity")))
                    .with("price", named.getOrDefault("new_price", named.get("price")), "fill_time", fill.get("time"));
            row = isBust ? row : row.with("new_quantity", deal.quantity, "new_price", deal.price);
        }
        // Only their times put two corrections of an execution in order.
        if (!week.has(Week.Trait.UNDATED_AMENDMENTS) || (deal.trade.route() == Route.EXECUTION && !isBust)) {
            row = row.with("time", time());
        }
        deal.latest = row;
        send("amendment", Way.LOAD, deal.trade.account(), row);
    }

    /** No venue amends a trade in an option that has since been delivered, or has lapsed. */
    private boolean isReliedOn(Event.Trade trade) {
        Instrument traded = model.instrument(trade.instrument());
        return traded.isOption() && (traded.gone || lastDelivery.getOrDefault(traded.id, 0) > trade.time());
    }

    private void cash(Event.Cash cash) {
        String account = cash.account();
        if (exists(account)) {
            happen(then -> then.account(account).credit(cash.currency(), number(cash.amount())));
            if (cash.route() != Route.STATEMENT || !leaveToStatement(account, false)) {
                Row row = numbered("cash", "bank").with("account", account, "amount", cash.amount());
                report(
                        "cash",
                        account,
                        row.with("currency", cash.currency(), "time", time(), "purpose", purposeOf(cash)));
            }
        }
    }

    /** Nothing else tells it from a dividend's payment, so the manual asks for it. Other deliveries leave it out. */
    private String purposeOf(Event.Cash cash) {
        boolean isNeeded = week.equals(week.inManualOrder())
                && all(Event.Dividend.class).anyMatch(dividend -> dividend.time() < now);
        return !isNeeded && !week.has(Week.Trait.PURPOSES) ? null : cash.amount() > 0 ? "deposit" : "withdrawal";
    }

    /**
     * A report may be lost if a statement follows. The manual doubts a break that an amendment could explain, and shares that may be
     * owed a dividend, so none is lost where that would rightly raise a flag.
     */
    private boolean leaveToStatement(String account, boolean isTrade) {
        int next = all(Event.Statement.class)
                .filter(statement -> statement.account().equals(account) && statement.time() > now)
                .mapToInt(Event::time)
                .min()
                .orElse(0);
        boolean isLeft = next > 0
                && opened.contains(account)
                && all(Event.Dividend.class).noneMatch(dividend -> isTrade && dividend.time() < next)
                && all(Event.Amendment.class)
                        .filter(amendment -> amendment.time() > next)
                        .noneMatch(amendment -> all(Event.Trade.class)
                                .anyMatch(trade -> trade.time() == amendment.tradeTime()
                                        && trade.account().equals(account)));
        if (isLeft) {
            lastUnreported.put(account, now);
        }
        return isLeft;
    }

    boolean isAmendedAcross(String account, int time) {
        return all(Event.Amendment.class)
                .filter(amendment -> amendment.tradeTime() < time && amendment.time() > time)
                .map(amendment -> deals.get(amendment.tradeTime()))
                .anyMatch(deal -> deal != null && deal.trade.account().equals(account));
    }

    private void state(String account) {
        if (!opened.contains(account)) {
            return;
        }
        List<Row> rows = new ArrayList<>(positions(account));
        Map<String, BigDecimal> cash = balances(account);
        Model.Account own = model.account(account);
        model.dividends.stream()
                .filter(dividend -> dividend.paidAt > now && dividend.earned.containsKey(own))
                .forEach(dividend ->
                        cash.merge(dividend.stock.currency, dividend.earned.get(own), BigDecimal::subtract));
        cash.forEach((currency, amount) -> {
            if (amount.signum() != 0 || currency.equals(Model.USD)) {
                rows.add(Row.of("balance", "currency", currency, "amount", cents(amount)));
            }
        });
        send("statement", Way.RECONCILE, account, rows.toArray(Row[]::new));
    }

    private List<Row> positions(String account) {
        List<Row> rows = new ArrayList<>();
        model.account(account).holdings.forEach((holding, quantity) -> {
            Instrument held = holding.instrument();
            rows.add(Row.of("positions", "account", account, "book", holding.book(), "instrument", held.name)
                    .with("quantity", quantity, "price", held.kind == Kind.FUTURE ? held.mark : null));
        });
        return rows;
    }

    /** As a custodian states them, with the futures' gains up to their marks. */
    private Map<String, BigDecimal> balances(String account) {
        Map<String, BigDecimal> cash = new TreeMap<>(model.account(account).cash);
        model.account(account).holdings.forEach((holding, quantity) -> {
            Instrument held = holding.instrument();
            if (held.kind == Kind.FUTURE) {
                cash.merge(held.currency, held.value(quantity, held.mark), BigDecimal::add);
            }
        });
        return cash;
    }

    private void price(Event.Price event) {
        Instrument priced = model.instrument(event.instrument());
        if (!priced.gone) {
            BigDecimal price = moved(Firm.fairPrice(priced), event.move());
            happen(then -> then.instrument(priced.id).mark = price);
            Row row = Row.of("prices", "instrument", priced.name, "price", price, "time", time());
            if (event.byFeed() && !priced.isOption()) {
                send("tick", Way.FEED, null, row);
            }
            send("price", Way.LOAD, null, row);
        }
    }

    /** No company splits twice by much the same ratio in one week. A merger, if there is one, calls for terms whatever its ratio. */
    private void split(String stock, int newShares, int oldShares, Runnable merger) {
        long roughRatio = Math.round(4 * Math.log((double) newShares / oldShares));
        if (model.instrument(stock).gone || newShares == oldShares || !splitsTaken.add(stock + " x" + roughRatio)) {
            return;
        }
        Map<String, String> namesBefore = new HashMap<>();
        model.optionsOn(stock).forEach(option -> namesBefore.put(option.id, option.name));
        happen(then -> then.split(stock, number(newShares), number(oldShares)));
        Row row = numbered("splits", "actions")
                .with("instrument", model.instrument(stock).name, "effective", time())
                .with("new_shares", newShares, "old_shares", oldShares);
        announce("split", row);
        List<Instrument> options = model.optionsOn(stock);
        if (merger != null) {
            merger.run();
        }
        for (Instrument option : merger == null && newShares % oldShares == 0 ? List.<Instrument>of() : options) {
            if (newShares > oldShares && option.deliverable.stripTrailingZeros().scale() <= 0) {
                BigDecimal strike = option.strike.multiply(option.multiplier).divide(option.deliverable, 2, HALF_UP);
                adjust(option, namesBefore.get(option.id), strike, option.deliverable);
            } else {
                adjust(option, namesBefore.get(option.id), option.strike, option.multiplier);
            }
        }
    }

    /** The manual takes two dividends of one date, or of much the same amount, for one. */
    private void dividend(Event.Dividend dividend) {
        Instrument stock = model.instrument(dividend.stock());
        BigDecimal amount = cents(stock.mark.multiply(BigDecimal.valueOf(dividend.thousandthsOfMark(), 3)));
        List<BigDecimal> others =
                paid.computeIfAbsent(week.has(Week.Trait.LIKE_DIVIDENDS) ? stock.id : "", _ -> new ArrayList<>());
        if (stock.gone
                || amount.signum() == 0
                || hasNear(others, amount)
                || all(Event.Dividend.class)
                        .anyMatch(other -> other.stock().equals(stock.id)
                                && other.time() < now
                                && now - other.time() < When.DAY)) {
            return;
        }
        others.add(amount);
        int paidAt = dividend.time() + dividend.paidAfterDays() * When.DAY;
        happen(then -> then.dividend(stock.id, amount, dividend.time(), paidAt));
        Row row = numbered("dividends", "actions").with("instrument", stock.name, "amount", amount, "ex_time", time());
        announce(
                "dividend",
                row.with("type", dividend.isSpecial() ? "special" : "regular", "pay_date", When.instant(paidAt)));
        boolean adjusts = dividend.isSpecial() || dividend.thousandthsOfMark() > 50;
        for (Instrument option : adjusts ? model.optionsOn(stock.id) : List.<Instrument>of()) {
            BigDecimal cut = amount.multiply(option.deliverable).divide(option.multiplier, 2, HALF_UP);
            adjust(option, option.name, cents(option.strike.subtract(cut)), option.multiplier);
        }
    }

    private void announce(String part, Row action) {
        send(part, Way.ANNOUNCE, null, action);
        if (week.has(Week.Trait.TWO_VENDORS)) {
            send("copy of " + part, Way.SECOND_ROUTE, null, action.with("source", "vendor"));
        }
    }

    private static boolean hasNear(List<BigDecimal> others, BigDecimal amount) {
        return others.stream()
                .anyMatch(other -> other.subtract(amount).abs().compareTo(Model.share("0.02", amount)) <= 0);
    }

    /** Its amount is unlike any true dividend's so far. */
    private void takeBack(Event.FalseDividend event) {
        Instrument stock = model.instrument(event.stock());
        BigDecimal amount = cents(Model.share("0.03", stock.mark));
        if (!stock.gone && paid.values().stream().noneMatch(others -> hasNear(others, amount))) {
            Row row = Row.of("dividends", "source", "actions", "instrument", stock.name, "ex_time", time())
                    .with("type", "regular", "pay_date", When.instant(now + When.DAY));
            send("false-dividend", Way.ANNOUNCE, null, row.with("sequence", ++sequence, "amount", amount));
            send("reversal", Way.ANNOUNCE, null, row.with("sequence", ++sequence, "amount", amount.negate()));
        }
    }

    /** Its ratio is unlike any true split's. */
    private void withdraw(Event.FalseSplit event) {
        Instrument stock = model.instrument(event.stock());
        if (!stock.gone) {
            Row row = Row.of("splits", "source", "actions", "instrument", stock.name)
                    .with("effective", When.instant(now + When.HOUR + 30));
            send("false-split", Way.ANNOUNCE, null, row.with("sequence", ++sequence, "new_shares", 7, "old_shares", 1));
            send("withdrawal", Way.ANNOUNCE, null, row.with("sequence", ++sequence, "new_shares", 1, "old_shares", 7));
        }
    }

    private void rename(String id) {
        if (!model.instrument(id).gone) {
            changeSymbol("renaming", model.instrument(id).name, id + "N", null);
            happen(then -> then.instrument(id).name = id + "N");
        }
    }

    private void changeSymbol(String part, String from, String to, String type) {
        Row row = Row.of("symbol-changes", "instrument", from, "new_symbol", to, "type", type);
        send(part, Way.LOAD, null, row.with("effective", week.has(Week.Trait.DATED_SYMBOL_CHANGES) ? time() : null));
    }

    /** So it is with a trade that has the figures of another which is amended. */
    boolean isJustAnAmendedTrade(Call call) {
        Deal lost = deals.get(call.time());
        return lost != null
                && deals.values().stream()
                        .filter(other -> !other.equals(lost) && !other.latest.equals(other.original))
                        .anyMatch(other -> Stream.of("account", "instrument", "price")
                                .allMatch(column -> other.original
                                        .cells()
                                        .get(column)
                                        .equals(lost.original.cells().get(column))));
    }

    private void pay(Event.Payment payment) {
        for (String account : new TreeSet<>(opened)) {
            List<Model.Unpaid> due = model.account(account).dividends.stream()
                    .filter(dividend -> dividend.until() == payment.dueTime())
                    .toList();
            BigDecimal amount = cents(due.stream().map(Model.Unpaid::amount).reduce(ZERO, BigDecimal::add));
            if (amount.signum() != 0) {
                Row row = numbered("cash", "bank").with("account", account, "amount", amount);
                row = row.with("currency", due.getFirst().currency(), "time", time())
                        .with("purpose", week.has(Week.Trait.PURPOSES) ? "dividend" : null);
                send("payment to " + account, Way.SECOND_ROUTE, account, row);
            }
        }
    }

    private void adjust(Instrument option, String name, BigDecimal strike, BigDecimal multiplier) {
        String root = option.root == null ? null : option.id.substring(0, 3) + (1 + actionsOnRoot(option));
        BigDecimal deliverable = option.deliverable;
        happen(then -> then.adjust(option.id, root, strike, multiplier, deliverable));
        Row row = Row.of("adjustments", "instrument", name, "new_symbol", root == null ? null : option.name)
                .with("strike", strike, "multiplier", multiplier, "deliverable", deliverable, "effective", time());
        send("adjustment of " + option.id, Way.ANNOUNCE, null, row);
    }

    private static int actionsOnRoot(Instrument option) {
        return option.root.length() == 3 ? 0 : Integer.parseInt(option.root.substring(3));
    }

    private void merge(String target, String buyer) {
        if (!model.instrument(buyer).gone) {
            BigDecimal ratio = model.instrument(target).mark.divide(model.instrument(buyer).mark, 2, HALF_UP);
            split(target, ratio.movePointRight(2).intValueExact(), 100, () -> {
                happen(then -> then.merge(target, buyer));
                changeSymbol("merger", model.instrument(target).name, model.instrument(buyer).name, "merger");
            });
        }
    }

    private void buyOut(String id) {
        Instrument stock = model.instrument(id);
        if (!stock.gone) {
            BigDecimal price = moved(stock.mark, 30);
            happen(then -> then.instrument(id).mark = price);
            settle(stock, price);
            model.optionsOn(id).forEach(option -> settle(option, cents(option.inTheMoney())));
        }
    }

    private void deliver(String account, String id, int percent) {
        Instrument option = model.instrument(id);
        BigDecimal held = exists(account) ? model.account(account).net(option) : ZERO;
        if (held.signum() != 0) {
            BigDecimal contracts = part(held, percent);
            happen(then -> then.deliver(account, id, contracts));
            lastDelivery.put(id, now);
            Row row = numbered(held.signum() > 0 ? "exercises" : "assignments", "clearing")
                    .with("account", account, "instrument", option.name, "quantity", contracts.abs(), "time", time());
            report("delivery to " + account, account, row);
        }
    }

    private void expire(Event.Expiry expiry) {
        Instrument expiring = model.instrument(expiry.instrument());
        if (expiring.gone) {
            return;
        }
        BigDecimal price = expiring.isOption() ? cents(expiring.inTheMoney()) : expiring.mark;
        if (expiring.isOption() && !expiry.inCash() && price.signum() > 0) {
            Firm.ACCOUNTS.forEach(account -> deliver(account, expiring.id, 100));
            price = week.has(Week.Trait.SETTLED_AT_VALUE) ? price : ZERO;
        }
        settle(expiring, price);
    }

    private void settle(Instrument instrument, BigDecimal price) {
        happen(then -> then.settle(instrument.id, price));
        send(
                "expiry of " + instrument.id,
                Way.LOAD,
                null,
                Row.of("expiries", "instrument", instrument.name, "price", price)
                        .with("underlying_price", instrument.isOption() ? instrument.underlying.mark : null));
    }

    private void happen(Consumer<Model> step) {
        history.add(step);
        step.accept(model);
    }

    private void report(String part, String account, Row row) {
        send(part, opened.contains(account) ? Way.LOAD : Way.SECOND_ROUTE, account, row);
    }

    private void send(String part, Way way, String account, Row... rows) {
        calls.add(new Call(now + " " + part, now, now + ++parts, way, account, List.of(rows)));
    }

    private Row numbered(String kind, String source) {
        return Row.of(kind, "source", source, "sequence", ++sequence);
    }

    private Row execution(String kind, Event.Trade trade) {
        return Row.of(kind, "source", "drop", "trade_date", When.date(trade.time()), "exec_id", "E" + ++sequence)
                .with("account", trade.account(), "side", trade.quantity() > 0 ? "buy" : "sell");
    }

    private boolean exists(String account) {
        return all(Event.Opening.class).anyMatch(opening -> opening.account().equals(account));
    }

    private Instant time() {
        return When.instant(now);
    }

    private <T extends Event> Stream<T> all(Class<T> kind) {
        return week.events().stream().filter(kind::isInstance).map(kind::cast);
    }

    private static BigDecimal part(BigDecimal quantity, int percent) {
        return quantity.multiply(BigDecimal.valueOf(percent, 2)).setScale(0, UP);
    }

    private static BigDecimal moved(BigDecimal price, int thousandths) {
        return cents(price.multiply(BigDecimal.valueOf(1000L + thousandths, 3))).max(new BigDecimal("0.01"));
    }

    private static BigDecimal cents(BigDecimal amount) {
        return amount.setScale(2, HALF_UP);
    }

    private static BigDecimal number(int value) {
        return BigDecimal.valueOf(value);
    }
}
