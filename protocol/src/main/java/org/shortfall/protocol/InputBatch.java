package org.shortfall.protocol;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.shortfall.model.InvalidInputException;

/**
 * A body on its way into the journal. An entry's payload is a version byte and a run of batches.
 *
 * @param origin the process that waits to acknowledge it, or {@link #NO_ORIGIN}
 * @param request tells that process's batches apart
 * @param batchId a client's random name for the body, the same on each copy that it sends; or {@link #NO_BATCH}
 * @param body an encoded {@link Body}, which nobody may change
 */
public record InputBatch(long origin, long request, long batchId, ByteBuffer body) {
    public static final long NO_ORIGIN = 0;
    public static final long NO_BATCH = 0;
    private static final int VERSION_WITHOUT_BATCH = 1;
    private static final int VERSION = 2;
    private static final int VERSION_OF_CHECKPOINT = 3;
    private static final int MOST_HEADER_BYTES = 8 + 10 + 10 + 10;

    public InputBatch(long origin, long request, ByteBuffer body) {
        this(origin, request, NO_BATCH, body);
    }

    /** The id under which a batch's {@link Comparisons} are journaled. It also leads from that id back to the batch's. */
    public static long ofComparisons(long batchId) {
        return batchId == NO_BATCH ? NO_BATCH : ~batchId;
    }

    public int sizeBytes() {
        return body.remaining();
    }

    /** Whether every replica takes a snapshot after the entry with this payload. */
    public static boolean isCheckpoint(byte[] payload) {
        return payload.length > 0 && payload[0] == VERSION_OF_CHECKPOINT;
    }

    public static byte[] pack(List<InputBatch> batches) {
        return pack(batches, false);
    }

    public static byte[] pack(List<InputBatch> batches, boolean isCheckpoint) {
        ByteWriter header = new ByteWriter(MOST_HEADER_BYTES);
        int length = 1;
        for (InputBatch batch : batches) {
            length += batch.writeHeader(header).size() + batch.sizeBytes();
        }
        ByteBuffer out = ByteBuffer.allocate(length).put((byte) (isCheckpoint ? VERSION_OF_CHECKPOINT : VERSION));
        for (InputBatch batch : batches) {
            batch.writeHeader(header);
            out.put(header.array(), 0, header.size()).put(batch.body.duplicate());
        }
        return out.array();
    }

    private ByteWriter writeHeader(ByteWriter to) {
        return to.clear().i64(origin).varint(request).varint(batchId).varint(sizeBytes());
    }

    /** The batches share {@code payload}. An empty payload, such as a new leader's first, has none. */
    public static List<InputBatch> unpack(byte[] payload) {
        return unpack(payload, 0);
    }

    /** The same, for a payload that starts further on in its array. */
    public static List<InputBatch> unpack(byte[] payload, int offset) {
        List<InputBatch> batches = new ArrayList<>();
        if (payload.length == offset) {
            return batches;
        }
        ByteReader in = new ByteReader(payload);
        in.slice(offset);
        int version = in.u8();
        if (version < VERSION_WITHOUT_BATCH || version > VERSION_OF_CHECKPOINT) {
            throw new InvalidInputException("an entry has the unknown format version " + version);
        }
        while (in.remaining() > 0) {
            long origin = in.i64();
            long request = in.varint();
            long batchId = version == VERSION_WITHOUT_BATCH ? NO_BATCH : in.varint();
            int length = in.count("a batch's length", payload.length);
            int start = in.position();
            in.slice(length);
            batches.add(new InputBatch(
                    origin,
                    request,
                    batchId,
                    ByteBuffer.wrap(payload, start, length).slice()));
        }
        return batches;
    }
}
