package org.shortfall.ledger.state;

import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.actions.RecentFills;
import org.shortfall.model.Outcome;
import org.shortfall.protocol.Postings;

/**
 * Books the fills that the back office has {@linkplain Clearance cleared}, which is nearly all of them, and refers the others. A
 * row that it books makes no object and hashes no text.
 */
final class TradingCore {
    /** So many rows' memory fits in the nearest cache. */
    private static final int PREFETCHED_AT_ONCE = 256;

    private final TagCounter progress;
    private final InstrumentNames names;
    private final RecentFills recentFills;
    private final LongSupplier shardTimeNs;
    private final Clearance clearance;
    private final ClearedIds accounts;
    private final ClearedIds instruments;
    private final Effects effects;

    @SuppressWarnings("unused") // Written so that the compiler keeps the reads that fetch memory ahead.
    private long prefetched;

    TradingCore(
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

    /** @param refusals gives null for a row that may be referred to the judge */
    void take(FillRows rows, FillJudge judge, IntFunction<@Nullable Verdict> refusals, Verdicts verdicts) {
        for (int row = 0; row < rows.size; ) {
            int end = Math.min(rows.size, row + PREFETCHED_AT_ONCE);
            prefetch(rows, row, end);
            while (row < end && (row = takeCleared(rows, row, end, judge, verdicts)) < end) {
                Verdict refusal = refusals.apply(row);
                verdicts.set(row, refusal != null ? refusal : judge.refer(row), rows.accounts[row]);
                row++;
            }
        }
    }

    /** The thread sleeps between batches and finds its caches emptied. In short loops, many rows' waits for memory overlap. */
    private void prefetch(FillRows rows, int from, int to) {
        long sum = 0;
        for (int row = from; row < to; row++) {
            sum += (accounts.has(rows.accounts[row]) ? 1 : 0) + (instruments.has(rows.instruments[row]) ? 1 : 0);
        }
        for (int row = from; row < to; row++) {
            sum += clearance.prefetchPrice(Math.max(0, rows.instruments[row]));
        }
        prefetched = sum;
    }

    /** Returns the first row that must be referred, whose position it has counted, or else {@code end}. */
    private int takeCleared(FillRows rows, int from, int end, FillJudge judge, Verdicts verdicts) {
        Postings postings = rows.postings;
        long earliestNs = clearance.earliestNs();
        long latestNs = clearance.latestNs();
        long nowNs = shardTimeNs.getAsLong();
        for (int row = from; row < end; row++) {
            progress.nextInput();
            int account = rows.accounts[row];
            int instrument = rows.instruments[row];
            long price = postings.price(row);
            long timeNs = postings.timeNs(row);
            boolean isCleared = rows.hasEveryId(row)
                    && timeNs >= earliestNs
                    && timeNs <= latestNs
                    // A split that an earlier row brought on may have given the name to another instrument.
                    && names.meaning(rows.spellings[row]) == instrument
                    && (accounts.has(account) || clearAccount(account))
                    && (instruments.has(instrument) || clearInstrument(instrument))
                    && clearance.clearsPrice(instrument, price, timeNs);
            FillJudge.Sight sight = isCleared ? judge.identify(row) : FillJudge.Sight.UNSURE;
            if (sight == FillJudge.Sight.FIRST) {
                long millionths = postings.millionths(row);
                recentFills.add(account, rows.books[row], instrument, millionths, price, timeNs, nowNs);
                effects.trade(account, rows.books[row], instrument, millionths, price);
                verdicts.setPlain(row, Outcome.SAVED, account);
            } else if (sight == FillJudge.Sight.REPEAT) {
                verdicts.setPlain(row, Outcome.DUPLICATE, account);
            } else {
                return row;
            }
        }
        return end;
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
