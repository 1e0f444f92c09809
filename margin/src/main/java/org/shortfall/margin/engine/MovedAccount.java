package org.shortfall.margin.engine;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.shortfall.margin.accounts.AccountState;
import org.shortfall.model.Reason;

/** All that a {@link Book} knew of an account, on its way to another book. */
public final class MovedAccount {
    final int id;
    /** Null if it is not defined. It may have doubts all the same. */
    final @Nullable AccountState state;

    final List<Reason> doubts;
    // As the last sweep found it.
    final boolean wasInShortfall;
    final boolean wasIncomplete;

    MovedAccount(
            int id, @Nullable AccountState state, List<Reason> doubts, boolean wasInShortfall, boolean wasIncomplete) {
        this.id = id;
        this.state = state;
        this.doubts = doubts;
        this.wasInShortfall = wasInShortfall;
        this.wasIncomplete = wasIncomplete;
    }
}
