package org.shortfall.ledger.backoffice.flags;

import static org.shortfall.ledger.backoffice.flags.Connection.LEASE_NS;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.shortfall.model.SessionBookmark.Tally;
import org.shortfall.model.SessionProgress;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;

/** One session's count of reports, and which of the copies that may stand in for it have lacked its fills. */
final class CopyCounts {
    private long connection;
    private Tally reported = Tally.NONE;
    private Tally total = Tally.NONE;

    /** Rises with each connection, since the last counts of the one before may have died with its node. */
    private long restarts;

    private final Map<String, Comparison> byCopy = new TreeMap<>();

    /** Copies run a little apart, so the copy's count is taken over a time that is a lease longer at each end. */
    private static final class Comparison {
        private static final long UNSET = -1;

        long restarts = UNSET;
        long othersBefore;
        long savedBefore = UNSET;

        /** How many fills the session had saved by {@link #countedNs}. */
        long owed;

        long countedNs;
        boolean isPartial;

        /** On its present connections. A later count could hide that, but not undo it. */
        boolean hasLacked;
    }

    void take(SessionProgress report) {
        Tally tally = report.bookmark().tally();
        if (tally == null) {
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

    /** Called at each epoch. Returns whether the copy lacked some of this session's fills when they could last be compared. */
    boolean compare(long nowNs, ProvedSpan own, String copy, List<CopyCounts> itsSessions, ProvedSpan its) {
        Comparison with = byCopy.computeIfAbsent(copy, _ -> new Comparison());
        long itsRestarts = itsSessions.stream().mapToLong(each -> each.restarts).sum();
        long others =
                itsSessions.stream().mapToLong(each -> each.total.others()).sum();
        with.countedNs = Math.min(with.countedNs, nowNs);
        if (itsRestarts != with.restarts || its.sinceNs() > with.countedNs) {
            with.restarts = itsRestarts;
            with.othersBefore = others;
            with.savedBefore = Comparison.UNSET;
            with.owed = 0;
            with.hasLacked = false;
            with.countedNs = nowNs;
        } else if (with.savedBefore == Comparison.UNSET) {
            with.savedBefore = own.untilNs() >= with.countedNs + LEASE_NS ? total.saved() : Comparison.UNSET;
        } else if (with.owed == 0 || its.untilNs() >= with.countedNs + LEASE_NS) {
            with.hasLacked |= others - with.othersBefore < with.owed;
            with.isPartial = with.owed > 0 ? with.hasLacked : with.isPartial;
            with.owed = total.saved() - with.savedBefore;
            with.countedNs = nowNs;
        }
        return with.isPartial;
    }

    void writeTo(ByteWriter out) {
        out.i64(connection).i64(reported.saved()).i64(reported.others());
        out.i64(total.saved()).i64(total.others()).i64(restarts).varint(byCopy.size());
        byCopy.forEach((copy, with) -> {
            out.string(copy).i64(with.restarts).i64(with.othersBefore).i64(with.savedBefore);
            out.i64(with.owed).i64(with.countedNs).bool(with.isPartial).bool(with.hasLacked);
        });
    }

    void restore(ByteReader in) {
        connection = in.i64();
        reported = new Tally(in.i64(), in.i64());
        total = new Tally(in.i64(), in.i64());
        restarts = in.i64();
        for (long left = in.varint(); left > 0; left--) {
            Comparison with = new Comparison();
            byCopy.put(in.string(), with);
            with.restarts = in.i64();
            with.othersBefore = in.i64();
            with.savedBefore = in.i64();
            with.owed = in.i64();
            with.countedNs = in.i64();
            with.isPartial = in.bool();
            with.hasLacked = in.bool();
        }
    }
}
