package org.shortfall.margin.engine;

import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.shortfall.model.Reason;

/**
 * Reasons that each flag a set of accounts, as a gap in a drop copy does. Raising or ending one costs a few operations on
 * bit sets, however many accounts it flags. It never changes, so every worker reads the same object.
 */
public final class SharedDoubts {
    static final SharedDoubts NONE = new SharedDoubts(List.of());

    /** The set must not be changed afterwards. */
    public record Doubt(Reason reason, BitSet accounts) {}

    private final List<Doubt> doubts;
    private final List<Reason> allReasons;
    private final BitSet inAll = new BitSet();
    final BitSet inAny = new BitSet();

    /** Answers give the reasons in this order. */
    public SharedDoubts(List<Doubt> doubts) {
        this.doubts = doubts;
        allReasons = reasonsOf(doubts.stream());
        doubts.forEach(doubt -> inAny.or(doubt.accounts));
        inAll.or(inAny);
        doubts.forEach(doubt -> inAll.and(doubt.accounts));
    }

    List<Reason> of(int account) {
        return inAll.get(account)
                ? allReasons
                : reasonsOf(doubts.stream().filter(doubt -> doubt.accounts.get(account)));
    }

    /** The accounts whose reasons may differ between the two. */
    BitSet differencesFrom(SharedDoubts other) {
        BitSet differing = new BitSet();
        addLackingIn(other, differing);
        other.addLackingIn(this, differing);
        return differing;
    }

    private void addLackingIn(SharedDoubts other, BitSet differing) {
        for (Doubt doubt : doubts) {
            BitSet lacking = new BitSet();
            lacking.or(doubt.accounts);
            other.doubts.stream()
                    .filter(each -> each.reason.equals(doubt.reason))
                    .forEach(each -> lacking.andNot(each.accounts));
            differing.or(lacking);
        }
    }

    private static List<Reason> reasonsOf(Stream<Doubt> doubts) {
        return List.copyOf(doubts.map(Doubt::reason).limit(Reason.MOST_PER_FLAG).toList());
    }
}
