package org.shortfall.storage;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** Memory that the operating system may page out to a folder's disk. The files have no names, so none is left behind. */
public record ScratchFiles(Path folder) {
    /** A block of zeros. Its space on the disk is freed when the buffer is collected. */
    public ByteBuffer allocate(int sizeBytes) {
        try (FileChannel file =
                FileChannel.open(Files.createTempFile(folder, "scratch", ""), READ, WRITE, DELETE_ON_CLOSE)) {
            // Writing claims the space now, so that a full disk is an exception here and not a fault in the mapping.
            for (ByteBuffer zeros = ByteBuffer.allocate(sizeBytes); zeros.hasRemaining(); ) {
                file.write(zeros);
            }
            return file.map(FileChannel.MapMode.READ_WRITE, 0, sizeBytes);
        } catch (IOException e) {
            throw new StorageException("Could not make a scratch file in " + folder + ": " + e.getMessage(), e);
        }
    }
}
