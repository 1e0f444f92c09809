package org.shortfall.fix;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Holds back a sequence's first report until the shards have a bookmark that names it. Otherwise the node could save that fill
 * and die, and the next node would have no report by which to find out that the counterparty has lost its store.
 */
final class FirstReportGate {
    private boolean isClosed;
    private long closedNs;
    private @Nullable CompletableFuture<Reporter.Told> bookmark;

    /** A report has come, and the last bookmark that was sent to the shards names none. */
    void close(long nowNs) {
        if (!isClosed) {
            isClosed = true;
            closedNs = nowNs;
            bookmark = null;
        }
    }

    /** It waits for a short resend, so that it also names the earlier connections which that resend accounts for. */
    boolean needsBookmark(long nowNs, boolean isResending) {
        return isClosed
                && bookmark == null
                && (!isResending || nowNs - closedNs > Reporter.SHARD_PATIENCE.toNanos() / 2);
    }

    void onBookmarkSent(CompletableFuture<Reporter.Told> sent) {
        bookmark = sent;
    }

    /** As of the last {@link #isClosed}, after which its caller passed on what was held. */
    boolean holdsReports() {
        return isClosed;
    }

    /** A shard that is down holds up the other shards' fills only briefly. */
    boolean isClosed(long nowNs) {
        if (isClosed) {
            boolean isLate = nowNs - closedNs > Reporter.SHARD_PATIENCE.toNanos();
            Reporter.Told told = bookmark == null ? null : bookmark.getNow(null);
            isClosed = told == null ? !isLate : !(isLate ? told.anywhere() : told.everywhere()).isDone();
        }
        return isClosed;
    }
}
