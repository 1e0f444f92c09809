package org.shortfall.ledger.names;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Where in the journal instruments' terms and names last changed, for those who keep a copy of them. It is not replicated.
 * An epoch can change them without taking a position, so a copy as of a position may lack a change at that position.
 */
public final class TermsChanges {
    private static final int MOST_KEPT = 4096;

    private record Defined(long position, int instrument) {}

    private final LongSupplier position;
    private final Deque<Defined> definitions = new ArrayDeque<>();

    /** The latest change that {@link #definitions} doesn't tell. */
    private long untoldAt;

    private volatile long latestAt;

    public TermsChanges(LongSupplier position) {
        this.position = position;
    }

    /** Any thread may ask. */
    public boolean anySince(long copiedAt) {
        return latestAt >= copiedAt;
    }

    /** The instruments that were defined since, or null if more than that has changed. On the apply thread. */
    public @Nullable List<Integer> definedSince(long copiedAt) {
        return untoldAt >= copiedAt
                ? null
                : definitions.reversed().stream()
                        .takeWhile(each -> each.position >= copiedAt)
                        .map(Defined::instrument)
                        .distinct()
                        .toList();
    }

    public void onDefined(int instrument) {
        latestAt = position.getAsLong();
        definitions.addLast(new Defined(latestAt, instrument));
        if (definitions.size() > MOST_KEPT) {
            untoldAt = Math.max(untoldAt, definitions.removeFirst().position);
        }
    }

    /** A name has another meaning or another past. */
    public void onOtherChange() {
        latestAt = position.getAsLong();
        untoldAt = latestAt;
    }
}
