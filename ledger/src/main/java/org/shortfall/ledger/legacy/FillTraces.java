package org.shortfall.ledger.legacy;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.FillTrace;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.Smile;

/** Each drop copy's latest reports, by which the nodes of version 5 match a spread's legs to its summary. */
public final class FillTraces implements Section {
    /** Of a source. A spread's forms are compared within 100 orders, and each order may have several fills. */
    private static final int MOST_WEIGHT = 2000;

    private static final int MOST_SOURCES = 64;

    private static final class Trail {
        final SequencedMap<Key, FillTrace> traces = new LinkedHashMap<>();
        int weight;
    }

    /** A venue may give a summary and a leg one ExecID. */
    private record Key(ExecutionId id, boolean isSummary) {}

    /** The one that has been quiet longest comes first. */
    private final SequencedMap<String, Trail> bySource = new LinkedHashMap<>();

    /** Returns false if the report has a trace already. */
    public boolean add(FillTrace trace) {
        String source = trace.id().source();
        Trail trail = bySource.computeIfAbsent(source, _ -> new Trail());
        if (trail.traces.putIfAbsent(new Key(trace.id(), trace.form() == FillTrace.Form.SUMMARY), trace) != null) {
            return false;
        }
        trail.weight += weightOf(trace);
        while (trail.weight > MOST_WEIGHT) {
            trail.weight -= weightOf(trail.traces.pollFirstEntry().getValue());
        }
        bySource.putLast(source, trail);
        if (bySource.size() > MOST_SOURCES) {
            bySource.pollFirstEntry();
        }
        return true;
    }

    public void clear() {
        bySource.clear();
    }

    private static int weightOf(FillTrace trace) {
        return Math.max(1, trace.fills().size() + trace.charges().size());
    }

    /** Oldest first. */
    public List<FillTrace> of(String source) {
        Trail trail = bySource.get(source);
        return trail == null ? List.of() : List.copyOf(trail.traces.values());
    }

    /** The index is written because the state hash does not depend on the order of items. */
    @Override
    public Items freeze() {
        List<FillTrace> frozen = bySource.values().stream()
                .flatMap(trail -> trail.traces.values().stream())
                .toList();
        return new Items(frozen.size(), (out, index) -> out.varint(index).bytes(Smile.encode(frozen.get(index))));
    }

    @Override
    public void restore(ByteReader item) {
        item.varint();
        add(Smile.decode(item.bytes(), FillTrace.class));
    }
}
