package org.shortfall.margin;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Kind;
import org.shortfall.model.Method;
import org.shortfall.model.Scenarios;

/** A book's terms, marks and {@link Quotes}, with a numbered log of the latest changes for large accounts to follow. */
final class Instruments implements Market {
    private static final int MAX_LOG_ENTRIES = 1 << 16;
    /** After its ten gains, an option's vector holds the largest in size, and a stock's the mark they are for. */
    private static final int EXTRA = Scenarios.POINTS;

    private final Quotes byRules = new Quotes(Method.RULES);
    private final Quotes byPortfolio = new Quotes(Method.PORTFOLIO);
    private final BitSet overridden = new BitSet();
    private final BitSet withScenarios = new BitSet();
    /** Stocks and underlyings: those that an account may have a group for. */
    private final BitSet groupHeads = new BitSet();

    private @Nullable Terms[] terms = new Terms[0];
    private long[] @Nullable [] scenarios = new long[0][];
    private long[] @Nullable [] stockGains = new long[0][];
    private int[] log = new int[0];
    private long logEnd;

    boolean isDefined(int instrument) {
        return instrument >= 0 && instrument < terms.length && terms[instrument] != null;
    }

    /** Whether the instrument's underlying and currency are defined too. */
    boolean isResolved(int instrument) {
        Terms known = terms(instrument);
        return (known.underlying() == Terms.NO_UNDERLYING || isDefined(known.underlying()))
                && (known.currency() == Terms.USD || isDefined(known.currency()));
    }

    Terms terms(int instrument) {
        if (!isDefined(instrument)) {
            throw new IllegalArgumentException("instrument " + instrument + " is not defined");
        }
        return Objects.requireNonNull(terms[instrument]);
    }

    long mark(int instrument) {
        return byPortfolio.table()[Quotes.WIDTH * instrument];
    }

    boolean isOverridden(int instrument) {
        return overridden.get(instrument);
    }

    boolean hasScenarios(int instrument) {
        return withScenarios.get(instrument);
    }

    boolean headsGroups(int instrument) {
        return groupHeads.get(instrument);
    }

    long[] scenarios(int option) {
        return Objects.requireNonNull(scenarios[option]);
    }

    long largestScenario(int option) {
        return scenarios(option)[EXTRA];
    }

    /** Worked out when first needed at each mark. */
    long[] stockGains(int stock) {
        long mark = mark(stock);
        long[] gains = stockGains[stock];
        if (gains == null) {
            gains = stockGains[stock] = new long[EXTRA + 1];
        }
        if (gains[EXTRA] != mark) {
            gains[EXTRA] = mark;
            for (int point = 0; point < Scenarios.POINTS; point++) {
                gains[point] = Rules.stockGain(terms(stock).rates(), mark, point);
            }
        }
        return gains;
    }

    Quotes quotes(Method method) {
        return method == Method.RULES ? byRules : byPortfolio;
    }

    @Override
    public Listing listing(int instrument) {
        Terms known = terms(instrument);
        List<Long> gains = hasScenarios(instrument)
                ? Arrays.stream(scenarios(instrument), 0, Scenarios.POINTS)
                        .boxed()
                        .toList()
                : List.of();
        return new Listing(known, mark(instrument), gains, isOverridden(instrument));
    }

    void define(int instrument, Terms newTerms, long mark) {
        if (instrument >= terms.length) {
            grow(instrument + instrument / 4 + 16);
        }
        terms[instrument] = newTerms;
        stockGains[instrument] = null;
        if (newTerms.kind() == Kind.STOCK) {
            groupHeads.set(instrument);
        } else if (newTerms.kind().isOption()) {
            groupHeads.set(newTerms.underlying());
        }
        requote(instrument, newTerms, mark);
    }

    void setScenarios(int instrument, List<Long> gains) {
        long[] vector = new long[EXTRA + 1];
        for (int point = 0; point < gains.size(); point++) {
            vector[point] = gains.get(point);
            vector[EXTRA] = Math.max(vector[EXTRA], Math.abs(vector[point]));
        }
        scenarios[instrument] = vector;
        withScenarios.set(instrument, !gains.isEmpty());
        requote(instrument, terms(instrument), mark(instrument));
    }

    void setOverridden(int instrument, boolean isOverridden) {
        overridden.set(instrument, isOverridden);
    }

    void setMark(int instrument, long mark) {
        Terms known = terms(instrument);
        long old = mark(instrument);
        if (mark == old) {
            return;
        }
        requote(instrument, known, mark);
        if (known.kind().isOption() && Rules.classMinimum(false, mark) != Rules.classMinimum(false, old)) {
            int entry = append(known.underlying());
            byRules.updateNothing(entry);
            byPortfolio.updateNothing(entry);
        }
    }

    /** The number that the next change will get. */
    long logEnd() {
        return logEnd;
    }

    boolean logReachesBackTo(long change) {
        return logEnd - change <= log.length;
    }

    /** Where a change lies in the log, and in {@link Quotes#changes}. */
    int entry(long change) {
        return (int) change & (log.length - 1);
    }

    int instrumentAt(int entry) {
        return log[entry];
    }

    private void requote(int instrument, Terms known, long mark) {
        int entry = append(instrument);
        boolean hasScenarios = hasScenarios(instrument);
        byRules.update(instrument, entry, known, hasScenarios, mark);
        byPortfolio.update(instrument, entry, known, hasScenarios, mark);
    }

    private int append(int instrument) {
        int entry = entry(logEnd++);
        log[entry] = instrument;
        return entry;
    }

    private void grow(int capacity) {
        terms = Arrays.copyOf(terms, capacity);
        scenarios = Arrays.copyOf(scenarios, capacity);
        stockGains = Arrays.copyOf(stockGains, capacity);
        log = new int[Math.min(MAX_LOG_ENTRIES, Integer.highestOneBit(capacity))];
        byRules.resize(capacity, log.length);
        byPortfolio.resize(capacity, log.length);
        // The new log is empty, so put every follower out of its reach.
        logEnd += log.length + 1;
    }
}
