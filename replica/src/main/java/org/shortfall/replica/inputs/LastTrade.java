package org.shortfall.replica.inputs;

import org.jspecify.annotations.Nullable;
import org.shortfall.model.Timing;
import org.shortfall.model.Trade;
import org.shortfall.protocol.Body;
import org.shortfall.protocol.Postings;
import org.shortfall.protocol.Records;
import org.shortfall.protocol.Translated;

/**
 * The trade that ends a batch, which gives the batch its age.
 *
 * @param timeNs as the sender states it, but no later than the batch's arrival
 * @param isLive it was at most {@link Timing#BACKLOG_AGE_NS} old when it reached this node
 */
public record LastTrade(long timeNs, boolean isLive) {
    /** Null for a body that does not end in a trade. */
    public static @Nullable LastTrade of(Body body, long wallNs) {
        return switch (body instanceof Translated translated ? translated.postings() : body) {
            case Postings postings
            when postings.type().isTrades() && postings.size() > 0 -> at(postings.timeNs(postings.size() - 1), wallNs);
            case Records records
            when !records.inputs().isEmpty() && records.inputs().getLast() instanceof Trade trade ->
                at(trade.timeNs(), wallNs);
            default -> null;
        };
    }

    private static LastTrade at(long timeNs, long wallNs) {
        return new LastTrade(Math.min(timeNs, wallNs), timeNs >= wallNs - Timing.BACKLOG_AGE_NS);
    }
}
