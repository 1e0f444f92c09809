package org.shortfall.storage;

import java.nio.ByteBuffer;

/**
 * One record, as it was appended. An entry may repeat an earlier entry's index: what that means is up to the reader.
 *
 * @param index of an entry or a gap; otherwise 0
 * @param bytes the reader's to keep
 */
public record JournalRecord(Type type, long index, ByteBuffer bytes) {
    /** A type's code is stored. */
    public enum Type {
        /** From {@link Journal#appendEntry}. */
        ENTRY(1),
        /** From {@link Journal#appendNote}. */
        NOTE(2),
        /** From {@link Journal#saveState}. The same state is read again at the start of each segment. */
        STATE(3),
        /** The entries up to the index are in a snapshot, and those in this journal can't stand in for them. */
        GAP(4);

        private static final Type[] ALL = values();

        final byte code;

        Type(int code) {
            this.code = (byte) code;
        }

        static Type of(byte code) {
            for (Type type : ALL) {
                if (type.code == code) {
                    return type;
                }
            }
            throw new StorageException("Unknown journal record type " + code);
        }
    }

    static final int HEADER_BYTES = 1 + Long.BYTES + Integer.BYTES;

    static void writeHeader(ByteBuffer to, Type type, long index, int length) {
        to.put(type.code).putLong(index).putInt(length);
    }

    static JournalRecord read(ByteBuffer from) {
        Type type = Type.of(from.get());
        long index = from.getLong();
        int length = from.getInt();
        ByteBuffer bytes = from.slice(from.position(), length);
        from.position(from.position() + length);
        return new JournalRecord(type, index, bytes);
    }
}
