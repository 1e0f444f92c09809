package org.shortfall.storage;

import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Objects;

/** A snapshot's bytes. None is returned before its block is checked: damage throws {@link DamagedFileException}. */
public final class SnapshotReader extends InputStream {
    private final DiskFile file;
    private final SnapshotId id;
    private final String description;
    private final ByteBuffer block =
            ByteBuffer.allocate(SnapshotFormat.MAX_BLOCK_BYTES).limit(0);
    private long offset;
    private boolean ended;

    SnapshotReader(DiskFile file, SnapshotId id, String description) {
        this.file = file;
        this.id = id;
        this.description = description;
    }

    @Override
    public int read() {
        return fill() ? Byte.toUnsignedInt(block.get()) : -1;
    }

    @Override
    public int read(byte[] into, int start, int length) {
        Objects.checkFromIndexSize(start, length, into.length);
        if (length > 0 && !fill()) {
            return -1;
        }
        int count = Math.min(length, block.remaining());
        block.get(into, start, count);
        return count;
    }

    @Override
    public void close() {
        file.close();
    }

    void verifyRest() {
        while (fill()) {
            block.position(block.limit());
        }
    }

    private boolean fill() {
        if (!block.hasRemaining() && !ended) {
            readBlock();
        }
        return block.hasRemaining();
    }

    private void readBlock() {
        file.read(offset, block.clear());
        int available = block.position() - SnapshotFormat.HEADER_BYTES;
        int length = block.getInt(SnapshotFormat.LENGTH_AT);
        if (length < 0 || length > available || (length == 0 && available > 0)) {
            throw damaged();
        }
        block.limit(SnapshotFormat.HEADER_BYTES + length);
        if (block.getInt(0) != SnapshotFormat.checksum(id, offset, block)) {
            throw damaged();
        }
        if (block.get(SnapshotFormat.VERSION_AT) != SnapshotFormat.VERSION) {
            throw new StorageException("%s has format %d, but this version reads format %d"
                    .formatted(description, block.get(SnapshotFormat.VERSION_AT), SnapshotFormat.VERSION));
        }
        block.position(SnapshotFormat.HEADER_BYTES);
        offset += block.limit();
        ended = length == 0;
    }

    private DamagedFileException damaged() {
        block.limit(0);
        return new DamagedFileException("%s is damaged at byte %d".formatted(description, offset));
    }
}
