package org.shortfall.client;

import static java.math.BigDecimal.ZERO;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Decimals;
import org.shortfall.model.Instrument;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Quantity;
import org.shortfall.model.StatementAdjustment.OfCash;
import org.shortfall.model.StatementAdjustment.OfPosition;
import org.shortfall.protocol.service.AccountStatement;
import org.shortfall.protocol.service.AccountStatement.Line;
import org.shortfall.protocol.service.Inventory.Accrued;
import org.shortfall.protocol.service.Inventory.Amendment;
import org.shortfall.protocol.service.Inventory.Article;
import org.shortfall.protocol.service.Inventory.Future;
import org.shortfall.protocol.service.Inventory.Use;

/**
 * One account as it is booked and as it is stated: the breaks, and what would mend them. A bust or correction that came
 * after the cut-off may be in the statement all the same. Where it explains a difference exactly, that is no break.
 * A balance can't be judged while the account is owed a dividend with no pay date, so that holds its breaks back.
 */
final class Comparison {
    private static final int CENTS = 2;

    private record Key(String book, Article article) {}

    /** The two sides of one holding. Without books, several lots may be booked for it. */
    private static final class Sides {
        final List<Line> booked = new ArrayList<>(1);
        final List<Amendment> amendments = new ArrayList<>(0);

        @Nullable
        Line stated;
    }

    private final String account;
    private final Function<String, Article> articles;
    private final boolean withCash;
    private final boolean toAdjust;

    private final SortedMap<String, BigDecimal> bookedCash;
    private final List<Break> breaks = new ArrayList<>(0);
    private final List<OfPosition> positions = new ArrayList<>(0);
    private final List<OfCash> cash = new ArrayList<>(0);

    /** The later amendments that left their holdings' quantities alone, so that only cash can show them. */
    private final List<Amendment> cashAmendments = new ArrayList<>(0);

    /** The currencies of holdings that have been corrected since, busted twice, or busted though they agree. The statement may have a state in between, or the trade booked anew at another price. */
    private final Set<String> partlyAmended = new HashSet<>();

    private final List<Accrued> dividends;

    private boolean heldBack;

    /**
     * @param isInexact what is booked may not be just what the account had at the cut-off
     * @param toAdjust work out the adjustments too, and refuse a break that none can mend
     */
    Comparison(
            AccountStatement booked,
            List<Amendment> amendments,
            List<Accrued> dividends,
            boolean isInexact,
            AccountStatement stated,
            boolean byBook,
            Function<String, Article> articles,
            boolean toAdjust) {
        account = stated.account();
        this.articles = articles;
        this.dividends = dividends;
        this.toAdjust = toAdjust;

        withCash = !stated.cash().isEmpty();
        bookedCash = new TreeMap<>(booked.cash());
        Map<Key, Sides> holdings = new LinkedHashMap<>();
        Map<String, BigDecimal> statedCash = new TreeMap<>(stated.cash());
        for (Line line : stated.positions()) {
            Article article = articles.apply(line.instrument());
            if (article.cashPerUnit() != null) {
                if (!withCash) {
                    throw refusal("holds the currency " + article.name() + ", which is cash: give its balances too");
                }
                BigDecimal units =
                        line.quantity().multiply(article.cashPerUnit().toBigDecimal());
                statedCash.merge(article.name(), units, BigDecimal::add);
                continue;
            }
            Sides sides = holdings.computeIfAbsent(keyOf(line.book(), line.instrument(), byBook), _ -> new Sides());
            if (sides.stated != null) {
                throw refusal("has two rows for " + line.instrument() + ": give them different books, or add them up");
            }
            sides.stated = line;
        }
        for (Line line : booked.positions()) {
            holdings.computeIfAbsent(keyOf(line.book(), line.instrument(), byBook), _ -> new Sides())
                    .booked
                    .add(line);
        }
        for (Amendment later : amendments) {
            holdings.computeIfAbsent(keyOf(later.book(), later.instrument(), byBook), _ -> new Sides())
                    .amendments
                    .add(later);
        }
        holdings.forEach(this::compare);
        if (withCash) {
            statedCash.keySet().forEach(currency -> bookedCash.putIfAbsent(currency, ZERO));
            dividends.forEach(each -> bookedCash.putIfAbsent(each.currency(), ZERO));
            bookedCash.forEach(
                    (currency, amount) -> compare(currency, amount, statedCash.getOrDefault(currency, ZERO)));
        }
        heldBack |= isInexact && !breaks.isEmpty();
    }

    List<Break> breaks() {
        return heldBack ? breaks.stream().map(Break::asHeldBack).toList() : breaks;
    }

    /** Whether a later bust, correction, merger or change of terms, or a dividend with no pay date, may explain part of a break, so that no adjustment is certain. */
    boolean isHeldBack() {
        return heldBack;
    }

    List<OfPosition> positionAdjustments() {
        return positions;
    }

    List<OfCash> cashAdjustments() {
        return cash;
    }

    private Key keyOf(String book, String instrument, boolean byBook) {
        return new Key(byBook ? book : "", articles.apply(instrument));
    }

    private void compare(Key key, Sides sides) {
        BigDecimal booked = ZERO;
        for (Line lot : sides.booked) {
            booked = booked.add(lot.quantity());
        }
        BigDecimal stated = sides.stated == null ? ZERO : sides.stated.quantity();
        // With no cash to make up for it, taking out a holding would also take out what it turns into.
        boolean isGone = !withCash && stated.signum() == 0;
        boolean agrees = booked.compareTo(stated) == 0 || (isGone && key.article.use() == Use.EXPIRED);
        Future future = key.article.future();
        Long statedPrice = sides.stated == null ? null : sides.stated.price();
        if (future != null && statedPrice == null && stated.signum() != 0 && (withCash || (toAdjust && !agrees))) {
            throw refusal(
                    "holds the future " + key.article.name() + ", whose row needs the price at which it is carried");
        }
        // A future that the statement lacks is closed at its mark, which leaves equity as it is. So are lots that add
        // up to nothing.
        long price = future == null ? 0 : Objects.requireNonNullElse(statedPrice, future.mark());
        if (future != null && (statedPrice != null || !agrees || (withCash && stated.signum() == 0))) {
            sides.booked.forEach(lot -> carry(lot, future, price));
        }
        BigDecimal amended = sides.amendments.isEmpty()
                ? ZERO
                : sum(sides.amendments.stream().map(Amendment::quantity));
        if (sides.amendments.size() > 1 || (agrees && amended.signum() != 0)) {
            sides.amendments.forEach(later -> partlyAmended.add(later.currency()));
        }
        if (amended.signum() == 0) {
            cashAmendments.addAll(sides.amendments);
        }
        if (!agrees && booked.add(amended).compareTo(stated) == 0) {
            sides.amendments.forEach(later -> bookedCash.merge(
                    later.currency(),
                    future == null ? later.cash() : later.cash().add(future.notional(later.quantity(), price)),
                    BigDecimal::add));
        } else if (!agrees) {
            heldBack |= !sides.amendments.isEmpty()
                    || key.article.use() == Use.MERGED
                    || (isGone && key.article.use() == Use.ENDING);
            breaks.add(new Break(
                    account, key.book, key.article.name(), "", Decimals.shortest(booked), Decimals.shortest(stated)));
            if (toAdjust) {
                adjust(key, sides.booked, stated, stated.subtract(booked), price);
            }
        }
    }

    /** Moves a lot's gain up to the statement's price into the cash that is compared. */
    private void carry(Line lot, Future future, long price) {
        long before = Objects.requireNonNull(lot.price());
        BigDecimal gain = future.notional(lot.quantity(), price).subtract(future.notional(lot.quantity(), before));
        bookedCash.merge(future.currency(), gain, BigDecimal::add);
        if (toAdjust && price != before) {
            positions.add(new OfPosition(lot.book(), lot.instrument(), Quantity.ZERO, price));
        }
    }

    private void adjust(Key key, List<Line> lots, BigDecimal stated, BigDecimal change, long price) {
        String name = key.article.name();
        if (key.article.use() == Use.UNDEFINED) {
            throw refusal("holds " + name + ", which is not a defined instrument");
        } else if (key.article.use() == Use.SETTLED && stated.signum() != 0) {
            throw refusal("holds " + name + ", which had been settled by the cut-off: state it as cash");
        } else if (stated.signum() == 0) {
            lots.forEach(lot -> positions.add(
                    new OfPosition(lot.book(), name, Quantity.of(lot.quantity().negate()), price)));
        } else {
            String book = lots.size() == 1 ? lots.getFirst().book() : key.book;
            positions.add(new OfPosition(book, name, Quantity.of(change), price));
        }
    }

    private void compare(String currency, BigDecimal booked, BigDecimal stated) {
        BigDecimal change = stated.subtract(booked);
        BigDecimal amended = sum(cashAmendments.stream()
                .filter(later -> later.currency().equals(currency))
                .map(Amendment::cash));
        boolean lacksPayDate =
                dividends.stream().anyMatch(each -> each.currency().equals(currency));
        if (!lacksPayDate
                && Stream.of(change, change.subtract(amended))
                        .anyMatch(rest -> rest.abs().compareTo(roundingOf(stated)) <= 0)) {
            return;
        }
        heldBack |= lacksPayDate || amended.signum() != 0 || partlyAmended.contains(currency);
        breaks.add(new Break(
                account, "", "", currency, Decimals.shortest(booked), Decimals.shortest(stated), false, lacksPayDate));
        if (toAdjust && !lacksPayDate) {
            if (!currency.equals(Instrument.BASE_CURRENCY)
                    && articles.apply(currency).use() != Use.CURRENCY) {
                throw refusal("has cash in " + currency + ", which is not defined as an instrument of kind fx");
            }
            cash.add(new OfCash(currency, change.setScale(Decimals.PLACES, RoundingMode.HALF_EVEN)));
        }
    }

    /** A statement rounds its balances, so they agree to as many decimals as it gives, and at least to the cent. */
    private static BigDecimal roundingOf(BigDecimal stated) {
        return BigDecimal.valueOf(5, Math.max(CENTS, stated.stripTrailingZeros().scale()) + 1);
    }

    private static BigDecimal sum(Stream<BigDecimal> terms) {
        return terms.reduce(ZERO, BigDecimal::add);
    }

    private InvalidInputException refusal(String problem) {
        return new InvalidInputException("in the statement, account " + account + " " + problem);
    }
}
