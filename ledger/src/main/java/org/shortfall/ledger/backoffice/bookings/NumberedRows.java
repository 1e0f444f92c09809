package org.shortfall.ledger.backoffice.bookings;

import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.backoffice.flags.Unbooked;
import org.shortfall.ledger.core.FillJudge;
import org.shortfall.ledger.core.FillRows;
import org.shortfall.ledger.core.Fingerprints;
import org.shortfall.ledger.core.Verdict;
import org.shortfall.ledger.doubts.AccountDoubts;
import org.shortfall.ledger.identity.Identities;
import org.shortfall.ledger.identity.IdentityMatch;
import org.shortfall.ledger.identity.StatedTime;
import org.shortfall.ledger.identity.StatedTimes;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Outcome;
import org.shortfall.protocol.Postings;

/** Judges the identities in a batch of numbered fills. */
public final class NumberedRows implements FillJudge {
    private final FillRows rows;
    private final Identities identities;
    private final StatedTimes times;
    private final Suspense suspense;
    private final AccountDoubts doubts;
    private final Unbooked unbooked;
    private final Bookings bookings;
    private final Reports reports;
    private final Fingerprints batchFingerprints = new Fingerprints();
    private long[] fingerprints = {};

    public NumberedRows(Sections state, FillRows rows, Bookings bookings, Reports reports) {
        this.rows = rows;
        this.bookings = bookings;
        this.reports = reports;
        identities = state.identities;
        times = state.times;
        suspense = state.suspense;
        doubts = state.doubts.onAccounts;
        unbooked = new Unbooked(state);
    }

    public void start() {
        fingerprints = batchFingerprints.of(rows);
    }

    @Override
    public int saveFirsts(int from, int to) {
        return suspense.awaitsAnyNumber() || doubts.awaitsAnyNumber()
                ? from
                : identities.saveWhileNew(
                        rows.sources,
                        rows.postings.sequences(),
                        fingerprints,
                        rows.postings.timesNs(),
                        rows.accounts,
                        from,
                        to);
    }

    @Override
    public Sight identify(int row) {
        int source = rows.sources[row];
        long sequence = rows.postings.sequence(row);
        IdentityMatch seen = identities.judge(source, sequence, fingerprints[row], stated(row));
        if (seen == IdentityMatch.NEW && !suspense.awaitsNumber(sequence) && !doubts.awaitsNumber(sequence)) {
            identities.save(source, sequence, fingerprints[row], rows.postings.timeNs(row), rows.accounts[row]);
            return Sight.FIRST;
        }
        return seen == IdentityMatch.SAME ? Sight.REPEAT : Sight.UNSURE;
    }

    @Override
    public Verdict refer(int row) {
        Postings fills = rows.postings;
        Verdict verdict = bookings.fill(
                rows.sources[row],
                fills.sequence(row),
                fingerprints[row],
                rows.accounts[row],
                rows.books[row],
                rows.spellings[row],
                fills.millionths(row),
                fills.price(row),
                fills.timeNs(row));
        if (verdict.outcome() == Outcome.SAVED) {
            reports.afterFill(rows.sources[row], fills.sequence(row));
            unbooked.savedNumber(rows.sources[row], fills.sequence(row), rows.accounts[row]);
        }
        return verdict;
    }

    /** Changes nothing. Returns null unless every row is saved already, and not known to differ. */
    public @Nullable RepeatedBatch judgeIfRepeats() {
        RepeatedBatch batch = new RepeatedBatch(rows.size);
        for (int row = 0; row < rows.size; row++) {
            IdentityMatch seen =
                    identities.judge(rows.sources[row], rows.postings.sequence(row), fingerprints[row], stated(row));
            if (seen != IdentityMatch.SAME && seen != IdentityMatch.INDEXED) {
                return null;
            }
            if (seen == IdentityMatch.INDEXED) {
                batch.lookUp(
                        identities.lookup(rows.sources[row], rows.postings.sequence(row)),
                        fingerprints[row],
                        stated(row));
            }
            batch.verdicts().set(row, Verdict.DUPLICATE, rows.accounts[row]);
        }
        return batch;
    }

    private StatedTime stated(int row) {
        return times.of(rows.accounts[row], rows.postings.timeNs(row));
    }
}
