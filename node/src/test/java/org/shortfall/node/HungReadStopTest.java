package org.shortfall.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.client.ClientOptions;
import org.shortfall.client.ShortfallClient;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.provision.Provisioner;
import org.shortfall.provision.Topologies;

@Tag("network")
class HungReadStopTest {
    @Test
    @Timeout(300)
    void aNodeStopsWhileAReadOfItsDataFolderHangs(@TempDir Path temp) throws Exception {
        ClusterFolder cluster = Provisioner.create(temp, Topologies.local(1, Topologies.freeBasePort(), false));
        NodeConfig a1 = cluster.config().node("a1");
        Node.initialise(cluster, a1);
        Node node = Node.start(cluster, "a1");
        // Opening a pipe waits for a writer, and a status has the node read this file.
        Path pipe = cluster.dataFolder(a1).resolve("identity");
        Files.delete(pipe);
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        try {
            try (ShortfallClient client = ShortfallClient.open(ClientOptions.of(cluster, "a", cluster.adminToken()))) {
                while (!client.status().join().getFirst().isUp() || !isReading()) {
                    Thread.sleep(50);
                }
            }

            CompletableFuture.runAsync(node::close, Thread::startVirtualThread).get(2, TimeUnit.MINUTES);

            assertThat(node.awaitEndOrReshard()).isFalse();
            assertThat(isReading()).isTrue();
        } finally {
            try (RandomAccessFile _ = new RandomAccessFile(pipe.toFile(), "rw")) {
                Files.delete(pipe);
            }
        }
    }

    private static boolean isReading() {
        return Thread.getAllStackTraces().entrySet().stream()
                .filter(thread -> thread.getKey().getName().equals("a1-history"))
                .flatMap(thread -> Stream.of(thread.getValue()))
                .anyMatch(frame -> frame.getClassName().endsWith("IdentityFile"));
    }
}
