package org.shortfall.ledger.backoffice.openings;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.shortfall.ledger.core.Verdict;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.StoredReason;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.snapshot.ByAccount;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Account;
import org.shortfall.model.AccountChange;
import org.shortfall.model.Input;
import org.shortfall.model.Outcome;
import org.shortfall.model.Reason;
import org.shortfall.model.RuleChange;
import org.shortfall.protocol.Records;

/**
 * Flags an account whose opening has a row that the shard did not book, whatever ends that opening. A refused row is awaited. After a
 * conflict only a statement with cash can say what is right. The conflicts that an account's book finds are noted there.
 */
public final class UnbookedRows {
    // Any other row is known by its book and its instrument's name.
    private static final long UNTIL_RECONCILED = 0;
    private static final long CASH = 1;
    private static final int MOST_AWAITED = 1024;
    private static final StoredReason LACKS_A_ROW =
            StoredReason.of(Reason.Cause.HALF_LOADED).withInput(Phrase.of(Wording.OPENING_ROWS));

    public final ByAccount<List<Long>> awaited = ByAccount.ofNumbers();
    private final Sections state;

    public UnbookedRows(Sections state) {
        this.state = state;
    }

    /** Follows each input that comes as a record. */
    public void judged(Input input, Verdict verdict) {
        String name = switch (input) {
            case Account row when row.cash().signum() != 0 -> row.account();
            case AccountChange row when row.cash() != null -> row.account();
            default -> null;
        };
        if (name != null
                && applies()
                && state.ownership.owns(name)
                && !verdict.isSuperseded()
                && !verdict.reason().equals(Records.REFUSED_BEFORE)) {
            judged(state.names.accounts().intern(name), CASH, "cash", verdict);
        }
    }

    void judgedPosition(int account, int book, int spelling, Verdict verdict) {
        if (applies() && (!verdict.holds() || awaited.get(account) != null)) {
            judged(
                    account,
                    (book + 1L) << Integer.SIZE | spelling,
                    state.names.instruments().spellings().name(spelling),
                    verdict);
        }
    }

    private void judged(int account, long row, String name, Verdict verdict) {
        List<Long> rows = Objects.requireNonNullElse(awaited.get(account), List.of());
        if (verdict.holds() && rows.equals(List.of(row))) {
            end(account);
        } else if (verdict.holds() && rows.contains(row)) {
            awaited.put(account, rows.stream().filter(other -> other != row).toList());
        } else if (!verdict.holds() && isOpening(account)) {
            long key = verdict.outcome() == Outcome.CONFLICT || (rows.size() >= MOST_AWAITED && !rows.contains(row))
                    ? UNTIL_RECONCILED
                    : row;
            if (!rows.contains(key)) {
                awaited.put(
                        account, Stream.concat(rows.stream(), Stream.of(key)).toList());
            }
            state.doubts.end(account, LACKS_A_ROW.cause(), LACKS_A_ROW.input());
            state.doubts.raise(account, LACKS_A_ROW.withDetail(Wording.ROW_NOT_BOOKED, name));
        }
    }

    /** Once an opening is whole, a row that differs is of a later day's file, and the account lacks nothing. */
    boolean isOpening(int account) {
        return applies()
                && (!state.accounts.isDefined(account)
                        || state.openingStages.stages.get(account) != null
                        || awaited.get(account) != null);
    }

    /** Follows each dismissal, which may have been of this doubt. */
    public void dismissed(int account) {
        if (awaited.get(account) != null
                && !state.doubts.onAccounts.isOpen(account, LACKS_A_ROW.cause(), LACKS_A_ROW.input())) {
            awaited.remove(account);
        }
    }

    public void end(int account) {
        awaited.remove(account);
        state.doubts.end(account, LACKS_A_ROW.cause(), LACKS_A_ROW.input());
    }

    private boolean applies() {
        return state.versions.has(RuleChange.UNBOOKED_OPENING_ROWS_FLAG);
    }
}
