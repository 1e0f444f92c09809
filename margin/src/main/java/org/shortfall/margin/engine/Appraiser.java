package org.shortfall.margin.engine;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.shortfall.margin.accounts.AccountState;
import org.shortfall.margin.accounts.FrozenAccount;
import org.shortfall.margin.accounts.Lots;
import org.shortfall.margin.rules.Breakdown;
import org.shortfall.margin.rules.Holdings;
import org.shortfall.margin.rules.Lot;
import org.shortfall.margin.rules.MarkedTerms;
import org.shortfall.margin.rules.Market;
import org.shortfall.margin.rules.Reference;
import org.shortfall.margin.rules.Rules;
import org.shortfall.margin.rules.Terms;
import org.shortfall.model.Decimals;
import org.shortfall.model.Margin;
import org.shortfall.model.Quantity;
import org.shortfall.model.Reason;
import org.shortfall.model.RuleChange;

/**
 * Values many accounts once each, in one market, on any threads. Unlike a {@link Book} it builds no index, and unlike
 * {@link Reference} it sums in longs. It leaves to that the cash, and each netting with a fraction or a vast amount in it,
 * so the two are equal to the cent.
 */
public final class Appraiser {
    private final PricedMarket market;
    private final Market withDoubts;

    /** The options with a doubt about the model. */
    private final BitSet doubted = new BitSet();

    /** Each of the {@code instruments} must have its underlying and its currency listed. They include all that are held. */
    public Appraiser(Market market, BitSet instruments) {
        this(market, instruments, (count, task) -> IntStream.range(0, count).forEach(task));
    }

    /** The same, with the options priced by this loop. */
    public Appraiser(Market market, BitSet instruments, Loop loop) {
        this.market = new PricedMarket(market, instruments, loop);
        withDoubts = market;
        instruments.stream()
                .filter(id -> market.doubts(id).stream().anyMatch(Appraiser::dependsOnMarket))
                .forEach(doubted::set);
    }

    /** Runs a task for each index below a count, perhaps on several threads, and returns when all have ended. */
    @FunctionalInterface
    public interface Loop {
        void run(int count, IntConsumer task);
    }

    /** Uses the frozen account up. The margin has no flags. */
    public Margin value(FrozenAccount account) {
        return account.use(state -> new Appraisal(state).margin());
    }

    /** The same, with the account's real flags, and the doubts about each option that the model prices for it in this market. */
    public Margin value(FrozenAccount account, Margin real) {
        return account.use(state -> {
            Margin figures = new Appraisal(state).margin();
            List<Reason> ofModel = doubtsAboutModel(state);
            return new Margin(
                    figures.equity(),
                    figures.requirement(),
                    real.incomplete() || !ofModel.isEmpty(),
                    real.overridden(),
                    Reason.join(real.reasons(), ofModel));
        });
    }

    private List<Reason> doubtsAboutModel(AccountState account) {
        if (doubted.isEmpty()) {
            return List.of();
        }
        List<Lot> lots = new ArrayList<>();
        account.lots.forEach((instrument, book, _, quantity) -> {
            if (quantity != 0 && doubted.get(instrument)) {
                lots.add(new Lot(instrument, book, account.lots.exact(instrument, book, quantity)));
            }
        });
        return lots.isEmpty()
                ? List.of()
                : Reference.value(account.holdings(lots), withDoubts).margin().reasons().stream()
                        .filter(Appraiser::dependsOnMarket)
                        .toList();
    }

    private static boolean dependsOnMarket(Reason reason) {
        return reason.cause().isOfShorts() || reason.cause().isOfStressedHolders();
    }

    private static final class Sums {
        final int currency;
        long value;
        long charge;

        Sums(int currency) {
            this.currency = currency;
        }
    }

    private final class Appraisal {
        private final AccountState account;
        private final PricedMarket.Order order;
        private final NettedLegs legs = new NettedLegs(market.today(), market.version());
        private final List<Sums> sums = new ArrayList<>(2);
        private final List<Lot> leftOver = new ArrayList<>();
        /** Each lot's rank in the order, above its index in {@link #quantities}. */
        private final long[] places;

        private final long[] quantities;
        private int count;
        private boolean isPlain;

        Appraisal(AccountState account) {
            this.account = account;
            order = market.orderFor(account.method);
            places = new long[account.lots.size()];
            quantities = new long[places.length];
        }

        Margin margin() {
            isPlain = market.version().has(RuleChange.CLASSES_AND_GROUPS)
                    && !market.schedule(account.schedule).hasRows();
            account.lots.forEach((instrument, book, _, quantity) -> {
                if (quantity != 0 && market.isBySpan(instrument)) {
                    leftOver.add(new Lot(instrument, book, account.lots.exact(instrument, book, quantity)));
                } else if (quantity != 0 && isPlain) {
                    isPlain = quantity != Lots.WIDE;
                    places[count] = (long) order.rankById[instrument] << Integer.SIZE | count;
                    quantities[count++] = quantity;
                }
            });
            if (isPlain) {
                sumNettings();
            }
            Holdings rest = account.holdings(isPlain ? leftOver : account.lots.all());
            SortedMap<Integer, Breakdown.Currency> currencies = new TreeMap<>();
            Reference.explain(rest, market).currencies().forEach(each -> currencies.put(each.currency(), each));
            sums.forEach(each -> currencies.merge(each.currency, totalsOf(each), Breakdown.Currency::plus));
            return Rules.margin(
                    currencies.values(), account.houseMultiplier, market.schedule(account.schedule), false, false);
        }

        private void sumNettings() {
            Arrays.sort(places, 0, count);
            for (int from = 0, to = 0; from < count; from = to) {
                while (to < count && order.nettingByRank[rankAt(to)] == order.nettingByRank[rankAt(from)]) {
                    to++;
                }
                if (!sum(from, to)) {
                    for (int at = from; at < to; at++) {
                        leftOver.add(new Lot(order.byRank[rankAt(at)].id, 0, Quantity.toBigDecimal(quantityAt(at))));
                    }
                }
            }
        }

        /** Returns false, having added nothing, if longs can't do it. Only the reference knows what a house multiplier spares. */
        private boolean sum(int from, int to) {
            PricedMarket.Priced first = order.byRank[rankAt(from)];
            try {
                legs.clear();
                for (int at = from; at < to; ) {
                    int rank = rankAt(at);
                    long net = 0;
                    for (; at < to && rankAt(at) == rank; at++) {
                        net = Math.addExact(net, quantityAt(at));
                    }
                    PricedMarket.Priced held = order.byRank[rank];
                    boolean mayBeSpared = account.houseMultiplier != Decimals.ONE
                            && held.terms.kind().isOption();
                    if (net != 0 && (mayBeSpared || !legs.add(held, net))) {
                        return false;
                    }
                }
                Sums total = sumsIn(first.terms.currency());
                long value = Math.addExact(total.value, legs.value());
                total.charge = Math.addExact(total.charge, legs.charge(first.charging(account.method)));
                total.value = value;
                return true;
            } catch (ArithmeticException e) {
                return false;
            }
        }

        private Sums sumsIn(int currency) {
            for (Sums each : sums) {
                if (each.currency == currency) {
                    return each;
                }
            }
            sums.add(new Sums(currency));
            return sums.getLast();
        }

        private Breakdown.Currency totalsOf(Sums total) {
            MarkedTerms fx = total.currency == Terms.USD ? null : market.listing(total.currency);
            return new Breakdown.Currency(
                    total.currency,
                    BigDecimal.ZERO,
                    Decimals.toBigDecimal(total.value),
                    Decimals.toBigDecimal(total.charge),
                    fx == null ? Decimals.ONE : fx.mark(),
                    fx == null ? 0 : fx.terms().rates().longRate());
        }

        private int rankAt(int at) {
            return (int) (places[at] >> Integer.SIZE);
        }

        private long quantityAt(int at) {
            return quantities[(int) places[at]];
        }
    }
}
