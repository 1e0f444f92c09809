package org.shortfall.ledger.legacy;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.shortfall.ledger.doubts.StoredReason;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.state.Sections;
import org.shortfall.margin.rules.Terms;
import org.shortfall.model.Decimals;
import org.shortfall.model.Reason;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;

/**
 * Versions 2 to 5 took a new account that owed cash to be half loaded, since an opening debit is a loan against positions. An account
 * that was defined under one of them keeps this rule until its first position, fill or statement.
 */
public final class OpeningDebits {
    private static final StoredReason DEBIT_ALONE =
            StoredReason.of(Reason.Cause.HALF_LOADED).withDetail(Wording.OPENED_WITH_DEBIT);

    /**
     * What a new account has had so far.
     *
     * @param dollars each amount at the rate of its own time
     * @param borrowed it opened with a debit. Any foreign debit counts, as such a balance can be opened in no other way
     */
    public record Cash(BigDecimal dollars, boolean borrowed) {
        boolean isDoubtful() {
            return borrowed && dollars.signum() < 0;
        }

        public void writeTo(ByteWriter out) {
            out.bytes(dollars.unscaledValue().toByteArray())
                    .signed(dollars.scale())
                    .bool(borrowed);
        }
    }

    private static final Cash NONE = new Cash(BigDecimal.ZERO, false);

    private final Sections state;
    private final Map<Integer, Cash> cashByAccount = new HashMap<>();

    public OpeningDebits(Sections state) {
        this.state = state;
    }

    public void defined(int account, BigDecimal cash) {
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

    public void forget(int account) {
        if (cashByAccount.containsKey(account)) {
            set(account, NONE);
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

    public Map<Integer, Cash> copy() {
        return Map.copyOf(cashByAccount);
    }

    public void restore(int account, ByteReader item) {
        cashByAccount.put(
                account, new Cash(new BigDecimal(new BigInteger(item.bytes()), (int) item.signed()), item.bool()));
    }
}
