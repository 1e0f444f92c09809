package org.shortfall.ledger.market.prices;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.shortfall.ledger.market.InstrumentTable;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.LongRows;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.ledger.state.Sections;
import org.shortfall.margin.rules.Terms;
import org.shortfall.model.Kind;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Times;
import org.shortfall.protocol.ByteReader;

/**
 * Finds the liquid instruments that fall silent in their {@linkplain TickingHours usual hours} while their market goes on ticking. It
 * samples the latest ticks every five minutes, and so costs nothing for each mark. journal/dropped-symbols.md has the reasons.
 */
public final class DroppedSymbols implements Section {
    private static final long SAMPLE_NS = Times.NS_PER_DAY / TickingHours.SAMPLES_PER_DAY;

    /** With the sample of the last tick, these make an hour. */
    private static final int TOO_MANY_MISSES = 11;

    /** An instrument that has been silent for longer than this has not opened today. */
    private static final long LONGEST_BREAK_NS = TimeUnit.HOURS.toNanos(2);

    /** If more instruments than this fail to open together, their exchange probably has a holiday of its own. */
    private static final int MOST_DROPPED_OVERNIGHT = 5;

    // The fields of a row: the time of the latest tick, and the samples that the instrument has missed since then.
    private static final int TICKED_NS = 0;
    private static final int MISSES = 1;

    /** Instruments that are probably of one exchange. */
    private record Market(int feed, int currency, long session) {
        /** One pause near the opening or the close, as when a symbol is dropped then, shortens an instrument's usual hours. */
        boolean resembles(Market other) {
            long difference = session ^ other.session;
            return feed == other.feed
                    && currency == other.currency
                    && difference >>> TickingHours.HALF_HOURS == 0
                    && Long.bitCount(difference) <= 2;
        }

        boolean isOpenWhenever(Market other) {
            return feed == other.feed && currency == other.currency && (other.session & ~session) == 0;
        }
    }

    /** What the members of a market did in one sample, of those that are usually busy then. */
    private static final class Tally {
        private int ticked;
        private final List<Integer> stopped = new ArrayList<>();
        private final List<Integer> unopened = new ArrayList<>();

        int size() {
            return ticked + stopped.size() + unopened.size();
        }
    }

    public final TickingHours hours = new TickingHours();
    private final Sections state;
    private final LongRows rows = new LongRows(2);

    DroppedSymbols(Sections state) {
        this.state = state;
    }

    boolean isDropped(int id) {
        return missesOf(id) >= TOO_MANY_MISSES;
    }

    /** {@code dropped} hears of each instrument that has just missed too many samples. */
    void timeMovedFrom(long beforeNs, IntConsumer dropped) {
        long nowNs = state.calendar.nowNs();
        long sample = beforeNs / SAMPLE_NS;
        if (nowNs / SAMPLE_NS == sample || !state.versions.has(RuleChange.DROPPED_SYMBOLS)) {
            return;
        }
        if (nowNs > beforeNs && sample > 0) {
            Map<Market, Tally> markets = take(sample);
            markets.entrySet().stream()
                    .flatMap(market -> missing(market.getKey(), market.getValue(), markets).stream())
                    .sorted()
                    .forEach(id -> countMiss(id, dropped));
        }
        long days = nowNs / Times.NS_PER_DAY - beforeNs / Times.NS_PER_DAY;
        if (days != 0) {
            hours.daysPassed(days);
        }
    }

    private Map<Market, Tally> take(long sample) {
        InstrumentTable instruments = state.instruments;
        long startNs = sample * SAMPLE_NS;
        Map<Market, Tally> markets = new HashMap<>();
        instruments.forEachListed(id -> {
            // An option falls silent by itself as it moves away from the money.
            if (instruments.isOption(id)) {
                return;
            }
            long tickedNs = instruments.latestTickNs(id);
            if (tickedNs >= startNs) {
                hours.ticked(id, sample);
            }
            if (!hours.isUsuallyBusy(id, sample)) {
                return;
            }
            Terms terms = instruments.get(id).terms();
            // Bond markets have holidays on which the stock exchanges of their currency are open.
            if (terms.kind() == Kind.BOND || (tickedNs < startNs && !mayMiss(id))) {
                return;
            }
            Tally tally = markets.computeIfAbsent(
                    new Market(terms.feed(), terms.currency(), hours.sessionOf(id)), _ -> new Tally());
            if (tickedNs >= startNs) {
                tally.ticked++;
            } else {
                (tickedNs >= startNs - LONGEST_BREAK_NS ? tally.stopped : tally.unopened).add(id);
            }
        });
        return markets;
    }

    private boolean mayMiss(int id) {
        return !isDropped(id)
                && state.prices.unmentioned.isFed(id)
                && state.names.instruments().survives(id)
                && !state.adjustments.isSettled(id);
    }

    /** The silent members of a market that was open. It was open for one of them if two thirds of the others ticked. */
    private static List<Integer> missing(Market market, Tally own, Map<Market, Tally> markets) {
        List<Integer> silent = new ArrayList<>(own.stopped);
        if (own.unopened.size() <= MOST_DROPPED_OVERNIGHT) {
            silent.addAll(own.unopened);
        }
        if (silent.isEmpty()) {
            return silent;
        }
        List<Tally> peers = talliesOf(markets, market::resembles);
        if (peers.stream().mapToInt(Tally::size).sum() == 1) {
            // The busiest stocks have longer hours than the rest of their exchange, so the rest stand in as their
            // peers.
            peers = talliesOf(markets, market::isOpenWhenever);
        }
        int ticked = peers.stream().mapToInt(tally -> tally.ticked).sum();
        int others = peers.stream().mapToInt(Tally::size).sum() - 1;
        return ticked > 0 && 3 * ticked >= 2 * others ? silent : List.of();
    }

    private static List<Tally> talliesOf(Map<Market, Tally> markets, Predicate<Market> chosen) {
        return markets.entrySet().stream()
                .filter(market -> chosen.test(market.getKey()))
                .map(Map.Entry::getValue)
                .toList();
    }

    private void countMiss(int id, IntConsumer dropped) {
        rows.set(id, MISSES, missesOf(id) + 1);
        rows.set(id, TICKED_NS, state.instruments.latestTickNs(id));
        if (isDropped(id)) {
            dropped.accept(id);
        }
    }

    private long missesOf(int id) {
        return rows.get(id, TICKED_NS) == state.instruments.latestTickNs(id) ? rows.get(id, MISSES) : 0;
    }

    void forget(int id) {
        hours.forget(id);
        if (rows.get(id, MISSES) != 0) {
            rows.clear(id);
        }
    }

    @Override
    public Items freeze() {
        return rows.freeze();
    }

    @Override
    public void restore(ByteReader item) {
        rows.restore(item);
    }
}
