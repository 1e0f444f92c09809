package org.shortfall.margin;

import java.util.function.Function;

/** An account as it was at one moment, to be written once, on any thread, while its {@link Book} carries on. */
public final class FrozenAccount {
    private final Lots original;
    private final AccountState copy;
    private boolean written;

    FrozenAccount(AccountState account) {
        original = account.lots;
        copy = account.freeze();
    }

    /** Gives what {@link Book#write} would have given. A writer is for one thread at a time. */
    public static Function<FrozenAccount, byte[]> writer() {
        AccountCodec codec = new AccountCodec();
        return account -> account.write(codec);
    }

    private byte[] write(AccountCodec codec) {
        if (written) {
            throw new IllegalStateException("a frozen account has been written already");
        }
        written = true;
        byte[] bytes = codec.write(copy);
        original.thaw();
        return bytes;
    }
}
