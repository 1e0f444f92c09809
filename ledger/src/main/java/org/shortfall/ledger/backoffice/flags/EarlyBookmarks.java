package org.shortfall.ledger.backoffice.flags;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.shortfall.ledger.core.Verdict;
import org.shortfall.ledger.reports.RecentFingerprints;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.model.SessionCopy;
import org.shortfall.model.SessionProgress;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.Smile;

/** The {@linkplain SessionProgress#ahead reports that were sent ahead}, and the batches that such a report may follow. */
public final class EarlyBookmarks implements Section {
    /** The named batches of which no row was refused. They last for far longer than a report takes to follow them. */
    public final RecentFingerprints wholeBatches = new RecentFingerprints(4096);

    private final Map<Long, SessionProgress> byConnection = new TreeMap<>();

    /** @param copies the session's connections, as its other reports have left them */
    Verdict take(SessionProgress report, List<Long> follows, List<SessionCopy> copies) {
        if (!follows.stream().allMatch(wholeBatches::has)) {
            return Verdict.refused("the fills that it follows are not all saved");
        }
        if (copies.stream().noneMatch(copy -> isLoggedOn(copy, report.connection()))) {
            return Verdict.refused("its connection is not logged on");
        }
        byConnection
                .values()
                .removeIf(old -> old.session().equals(report.session())
                        && copies.stream().noneMatch(copy -> copy.latest().connection() == old.connection()));
        byConnection.merge(report.connection(), report.secondHand(), EarlyBookmarks::later);
        return Verdict.SAVED;
    }

    private static boolean isLoggedOn(SessionCopy copy, long connection) {
        return copy.isOpen()
                && copy.latest().connection() == connection
                && copy.latest().state() == SessionProgress.State.LOGGED_ON;
    }

    SessionCopy advanced(SessionCopy copy) {
        if (copy.latest().state() == SessionProgress.State.ABANDONED) {
            return copy;
        }
        SessionProgress early = byConnection.getOrDefault(copy.latest().connection(), copy.latest());
        return new SessionCopy(later(copy.latest(), early), copy.isOpen(), copy.writtenOffBefore());
    }

    private static SessionProgress later(SessionProgress known, SessionProgress other) {
        return other.serial() > known.serial() ? other : known;
    }

    @Override
    public Items freeze() {
        return Items.of(List.copyOf(byConnection.values()), (report, out) -> out.bytes(Smile.encode(report)));
    }

    @Override
    public void restore(ByteReader item) {
        SessionProgress report = Smile.decode(item.bytes(), SessionProgress.class);
        byConnection.put(report.connection(), report);
    }
}
