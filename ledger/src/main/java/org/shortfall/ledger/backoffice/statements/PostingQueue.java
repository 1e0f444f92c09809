package org.shortfall.ledger.backoffice.statements;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.shortfall.ledger.backoffice.statements.DatedPostings.Posting;

/**
 * Postings in a ring, oldest first, with each account's chained from its newest. A chain ends where it leaves the ring, so dropping
 * the oldest touches no account. Every commission passes through here.
 */
final class PostingQueue extends AbstractList<Posting> {
    private Posting[] ring = new Posting[1];

    /** Beside each posting, the serial number of its account's previous one. */
    private long[] previous = new long[1];

    private long[] newestByAccount = {};

    // Serial numbers start at one, so that zero ends a chain.
    private long first = 1;
    private long next = 1;

    @Override
    public int size() {
        return (int) (next - first);
    }

    @Override
    public Posting get(int index) {
        return ring[slotOf(first + Objects.checkIndex(index, size()))];
    }

    @Override
    public boolean add(Posting posting) {
        if (size() == ring.length) {
            grow();
        }
        int account = posting.account();
        if (account >= newestByAccount.length) {
            newestByAccount = Arrays.copyOf(newestByAccount, 2 * account + 1);
        }
        ring[slotOf(next)] = posting;
        previous[slotOf(next)] = newestByAccount[account];
        newestByAccount[account] = next++;
        return true;
    }

    @Override
    public Posting removeFirst() {
        Posting oldest = getFirst();
        first++;
        return oldest;
    }

    @Override
    public boolean removeIf(Predicate<? super Posting> isDropped) {
        List<Posting> all = List.copyOf(this);
        first = next;
        all.stream().filter(isDropped.negate()).forEach(this::add);
        return size() < all.size();
    }

    Stream<Posting> newestFirst(int account) {
        long newest = account >= 0 && account < newestByAccount.length ? newestByAccount[account] : 0;
        return LongStream.iterate(newest, serial -> serial >= first, serial -> previous[slotOf(serial)])
                .mapToObj(serial -> ring[slotOf(serial)]);
    }

    private int slotOf(long serial) {
        return (int) serial & (ring.length - 1);
    }

    /** Both halves of the new ring are copies of the old, so each serial number finds its posting in one of them. */
    private void grow() {
        int length = ring.length;
        ring = Arrays.copyOf(ring, 2 * length);
        previous = Arrays.copyOf(previous, 2 * length);
        System.arraycopy(ring, 0, ring, length, length);
        System.arraycopy(previous, 0, previous, length, length);
    }
}
