package org.shortfall.ledger.identity;

import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.protocol.ByteReader;

/**
 * The latest batches of records, by request id. Terms have no identity of their own, so without this a delayed copy of
 * a batch would undo a later change.
 */
public final class RecentRequests implements Section {
    public static final int REMEMBERED = 65_536;

    private final SequencedMap<Long, BitSet> doneByRequest = new LinkedHashMap<>();

    /** Which of the request's inputs have set their terms: none, for a new request. The caller must not change it. */
    public BitSet done(long requestId) {
        return doneByRequest.getOrDefault(requestId, new BitSet());
    }

    public void remember(long requestId, BitSet done) {
        doneByRequest.put(requestId, done);
        if (doneByRequest.size() > REMEMBERED) {
            doneByRequest.pollFirstEntry();
        }
    }

    @Override
    public Items freeze() {
        List<Map.Entry<Long, BitSet>> frozen =
                doneByRequest.entrySet().stream().map(Map.Entry::copyOf).toList();
        return Items.of(
                frozen,
                (request, out) ->
                        out.i64(request.getKey()).bytes(request.getValue().toByteArray()));
    }

    @Override
    public void restore(ByteReader item) {
        remember(item.i64(), BitSet.valueOf(item.bytes()));
    }
}
