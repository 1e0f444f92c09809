package org.shortfall.ledger.backoffice.flags;

import static org.shortfall.ledger.backoffice.flags.Connection.LEASE_NS;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.SessionBookmark.Tally;
import org.shortfall.model.SessionProgress;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;

/** One session's count of reports, and which of the copies that may stand in for it have been seen to carry or to lack them. */
final class CopyCounts {
    private static final long UNSET = -1;

    private long connection;
    private Tally reported = Tally.NONE;
    private Tally total = Tally.NONE;

    /** Rises with each connection, since the last counts of the one before may have died with its node. */
    private long restarts;

    private final Map<String, Comparison> byCopy = new TreeMap<>();

    /** Copies run a little apart, so the copy's count is taken over a time that is a lease longer at each end. */
    private static final class Comparison {
        long restarts = UNSET;
        Tally itsBefore = Tally.NONE;

        @Nullable
        Tally ownBefore;

        /** What the session had brought by {@link #countedNs}. The copy must have had as many as it saved. */
        Tally owed = Tally.NONE;

        long countedNs;
        boolean isPartial;

        /** On its present connections. A later count could hide that, but not undo it. */
        boolean hasLacked;

        /** A comparison with trades in it has matched, on any day. */
        boolean hasMatched;

        void begin(long itsRestarts, Tally itsTotal) {
            restarts = itsRestarts;
            itsBefore = itsTotal;
            ownBefore = null;
            owed = Tally.NONE;
            hasLacked = false;
        }

        /** @param brought by the copy, over the longer time */
        void judge(Tally brought, boolean needsMatch) {
            // Both copies may save a bust or a correction, so those are counted apart and can't hide a missing trade.
            hasLacked |= brought.otherTrades() < owed.savedTrades() || brought.otherNonTrades() < owed.savedNonTrades();
            // A copy that is always the faster one leaves the session only repeats.
            boolean hasTrades =
                    owed.savedTrades() > 0 || (owed.otherTrades() > 0 && brought.savedTrades() >= owed.otherTrades());
            if (owed.saved() > 0 || (needsMatch && hasTrades)) {
                isPartial = hasLacked;
                hasMatched = needsMatch && !hasLacked && (hasMatched || hasTrades);
            }
        }
    }

    /** A leader may put a report that it has fitted to version 7 behind the activation of version 8. Its counts can't be used then. */
    void take(SessionProgress report, boolean needsMatch) {
        Tally tally = report.bookmark().tally();
        if (tally == null || (needsMatch && !tally.hasNonTrades())) {
            return;
        }
        if (report.connection() == connection) {
            total = total.plus(tally.minus(reported));
        } else {
            restarts++;
        }
        connection = report.connection();
        reported = tally;
    }

    /**
     * Called at each epoch. Returns whether the copy may stand in for this session.
     *
     * @param needsMatch false before version 8, when a copy stood in until it had been seen to lack a report
     */
    boolean compare(
            long nowNs, ProvedSpan own, String copy, List<CopyCounts> itsSessions, ProvedSpan its, boolean needsMatch) {
        Comparison with = byCopy.computeIfAbsent(copy, _ -> new Comparison());
        long itsRestarts = itsSessions.stream().mapToLong(each -> each.restarts).sum();
        Tally itsTotal = itsSessions.stream().map(each -> each.total).reduce(Tally.NONE, Tally::plus);
        with.countedNs = Math.min(with.countedNs, nowNs);
        Tally ownBefore = with.ownBefore;
        boolean owesNothing = with.owed.saved() == 0 && (!needsMatch || with.owed.otherTrades() == 0);
        if (itsRestarts != with.restarts || its.sinceNs() > with.countedNs) {
            with.begin(itsRestarts, itsTotal);
            with.countedNs = nowNs;
        } else if (ownBefore == null) {
            with.ownBefore = own.untilNs() >= with.countedNs + LEASE_NS ? total : null;
        } else if (owesNothing || its.untilNs() >= with.countedNs + LEASE_NS) {
            with.judge(itsTotal.minus(with.itsBefore), needsMatch);
            with.owed = total.minus(ownBefore);
            with.countedNs = nowNs;
        }
        return needsMatch ? with.hasMatched : !with.isPartial;
    }

    /** Version 7 neither counted trades apart nor stored all of a comparison, so each begins again when version 8 takes effect. */
    void beginAnew() {
        connection = 0;
        byCopy.values().forEach(with -> with.begin(UNSET, Tally.NONE));
    }

    void writeTo(ByteWriter out) {
        out.i64(connection).i64(reported.saved()).i64(reported.others());
        out.i64(total.saved()).i64(total.others()).i64(restarts).varint(byCopy.size());
        byCopy.forEach((copy, with) -> {
            out.string(copy).i64(with.restarts).i64(with.itsBefore.others());
            out.i64(with.ownBefore == null ? UNSET : with.ownBefore.saved());
            out.i64(with.owed.saved()).i64(with.countedNs).bool(with.isPartial).bool(with.hasLacked);
        });
    }

    void restore(ByteReader in) {
        connection = in.i64();
        reported = new Tally(in.i64(), in.i64(), 0, 0);
        total = new Tally(in.i64(), in.i64(), 0, 0);
        restarts = in.i64();
        for (long left = in.varint(); left > 0; left--) {
            Comparison with = new Comparison();
            byCopy.put(in.string(), with);
            with.restarts = in.i64();
            with.itsBefore = new Tally(0, in.i64(), 0, 0);
            long savedBefore = in.i64();
            with.ownBefore = savedBefore == UNSET ? null : new Tally(savedBefore, 0, 0, 0);
            with.owed = new Tally(in.i64(), 0, 0, 0);
            with.countedNs = in.i64();
            with.isPartial = in.bool();
            with.hasLacked = in.bool();
        }
    }

    /** What version 8 keeps beyond {@link #writeTo}. */
    void writeMatchesTo(ByteWriter out) {
        write(reported, out);
        write(total, out);
        for (Comparison with : byCopy.values()) {
            write(with.itsBefore, out);
            write(with.owed, out);
            if (with.ownBefore != null) {
                write(with.ownBefore, out);
            }
            out.bool(with.hasMatched);
        }
    }

    /** Follows {@link #restore}. */
    void restoreMatches(ByteReader in) {
        reported = read(in);
        total = read(in);
        for (Comparison with : byCopy.values()) {
            with.itsBefore = read(in);
            with.owed = read(in);
            with.ownBefore = with.ownBefore == null ? null : read(in);
            with.hasMatched = in.bool();
        }
    }

    private static void write(Tally tally, ByteWriter out) {
        out.i64(tally.saved()).i64(tally.others()).i64(tally.savedNonTrades()).i64(tally.otherNonTrades());
    }

    private static Tally read(ByteReader in) {
        return new Tally(in.i64(), in.i64(), in.i64(), in.i64());
    }
}
