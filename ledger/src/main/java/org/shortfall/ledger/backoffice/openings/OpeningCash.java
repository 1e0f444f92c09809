package org.shortfall.ledger.backoffice.openings;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Objects;
import org.shortfall.ledger.core.Verdict;
import org.shortfall.ledger.snapshot.ByAccount;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Decimals;
import org.shortfall.model.Outcome;
import org.shortfall.model.RuleChange;

/** The cash that each account was opened with, to tell the same file from a later day's. */
public final class OpeningCash {
    public final ByAccount<BigDecimal> amounts = new ByAccount<>(
            (amount, out) -> out.bytes(amount.unscaledValue().toByteArray()),
            in -> new BigDecimal(new BigInteger(in.bytes()), Decimals.PLACES));

    private final Sections state;

    public OpeningCash(Sections state) {
        this.state = state;
    }

    public void opened(int account, BigDecimal cash) {
        if (state.versions.has(RuleChange.STRICT_OPENINGS)) {
            amounts.put(account, cash);
            state.newAccounts.defined(account, cash);
        }
        if (state.versions.has(RuleChange.OPENINGS_ARE_ENDED)) {
            state.openingStages.defined(
                    account, cash.signum() != 0 || state.cutOffs.of(account).tradesNs() != 0);
        }
        if (cash.signum() != 0) {
            state.undated.openedWithCash(account);
        }
    }

    /**
     * Whether this is the cash that the account was opened with. Version 1 did not record that, so for an account
     * opened then, the first amount given under version 2 is taken to be it.
     */
    public boolean agrees(int account, BigDecimal cash) {
        if (state.versions.has(RuleChange.STRICT_OPENINGS) && amounts.get(account) == null) {
            amounts.put(account, cash);
        }
        return Objects.requireNonNullElse(amounts.get(account), cash).compareTo(cash) == 0;
    }

    public Verdict conflict(int account) {
        String first =
                Decimals.shortest(Objects.requireNonNull(amounts.get(account))).toPlainString();
        return new Verdict(
                Outcome.CONFLICT,
                "the account was opened with cash of " + first
                        + ": leave cash out to change its method, or use 'shortfall reconcile --cash' for a later balance");
    }

    public boolean hasAny(int account) {
        return Objects.requireNonNullElse(amounts.get(account), BigDecimal.ZERO).signum() != 0;
    }
}
