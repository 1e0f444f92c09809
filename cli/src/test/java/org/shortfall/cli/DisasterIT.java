package org.shortfall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The runbook's steps for the loss of two sites, and of all three. */
@Timeout(240)
class DisasterIT {
    @TempDir
    Path scratch;

    private final AtomicInteger acknowledged = new AtomicInteger();
    private volatile boolean trading = true;

    @Test
    void theLastDiskOrItsBackupBringsTheShardBackAndResendingCompletesIt() throws Exception {
        try (UpCluster cluster = new UpCluster(scratch, 1)) {
            cluster.up();
            cluster.load("instruments", "instrument,kind,price,feed\nACME,stock,10,manual");
            cluster.load("accounts", "account,cash\nA,0");
            CompletableFuture<Void> trades = CompletableFuture.runAsync(() -> {
                while (trading) {
                    fill(cluster, acknowledged.get() + 1);
                    acknowledged.incrementAndGet();
                }
            });
            Shell.await("some fills", () -> acknowledged.get() >= 3);
            int before = acknowledged.get();
            cluster.output("get", "A", "--site", "c");
            Path backup = scratch.resolve("backup");
            cluster.output("backup", "c1", backup);
            assertThat(cluster.run("backup", "c1", backup).err()).contains("is not empty");
            int after = acknowledged.get();
            Shell.await("later fills", () -> acknowledged.get() > after + 1);
            trading = false;
            trades.get();
            int all = acknowledged.get();
            cluster.output("get", "A", "--site", "c");

            cluster.output("token", "issue", "desk", "--roles", "read");
            assertThat(cluster.output("get", "A", "--site", "c")).doesNotContain("recovered");
            cluster.kill("a1");
            cluster.kill("b1");
            lose(cluster, "a1", "b1");
            recoverFromC(cluster);
            assertThat(equity(cluster, "a")).isEqualTo(all);
            for (String site : List.of("a", "b", "c")) {
                assertThat(cluster.json("get", "A", "--site", site)
                                .get("reasons")
                                .toString())
                        .contains("recovered");
            }
            assertThat(cluster.run("export", "--positions").toString()).contains("recovered");
            Path statement =
                    Files.writeString(scratch.resolve("statement.csv"), "account,instrument,quantity\nA,ACME," + all);
            cluster.output("reconcile", statement, "--as-of", Instant.now());
            assertThat(cluster.output("token", "list")).containsPattern("desk .*revoked");
            cluster.output("dismiss", "--gap", "recovery", "--reason", "all was sent again");
            cluster.output("dismiss", "--gap", "recovery", "--reason", "the first shard has none open");
            assertThat(cluster.output("get", "A", "--site", "c")).doesNotContain("recovered");

            cluster.close();
            lose(cluster, "a1", "b1", "c1");
            Files.move(backup, cluster.data("c1"));
            recoverFromC(cluster);
            assertThat(equity(cluster, "b")).isBetween(before, after + 1);
            assertThat(cluster.run("get", "LOST").err()).contains("being recovered");
            assertThat(cluster.run("get", "LOST", "--json").err()).contains("being recovered");
            for (int number = 1; number <= all; number++) {
                fill(cluster, number);
            }
            assertThat(equity(cluster, "a")).isEqualTo(all);
        }
    }

    /** Each adds 1 to the account's equity. */
    private static void fill(UpCluster cluster, int number) {
        try {
            cluster.load(
                    "fills",
                    "source,sequence,account,instrument,quantity,price\nvenue,%d,A,ACME,1,9".formatted(number));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static int equity(UpCluster cluster, String site) throws IOException {
        return (int) cluster.json("get", "A", "--site", site).get("equity").asDouble();
    }

    private void lose(UpCluster cluster, String... nodes) throws IOException {
        for (String node : nodes) {

            Files.move(
                    cluster.data(node),
                    Files.createTempDirectory(scratch, "lost").resolve(node));
        }
    }

    private static void recoverFromC(UpCluster cluster) throws Exception {
        cluster.startUp();
        for (String node : List.of("c1", "a1")) {
            Shell.await(
                    "the attestation of " + node,
                    () -> cluster.run("attest", node, "--reason", "two sites are lost"),
                    result -> result.exitCode() == 0 || result.err().contains("verified"));
        }
        cluster.awaitUp();
    }
}
