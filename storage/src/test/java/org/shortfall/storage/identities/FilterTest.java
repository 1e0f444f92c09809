package org.shortfall.storage.identities;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.storage.DamagedFileException;
import org.shortfall.storage.Disk;
import org.shortfall.storage.DiskFile;
import org.shortfall.storage.FileDisk;

class FilterTest {
    @Test
    void aFileThatChangesAfterItsCheckIsNotBelieved(@TempDir Path folder) {
        Disk disk = FileDisk.open(folder);
        Queue<Runnable> tasks = new ArrayDeque<>();
        IdentityStore store = new IdentityStore(disk, new KeyHash(1, 2), 1, tasks::add, tasks::add);
        KeyedLog log = store.create(7);
        for (int id = 0; id < 1000; id++) {
            log.put(key(id), new byte[20]);
        }
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
        Run run = log.indexed().covers.getFirst().run();
        assertThat(log.get(key(1))).isNotNull();

        try (DiskFile file = disk.open(run.name.toString())) {
            file.write(run.layout.filterAt(), ByteBuffer.allocate((int) run.layout.filterLines() * Filter.LINE_BYTES));
        }

        assertThatThrownBy(() -> log.get(key(0))).isInstanceOf(DamagedFileException.class);
        assertThat(disk.exists(run.name.toString())).isFalse();
        store.closeNow();
    }

    private static byte[] key(int id) {
        byte[] key = new byte[19];
        StoreBench.makeKey(id, false, key);
        return key;
    }
}
