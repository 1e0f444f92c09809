package org.shortfall.ledger.state;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.model.SessionReport;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;

/**
 * Opens a gap for a session that has neither logged out nor been vouched for lately. Each node that has the session
 * holds a lease on it, which its reports renew. The journal alone ends a lease, so no node has to notice another's death.
 *
 * <p>Epochs both date the leases and end them, so that only one clock is involved.
 */
final class SessionLeases implements Section {
    /** It outlasts a failover and a prompt reconnection, and leaves a second of the five in which a flag is promised. */
    private static final long LEASE_NS = Duration.ofSeconds(4).toNanos();

    /** A lease that was renewed after the latest epoch. It sorts after any time. */
    private static final long UNDATED = Long.MAX_VALUE;

    private final Sections state;
    private final Gaps gaps;
    private final Map<String, Session> sessions = new TreeMap<>();

    private static final class Session {
        String source = "";

        /** When each node's lease was last renewed. There are none while the gap is open. */
        final Map<String, Long> renewedNs = new TreeMap<>();

        boolean isGapOpen;

        /** The position at which it last logged out or fell silent. */
        long endedAt;
    }

    SessionLeases(Sections state) {
        this.state = state;
        gaps = new Gaps(state);
    }

    Verdict take(SessionReport report) {
        Session session = sessions.computeIfAbsent(report.session(), _ -> new Session());
        session.source = report.source();
        switch (report.state()) {
            case LOGGED_ON -> logOn(session, report.node());
            case CAUGHT_UP -> {
                // A report that waited out a partition says nothing about the fills that were made meanwhile.
                if (!session.renewedNs.containsKey(report.node())
                        && !report.hadSeen(state.progress.tag().shard(), session.endedAt)) {
                    return Verdict.DUPLICATE;
                }
                session.renewedNs.put(report.node(), UNDATED);
                closeGap(report.session(), session);
            }
            case LOGGED_OUT -> {
                session.renewedNs.remove(report.node());
                session.endedAt = state.progress.position();
                closeGap(report.session(), session);
            }
        }
        askForEpoch();
        return Verdict.SAVED;
    }

    /**
     * The session may have moved, so the node takes over the others' leases. A node that has a second copy gets its own
     * back with its next report. No lease is lengthened, or Logons that never catch up could put off the gap for ever.
     */
    private static void logOn(Session session, String node) {
        if (!session.isGapOpen) {
            long latestNs = session.renewedNs.isEmpty() ? UNDATED : Collections.max(session.renewedNs.values());
            session.renewedNs.clear();
            session.renewedNs.put(node, latestNs);
        }
    }

    private void closeGap(String name, Session session) {
        if (session.isGapOpen) {
            session.isGapOpen = false;
            gaps.close(name);
        }
    }

    /** An operator has ended the gap, so the session's next Logon starts afresh. */
    void dismissed(String gap) {
        Session session = sessions.get(gap);
        if (session != null) {
            session.isGapOpen = false;
        }
    }

    void afterEpoch(long nowNs) {
        if (!sessions.isEmpty()) {
            sessions.forEach((name, session) -> expire(name, session, nowNs));
            askForEpoch();
        }
    }

    private void expire(String name, Session session, long nowNs) {
        if (session.renewedNs.isEmpty()) {
            return;
        }
        // This dates the new leases, and keeps a clock that has stepped back from lengthening the others.
        session.renewedNs.replaceAll((_, timeNs) -> Math.min(timeNs, nowNs));
        long latestNs = Collections.max(session.renewedNs.values());
        session.renewedNs.values().removeIf(timeNs -> nowNs - timeNs >= LEASE_NS);
        if (session.renewedNs.isEmpty()) {
            session.isGapOpen = true;
            session.endedAt = state.progress.position();
            Instant since = Instant.EPOCH.plusNanos(latestNs).truncatedTo(ChronoUnit.SECONDS);
            gaps.open(session.source, name, Phrase.of(Wording.SILENT_SESSION, session.source, since));
        }
    }

    /** A quiet shard has no epochs unless it asks. */
    private void askForEpoch() {
        state.calendar.needEpochForLeasesAt(sessions.values().stream()
                .flatMap(session -> session.renewedNs.values().stream())
                .mapToLong(timeNs -> timeNs == UNDATED ? 0 : timeNs + LEASE_NS)
                .min()
                .orElse(Long.MAX_VALUE));
    }

    @Override
    public Items freeze() {
        List<Consumer<ByteWriter>> items = new ArrayList<>();
        sessions.forEach((name, session) -> {
            String source = session.source;
            boolean isGapOpen = session.isGapOpen;
            long endedAt = session.endedAt;
            Map<String, Long> leases = new TreeMap<>(session.renewedNs);
            items.add(out -> {
                out.string(name).string(source).bool(isGapOpen).varint(endedAt).varint(leases.size());
                leases.forEach((node, timeNs) -> out.string(node).i64(timeNs));
            });
        });
        return Items.of(items, Consumer::accept);
    }

    @Override
    public void restore(ByteReader item) {
        Session session = new Session();
        sessions.put(item.string(), session);
        session.source = item.string();
        session.isGapOpen = item.bool();
        session.endedAt = item.varint();
        for (long left = item.varint(); left > 0; left--) {
            session.renewedNs.put(item.string(), item.i64());
        }
        askForEpoch();
    }
}
