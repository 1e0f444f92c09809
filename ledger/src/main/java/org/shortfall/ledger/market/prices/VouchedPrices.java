package org.shortfall.ledger.market.prices;

import java.util.List;
import java.util.function.LongUnaryOperator;
import org.shortfall.ledger.backoffice.definitions.TermColumn;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.LongRows;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Dividend;
import org.shortfall.model.PriceOverride;
import org.shortfall.model.RiskTerms;
import org.shortfall.protocol.ByteReader;

/**
 * Until when each price that was set by hand is vouched for. An override and an opening price carry that time with them. For any other price it
 * is kept here, beside the price's own time, so that a later price does not inherit it.
 */
public final class VouchedPrices implements Section {
    // Each pair is the time of a price, and the time that it is good until. The second pair is for an override from
    // before version 6.
    private static final int OF_MARKET = 0;
    private static final int OF_OVERRIDE = 2;

    private final Sections state;
    private final LongRows rows = new LongRows(4);

    VouchedPrices(Sections state) {
        this.state = state;
    }

    /** For the mark in force. It is zero if nobody vouches for that. */
    long untilNs(int id) {
        if (state.prices.lapsed.has(id)) {
            return 0;
        }
        PriceOverride override = state.adjustments.of(id).override();
        if (override != null) {
            return mayBeLoweredTwice(id)
                    ? 0
                    : Math.max(override.goodUntilNs(), kept(id, OF_OVERRIDE, override.timeNs()));
        }
        RiskTerms terms = state.instruments.get(id).risk();
        Long stated = terms != null && state.prices.manual.isOpeningPrice(id) ? terms.goodUntilNs() : null;
        return stated != null ? stated : kept(id, OF_MARKET, state.prices.manual.marketPricedNs(id));
    }

    /** Whether the override is lowered by a dividend after which it may have been repeated. */
    boolean mayBeLoweredTwice(int id) {
        List<Dividend> since = state.adjustments.of(id).inOverride();
        return since != null
                && since.getFirst().exTimeNs() <= state.latestTerms.ofInstruments.timeNs(id, TermColumn.DROPPED_REPEAT);
    }

    /** Vouches for the instrument's latest price, if that is from this time. Returns whether it is now good for longer than it was. */
    boolean extend(int id, long pricedNs, long untilNs) {
        long latestNs = state.prices.manual.marketPricedNs(id);
        boolean isLonger = Ticks.mayBeLoweredFrom(pricedNs, latestNs) && untilNs > kept(id, OF_MARKET, latestNs);
        if (isLonger) {
            keep(id, OF_MARKET, pricedNs, untilNs);
        }
        return isLonger;
    }

    /** Gives the instrument's stored prices the life that an earlier version gave them. */
    void keepStored(int id, LongUnaryOperator endOfLifeNs) {
        long pricedNs = state.prices.manual.marketPricedNs(id);
        keep(id, OF_MARKET, pricedNs, endOfLifeNs.applyAsLong(pricedNs));
        PriceOverride override = state.adjustments.of(id).override();
        if (override != null) {
            keep(id, OF_OVERRIDE, override.timeNs(), endOfLifeNs.applyAsLong(override.timeNs()));
        }
    }

    void forget(int id) {
        state.prices.lapsed.forget(id);
        if (rows.get(id, OF_MARKET + 1) != 0) {
            rows.clear(id);
        }
    }

    /** A dividend that lowers a price dates it a little later, and it is still the price that was vouched for. */
    private long kept(int id, int pair, long pricedNs) {
        return Ticks.mayBeLoweredFrom(rows.get(id, pair), pricedNs) ? rows.get(id, pair + 1) : 0;
    }

    private void keep(int id, int pair, long pricedNs, long untilNs) {
        rows.set(id, pair, pricedNs);
        rows.set(id, pair + 1, untilNs);
    }

    @Override
    public Items freeze() {
        return rows.freeze();
    }

    @Override
    public void restore(ByteReader item) {
        var _ = rows.restore(item);
    }
}
