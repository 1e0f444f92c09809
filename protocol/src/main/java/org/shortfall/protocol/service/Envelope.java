package org.shortfall.protocol.service;

import org.shortfall.model.Tag;

/**
 * What a node says of the state that it read for a query, whatever the query and its result.
 *
 * @param tag covers all that the result shows. For a question about the past it is still the node's present
 * @param isOutOfTouch the node may lack inputs that the rest of its shard has saved
 * @param isRecovering the shard may lack inputs that a recovery lost
 * @param isFull the shard is refusing fills, for lack of room
 */
public record Envelope(Tag tag, boolean isOutOfTouch, boolean isRecovering, boolean isFull) {
    public Envelope(Tag tag, boolean isOutOfTouch) {
        this(tag, isOutOfTouch, false, false);
    }
}
