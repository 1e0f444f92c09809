package org.shortfall.ledger.core;

import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.actions.RecentFills;
import org.shortfall.ledger.effects.Effects;
import org.shortfall.ledger.names.InstrumentNames;
import org.shortfall.model.Outcome;
import org.shortfall.protocol.Postings;

/**
 * Books the fills that the back office has {@linkplain Clearance cleared}, which is nearly all of them, and refers the others. A
 * row that it books makes no object and hashes no text. The thread finds its caches cold at each batch, so each stage is a short loop over
 * many rows, whose waits for memory overlap.
 */
public final class TradingCore {
    /** So many rows' columns fit in the nearest cache. */
    private static final int MOST_AT_ONCE = 512;

    private final TagCounter progress;
    private final InstrumentNames names;
    private final RecentFills recentFills;
    private final LongSupplier shardTimeNs;
    private final Clearance clearance;
    private final ClearedIds accounts;
    private final ClearedIds instruments;
    private final Effects effects;

    /** The rows whose identities are saved, and which are yet to be booked. */
    private final int[] firsts = new int[MOST_AT_ONCE];

    private int firstCount;

    /** How many rows are cleared at once. It shrinks while rows are referred, as what was cleared beyond one must be cleared again. */
    private int atOnce = MOST_AT_ONCE;

    public TradingCore(
            TagCounter progress,
            InstrumentNames names,
            RecentFills recentFills,
            LongSupplier shardTimeNs,
            Clearance clearance,
            Effects effects) {
        this.progress = progress;
        this.names = names;
        this.recentFills = recentFills;
        this.shardTimeNs = shardTimeNs;
        this.clearance = clearance;
        this.effects = effects;
        accounts = clearance.accounts();
        instruments = clearance.instruments();
    }

    /** Judges each row in turn. {@code refusals} gives null for a row that may be referred to the judge. */
    public void take(FillRows rows, FillJudge judge, IntFunction<@Nullable Verdict> refusals, Verdicts verdicts) {
        boolean isWatched = effects.watchesEachInput();
        boolean hasReferred = false;
        for (int from = 0; from < rows.size; ) {
            progress.endInput();
            int to = Math.min(rows.size, from + (isWatched ? 1 : atOnce));
            int cleared = clear(rows, from, to, hasReferred);
            verdicts.setSaved(rows.accounts, from, cleared);
            int end = identify(rows, from, cleared, judge, isWatched, verdicts);
            book(rows, judge);
            if (end == to) {
                atOnce = Math.min(2 * atOnce, MOST_AT_ONCE);
                from = to;
            } else {
                if (end == cleared) {
                    progress.nextInput();
                }
                Verdict refusal = refusals.apply(end);
                verdicts.set(end, refusal != null ? refusal : judge.refer(end), rows.accounts[end]);
                hasReferred = true;
                atOnce = end + 1 - from;
                from = end + 1;
            }
        }
    }

    /**
     * Returns the first row that is not cleared, or else {@code to}.
     *
     * @param hasReferred an earlier row may have brought on a split, which gives names to other instruments
     */
    private int clear(FillRows rows, int from, int to, boolean hasReferred) {
        long earliestNs = clearance.earliestNs();
        long latestNs = clearance.latestNs();
        long[] timesNs = rows.postings.timesNs();
        int row = from;
        while (row < to
                && rows.hasEveryId(row)
                && timesNs[row] <= latestNs
                && (rows.spellings[row] == rows.instruments[row]
                        || !names.formerOwners.endsInMerger(rows.spellings[row]))
                && (!hasReferred || names.meaning(rows.spellings[row]) == rows.instruments[row])
                && (accounts.has(rows.accounts[row]) || clearAccount(rows.accounts[row]))
                && (instruments.has(rows.instruments[row]) || clearInstrument(rows.instruments[row]))
                && (timesNs[row] >= earliestNs
                        || clearance.clearsEarlier(
                                rows.accounts[row], rows.spellings[row], rows.instruments[row], timesNs[row]))) {
            row++;
        }
        return clearance.clearPrices(rows, from, row);
    }

    /** Counts positions, and gathers the first sights. Returns the first row that the judge is unsure of, which is counted too, or else {@code to}. */
    private int identify(FillRows rows, int from, int to, FillJudge judge, boolean isWatched, Verdicts verdicts) {
        for (int row = from; row < to; row++) {
            int end = isWatched ? row : judge.saveFirsts(row, to);
            if (end > row) {
                progress.count(end - row);
                for (; row < end; row++) {
                    firsts[firstCount++] = row;
                }
            }
            if (row < to) {
                progress.nextInput();
                switch (judge.identify(row)) {
                    case FIRST -> firsts[firstCount++] = row;
                    case REPEAT -> verdicts.setPlain(row, Outcome.DUPLICATE, rows.accounts[row]);
                    case UNSURE -> {
                        return row;
                    }
                }
            }
        }
        return to;
    }

    private void book(FillRows rows, FillJudge judge) {
        Postings postings = rows.postings;
        long nowNs = shardTimeNs.getAsLong();
        for (int i = 0; i < firstCount; i++) {
            int row = firsts[i];
            recentFills.add(
                    rows.accounts[row],
                    rows.books[row],
                    rows.instruments[row],
                    rows.quantityCodes[row],
                    postings.price(row),
                    postings.timeNs(row),
                    judge.tradeDay(row),
                    nowNs);
        }
        for (int i = 0; i < firstCount; i++) {
            int row = firsts[i];
            effects.trade(
                    rows.accounts[row],
                    rows.books[row],
                    rows.instruments[row],
                    postings.millionths(row),
                    postings.price(row));
        }
        for (int i = 0; i < firstCount; i++) {
            judge.booked(firsts[i]);
        }
        firstCount = 0;
    }

    private boolean clearAccount(int account) {
        if (clearance.clearsAccount(account)) {
            accounts.grant(account);
        }
        return accounts.has(account);
    }

    private boolean clearInstrument(int instrument) {
        if (clearance.clearsInstrument(instrument)) {
            instruments.grant(instrument);
        }
        return instruments.has(instrument);
    }
}
