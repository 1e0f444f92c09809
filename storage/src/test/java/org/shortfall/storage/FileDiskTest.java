package org.shortfall.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class FileDiskTest {
    @Test
    @Timeout(60)
    void aFolderKnowsOfAReadInItsSubfolderUntilItEnds(@TempDir Path folder) throws InterruptedException {
        Disk disk = FileDisk.open(folder);
        ByteBuffer bytes = ByteBuffer.allocate(1 << 20);
        AtomicBoolean isSeen = new AtomicBoolean();
        try (DiskFile file = disk.subfolder("below").create("file")) {
            file.write(0, bytes);
            CompletableFuture<Void> reads = CompletableFuture.runAsync(() -> {
                while (!isSeen.get()) {
                    file.read(0, bytes.clear());
                }
            });
            while (disk.oldestRead().isEmpty()) {
                Thread.sleep(1);
            }
            isSeen.set(true);
            reads.join();
        }

        assertThat(disk.oldestRead()).isEmpty();
    }

    @Test
    @Timeout(60)
    void andOfWritesAndSyncsThere(@TempDir Path folder) {
        Disk disk = FileDisk.open(folder);
        Disk below = disk.subfolder("below");
        try (DiskFile file = below.create("file")) {
            ByteBuffer bytes = ByteBuffer.allocate(1 << 16);
            for (Runnable call : List.<Runnable>of(() -> file.write(0, bytes.clear()), file::sync, below::syncFolder)) {
                CompletableFuture<Void> seen = CompletableFuture.runAsync(() -> {
                    while (disk.oldestRead().isEmpty()) {
                        Thread.onSpinWait();
                    }
                });
                while (!seen.isDone()) {
                    call.run();
                }
            }
        }
        assertThat(disk.oldestRead()).isEmpty();
    }
}
