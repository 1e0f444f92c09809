package org.shortfall.storage;

import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Objects;

/** Takes a snapshot's bytes. The snapshot exists only after {@link #publish()}; closing before that abandons it. */
public final class SnapshotWriter extends OutputStream {
    private final SnapshotId id;
    private final PendingFile file;
    private final ByteBuffer block =
            ByteBuffer.allocate(SnapshotFormat.MAX_BLOCK_BYTES).position(SnapshotFormat.HEADER_BYTES);

    SnapshotWriter(SnapshotFile target) {
        this.id = target.id();
        this.file = new PendingFile(target.disk(), target.name());
    }

    @Override
    public void write(int value) {
        makeRoom();
        block.put((byte) value);
    }

    @Override
    public void write(byte[] bytes) {
        write(ByteBuffer.wrap(bytes));
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
        Objects.checkFromIndexSize(offset, length, bytes.length);
        write(ByteBuffer.wrap(bytes, offset, length));
    }

    /** Takes all that remains in {@code bytes}. */
    public void write(ByteBuffer bytes) {
        while (bytes.hasRemaining()) {
            makeRoom();
            int length = Math.min(bytes.remaining(), block.remaining());
            block.put(bytes.slice(bytes.position(), length));
            bytes.position(bytes.position() + length);
        }
    }

    /** Makes the snapshot durable and visible, in one step. */
    public void publish() {
        if (block.position() > SnapshotFormat.HEADER_BYTES) {
            writeBlock();
        }
        writeBlock();
        file.publish();
    }

    @Override
    public void close() {
        file.close();
    }

    private void makeRoom() {
        if (!block.hasRemaining()) {
            writeBlock();
        }
    }

    private void writeBlock() {
        block.flip()
                .put(SnapshotFormat.VERSION_AT, SnapshotFormat.VERSION)
                .putInt(SnapshotFormat.LENGTH_AT, block.limit() - SnapshotFormat.HEADER_BYTES);
        block.putInt(0, SnapshotFormat.checksum(id, file.size(), block));
        file.append(block);
        block.clear().position(SnapshotFormat.HEADER_BYTES);
    }
}
