package org.shortfall.ledger.reports;

import org.jspecify.annotations.Nullable;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.ReportId;
import org.shortfall.model.Trade;

/** What is kept under an identity. A trade and its amendments form a tree, in which each names its parent. */
public sealed interface Kept {
    /**
     * A trade.
     *
     * @param booked what stands in its place, or null once it is busted
     * @param rank of the correction that gave {@code booked}
     */
    record Root(Trade original, @Nullable Trade booked, Rank rank) implements Kept {
        public static Root of(Trade trade) {
            return new Root(trade, trade, Rank.ORIGINAL);
        }
    }

    /**
     * An amendment that has found its trade.
     *
     * @param content a fingerprint of what it said
     * @param result a fingerprint of the trade as it left it
     */
    record Link(long content, long result, ReportId root, Rank rank) implements Kept {
        /** Whether it is only another name of the trade itself. */
        public boolean isAlias() {
            return content == 0 && result == 0;
        }
    }

    /** When version 3 took effect, under {@link ExecutionId#UPGRADE} in each account and date that had reports by then. */
    record Upgrade(long timeNs) implements Kept {}

    /** Something that is known of another report; or with no bytes, a report that was dismissed without being booked. */
    @SuppressWarnings("ArrayRecordComponent") // It is only passed between the store and its one reader.
    record Note(byte[] bytes) implements Kept {}

    /** An amendment in suspense. */
    record Orphan(long content) implements Kept {}
}
