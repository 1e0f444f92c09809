package org.shortfall.replica.queries;

import org.shortfall.ledger.AccountCopy;
import org.shortfall.model.ActionList;
import org.shortfall.model.Activity;
import org.shortfall.protocol.service.DoubtList;
import org.shortfall.protocol.service.HolderList;
import org.shortfall.protocol.service.Inventory;
import org.shortfall.protocol.service.Listing;
import org.shortfall.protocol.service.Stress;
import org.shortfall.protocol.service.SuspenseList;

/** Generous estimates of the heap that a query takes at its peak, on its way through the HTTP gateway too. */
final class HeapCosts {
    private static final long BYTES_PER_ROW = 1500;
    private static final long BYTES_PER_NAME = 300;

    /** The reference calculation makes several objects of each lot. */
    private static final long BYTES_PER_PACKED_BYTE = 200;

    /** A result is encoded, sent in parts, and decoded. */
    private static final long COPIES = 5;

    private HeapCosts() {}

    static long ofRows(long rows) {
        return rows * BYTES_PER_ROW;
    }

    static long ofValuing(AccountCopy copy) {
        return copy.sizeBytes() * BYTES_PER_PACKED_BYTE;
    }

    /** Zero for a result that is small, or that was allowed for before it was made. */
    static long ofSending(Object result) {
        return switch (result) {
            case Listing list ->
                ofRows((long) list.answers().size() + list.doubtful().size());
            case HolderList list ->
                ofRows(list.largest().stream()
                                .mapToLong(holder -> holder.options().size())
                                .sum())
                        / 2;
            case Stress stress -> ofRows(stress.worst().size());
            case Activity activity -> ofRows(activity.items().size());
            case SuspenseList list -> 2 * ofRows(list.items().size());
            case ActionList list -> ofRows(list.expiries().size()) / 2;
            case DoubtList list ->
                ofRows(list.items().size())
                        + BYTES_PER_NAME
                                * list.items().stream()
                                        .mapToLong(item -> (item.stake() == null ? 1L : 3L)
                                                * item.holders().size())
                                        .sum();
            case Inventory all ->
                BYTES_PER_NAME
                                * ((long) all.instruments().size()
                                        + all.books().size()
                                        + 2L * all.accounts().size())
                        + COPIES
                                * all.accounts().stream()
                                        .mapToLong(account -> account.bytes().length)
                                        .sum();
            default -> 0;
        };
    }
}
