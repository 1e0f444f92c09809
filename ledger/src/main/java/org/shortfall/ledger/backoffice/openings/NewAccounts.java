package org.shortfall.ledger.backoffice.openings;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.shortfall.ledger.doubts.StoredReason;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.ledger.state.Sections;
import org.shortfall.margin.rules.Terms;
import org.shortfall.model.Decimals;
import org.shortfall.model.Reason;
import org.shortfall.protocol.ByteReader;

/**
 * Accounts that have had no position, fill or statement yet. An opening debit is a loan against positions, so one of
 * these that owes cash is more likely half loaded than short, however long the next file takes to come.
 */
public final class NewAccounts implements Section {
    private static final StoredReason DEBIT_ALONE =
            StoredReason.of(Reason.Cause.HALF_LOADED).withDetail(Wording.OPENED_WITH_DEBIT);

    /**
     * @param dollars each amount at the rate of its own time
     * @param borrowed it opened with a debit. Any foreign debit counts, as such a balance can be opened in no other way
     */
    private record Cash(BigDecimal dollars, boolean borrowed) {
        boolean isDoubtful() {
            return borrowed && dollars.signum() < 0;
        }
    }

    private static final Cash NONE = new Cash(BigDecimal.ZERO, false);

    private final Sections state;
    private final Map<Integer, Cash> cashByAccount = new TreeMap<>();
    /** The keys of {@code cashByAccount}, as a bit set, because every fill looks its account up here. */
    private final BitSet accounts = new BitSet();

    public NewAccounts(Sections state) {
        this.state = state;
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
        set(account, new Cash(cash, cash.signum() < 0));
    }

    public void paid(int account, int currency, BigDecimal amount) {
        Cash old = cashByAccount.get(account);
        if (old != null) {
            boolean isForeign = currency != Terms.USD;
            BigDecimal dollars =
                    isForeign ? amount.multiply(Decimals.toBigDecimal(state.adjustments.marketMark(currency))) : amount;
            set(account, new Cash(old.dollars.add(dollars), old.borrowed || (isForeign && amount.signum() < 0)));
        }
    }

    /** Follows each fill, opening position and statement. */
    public void stopWaiting(int account) {
        if (accounts.get(account)) {
            set(account, NONE);
            accounts.clear(account);
            cashByAccount.remove(account);
        }
    }

    private void set(int account, Cash cash) {
        boolean wasDoubtful = Objects.requireNonNullElse(cashByAccount.put(account, cash), NONE)
                .isDoubtful();
        if (cash.isDoubtful() && !wasDoubtful) {
            state.doubts.raise(account, DEBIT_ALONE);
        } else if (wasDoubtful && !cash.isDoubtful()) {
            state.doubts.end(account, DEBIT_ALONE.cause(), DEBIT_ALONE.input());
        }
    }

    @Override
    public Items freeze() {
        List<Map.Entry<Integer, Cash>> all =
                cashByAccount.entrySet().stream().map(Map.Entry::copyOf).toList();
        return Items.of(all, (each, out) -> {
            BigDecimal dollars = each.getValue().dollars;
            out.varint(each.getKey())
                    .bytes(dollars.unscaledValue().toByteArray())
                    .signed(dollars.scale())
                    .bool(each.getValue().borrowed);
        });
    }

    @Override
    public void restore(ByteReader item) {
        int account = (int) item.varint();
        accounts.set(account);
        cashByAccount.put(
                account, new Cash(new BigDecimal(new BigInteger(item.bytes()), (int) item.signed()), item.bool()));
    }
}
