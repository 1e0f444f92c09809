package org.shortfall.harness.workload;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.shortfall.harness.workload.Instruments.Range;

/**
 * The opening positions, computed on demand: 90 million need no memory, and a fill can name any one of them.
 *
 * <p>An account's slots are dealt out to its books. Within a book, the slots of one kind divide the popularity curve
 * into equal strata and each draws from its own, which gives skewed instruments that never repeat.
 */
public final class Positions {
    private static final double FUTURES_SHARE = 0.02;
    private static final double OPTIONS_SHARE = 1.0 / 3;

    private final Instruments instruments;
    private final Accounts accounts;
    private final Probes probes;
    private final Dice dice;
    private final Style[] styles;

    /** What an account's positions have in common. Stocks, futures and options are counted for each book. */
    private record Style(int books, int stocks, int futures, int options, float typicalCents, float longShare) {}

    Positions(BookShape shape, Instruments instruments, Accounts accounts, Probes probes) {
        this.instruments = instruments;
        this.accounts = accounts;
        this.probes = probes;
        dice = shape.dice("holdings");
        styles = new Style[accounts.count()];
        Dice styleDice = shape.dice("styles");
        Arrays.parallelSetAll(styles, account -> style(account, styleDice.fork(account), shape.wide()));
    }

    private Style style(int account, Dice dice, boolean wide) {
        int size = accounts.size(account);
        int leastBooks = (int) Math.ceil(0.8 * size / instruments.stocks.count());
        int chosenBooks = size < 50 ? 1 : 1 + dice.below(0, (int) StrictMath.log(size) - 1);
        int books = wide && account == Accounts.LARGEST ? leastBooks : Math.max(leastBooks, chosenBooks);
        int perBook = Math.ceilDiv(size, books);
        int futures = Math.min(instruments.futures.count(), (int) (perBook * FUTURES_SHARE + dice.uniform(1)));
        int options = Math.min(perBook - futures, (int) (perBook * OPTIONS_SHARE + dice.uniform(2)));
        // Large accounts are hedged. So are probes, which must keep crossing through a crash.
        boolean hedged = size > 5_000 || probes.probeOf(account) >= 0;
        return new Style(
                books,
                perBook - futures - options,
                futures,
                options,
                (float) (3_000_000 * dice.logNormal(3, 0.8)),
                (float) (hedged ? dice.between(4, 0.5, 0.55) : dice.between(4, 0.55, 1)));
    }

    /** One of the account's {@link Accounts#size} positions. */
    public Holding at(int account, int slot) {
        Style style = styles[account];
        Dice slotDice = dice.fork((long) account << 32 | slot);
        int book = slot % style.books();
        int place = slot / style.books();
        int instrument;
        if (place < style.futures()) {
            instrument = fromStratum(instruments.futures, place, style.futures(), slotDice);
        } else if (place < style.futures() + style.options()) {
            instrument = fromStratum(instruments.options, place - style.futures(), style.options(), slotDice);
        } else {
            instrument = fromStratum(
                    instruments.stocks, place - style.futures() - style.options(), style.stocks(), slotDice);
        }
        double weight = slotDice.uniform(1);
        long quantity = quantityWorth(
                account, instrument, isSmall(slot) ? 0.02 + 0.1 * weight : 0.3 + 4 * weight * weight * weight);
        double longShare = instruments.options.holds(instrument) ? 0.5 : style.longShare();
        return new Holding(book, instrument, slotDice.uniform(2) < longShare ? quantity : -quantity);
    }

    /** Every opening position of the account, a probe's own stock included. */
    public List<Holding> of(int account) {
        List<Holding> ordinary = IntStream.range(0, accounts.size(account))
                .mapToObj(slot -> at(account, slot))
                .toList();
        int probe = probes.probeOf(account);
        if (probe < 0) {
            return ordinary;
        }
        double grossCents = ordinary.stream()
                .mapToDouble(holding ->
                        (double) Math.abs(holding.quantity()) * instruments.notionalCents(holding.instrument()))
                .sum();
        double swingCents = grossCents * (0.15 + 0.8 / Math.sqrt(ordinary.size()));
        Holding own = new Holding(0, probes.instrument(probe), (long) (swingCents / Probes.STEP_CENTS) + 1);
        return Stream.concat(ordinary.stream(), Stream.of(own)).toList();
    }

    /** A quarter of the slots hold small positions, which fills close and reopen. */
    static boolean isSmall(int slot) {
        return slot % 4 == 3;
    }

    int books(int account) {
        return styles[account].books();
    }

    /** The quantity, at least 1, that comes nearest to a multiple of the account's typical position. */
    long quantityWorth(int account, int instrument, double multiple) {
        return Math.max(
                1, Math.round(multiple * styles[account].typicalCents() / instruments.notionalCents(instrument)));
    }

    /** The more a book holds, the flatter its curve. Adding the stratum makes the index rise strictly with it. */
    private static int fromStratum(Range range, int stratum, int strata, Dice dice) {
        double spare = range.count() - strata;
        double flatness = 1 + strata / 4.0;
        double along = (stratum + dice.uniform(0)) / strata;
        double skewed = flatness * StrictMath.expm1(along * StrictMath.log1p(spare / flatness));
        return range.first() + stratum + (int) Math.min(spare, skewed);
    }
}
