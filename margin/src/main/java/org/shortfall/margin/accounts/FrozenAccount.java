package org.shortfall.margin.accounts;

import java.math.BigDecimal;
import java.util.BitSet;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;

/** An account as it was at one moment, to be used once, on any thread, while its {@code Book} carries on. */
public final class FrozenAccount {
    private final Lots original;
    private final AccountState copy;
    private boolean used;

    public FrozenAccount(AccountState account) {
        original = account.lots;
        copy = account.freeze();
    }

    public int lotCount() {
        return copy.lots.pairCount();
    }

    /** Gives what {@code Book.write} would have given. A writer is for one thread at a time. */
    public static Function<FrozenAccount, byte[]> writer() {
        AccountCodec codec = new AccountCodec();
        return account -> account.use(codec::write);
    }

    /** Uses the account up, and returns its quantities of these instruments, netted over its books. */
    public SortedMap<Integer, BigDecimal> netsOf(BitSet instruments) {
        return use(account -> {
            SortedMap<Integer, BigDecimal> nets = new TreeMap<>();
            account.lots.forEach((instrument, book, _, quantity) -> {
                if (instruments.get(instrument)) {
                    nets.merge(instrument, account.lots.exact(instrument, book, quantity), BigDecimal::add);
                }
            });
            return nets;
        });
    }

    /** Lets go of the account, unless it has been used. Its trades are slower until one or the other. */
    public void discard() {
        if (!used) {
            used = true;
            original.thaw();
        }
    }

    public <T> T use(Function<AccountState, T> reader) {
        Invariants.check(!used, "a frozen account is used once");
        try {
            return reader.apply(copy);
        } finally {
            discard();
        }
    }
}
