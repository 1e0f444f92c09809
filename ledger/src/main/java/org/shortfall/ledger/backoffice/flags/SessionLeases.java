package org.shortfall.ledger.backoffice.flags;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.shortfall.ledger.core.Verdict;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.RuleChange;
import org.shortfall.model.SessionProgress;
import org.shortfall.model.SessionReport;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;

/**
 * The rules before version 5, after which {@link Sessions} takes each session over.
 *
 * <p>Opens a gap for a session that has neither logged out nor been vouched for lately. Each node that has the session
 * holds a lease on it, which its reports renew. The journal alone ends a lease, so no node has to notice another's death.
 *
 * <p>A Logon with a lower number than the session had reached has begun a new sequence, in which nothing that was missed
 * will be resent. That opens a gap which only an operator ends, unless another copy of the session proves to be alive.
 *
 * <p>Epochs both date the leases and end them, so that only one clock is involved.
 */
public final class SessionLeases implements Section {
    /** It outlasts a failover and a prompt reconnection, and leaves a second of the five in which a flag is promised. */
    private static final long LEASE_NS = Duration.ofSeconds(4).toNanos();

    /** A report may have been made this long before it was sent, by the shard's clock. */
    private static final long CLOCKS_APART_NS = Duration.ofSeconds(5).toNanos();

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

        /** The number that each of those nodes expected next. It outlasts the leases while the gap is open. */
        final Map<String, Long> nextNumbers = new TreeMap<>();

        /** The last time that it was vouched for, while the gap is open. */
        long silentSinceNs;

        /** The leases that a new sequence has overtaken, until one of their nodes shows that its copy goes on. */
        final Map<String, Long> overtakenNs = new TreeMap<>();

        long overtakenAt;

        /** All that it had sent by then was received. It is {@link #UNDATED} if that is no longer known, as after a Logout. */
        long vouchedNs() {
            return isGapOpen ? silentSinceNs : renewedNs.isEmpty() ? UNDATED : Collections.max(renewedNs.values());
        }
    }

    public SessionLeases(Sections state) {
        this.state = state;
        gaps = new Gaps(state);
    }

    public Verdict take(SessionReport report) {
        Session session = sessions.computeIfAbsent(report.session(), _ -> new Session());
        session.source = report.source();
        switch (report.state()) {
            case LOGGED_ON -> logOn(session, report.session(), report.node(), report.number());
            case CAUGHT_UP -> {
                // A report that waited out a partition says nothing about the fills that were made meanwhile.
                if (!session.renewedNs.containsKey(report.node())
                        && !report.hadSeen(state.progress.tag().shard(), session.endedAt)) {
                    return Verdict.DUPLICATE;
                }
                session.renewedNs.put(report.node(), UNDATED);
                session.nextNumbers.put(report.node(), (long) report.number());
                if (session.overtakenNs.replace(report.node(), UNDATED) != null
                        && report.hadSeen(state.progress.tag().shard(), session.overtakenAt)) {
                    session.overtakenNs.clear();
                }
                closeGap(report.session(), session);
            }
            case LOGGED_OUT -> {
                session.renewedNs.remove(report.node());
                if (session.overtakenNs.containsKey(report.node())) {
                    session.overtakenNs.clear();
                }
                session.endedAt = state.progress.position();
                closeGap(report.session(), session);
            }
        }
        forgetEndedCopies(session);
        state.sessions.askForEpoch();
        return Verdict.SAVED;
    }

    /**
     * The session may have moved, so the node takes over the others' leases. A node that has a second copy gets its own
     * back with its next report. No lease is lengthened, or Logons that never catch up could put off the gap for ever.
     */
    private void logOn(Session session, String name, String node, int number) {
        long reached = session.nextNumbers.values().stream()
                .filter(next -> next > 0)
                .min(Long::compare)
                .orElse(0L);
        boolean goesOn = number >= reached;
        if (!goesOn && number > 0) {
            beginAnew(session, name, node);
        }
        session.nextNumbers.clear();
        session.nextNumbers.put(node, goesOn ? reached : 0);
        if (!session.isGapOpen) {
            long latestNs = session.renewedNs.isEmpty() ? UNDATED : Collections.max(session.renewedNs.values());
            session.renewedNs.clear();
            session.renewedNs.put(node, latestNs);
        }
    }

    /** While a node's own lease lasts, it knows best how its last connection ended. */
    private void beginAnew(Session session, String name, String node) {
        if (session.isGapOpen) {
            lose(name, session, session.silentSinceNs);
        } else if (session.overtakenNs.isEmpty()) {
            session.overtakenNs.putAll(session.renewedNs);
            session.overtakenNs.remove(node);
            session.overtakenAt = state.progress.position();
        }
    }

    /** The gap has a name of its own, so that catching up does not end it. */
    private void lose(String name, Session session, long sinceNs) {
        gaps.openForNewSequence(session.source, name, sinceNs);
    }

    /**
     * Follows each report under version 5. A session's record here lasts until that connection has caught up, and has
     * been compared with what the session had reached before.
     */
    void handOver(SessionProgress report) {
        SessionProgress.Timing timing = report.timing();
        boolean isCaughtUp = report.state() == SessionProgress.State.LOGGED_OUT
                || (report.state() == SessionProgress.State.LOGGED_ON && timing != null && timing.provedNs() != null);
        Session session = sessions.get(report.session());
        if (session == null
                || report.state() == SessionProgress.State.OPENING
                || report.state() == SessionProgress.State.ABANDONED) {
            return;
        }
        // A connection's first report follows its Logon at once, so it has the Logon's number.
        if (session.overtakenNs.isEmpty()) {
            logOn(session, report.session(), report.node(), report.bookmark().next());
        }
        // Only the node that had the session can check that the counterparty still has its last report.
        long reached = session.nextNumbers.getOrDefault(report.node(), 0L);
        int firstShown = report.bookmark().skippedBefore();
        long firstSentNs = report.bookmark().firstSentNs();
        // A number that had come by the last renewal was sent before it, unless it is of a new sequence.
        boolean isRenumbered = firstShown < reached && firstSentNs != 0 && firstSentNs > session.vouchedNs();
        if (reached > 0
                && (firstShown > reached || isRenumbered)
                && !state.versions.has(RuleChange.FIRST_LOGON_AFTER_UPGRADE)) {
            long sinceNs = Math.min(session.vouchedNs(), state.calendar.nowNs());
            gaps.open(
                    session.source,
                    Gaps.ofNewSequence(report.session()),
                    Phrase.of(Wording.SKIPPED_ACROSS_UPGRADE, session.source, Gaps.secondOf(sinceNs)));
        }
        if (!isCaughtUp) {
            return;
        }
        session.renewedNs.clear();
        closeGap(report.session(), session);
        // Each node kept a gap of its own.
        gaps.close(report.session() + "@" + report.node());
        if (session.overtakenNs.isEmpty() || session.overtakenNs.containsKey(report.node())) {
            sessions.remove(report.session());
        }
    }

    /** Whether the session ran under version 4, and has not caught up since. */
    boolean has(String session) {
        return sessions.containsKey(session);
    }

    /** The sessions of this source that have not caught up under version 5, and may have had a report of this time before it. */
    Stream<String> thatMayHaveHad(String source, long timeNs) {
        return sessions.entrySet().stream()
                .filter(each -> each.getValue().source.equals(source)
                        && timeNs < each.getValue().vouchedNs() - CLOCKS_APART_NS)
                .map(Map.Entry::getKey);
    }

    private static void forgetEndedCopies(Session session) {
        if (!session.isGapOpen) {
            session.nextNumbers.keySet().retainAll(session.renewedNs.keySet());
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
            forgetEndedCopies(session);
        }
    }

    void afterEpoch(long nowNs) {
        if (!sessions.isEmpty()) {
            sessions.forEach((name, session) -> expire(name, session, nowNs));
            state.sessions.askForEpoch();
        }
    }

    private void expire(String name, Session session, long nowNs) {
        expire(session.overtakenNs, nowNs).ifPresent(sinceNs -> lose(name, session, sinceNs));
        expire(session.renewedNs, nowNs).ifPresent(sinceNs -> {
            session.isGapOpen = true;
            session.endedAt = state.progress.position();
            session.silentSinceNs = sinceNs;
            gaps.open(session.source, name, Phrase.of(Wording.SILENT_SESSION, session.source, Gaps.secondOf(sinceNs)));
        });
        forgetEndedCopies(session);
    }

    /** Drops the leases that have run out. If that leaves none, it returns the time of the last renewal. */
    private static OptionalLong expire(Map<String, Long> leases, long nowNs) {
        if (leases.isEmpty()) {
            return OptionalLong.empty();
        }
        // This dates the new leases, and keeps a clock that has stepped back from lengthening the others.
        leases.replaceAll((_, timeNs) -> Math.min(timeNs, nowNs));
        long latestNs = Collections.max(leases.values());
        leases.values().removeIf(timeNs -> nowNs - timeNs >= LEASE_NS);
        return leases.isEmpty() ? OptionalLong.of(latestNs) : OptionalLong.empty();
    }

    long dueNs() {
        return sessions.values().stream()
                .flatMap(session ->
                        Stream.concat(session.renewedNs.values().stream(), session.overtakenNs.values().stream()))
                .mapToLong(timeNs -> timeNs == UNDATED ? 0 : timeNs + LEASE_NS)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    @Override
    public Items freeze() {
        List<Consumer<ByteWriter>> items = new ArrayList<>();
        sessions.forEach((name, session) -> {
            String source = session.source;
            boolean isGapOpen = session.isGapOpen;
            long endedAt = session.endedAt;
            long silentSinceNs = session.silentSinceNs;
            long overtakenAt = session.overtakenAt;
            List<Map<String, Long>> byNode = List.of(
                    new TreeMap<>(session.renewedNs),
                    new TreeMap<>(session.nextNumbers),
                    new TreeMap<>(session.overtakenNs));
            items.add(out -> {
                out.string(name).string(source).bool(isGapOpen).varint(endedAt);
                out.i64(silentSinceNs).varint(overtakenAt);
                for (Map<String, Long> values : byNode) {
                    out.varint(values.size());
                    values.forEach((node, value) -> out.string(node).i64(value));
                }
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
        session.silentSinceNs = item.i64();
        session.overtakenAt = item.varint();
        for (Map<String, Long> values : List.of(session.renewedNs, session.nextNumbers, session.overtakenNs)) {
            for (long left = item.varint(); left > 0; left--) {
                values.put(item.string(), item.i64());
            }
        }
        state.sessions.askForEpoch();
    }
}
