package org.shortfall.storage;

import java.nio.ByteBuffer;

/** Takes the raw bytes of a peer's snapshot file, in order. Closing before {@link #publish()} abandons them. */
public final class SnapshotReceiver implements AutoCloseable {
    private final SnapshotFile target;
    private final PendingFile file;

    SnapshotReceiver(SnapshotFile target) {
        this.target = target;
        this.file = new PendingFile(target.disk(), target.name());
    }

    /** The offset of the next chunk. */
    public long receivedBytes() {
        return file.size();
    }

    /** Takes all that remains in {@code chunk}. */
    public void write(ByteBuffer chunk) {
        file.append(chunk);
    }

    /**
     * Checks the file, then makes it durable and visible in one step.
     *
     * @throws DamagedFileException if it is incomplete or damaged, which leaves this disk as it was
     */
    public void publish() {
        try (file;
                SnapshotReader reader = new SnapshotReader(file.reopen(), target.id(), target.toString())) {
            reader.verifyRest();
            file.publish();
        }
    }

    @Override
    public void close() {
        file.close();
    }
}
