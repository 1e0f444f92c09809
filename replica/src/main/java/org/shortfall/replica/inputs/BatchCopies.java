package org.shortfall.replica.inputs;

import static java.util.Comparator.comparingLong;
import static java.util.function.BinaryOperator.minBy;
import static java.util.stream.Collectors.toMap;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.shortfall.protocol.Body;
import org.shortfall.protocol.InputBatch;
import org.shortfall.protocol.Timed;

/**
 * Finds the copies of a batch of fills. A client that changes site sends its unanswered batches again, and in an overload the first
 * copies are still queued. Journaling both would take capacity when the shard has none to spare. So the leader drops the other copies
 * as it journals one, and their nodes acknowledge that one. Both use {@link #atOtherOrigins}, so they pick the same copies.
 */
final class BatchCopies {
    private final Map<Long, List<Submission>> byBatchId = new HashMap<>();

    void add(Submission submission) {
        InputBatch batch = submission.batch();
        if (batch.batchId() != InputBatch.NO_BATCH && Body.mayBeFills(batch.body())) {
            byBatchId.computeIfAbsent(batch.batchId(), _ -> new ArrayList<>(1)).add(submission);
        }
    }

    void remove(InputBatch batch) {
        byBatchId.computeIfPresent(batch.batchId(), (_, copies) -> {
            copies.removeIf(copy ->
                    copy.batch().origin() == batch.origin() && copy.batch().request() == batch.request());
            return copies.isEmpty() ? null : copies;
        });
    }

    void clear() {
        byBatchId.clear();
    }

    /** The oldest copy from each other node. The bytes are compared too, so a caller that reuses an id can't lose fills by it. */
    Collection<Submission> atOtherOrigins(InputBatch batch) {
        List<Submission> copies = byBatchId.get(batch.batchId());
        if (copies == null) {
            return List.of();
        }
        ByteBuffer content = Timed.withoutTime(batch.body());
        return copies.stream()
                .filter(copy -> copy.batch().origin() != batch.origin()
                        && Timed.withoutTime(copy.batch().body()).equals(content))
                .collect(toMap(
                        copy -> copy.batch().origin(),
                        copy -> copy,
                        minBy(comparingLong(copy -> copy.batch().request()))))
                .values();
    }
}
