package org.shortfall.margin.accounts;

import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** A book's accounts, by id, and who holds each instrument. */
public final class AccountStore {
    public final Holders holders = new Holders();

    private final Passes passes;
    private final BitSet defined = new BitSet();
    private @Nullable AccountState[] states = new AccountState[0];

    public AccountStore(Passes passes) {
        this.passes = passes;
    }

    public boolean has(int account) {
        return defined.get(account);
    }

    /** It is not a copy. */
    public BitSet defined() {
        return defined;
    }

    public AccountState get(int account) {
        AccountState state = account < states.length ? states[account] : null;
        if (state == null) {
            throw new IllegalArgumentException("account " + account + " is not defined");
        }
        return state;
    }

    /** The same, once every pass that has yet to visit it has done so. */
    public AccountState toChange(int account) {
        passes.beforeAccountChanges(account);
        return get(account);
    }

    public void put(int account, AccountState state) {
        Invariants.check(!has(account), "an account is defined once");
        if (account >= states.length) {
            states = Arrays.copyOf(states, 2 * account + 1);
        }
        states[account] = state;
        defined.set(account);
        state.lots.forEach((instrument, book, _, _) -> holders.add(instrument, account, book, true));
    }

    public void remove(int account) {
        states[account] = null;
        defined.clear(account);
    }
}
