package org.shortfall.ledger.backoffice.openings;

import java.math.BigDecimal;
import java.util.BitSet;
import java.util.Map;
import org.shortfall.ledger.legacy.OpeningDebits;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.RuleChange;
import org.shortfall.protocol.ByteReader;

/** Accounts that have had no position, fill or statement yet, and whose opening can therefore still take another cut-off. */
public final class NewAccounts implements Section {
    private final Sections state;
    private final BitSet accounts = new BitSet();
    private final OpeningDebits debits;

    public NewAccounts(Sections state) {
        this.state = state;
        debits = new OpeningDebits(state);
    }

    /** An account that was defined before version 6 had no stage, so nothing flagged it between its first position and its last. */
    public void awaitPositionsOfOldAccounts() {
        debits.copy().keySet().stream().sorted().forEach(account -> state.openingStages.defined(account, false));
    }

    public boolean contains(int account) {
        return accounts.get(account);
    }

    public BitSet copy() {
        return BitSet.valueOf(accounts.toLongArray());
    }

    void defined(int account, BigDecimal cash) {
        state.accounts.cleared.revoke(account);
        accounts.set(account);
        if (!state.versions.has(RuleChange.OPENINGS_ARE_ENDED)) {
            debits.defined(account, cash);
        }
    }

    public void paid(int account, int currency, BigDecimal amount) {
        debits.paid(account, currency, amount);
    }

    /** Follows each fill, opening position and statement. */
    public void stopWaiting(int account) {
        if (accounts.get(account)) {
            accounts.clear(account);
            debits.forget(account);
        }
    }

    @Override
    public Items freeze() {
        Map<Integer, OpeningDebits.Cash> cash = debits.copy();
        return Items.of(accounts.stream().boxed().toList(), (account, out) -> {
            out.varint(account);
            OpeningDebits.Cash own = cash.get(account);
            if (own != null) {
                own.writeTo(out);
            }
        });
    }

    @Override
    public void restore(ByteReader item) {
        int account = (int) item.varint();
        accounts.set(account);
        if (item.remaining() > 0) {
            debits.restore(account, item);
        }
    }
}
