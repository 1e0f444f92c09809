package org.shortfall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.fix.Stalls;
import org.shortfall.harness.local.LocalCluster;
import org.shortfall.harness.local.NodeProcess;
import org.shortfall.harness.wan.WanProfile;
import org.shortfall.testing.Waits;

/** The manual's rolling restart, on real processes with wide-area delays and users at every site. */
@Timeout(180)
@Tag("timed")
class RollingRestartIT {
    private static final List<String> SHORTFALL = List.of(
            "env", "SHORTFALL_NO_BUILD=1", Shell.ROOT.resolve("bin/shortfall").toString());
    private static final Duration CALM = Duration.ofSeconds(2);

    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    @Test
    void noUserSeesAStaleAnswerOrLosesOrDoublesAFill(@TempDir Path folder) throws Exception {
        try (Stalls stalls = new Stalls();
                LocalCluster cluster =
                        LocalCluster.start(new LocalCluster.Options(SHORTFALL, folder, 1, false, WanProfile.KESTREL));
                LightLoad a = new LightLoad("a", cluster.openClient("a"), stalls);
                LightLoad b = new LightLoad("b", cluster.openClient("b"), stalls);
                LightLoad c = new LightLoad("c", cluster.openClient("c"), stalls)) {
            List<LightLoad> sites = List.of(a, b, c);
            awaitReady(cluster, cluster.nodes().getFirst());
            Waits.await("fresh answers", () -> sites.stream().allMatch(site -> site.calmForNs() > CALM.toNanos()));
            sites.forEach(LightLoad::watch);

            for (NodeProcess node : cluster.nodes()) {
                Instant stoppedAt = Instant.now();
                node.stop();
                node.start();
                awaitReady(cluster, node);
                System.out.println(node.node().name() + " was away from " + stoppedAt + " to " + Instant.now());
            }

            for (LightLoad site : sites) {
                long fillsBefore = site.fills.get();
                Waits.await("more fills", () -> site.fills.get() > fillsBefore + 10 || !site.complaints.isEmpty());
                // On a machine that often stalls, nothing else would show that a site stays stale.
                long freshBefore = site.freshAnswers.get();
                Waits.await(
                        "a fresh answer", () -> site.freshAnswers.get() > freshBefore || !site.complaints.isEmpty());
                System.out.println(site.fills + " fills, oldest prices " + site.oldestAgeMs + " ms, "
                        + site.staleAfterStalls + " stale after stalls");
            }
            assertThat(sites.stream().flatMap(site -> site.complaints.stream()))
                    .as(logsOf(cluster))
                    .isEmpty();
        }
    }

    private static String logsOf(LocalCluster cluster) throws IOException {
        StringBuilder logs = new StringBuilder();
        for (NodeProcess node : cluster.nodes()) {
            logs.append(
                    Files.readString(cluster.folder().path().resolve(node.node().name() + ".log")));
        }
        return logs.toString();
    }

    private void awaitReady(LocalCluster cluster, NodeProcess node) throws Exception {
        HttpRequest request = HttpRequest.newBuilder(
                        URI.create(cluster.folder().config().url(node.node()) + "/readyz"))
                .build();
        Waits.await(node.node().name() + " to be ready", () -> {
            cluster.requireNoCrash();
            try {
                return http.send(request, HttpResponse.BodyHandlers.discarding())
                                .statusCode()
                        == 200;
            } catch (IOException notListening) {
                return false;
            }
        });
    }
}
