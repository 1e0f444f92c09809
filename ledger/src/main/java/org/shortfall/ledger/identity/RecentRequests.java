package org.shortfall.ledger.identity;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.protocol.ByteReader;

/**
 * The latest batches of records, by request id. Terms have no identity of their own, so without this a delayed copy of
 * a batch would undo a later change. A refused input leaves no other trace, so a delayed copy would be judged afresh.
 */
public final class RecentRequests implements Section {
    public static final int REMEMBERED = 65_536;

    /** Which of a request's inputs have set or claimed terms, and which were refused. Nobody changes the sets. */
    public record Request(long id, BitSet done, BitSet refused) {}

    private final Map<Long, Request> byId = new HashMap<>();
    private final Queue<Request> oldestFirst = new ArrayDeque<>();

    /** What its earlier copies did: nothing, for a new request. */
    public Request of(long requestId) {
        Request request = byId.get(requestId);
        return request == null ? new Request(requestId, new BitSet(), new BitSet()) : request;
    }

    /** A request that gets further on a second try is queued again, and its first place in the queue is then void. */
    public void remember(Request request) {
        if (of(request.id).equals(request)) {
            return;
        }
        byId.put(request.id, request);
        oldestFirst.add(request);
        if (oldestFirst.size() > REMEMBERED) {
            Request dropped = oldestFirst.remove();
            byId.remove(dropped.id, dropped);
        }
    }

    @Override
    public Items freeze() {
        return Items.of(new ArrayList<>(oldestFirst), (request, out) -> {
            out.i64(request.id).bytes(request.done.toByteArray());
            if (!request.refused.isEmpty()) {
                out.bytes(request.refused.toByteArray());
            }
        });
    }

    @Override
    public void restore(ByteReader item) {
        remember(new Request(
                item.i64(),
                BitSet.valueOf(item.bytes()),
                item.remaining() > 0 ? BitSet.valueOf(item.bytes()) : new BitSet()));
    }
}
