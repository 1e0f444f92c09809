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
 * a batch would undo a later change.
 */
public final class RecentRequests implements Section {
    public static final int REMEMBERED = 65_536;

    private record Request(long id, BitSet done) {}

    private final Map<Long, Request> byId = new HashMap<>();
    private final Queue<Request> oldestFirst = new ArrayDeque<>();

    /** Which of the request's inputs have set their terms: none, for a new request. The caller must not change it. */
    public BitSet done(long requestId) {
        Request request = byId.get(requestId);
        return request == null ? new BitSet() : request.done;
    }

    /** A request that gets further on a second try is queued again, and its first place in the queue is then void. */
    public void remember(long requestId, BitSet done) {
        if (done(requestId).equals(done)) {
            return;
        }
        Request request = new Request(requestId, done);
        byId.put(requestId, request);
        oldestFirst.add(request);
        if (oldestFirst.size() > REMEMBERED) {
            Request dropped = oldestFirst.remove();
            byId.remove(dropped.id, dropped);
        }
    }

    @Override
    public Items freeze() {
        return Items.of(
                new ArrayList<>(oldestFirst),
                (request, out) -> out.i64(request.id).bytes(request.done.toByteArray()));
    }

    @Override
    public void restore(ByteReader item) {
        remember(item.i64(), BitSet.valueOf(item.bytes()));
    }
}
