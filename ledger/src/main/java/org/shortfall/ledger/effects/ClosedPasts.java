package org.shortfall.ledger.effects;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Each account's cut-offs at one position of the journal, by id. */
public record ClosedPasts(List<@Nullable Closed> byAccount) {
    public static final ClosedPasts NONE = new ClosedPasts(List.of());

    public Closed of(int account) {
        return Objects.requireNonNullElse(account < byAccount.size() ? byAccount.get(account) : null, Closed.NEVER);
    }
}
