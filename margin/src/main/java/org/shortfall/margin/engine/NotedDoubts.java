package org.shortfall.margin.engine;

import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.shortfall.margin.accounts.AccountStore;
import org.shortfall.margin.accounts.NotedDoubt;
import org.shortfall.margin.accounts.Passes;
import org.shortfall.model.Reason;

/** The doubts that a book keeps with its accounts. An account's reasons are those that the book was told, and then these. */
public final class NotedDoubts {
    private final AccountStore accounts;
    private final Passes passes;
    private final BookDoubts reasons;
    private final BitSet doubted = new BitSet();

    NotedDoubts(AccountStore accounts, Passes passes, BookDoubts reasons) {
        this.accounts = accounts;
        this.passes = passes;
        this.reasons = reasons;
    }

    public IntStream accounts() {
        return doubted.stream();
    }

    public List<NotedDoubt> of(int account) {
        return doubted.get(account) ? accounts.get(account).provenance().doubts() : List.of();
    }

    public void raise(int account, NotedDoubt doubt) {
        passes.beforeValueChanges(account);
        accounts.toChange(account).provenanceToChange().raise(doubt);
        refresh(account);
    }

    /** Says whether there were any. */
    public boolean end(int account, Predicate<NotedDoubt> chosen) {
        if (of(account).stream().noneMatch(chosen)) {
            return false;
        }
        passes.beforeValueChanges(account);
        accounts.toChange(account).provenanceToChange().end(chosen);
        refresh(account);
        return true;
    }

    /** Follows each change to an account's doubts, and its arrival or removal. */
    void refresh(int account) {
        boolean had = doubted.get(account);
        doubted.set(
                account,
                accounts.has(account)
                        && !accounts.get(account).provenance().doubts().isEmpty());
        if (had || doubted.get(account)) {
            setTold(
                    account,
                    reasons.ownOf(account).stream()
                            .filter(reason -> !reason.cause().isNoted())
                            .toList());
        }
    }

    void setTold(int account, List<Reason> told) {
        reasons.setOfAccount(account, after(told, account));
    }

    /** All of the account's own reasons. */
    public List<Reason> after(List<Reason> told, int account) {
        return Reason.join(told, of(account).stream().map(NotedDoubt::reason).toList());
    }
}
