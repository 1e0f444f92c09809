package org.shortfall.node.session;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a fake cluster of two shards, and an account in each. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class WithCluster {
    FakeCluster cluster;
    String first;
    String second;

    @BeforeEach
    void startCluster(@TempDir Path folder) {
        cluster = new FakeCluster(folder, 2);
        first = cluster.accountOf(1);
        second = cluster.accountOf(2);
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }
}
