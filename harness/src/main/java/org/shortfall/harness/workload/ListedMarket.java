package org.shortfall.harness.workload;

import java.time.LocalDate;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;
import org.shortfall.harness.workload.WorkloadInstruments.Range;
import org.shortfall.model.RiskTerms;
import org.shortfall.model.SettlementTime;

/**
 * How the untidy book's instruments belong together. Options come in {@link ChainSeries chains} on stocks, indexes and
 * futures. Each index has two funds in its class, and five indexes make a group. Four months of a future make a class.
 */
record ListedMarket(Range stocks, Range futures, Range indexes, Range options, MarketShape market, Dice dice) {
    /**
     * The first of this month. An option has either two to eight months to run from then, or over eighteen. So none expires
     * or loses its loan value within a month of loading, and no figure depends on the date.
     */
    @SuppressWarnings("TimeInStaticInitializer") // all of a process's books must agree on it
    static final LocalDate TODAY = LocalDate.now(ZoneOffset.UTC).withDayOfMonth(1);

    static final int MONTHS = 4;

    private static final double LONG_DATED_SHARE = 0.1;
    private static final int FUNDS_PER_INDEX = 2;
    private static final int INDEXES_PER_GROUP = 5;
    private static final long GROUP_OFFSET = 90_000_000;

    /** The quotes are above their intrinsic values and allow for no interest. */
    private static final long INTEREST_RATE = 0;

    /** With a stated rate, the cluster doubts an index option that is much calmer than any real index. */
    private static final double LEAST_INDEX_VOLATILITY = 0.12;

    private static final int SECTORS = 11;
    private static final long SECTOR_OFFSET = 50_000_000;

    /** With long chains, an underlying has at least this many chains, each with strikes and expiries of its own. */
    private static final int CHAINS_IN_LONG_CHAIN = 50;

    /** Only the whole ones. */
    int chains() {
        return options.count() / ChainSeries.COUNT;
    }

    /** The stocks from the first on that have a {@link #chainOn chain of their own}. */
    int optionableStocks() {
        return Math.ceilDiv(leadingChains(), 2);
    }

    /** How many chains, from the first on, choose an underlying. With long chains the later ones repeat those choices. */
    private int leadingChains() {
        return market.longChains() ? Math.max(1, chains() / CHAINS_IN_LONG_CHAIN) : chains();
    }

    static int chainOn(int stock) {
        return 2 * stock;
    }

    /** The odd chains are further expiries of popular stocks, or on an index or a future. */
    int underlyingOf(int option) {
        int chain = market.longChains() ? chainOf(option) % leadingChains() : chainOf(option);
        double rank =
                (chain + 1.0) / (leadingChains() + 1) * dice.fork("underlying").uniform(chain);
        if (chain % 2 == 0) {
            return chain / 2;
        }
        if (chain % 16 == 1) {
            return indexes.first() + (int) (indexes.count() * rank);
        }
        return chain % 32 == 3 ? futures.first() + (int) (futures.count() * rank) : (int) (optionableStocks() * rank);
    }

    /** The instrument that names its class, and whose price it follows. */
    int leaderOf(int outright) {
        if (futures.holds(outright)) {
            return outright - (outright - futures.first()) % MONTHS;
        }
        int fund = outright / 3;
        return stocks.holds(outright) && outright % 3 == 1 && fund < FUNDS_PER_INDEX * indexes.count()
                ? indexes.first() + fund / FUNDS_PER_INDEX
                : outright;
    }

    /** An index or one of its funds. */
    boolean isBroad(int instrument) {
        return indexes.holds(leaderOf(instrument));
    }

    OptionQuote quote(int option, long spotCents) {
        Dice chain = dice.fork("chains").fork(chainOf(option));
        ChainSeries series = ChainSeries.at(option - options.first());
        double deviation = chain.between(0, 0.04, 0.15);
        long stepCents = Math.max(1, Math.round(spotCents * deviation * 0.7 / 5)) * 5;
        long strikeCents = Math.max(3, Math.round((double) spotCents / stepCents)) * stepCents;
        double widthCents = 0.8 * spotCents * deviation * (series.isLater ? 1.6 : 1);
        if (indexes.holds(underlyingOf(option))) {
            double years = weeksToExpiry(option) / 52.0;
            widthCents = Math.max(widthCents, 0.8 * spotCents * LEAST_INDEX_VOLATILITY * Math.sqrt(years));
        }
        return new OptionQuote(series.isCall, strikeCents + series.strikes * stepCents, widthCents);
    }

    @Nullable
    LocalDate expiry(int instrument) {
        if (futures.holds(instrument)) {
            return TODAY.plusWeeks(120 + 13L * (instrument - leaderOf(instrument)));
        }
        return options.holds(instrument) ? TODAY.plusWeeks(weeksToExpiry(instrument)) : null;
    }

    private long weeksToExpiry(int option) {
        Dice chain = dice.fork("expiries").fork(chainOf(option));
        int firstWeek = chain.uniform(0) < LONG_DATED_SHARE ? 80 : 9;
        boolean isLater = ChainSeries.at(option - options.first()).isLater;
        return (long) firstWeek + chain.below(1, 17) + (isLater ? 9 : 0);
    }

    RiskTerms risk(int instrument, String leaderName, long contractMargin) {
        if (futures.holds(instrument)) {
            return new RiskTerms(leaderName, null, null, contractMargin / 10, null, null, null);
        }
        if (indexes.holds(instrument)) {
            String group = "GROUP" + (instrument - indexes.first()) / INDEXES_PER_GROUP;
            return new RiskTerms(null, group, GROUP_OFFSET, null, null, INTEREST_RATE, null);
        }
        // A fund is in its index's class, and so in its group already.
        if (market.groupedStocks() && stocks.holds(instrument) && !isBroad(instrument)) {
            return inSector(instrument, SECTOR_OFFSET);
        }
        RiskTerms risk = isBroad(instrument) ? RiskTerms.ofClass(leaderName) : RiskTerms.NONE;
        boolean isIndexOption = options.holds(instrument) && indexes.holds(underlyingOf(instrument));
        return isIndexOption ? risk.then(RiskTerms.ofSettlement(SettlementTime.PM)) : risk;
    }

    static RiskTerms inSector(int stock, long offset) {
        return new RiskTerms(null, "SECTOR" + stock % SECTORS, offset, null, null, null, null);
    }

    private int chainOf(int option) {
        return (option - options.first()) / ChainSeries.COUNT;
    }
}
