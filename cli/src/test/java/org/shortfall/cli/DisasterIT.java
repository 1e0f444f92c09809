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
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.testing.Waits;

/** The runbook's steps for the loss of two sites, and of all three. */
@Timeout(240)
@Tag("network")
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
            Waits.await("some fills", () -> acknowledged.get() >= 3);
            int before = acknowledged.get();
            Path backup = scratch.resolve("backup");
            cluster.backup("c1", backup);
            assertThat(cluster.run("backup", "c1", backup).err()).contains("is not empty");
            int after = acknowledged.get();
            Waits.await("later fills", () -> acknowledged.get() > after + 1);
            trading = false;
            trades.get();
            int all = acknowledged.get();
            cluster.output("get", "A", "--site", "c");

            cluster.output("token", "issue", "desk", "--roles", "read");
            assertThat(cluster.output("get", "A", "--site", "c")).doesNotContain("recovered");
            long sound = cluster.json("get", "A", "--site", "c").get("position").asLong();
            cluster.kill("a1");
            cluster.kill("b1");
            lose(cluster, "a1", "b1");
            recoverFromC(cluster, 1);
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
            assertThat(cluster.run("reconcile", statement).err()).contains("STALE: the shard was recovered");
            assertThat(cluster.output("token", "list")).containsPattern("desk .*revoked");
            long open = cluster.json("get", "A").get("position").asLong();
            cluster.output("dismiss", "--gap", "recovery", "--reason", "all was sent again");
            cluster.output("dismiss", "--gap", "recovery", "--reason", "the first shard has none open");
            assertThat(cluster.output("get", "A", "--site", "c"))
                    .doesNotContain("recovered")
                    .contains("book a statement with cash", "lost a change of terms");
            Path terms = Files.writeString(scratch.resolve("terms.csv"), "account,method,house_multiplier\nA,rules,1");
            Path cash = Files.writeString(scratch.resolve("cash.csv"), cluster.output("export", "--cash"));
            cluster.output("load", "accounts", terms, "--stated-at", "now");
            cluster.output(
                    "reconcile", statement, "--cash", cash, "--as-of", Instant.now(), "--apply", "--reason", "agrees");
            assertThat(cluster.json("get", "A").get("reasons").toString()).doesNotContain("unverified");
            assertThat(cluster.output("get", "A", "--site", "c", "--at", open)).containsOnlyOnce("recovered");
            assertThat(cluster.output("why", "A", "--site", "c", "--from", open))
                    .contains("recovered");
            assertThat(cluster.output("why", "A", "--site", "c", "--from", sound))
                    .doesNotContain("recovered");

            cluster.close();
            lose(cluster, "a1", "b1", "c1");
            Files.move(backup, cluster.data("c1"));
            recoverFromC(cluster, 1);
            assertThat(equity(cluster, "b")).isBetween(before, after + 1);
            assertThat(cluster.run("get", "LOST").err()).contains("being recovered");
            assertThat(cluster.run("get", "LOST", "--json").err()).contains("being recovered");
            for (int number = 1; number <= all; number++) {
                fill(cluster, number);
            }
            assertThat(equity(cluster, "a")).isEqualTo(all);
        }
    }

    @Test
    void aRecoveredShardFlagsAnotherShardsNumbersButNotItsOwnLostOnes() throws Exception {
        try (UpCluster cluster = new UpCluster(scratch, 2)) {
            cluster.up();
            ClusterConfig config = ClusterFolder.open(cluster.path).config();
            List<String> names = IntStream.range(0, 40).mapToObj(i -> "A" + i).toList();
            String first = names.stream()
                    .filter(name -> config.shardOf(name) == 1)
                    .findFirst()
                    .orElseThrow();
            List<String> second =
                    names.stream().filter(name -> config.shardOf(name) == 2).toList();
            cluster.load("instruments", "instrument,kind,price,feed\nACME,stock,10,manual");
            cluster.load("accounts", "account,cash\n" + String.join(",0\n", names) + ",0");
            Path backup = scratch.resolve("backup");
            cluster.backup("c2", backup);
            fill(cluster, second.get(0), 0, 10_000);
            // Only the fill index has the oldest of these.
            fill(cluster, first, 10_000, 290_000);
            // Shard 1 would tell its numbers again unless it knew that they were heard.
            awaitHeard(cluster, 290_000, first, second.get(3));
            awaitHeard(cluster, 290_001, second.get(0), first);

            for (String node : List.of("a2", "b2", "c2")) {
                cluster.kill(node);
            }
            lose(cluster, "a2", "b2", "c2");
            Files.move(backup, cluster.data("c2"));
            cluster.down();
            recoverFromC(cluster, 2);
            fill(cluster, second.get(0), 0, 10_000);
            fill(cluster, second.get(1), 10_000, 10_001);
            fill(cluster, second.get(2), 289_999, 290_000);

            for (String account : List.of(second.get(1), second.get(2))) {
                Waits.await(
                        "a flag on " + account,
                        () -> cluster.run("get", account, "--json").toString().contains("booked_twice"));
            }
            assertThat(cluster.json("get", second.get(0)).toString()).doesNotContain("booked_twice");
        }
    }

    /** The second account is flagged once its shard has heard the number, whether that was before its own use of it or after. */
    private void awaitHeard(UpCluster cluster, int number, String saver, String other) throws Exception {
        fill(cluster, saver, number, number + 1);
        String csv = "source,sequence,account,instrument,quantity,price\nvenue,%d,%s,ACME,1,9".formatted(number, other);
        cluster.run("load", "fills", Files.writeString(scratch.resolve("again.csv"), cluster.dated("fills", csv)));
        Waits.await(
                "a flag on " + other,
                () -> cluster.run("get", other, "--json").toString().contains("number " + number));
    }

    private static void fill(UpCluster cluster, String account, int from, int to) throws IOException {
        cluster.load(
                "fills",
                IntStream.range(from, to)
                        .mapToObj(number -> "venue,%d,%s,ACME,1,9".formatted(number, account))
                        .collect(Collectors.joining("\n", "source,sequence,account,instrument,quantity,price\n", "")));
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

    private static void recoverFromC(UpCluster cluster, int shard) throws Exception {
        cluster.startUp();
        for (String node : List.of("c" + shard, "a" + shard)) {
            Waits.await(
                    "the attestation of " + node,
                    () -> cluster.run("attest", node, "--reason", "two sites are lost"),
                    result -> result.exitCode() == 0 || result.err().contains("verified"));
        }
        cluster.awaitUp();
    }
}
