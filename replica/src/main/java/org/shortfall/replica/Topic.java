package org.shortfall.replica;

import java.util.Arrays;
import java.util.List;
import org.shortfall.model.InvalidInputException;

/** What a message between replicas is about. Its ordinal is the message's first byte. */
enum Topic {
    SEQUENCER,
    PARCELS,
    PRICES,
    STATE_HASHES,
    /** From a follower whose ledger is falling behind. It has no content. */
    EASE;

    private static final List<Topic> ALL = List.of(values());

    @SuppressWarnings("EnumOrdinal") // The link's handshake versions this numbering.
    byte[] wrap(byte[] content) {
        byte[] message = new byte[1 + content.length];
        message[0] = (byte) ordinal();
        System.arraycopy(content, 0, message, 1, content.length);
        return message;
    }

    static Topic of(byte[] message) {
        if (message.length == 0 || message[0] < 0 || message[0] >= ALL.size()) {
            throw new InvalidInputException("a message has no known topic");
        }
        return ALL.get(message[0]);
    }

    static byte[] content(byte[] message) {
        return Arrays.copyOfRange(message, 1, message.length);
    }
}
