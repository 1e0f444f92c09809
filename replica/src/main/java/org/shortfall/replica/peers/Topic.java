package org.shortfall.replica.peers;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.shortfall.model.InvalidInputException;
import org.shortfall.replica.inputs.Withdrawal;

/** What a message between replicas is about. Its ordinal is the message's first byte. */
public enum Topic {
    SEQUENCER,
    /** See {@link Submission}. */
    BATCHES,
    PRICES,
    STATE_HASHES,
    /** See {@link Pace}. */
    BACK_PRESSURE,
    /** The latest version that the sender has. */
    VERSION,
    FILL_INDEX,
    /** Whether the sender's heap or disk is nearly full. */
    ROOM,
    /** See {@link Beacon}. */
    BEACON,
    /** Holds a message for the recipient to pass on to its other peer. */
    TO_FORWARD,
    URGENT_TO_FORWARD,
    /** Holds a message from the sender's other peer. */
    FORWARDED,
    /** The sender's oldest pending batches, in case the recipient wins the election that is under way. */
    STANDBY_BATCHES,
    /** See {@link Withdrawal}. */
    WITHDRAWALS,
    /** Says that live trades wait to be journaled, or asks the leader whether some do. It is sent from version 8. */
    LATE_INPUTS;

    private static final List<Topic> ALL = List.of(values());

    public List<byte[]> wrap(byte[] content) {
        return wrap(List.of(content));
    }

    /** The parts of a message on this topic. */
    @SuppressWarnings("EnumOrdinal") // The link's handshake versions this numbering.
    public List<byte[]> wrap(List<byte[]> content) {
        List<byte[]> parts = new ArrayList<>(1 + content.size());
        parts.add(new byte[] {(byte) ordinal()});
        parts.addAll(content);
        return parts;
    }

    public static Topic of(byte[] message) {
        if (message.length == 0 || message[0] < 0 || message[0] >= ALL.size()) {
            throw new InvalidInputException("a message has no known topic");
        }
        return ALL.get(message[0]);
    }

    public static byte[] content(byte[] message) {
        return Arrays.copyOfRange(message, 1, message.length);
    }
}
