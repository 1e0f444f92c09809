package org.shortfall.fix;

import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.shortfall.model.SessionCopy;
import org.shortfall.model.SessionProgress;
import org.shortfall.protocol.Records;

/**
 * Tells this node's shard what the others know of a session, where the node that owed it that has gone. A Logon does not
 * wait for a shard that is down, so that shard may return with no word of a connection that has lost its fills.
 */
final class SessionStateRelay {
    private final CopyFinder finder;
    private final Shards shards;
    private final int shard;
    private List<SessionProgress> lackedBefore = List.of();
    private volatile boolean isAsking;

    SessionStateRelay(CopyFinder finder, Shards shards, int shard) {
        this.finder = finder;
        this.shards = shards;
        this.shard = shard;
    }

    /** Called about once a second. */
    void tick() {
        if (!isAsking) {
            isAsking = true;
            var _ = finder.copies(Reporter.SHARD_PATIENCE)
                    .thenAccept(copies -> copies.ifPresent(this::compare))
                    .whenComplete((_, _) -> isAsking = false);
        }
    }

    /** A report that is only on its way has arrived by the next look, or been replaced. */
    private synchronized void compare(CopyFinder.Copies copies) {
        List<SessionProgress> lacked = lacked(copies);
        for (SessionProgress report : lacked) {
            if (lackedBefore.contains(report)) {
                var _ = shards.send(
                        shard, new Records(ThreadLocalRandom.current().nextLong(), List.of(report.secondHand())));
            }
        }
        lackedBefore = lacked;
    }

    private List<SessionProgress> lacked(CopyFinder.Copies copies) {
        List<SessionCopy> own = copies.byShard().get(shard - 1).orElse(null);
        if (own == null) {
            return List.of();
        }
        List<SessionCopy> newest = copies.newest();
        return newest.stream()
                .filter(copy -> copy.isOpen() ? !isTakenUp(copy, newest) && !has(own, copy) : endsOne(copy, own))
                .map(SessionCopy::latest)
                .toList();
    }

    private static boolean isTakenUp(SessionCopy copy, List<SessionCopy> all) {
        return all.stream()
                .anyMatch(other ->
                        other.latest().continues().contains(copy.latest().connection()));
    }

    private static boolean has(List<SessionCopy> own, SessionCopy copy) {
        return own.stream()
                .anyMatch(each -> each.latest().connection() == copy.latest().connection());
    }

    /** Whether it is a Logout that the shard has missed. */
    private static boolean endsOne(SessionCopy copy, List<SessionCopy> own) {
        return copy.latest().state() == SessionProgress.State.LOGGED_OUT
                && has(own.stream().filter(SessionCopy::isOpen).toList(), copy);
    }
}
