package org.shortfall.ledger.backoffice.flags;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.backoffice.flags.Connection.Standing;
import org.shortfall.ledger.core.Verdict;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.model.RuleChange;
import org.shortfall.model.SessionCopy;
import org.shortfall.model.SessionProgress;
import org.shortfall.model.SessionProgress.State;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;

/**
 * One FIX session's connections, at whichever nodes. A connection that has not logged out may have sent more than is
 * saved. It stays open until a later one continues its sequence, or another connection is proved to have gone on past its end.
 * The session has a gap while some connection is open and none vouches, unless another copy stands in for it. If a new sequence
 * catches up instead, the reports are lost.
 */
final class Session {
    private static final int MOST_UNPROVEN = 16;

    private final String name;
    private String source;
    private final Gaps gaps;

    /** Oldest first. */
    private final List<Connection> connections = new ArrayList<>();

    private boolean isGapOpen;

    Session(String name, String source, Gaps gaps) {
        this.name = name;
        this.source = source;
        this.gaps = gaps;
    }

    /** @param looksForSuccessor see {@link #takeUpBySuccessor} */
    Verdict take(SessionProgress report, long epochNs, boolean looksForSuccessor) {
        Connection own =
                first(each -> each.latest.connection() == report.connection()).orElse(null);
        if (own != null && report.serial() <= own.latest.serial()) {
            return Verdict.DUPLICATE;
        }
        source = report.source();
        if (hasLostMore(own == null ? null : own.latest, report)) {
            noteGrowth();
        }
        List<Long> continuedBefore = own == null ? List.of() : own.latest.continues();
        boolean isNew = own == null;
        if (own == null) {
            own = new Connection(report);
            own.heardNs = report.isSecondHand() ? epochNs - Connection.LEASE_NS : own.heardNs;
            connections.add(own);
        } else {
            own.take(report, epochNs);
            own.reopenIfAlive();
        }
        for (Connection earlier : connections) {
            long id = earlier.latest.connection();
            if (report.continues().contains(id)
                    && !continuedBefore.contains(id)
                    && overtakerOf(earlier).orElse(own).equals(own)) {
                takeUp(own, earlier);
            }
        }
        takeLossBackIfContinued(own);
        if (isNew && looksForSuccessor) {
            takeUpBySuccessor(own);
        }
        if (report.state() == State.ABANDONED) {
            own.close(Standing.CLOSED);
        } else if (report.state() == State.LOGGED_OUT && own.standing != Standing.REPLACED) {
            own.close(Standing.CLOSED);
        }
        forgetOld();
        if (!any(Connection::isOpen)) {
            closeGap();
        }
        return Verdict.SAVED;
    }

    /** Whether reports may be missing that were not before: those of another connection, or others of the same. */
    private static boolean hasLostMore(@Nullable SessionProgress before, SessionProgress now) {
        if (!Connection.isLoggedOn(now)) {
            return false;
        }
        return before == null
                || before.state() != now.state()
                || before.bookmark().firstMissing() != now.bookmark().firstMissing()
                || !before.bookmark().dropped().equals(now.bookmark().dropped());
    }

    /** A gap that has grown counts as newly opened, so that a dismissal which was given before does not end it. */
    private void noteGrowth() {
        if (isGapOpen) {
            gaps.noteOpened(name);
        }
    }

    /** No lease is lengthened, or Logons that never catch up could put off the gap for ever. */
    private static void takeUp(Connection own, Connection earlier) {
        if (own.isOpen() && earlier.leavesNothingOut()) {
            own.standing = Standing.WHOLE;
            own.provedNs = Math.max(own.provedNs, earlier.provedNs);
        }
        earlier.close(Standing.REPLACED);
    }

    /** A shard that was stalled may first hear of a connection after the one that continues it. */
    private void takeUpBySuccessor(Connection late) {
        first(each -> each.isOpen() && each.latest.continues().contains(late.latest.connection()))
                .ifPresent(successor -> takeUp(successor, late));
    }

    /** A node sends its reports in order, so none can be late for a connection before its last of the same standing. */
    private void forgetOld() {
        List<Connection> unanswered = all(Connection::isAbandoned);
        for (Connection abandoned : keepsSignsOfResets() ? unanswered : unanswered.reversed()) {
            if (!isFirstSignOfReset(abandoned)) {
                connections.remove(abandoned);
            }
        }
        for (Connection old : all(each -> !each.isAbandoned())) {
            long later = connections.subList(connections.indexOf(old) + 1, connections.size()).stream()
                    .filter(each -> !each.isAbandoned())
                    .filter(each ->
                            each.standing == old.standing && each.latest.node().equals(old.latest.node()))
                    .count();
            if (!old.isWhole() && later >= (old.isOpen() ? MOST_UNPROVEN : 1) && !isFirstSignOfReset(old)) {
                connections.remove(old);
            }
        }
    }

    /** Such a connection owes nothing, but is still remembered, because the next Logon may have counted past the number that it used again. */
    private boolean isFirstSignOfReset(Connection ended) {
        if (!keepsSignsOfResets()) {
            return any(open -> open.isOpen()
                    && all(each -> each.isAbandoned() && each.mayHaveReset(open))
                            .equals(List.of(ended)));
        }
        return any(open -> open.isOpen()
                && first(each -> (each.isAbandoned() || each.standing == Standing.REPLACED)
                                && each.latest.logonNumber() != 0
                                && each.mayHaveReset(open))
                        .equals(Optional.of(ended)));
    }

    private boolean keepsSignsOfResets() {
        return gaps.state().versions.has(RuleChange.SIGNS_OF_RESETS_ARE_KEPT);
    }

    /** {@link #setGap} must follow, once the coverage is up to date. */
    void judge(long nowNs, Coverage coverage) {
        for (Connection each : connections) {
            each.date(nowNs);
            if (each.noteIfEnded(nowNs) && each.isOpen()) {
                noteGrowth();
            }
        }
        first(each -> each.aliveNs > each.rivalOpenedNs && (each.isOpen() || each.latest.state() == State.LOGGED_OUT))
                .ifPresent(this::takeLossBack);
        for (Connection call : all(each -> !each.isConnectedAt(nowNs))) {
            overtakerOf(call).ifPresent(renumbered -> {
                lose(List.of(call), renumbered);
                settle(coverage, nowNs);
                coverage.interrupt();
            });
        }
        if (!hasWholeConnection() && mayHaveSentAt(nowNs)) {
            // An older Logon may have been answered by a node that has just died.
            first(each -> each.mayHaveSentAt(nowNs) || (each.isOpen() && each.latest.logonNumber() != 0))
                    .ifPresent(oldest -> {
                        oldest.standing = Standing.WHOLE;
                        oldest.provedNs = Math.max(oldest.provedNs, Math.min(oldest.openedNs, oldest.heardNs));
                    });
        }
        if (!any(each -> each.isWhole() && each.isConnectedAt(nowNs))) {
            first(each -> each.standing == Standing.UNPROVEN && each.hasCaughtUp)
                    .ifPresent(renumbered -> beginAnew(renumbered, coverage, nowNs));
        }
        all(each -> each.hasCaughtUp && each.vouchesAt(nowNs) && each.isConnectedAt(nowNs))
                .forEach(copy -> coverOthers(copy, nowNs));
        forgetOld();
    }

    /**
     * The connection that logged on within a call's last lease, and caught up without accounting for it. Only the end of that lease
     * tells a standby from a node that was answered and died. No later connection can account for the call, as its sequence is gone.
     */
    private Optional<Connection> overtakerOf(Connection call) {
        if (!call.isCall()
                || any(copy -> copy.isWhole() && copy.openedNs <= call.heardNs && copy.aliveNs > call.heardNs)) {
            return Optional.empty();
        }
        return first(each -> each.hasCaughtUp && each.openedNs > call.heardNs && call.isConnectedAt(each.openedNs));
    }

    /** While another copy stands in for the session, the judgement waits until that copy has passed the Logon or has failed too. */
    private void beginAnew(Connection renumbered, Coverage coverage, long nowNs) {
        boolean isOlder = isHeardOfLate(renumbered);
        if (isOlder) {
            all(Connection::isWhole).forEach(each -> each.standing = Standing.UNPROVEN);
        } else if (coverage.coveredUntilNs() >= renumbered.openedNs) {
            all(Connection::isWhole).forEach(each -> each.close(Standing.CLOSED));
        } else if (coverage.isCoveredAt(nowNs)) {
            return;
        } else {
            lose(all(Connection::isWhole), renumbered);
            settle(coverage, nowNs);
        }
        renumbered.standing = Standing.WHOLE;
        if (!isOlder || !coverage.mayGoOnWith(renumbered)) {
            coverage.interrupt();
        }
    }

    /** No snapshot holds this before version 7, so a replica that set it earlier would differ from one that has been restored. */
    private void settle(Coverage coverage, long nowNs) {
        if (gaps.state().versions.has(RuleChange.SESSIONS_PROVE_THEIR_HOURS)) {
            coverage.settle(nowNs);
        }
    }

    /** Whether it began no new sequence, but is older than the connections that a stalled shard heard of first and took for the oldest. */
    private boolean isHeardOfLate(Connection one) {
        return keepsSignsOfResets()
                && one.latest.logonSentNs() != 0
                && all(Connection::isWhole).stream()
                        .allMatch(each ->
                                each.cameAfter(one) && one.latest.continues().containsAll(each.latest.continues()));
    }

    /** Another copy has logged out. A connection that had ended by then, and that it stood in for, owes nothing more. */
    void closeCovered(long nowNs, Coverage coverage) {
        List<Connection> open = all(Connection::isOpen);
        if (!open.isEmpty()
                && open.stream()
                        .allMatch(each -> !each.isConnectedAt(nowNs) && each.heardNs <= coverage.coveredUntilNs())) {
            open.forEach(each -> each.close(Standing.CLOSED));
            coverage.interrupt();
        }
    }

    boolean hasLoggedOn() {
        return any(each -> Connection.isLoggedOn(each.latest));
    }

    boolean hasWholeConnection() {
        return any(Connection::isWhole);
    }

    boolean mayHaveSentAt(long nowNs) {
        return any(each -> each.mayHaveSentAt(nowNs));
    }

    /** The connections that lack nothing from before their Logons: the open ones, or else those that logged out. */
    List<Connection> wholeOrLoggedOut() {
        boolean isRunning = hasWholeConnection();
        return all(each -> isRunning ? each.isWhole() : each.latest.state() == State.LOGGED_OUT);
    }

    /** The latest time at which the counterparty is proved to have been logged on, with all that it had sent saved. */
    long caughtUpNs() {
        boolean isRunning = hasWholeConnection();
        return wholeOrLoggedOut().stream()
                .mapToLong(each -> isRunning ? each.aliveNs : each.heardNs)
                .reduce(Connection.NEVER, Math::max);
    }

    /** The session owes no report from before this time. */
    long savedUntilNs(long nowNs) {
        return hasWholeConnection() ? provedNs(all(Connection::isWhole)) : nowNs;
    }

    /** The gap has a name of its own, so that catching up does not end it. */
    private void lose(List<Connection> lost, Connection renumbered) {
        boolean isOnlyLoss = gaps.openForNewSequence(source, name, provedNs(lost));
        for (Connection each : connections) {
            each.rivalOpenedNs = isOnlyLoss && lost.contains(each) ? renumbered.openedNs : Connection.UNDATED;
        }
        lost.forEach(each -> each.close(Standing.CLOSED));
    }

    /** The counterparty will not resend what it made while it was away. No later proof of a connection takes this loss back. */
    void loseAbsence(long sinceNs) {
        connections.forEach(each -> each.rivalOpenedNs = Connection.UNDATED);
        gaps.open(
                source, Gaps.ofNewSequence(name), Phrase.of(Wording.UNPROVED_ABSENCE, source, Gaps.secondOf(sinceNs)));
    }

    /** A first copy whose reports were only held up has proved to be alive beside the new sequence, so that is a second copy. */
    private void takeLossBack(Connection first) {
        gaps.close(Gaps.ofNewSequence(name));
        connections.forEach(each -> each.rivalOpenedNs = Connection.UNDATED);
        first.standing = first.isOpen() ? Standing.WHOLE : first.standing;
    }

    /**
     * A connection that was taken for a new sequence may account for the old one after all, once a stalled shard has given its node the
     * report to check by.
     */
    private void takeLossBackIfContinued(Connection renumbered) {
        List<Connection> lost = all(each -> each.rivalOpenedNs != Connection.UNDATED);
        if (keepsSignsOfResets()
                && renumbered.latest.logonSentNs() != 0
                && !lost.isEmpty()
                && lost.stream()
                        .allMatch(each -> each.rivalOpenedNs == renumbered.openedNs
                                && each.latest.logonSentNs() != 0
                                && renumbered.latest.continues().contains(each.latest.connection()))) {
            takeLossBack(lost.getFirst());
        }
    }

    private void coverOthers(Connection copy, long nowNs) {
        for (Connection other : all(Connection::isOpen)) {
            if (!other.isConnectedAt(nowNs)) {
                other.close(other.isWhole() ? Standing.COVERED : Standing.CLOSED);
            } else if (copy.aliveNs > other.openedNs && other.latest.state() != State.OPENING) {
                other.standing = Standing.WHOLE;
            }
        }
    }

    void setGap(long nowNs, Coverage coverage) {
        Connection lacking = first(Connection::lacksMessages).orElse(null);
        if (coverage.isCoveredAt(nowNs)
                || (lacking == null && (!mayHaveSentAt(nowNs) || any(each -> each.vouchesAt(nowNs))))) {
            closeGap();
        } else if (!isGapOpen) {
            isGapOpen = true;
            gaps.open(
                    source,
                    name,
                    lacking == null
                            ? Phrase.of(
                                    Wording.SILENT_SESSION, source, Gaps.secondOf(provedNs(all(Connection::isWhole))))
                            : Phrase.of(
                                    Wording.MISSING_MESSAGES,
                                    source,
                                    lacking.latest.bookmark().firstMissing()));
        }
    }

    private static long provedNs(List<Connection> among) {
        return among.stream()
                .mapToLong(each -> each.provedNs == Connection.NEVER ? each.openedNs : each.provedNs)
                .max()
                .orElse(0);
    }

    private void closeGap() {
        if (isGapOpen) {
            isGapOpen = false;
            gaps.close(name);
        }
    }

    /**
     * An operator has dealt with all that was missing at {@code givenNs}, which may be {@link Connection#UNDATED}.
     * Whatever goes wrong from then on is a new gap. Returns false if no gap was open.
     */
    boolean dismiss(long epochNs, long givenNs) {
        if (!isGapOpen) {
            return false;
        }
        isGapOpen = false;
        for (Connection each : all(Connection::isOpen)) {
            each.writtenOffBefore = each.latest.bookmark().next();
            each.settledNs = Connection.UNDATED;
            each.standing = each.isConnectedAt(epochNs) ? Standing.WHOLE : Standing.CLOSED;
            each.provedNs = each.isOpen() ? Math.max(each.provedNs, givenNs) : each.provedNs;
        }
        return true;
    }

    /** Whether an open connection had no report to go on from, and so has asked for the whole sequence. */
    boolean isReadAnew() {
        return any(each -> each.isOpen() && each.latest.bookmark().skippedBefore() > 0);
    }

    long dueAfter(long nowNs) {
        return connections.stream()
                .mapToLong(each -> each.dueAfter(nowNs))
                .min()
                .orElse(Long.MAX_VALUE);
    }

    List<SessionCopy> copies() {
        return all(each -> each.standing != Standing.REPLACED || isFirstSignOfReset(each)).stream()
                .map(each -> new SessionCopy(
                        each.standing == Standing.REPLACED ? each.latest.logonOnly() : each.latest,
                        each.isOpen(),
                        each.writtenOffBefore))
                .toList();
    }

    private List<Connection> all(Predicate<Connection> test) {
        return connections.stream().filter(test).toList();
    }

    private Optional<Connection> first(Predicate<Connection> test) {
        return connections.stream().filter(test).findFirst();
    }

    private boolean any(Predicate<Connection> test) {
        return first(test).isPresent();
    }

    void writeTo(ByteWriter out) {
        out.string(source).bool(isGapOpen).varint(connections.size());
        connections.forEach(each -> each.writeTo(out));
    }

    static Session read(String name, ByteReader in, Gaps gaps) {
        Session session = new Session(name, in.string(), gaps);
        session.isGapOpen = in.bool();
        for (long left = in.varint(); left > 0; left--) {
            session.connections.add(Connection.read(in));
        }
        return session;
    }
}
