package org.shortfall.protocol.service;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Outcome;

/**
 * What became of a committed body's inputs, in their order.
 *
 * @param position covers every input, and the original of each repeat
 * @param reasons why an input was refused, or a duplicate could not be compared, by its index
 * @param answers if they were asked for, each input's account's answer; empty where the input names no account
 * @param agedAtNs the node's monotonic time, read before the answers' ages were
 * @param number for records, the batch that every other shard must take before they are acknowledged, or 0. Other
 *     bodies say what it is for them
 */
@SuppressWarnings("ArrayRecordComponent")
public record Receipt(
        long position,
        Outcome[] outcomes,
        Map<Integer, String> reasons,
        @Nullable AnswerRows answers,
        long agedAtNs,
        long number) {
    /** Goes before the reason of an input that the node refused before the journal. To its caller that is invalid. */
    public static final String TURNED_DOWN = "turned down: ";

    /** The same for one that is outside its token's scope. To its caller that is forbidden. */
    public static final String OUT_OF_SCOPE = "out of scope: ";
}
