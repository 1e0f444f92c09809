package org.shortfall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.testing.Waits;

@Tag("network")
class TwoReshardsIT {
    /** With so many, the first fork's snapshot is still being written when a replay comes to the second. */
    private static final int ACCOUNTS = 20_000;

    @Test
    void aParentStartsAgainThroughBothForks(@TempDir Path scratch) throws Exception {
        try (UpCluster cluster = new UpCluster(scratch, 1)) {
            cluster.up();
            cluster.load(
                    "accounts",
                    IntStream.range(0, ACCOUNTS)
                            .mapToObj(i -> "A" + i + ",100")
                            .collect(Collectors.joining("\n", "account,cash\n", "")));
            for (int shards : new int[] {2, 3}) {
                cluster.reshard(shards);
                cluster.up();
            }
            for (String site : UpCluster.SITES) {
                Waits.await("the end of the fork's files", () -> {
                    try (Stream<Path> files = Files.list(cluster.data(site + 1).resolve("fork"))) {
                        return files.findAny().isEmpty();
                    }
                });
            }
            for (String site : UpCluster.SITES) {
                cluster.kill(site + 1);
            }

            cluster.up();

            assertThat(cluster.exported("a")).hasSize(ACCOUNTS);
        }
    }
}
