package org.shortfall.replica.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.storage.DataFolder;
import org.shortfall.storage.FileDisk;
import org.shortfall.storage.FolderIdentity;
import org.shortfall.storage.StorageOptions;

class CheckedBackupTest {
    @Test
    void aReplacedNodeThatHasNotCaughtUpIsRefused(@TempDir Path data, @TempDir Path copy) {
        DataFolder.open(FileDisk.open(data), new FolderIdentity("cluster", 1, "c1"), StorageOptions.DEFAULTS, _ -> {})
                .close();

        assertThatThrownBy(() -> CheckedBackup.take(data, copy)).hasMessageContaining("wait for its /readyz");
        assertThat(copy.resolve("identity")).doesNotExist();
    }
}
