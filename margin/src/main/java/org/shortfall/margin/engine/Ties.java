package org.shortfall.margin.engine;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import org.agrona.collections.IntHashSet;
import org.shortfall.margin.rules.Tie;

/** An index of the ties that a book's accounts keep. */
final class Ties {
    final BitSet accounts = new BitSet();

    private final Map<Integer, SortedSet<Tie>> byAccount = new HashMap<>();
    private final Map<Tie, IntHashSet> byTie = new HashMap<>();

    /** {@code kept} is the account's own set, which this goes on changing. */
    void add(int account, SortedSet<Tie> kept, Tie tie) {
        kept.add(tie);
        byAccount.put(account, kept);
        accounts.set(account);
        byTie.computeIfAbsent(tie, _ -> new IntHashSet()).add(account);
    }

    void remove(int account, Tie tie) {
        byTie.computeIfPresent(tie, (_, tied) -> tied.remove(account) && tied.isEmpty() ? null : tied);
        byAccount.computeIfPresent(account, (_, kept) -> kept.remove(tie) && kept.isEmpty() ? null : kept);
        accounts.set(account, byAccount.containsKey(account));
    }

    List<Tie> of(int account) {
        SortedSet<Tie> kept = accounts.get(account) ? byAccount.get(account) : null;
        return kept == null ? List.of() : List.copyOf(kept);
    }

    List<Integer> accountsWith(Tie tie) {
        IntHashSet tied = byTie.get(tie);
        return tied == null ? List.of() : List.copyOf(tied);
    }
}
