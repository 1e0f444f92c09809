package org.shortfall.ledger.backoffice.flags;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.shortfall.ledger.core.Verdict;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.SessionCopy;
import org.shortfall.model.SessionProgress;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;

/**
 * How far each drop copy has come. Nodes report, and the journal alone opens and ends the gaps, so no node has to notice
 * another's death, and any can take a session up where another left it.
 */
public final class Sessions implements Section {
    private final Sections state;
    private final Gaps gaps;
    private final Map<String, Session> sessions = new TreeMap<>();

    public Sessions(Sections state) {
        this.state = state;
        gaps = new Gaps(state);
    }

    public Verdict take(SessionProgress report) {
        state.leases.handOver(report);
        Verdict verdict = sessions.computeIfAbsent(report.session(), name -> new Session(name, report.source(), gaps))
                .take(report, state.calendar.nowNs());
        askForEpoch();
        return verdict;
    }

    /** Whether a first Logon after the upgrade has asked again for a time whose reports version 4 had received. */
    boolean isReadAnew(String source, long timeNs) {
        return state.leases
                .thatMayHaveHad(source, timeNs)
                .map(sessions::get)
                .anyMatch(session -> session != null && session.isReadAnew());
    }

    public void afterEpoch(long nowNs) {
        state.leases.afterEpoch(nowNs);
        if (!sessions.isEmpty()) {
            sessions.values().forEach(session -> session.judge(nowNs));
            askForEpoch();
        }
    }

    void dismissed(String gap) {
        state.leases.dismissed(gap);
        Session session = sessions.get(gap);
        if (session != null) {
            session.dismiss(state.calendar.nowNs(), state.propagation.acceptedNsOr(Connection.UNDATED));
            askForEpoch();
        }
    }

    public List<SessionCopy> copiesOf(String name) {
        Session session = sessions.get(name);
        return session == null ? List.of() : session.copies();
    }

    /** A quiet shard has no epochs unless it asks. */
    void askForEpoch() {
        state.calendar.needEpochForLeasesAt(sessions.values().stream()
                .mapToLong(session -> session.dueAfter(state.calendar.nowNs()))
                .reduce(state.leases.dueNs(), Math::min));
    }

    @Override
    public Items freeze() {
        List<byte[]> items = new ArrayList<>();
        sessions.forEach((name, session) -> {
            ByteWriter out = new ByteWriter();
            session.writeTo(out.string(name));
            items.add(out.toArray());
        });
        return Items.of(items, (item, out) -> out.bytes(item));
    }

    @Override
    public void restore(ByteReader item) {
        ByteReader in = new ByteReader(item.bytes());
        String name = in.string();
        sessions.put(name, Session.read(name, in, gaps));
        askForEpoch();
    }
}
