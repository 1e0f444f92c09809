package org.shortfall.ledger.backoffice.flags;

import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.shortfall.ledger.backoffice.definitions.TermColumn;
import org.shortfall.ledger.doubts.Evidence;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.StoredReason;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Reason;

/**
 * Flags many accounts at once when their stored state can't be trusted, and clears each when its own evidence arrives. The
 * accounts share one doubt, so flagging a whole shard costs one bit for each. An account that is defined later is not flagged.
 */
public record UnverifiedAccounts(Sections state) {
    /**
     * Flags the chosen defined accounts, each until a statement with cash is booked whose cut-off is {@code fromNs} or later.
     * Raising the same {@code why} again adds to its accounts, and all of them then need the later of the two times.
     */
    public void untilStatement(Phrase why, long fromNs, IntPredicate chosen) {
        raise(why, new Evidence(Evidence.Kind.STATEMENT, fromNs), chosen);
    }

    /** Flags each account that has a term which has not been stated as of {@code fromNs} or later, until all of them have. */
    public void untilTerms(Phrase why, long fromNs) {
        raise(why, new Evidence(Evidence.Kind.TERMS, fromNs), account -> termsStatedNs(account) < fromNs);
    }

    /** Follows each row of an account's terms. */
    public void termsStated(int account) {
        if (!state.doubts.ofGaps.isEmpty()) {
            state.doubts.ofGaps.verify(account, Evidence.Kind.TERMS, termsStatedNs(account));
        }
    }

    /** As of when the oldest of the account's terms was stated. Where there are no schedules, it need not name one. */
    private long termsStatedNs(int account) {
        return Stream.of(TermColumn.METHOD, TermColumn.HOUSE_MULTIPLIER, TermColumn.SCHEDULE)
                .filter(column -> column != TermColumn.SCHEDULE
                        || !state.instruments.schedules.inForce().isEmpty())
                .mapToLong(column -> state.latestTerms.heldNs(state.accounts.times, account, column))
                .min()
                .orElseThrow();
    }

    private void raise(Phrase why, Evidence evidence, IntPredicate chosen) {
        BitSet accounts = new BitSet();
        IntStream.range(0, state.names.accounts().size())
                .filter(state.accounts::isDefined)
                .filter(chosen)
                .forEach(accounts::set);
        state.doubts.ofGaps.raiseUntil(
                evidence,
                StoredReason.of(Reason.Cause.UNVERIFIED).withDetail(why),
                state.progress.position(),
                accounts);
    }

    /** Whether booking a statement with cash and this cut-off would clear the account of a doubt. */
    public boolean awaitsStatement(int account, long cutOffNs) {
        return state.doubts.ofGaps.awaits(account, Evidence.Kind.STATEMENT, cutOffNs);
    }

    /** Follows the last adjustment of a statement with cash. */
    public void statementBooked(int account, long cutOffNs) {
        state.doubts.ofGaps.verify(account, Evidence.Kind.STATEMENT, cutOffNs);
    }
}
