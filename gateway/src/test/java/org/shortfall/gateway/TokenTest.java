package org.shortfall.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.math.BigDecimal;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.shortfall.client.ApiTokens;
import org.shortfall.client.ClientOptions;
import org.shortfall.client.Consistency;
import org.shortfall.client.Revocations;
import org.shortfall.client.ShortfallClient;
import org.shortfall.client.ShortfallException;
import org.shortfall.client.StreamEvent;
import org.shortfall.cluster.Access;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.model.CashMovement;
import org.shortfall.model.CloseSource;
import org.shortfall.model.Grant;
import org.shortfall.model.IssueToken;
import org.shortfall.model.Role;
import org.shortfall.protocol.service.Query;
import org.shortfall.provision.Growth;
import org.shortfall.testing.Waits;

@Timeout(120)
@Tag("network")
class TokenTest {
    private static final String READ = "/v1/shortfalls";
    private static final String UNDECIDED = "can't tell whether the API token is revoked";

    @TempDir
    static Path folder;

    private static HttpCluster cluster;

    @BeforeAll
    static void start() throws Exception {
        cluster = new HttpCluster(folder.resolve("two shards"), 2, false);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aTokenHasItsRolesAtEveryNodeFromItsIssueToItsRevocation() throws Exception {
        String secret = issue(cluster, "desk", "read");
        for (String node : cluster.nodes.keySet()) {
            cluster.send(cluster.request(node, READ, secret)).ok();
            cluster.send(cluster.request(node, "/v1/tokens", secret)).isError(403, "role admin");
        }
        assertThat(revoke(cluster, "desk").ok().get("unconfirmed_nodes")).isEmpty();
        for (String node : cluster.nodes.keySet()) {
            cluster.send(cluster.request(node, READ, secret)).isError(401, "revoked");
        }
        assertThat(cluster.get("c2", "/v1/tokens").text())
                .contains(
                        "{\"name\":\"desk\",\"roles\":[\"read\"],\"state\":\"revoked\",\"scope\":{\"sources\":[],\"feeds\":[]}}");
        cluster.post("b1", "/v1/tokens", "{'name':'desk','roles':['read']}").isError(400, "used for a token before");
        // Two other disks may have saved the token, and the other tests may have filled the first segment.
        Waits.await("the token's hash in a1's journal", () -> journalOfA1().contains(IssueToken.hashOf(secret)));
        assertThat(journalOfA1().contains(secret)).isFalse();
    }

    private static String journalOfA1() throws IOException {
        StringBuilder bytes = new StringBuilder();
        try (DirectoryStream<Path> segments =
                Files.newDirectoryStream(cluster.folder.path().resolve("data/a1"), "journal-????????????")) {
            for (Path segment : segments) {
                bytes.append(Files.readString(segment, StandardCharsets.ISO_8859_1));
            }
        }
        return bytes.toString();
    }

    @Test
    void revocationEndsOpenConnectionsAndStreams() throws Exception {
        String secret = issue(cluster, "screen", "read");
        try (ShortfallClient client = ShortfallClient.open(ClientOptions.of(cluster.folder, "c", secret));
                Stream<String> events = cluster.http
                        .send(
                                cluster.request("b1", READ + "/stream", secret).build(),
                                HttpResponse.BodyHandlers.ofLines())
                        .body()) {
            CompletableFuture<StreamEvent> listed = new CompletableFuture<>();
            CompletableFuture<ShortfallException> ended = new CompletableFuture<>();
            client.subscribe(event -> {
                switch (event) {
                    case StreamEvent.Listed list -> listed.complete(list);
                    case StreamEvent.Ended end -> ended.complete(end.cause());
                    default -> {}
                }
            });
            listed.get();
            assertThatThrownBy(client.submit(new CloseSource("x"))::join).hasMessageContaining("role fills");

            revoke(cluster, "screen").ok();
            assertThatThrownBy(client.read("A")::join).hasMessageContaining("revoked");
            assertThat(ended.get().reason()).isEqualTo(ShortfallException.Reason.FORBIDDEN);
            assertThat(events.toList()).anyMatch(line -> line.contains("revoked"));
        }
    }

    @Test
    void nodesThatLackAReshardsFileTakeARevocationAndNothingElseFromThoseWhoHaveIt() throws Exception {
        String secret = issue(cluster, "mover", "read");
        ClusterFolder grown = new ClusterFolder(cluster.folder.path(), Growth.local(cluster.folder.config(), 3));
        try (ShortfallClient client = ShortfallClient.open(
                ClientOptions.of(grown, "a", grown.adminToken()).withTimeout(Duration.ofSeconds(4)))) {
            CompletableFuture<?> cash =
                    client.submit(new CashMovement("bank", 1, accountOfShardOne(grown), BigDecimal.ONE, "USD"));

            assertThat(new ApiTokens(client).revoke("mover").join()).containsExactlyInAnyOrder("a3", "b3", "c3");
            assertThatThrownBy(cash::join).hasMessageContaining("new cluster.toml");
        }
        for (String node : cluster.nodes.keySet()) {
            cluster.send(cluster.request(node, READ, secret)).isError(401, "revoked");
        }
    }

    private static String accountOfShardOne(ClusterFolder folder) {
        return IntStream.range(0, 100)
                .mapToObj(i -> "A" + i)
                .filter(name -> folder.config().shardOf(name) == 1)
                .findFirst()
                .orElseThrow();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aShardThatAdmittedATokenWhileItsRevocationWasOutOfReachFlagsTheAccounts(boolean restartsAgain)
            throws Exception {
        List<String> first = List.of("a1", "b1", "c1");
        List<String> second = List.of("a2", "b2", "c2");
        try (HttpCluster own = new HttpCluster(folder.resolve("in turns " + restartsAgain), 2, false);
                ShortfallClient admin = ShortfallClient.open(ClientOptions.of(own.folder, "a", own.folder.adminToken())
                        .withTimeout(Duration.ofSeconds(3)))) {
            String account = own.nameIn(1, "A");
            own.save("/v1/accounts", "[{'account':'" + account + "','cash':'0'}]");
            String secret = issue(own, "stolen", "admin");
            first.forEach(own::stopNode);
            // The short timeout is meant for the shard that is down, and the other may miss it too.
            Waits.await(() -> new ApiTokens(admin)
                    .revoke("stolen")
                    .handle((_, failure) -> {
                        assertThat(failure == null
                                        || ShortfallException.is(ShortfallException.Reason.UNAVAILABLE, failure))
                                .as("%s", failure)
                                .isTrue();
                        return failure == null;
                    })
                    .join());
            second.forEach(own::stopNode);
            first.forEach(own::startNode);
            String cash = "[{'source':'bank','sequence':1,'account':'%s','amount':'9','time':'%s'}]"
                    .formatted(account, Instant.now());
            HttpCluster.patiently(() -> own.send(own.request("a1", "/v1/cash", secret)
                            .POST(HttpRequest.BodyPublishers.ofString(cash.replace('\'', '"')))))
                    .ok();
            if (restartsAgain) {
                first.forEach(own::stopNode);
                first.forEach(own::startNode);
            }

            second.forEach(own::startNode);

            Waits.await(() -> own.get("a1", "/v1/accounts/" + account).text().contains("revoked-stolen"));
        }
    }

    @Test
    void mistakesAreNamed() throws Exception {
        cluster.post("a1", "/v1/tokens", "{'name':'x','roles':['write']}").isError(400, "no role 'write'");
        cluster.post("a1", "/v1/tokens", "{'name':'x','roles':'read'}").isError(400, "array of strings");
        cluster.post("a1", "/v1/tokens", "{'name':'x'}").isError(400, "at least one role");
        revoke(cluster, "x").isError(404, "no token named x");
    }

    @Test
    void aNodeThatMayHaveMissedARevocationDoesNotGuess() throws Exception {
        try (HttpCluster own = new HttpCluster(folder.resolve("one shard"), 1, false)) {
            String revoked = issue(own, "old", "read");
            String kept = issue(own, "new", "admin");
            own.stopNode("c1");
            assertThat(revoke(own, "old").ok().get("unconfirmed_nodes")).hasToString("[\"c1\"]");
            own.stopNode("b1");

            HttpRequest.Builder write =
                    own.request("a1", "/v1/fills", kept).POST(HttpRequest.BodyPublishers.ofString("[]"));
            Waits.await(() -> own.send(write).status() == 503);
            own.send(write).isError(503, "can't tell");
            own.send(own.request("a1", READ + "?stale=ok", kept)).ok();

            own.stopNode("a1");
            own.startNode("c1");
            own.send(own.request("c1", "/metrics", revoked)).isError(503, "can't tell");
            try (ShortfallClient patient =
                    ShortfallClient.open(ClientOptions.of(own.folder, "c", kept).withTimeout(Duration.ofMinutes(1)))) {
                CompletableFuture<?> read = patient.read("A");
                List.of("a1", "b1").forEach(own::startNode);
                Waits.await(() -> {
                    int status =
                            own.send(own.request("c1", "/metrics", revoked)).status();
                    assertThat(status).isIn(401, 503);
                    return status == 401;
                });
                read.get();
            }
        }
    }

    @Test
    void aSecretIsShownOnlyOnceANodeThatDidNotAnswerCanNoLongerCallItUnknown() throws Exception {
        try (HttpCluster own = new HttpCluster(folder.resolve("silent"), 1, false)) {
            own.stopNode("c1");
            issue(own, "first", "read");
            long startNs = System.nanoTime();

            issue(own, "second", "read");

            assertThat(Duration.ofNanos(System.nanoTime() - startNs))
                    .isGreaterThanOrEqualTo(Duration.ofMillis(Grant.CURRENT_FOR_MS));
        }
    }

    @Test
    @ExpectedToFail(
            value = "A node that has missed the revocation of admin.token shows it status and metrics",
            withExceptions = AssertionError.class)
    void aNodeThatIsAloneRefusesARevokedAdminToken() throws Exception {
        try (HttpCluster own = new HttpCluster(folder.resolve("revoked"), 1, false)) {
            String old = revokeAdminTokenWhileC1IsDown(own);

            // A node that is only slow to give its metrics has not refused the token.
            HttpCluster.Result reply;
            do {
                reply = own.send(own.request("c1", "/metrics", old));
            } while (reply.status() == 503 && reply.text().contains("did not answer within"));

            assertThat(reply.status()).isIn(401, 503);
        }
    }

    @Test
    void anEarlierAdminTokenIsRefusedThoughItsFolderHasTheNodesKeys() throws Exception {
        try (HttpCluster own = new HttpCluster(folder.resolve("replaced"), 1, true)) {
            Files.writeString(own.folder.adminTokenFile(), "0123456789abcdef".repeat(4));

            try (ShortfallClient earlier =
                    ShortfallClient.open(ClientOptions.of(own.folder, "a", own.folder.adminToken()))) {
                assertThatThrownBy(new ApiTokens(earlier).list()::join).hasMessageContaining("unknown or revoked");
            }
        }
    }

    @Test
    void aNodeThatIsAloneTrustsTheAdminTokenOnlyFromItsOwnHost() throws Exception {
        try (HttpCluster own = new HttpCluster(folder.resolve("alone"), 1, true)) {
            String old = revokeAdminTokenWhileC1IsDown(own);

            try (ShortfallClient node = ShortfallClient.open(
                    ClientOptions.ofNode(own.folder, own.folder.config().node("c1")))) {
                Access access = own.nodes.get("c1").access();
                for (Role role : Role.values()) {
                    Bearer remote = new Bearer(old, role, false, false, access, new Revocations(node));
                    assertThatThrownBy(() -> remote.whenAllowed(() -> CompletableFuture.completedFuture(null))
                                    .join())
                            .hasMessageContaining("admin.token");
                }
            }
            // These come from loopback, as they would through a proxy on the host.
            own.send(own.request("c1", READ + "?stale=ok", old)).isError(503, "admin.token");
            own.send(own.request("c1", "/v1/tokens", old)).isError(503, "admin.token");
            ClusterFolder withoutKeys = new ClusterFolder(folder.resolve("elsewhere"), own.folder.config());
            Files.createDirectories(withoutKeys.tlsFolder());
            Files.copy(own.folder.caCertificate(), withoutKeys.caCertificate());
            Files.copy(own.folder.adminTokenFile(), withoutKeys.adminTokenFile());
            Query.Attest attest = new Query.Attest("kim", "the others are lost");
            try (ShortfallClient remote = ShortfallClient.open(ClientOptions.of(withoutKeys, "c", old));
                    ShortfallClient local = ShortfallClient.open(ClientOptions.of(own.folder, "c", old))) {
                assertThatThrownBy(remote.queryNode("c1", attest)::join).hasMessageContaining("admin.token");
                assertThat(local.queryNode("c1", attest).join().name()).isEqualTo("c1");
            }
            own.send(own.request("c1", "/v1/status", old)).ok();
        }
    }

    @Test
    void hostsNeedNotHoldTheAdminToken() throws Exception {
        try (HttpCluster own = new HttpCluster(folder.resolve("hashed"), 1, false)) {
            String admin = own.folder.adminToken();
            Files.delete(own.folder.adminTokenFile());
            for (String node : List.of("a1", "b1", "c1")) {
                own.stopNode(node);
                own.startNode(node);
                Waits.await(() -> own.get(node, "/readyz").status() == 200);
            }

            for (String held :
                    Files.readString(own.folder.nodeTokenFile()).strip().split(" ", -1)) {
                HttpCluster.patiently(() -> own.send(own.request("a1", "/v1/tokens", held)))
                        .isError(401, "unknown");
            }
            HttpCluster.patiently(() -> own.send(own.request("a1", "/v1/tokens", admin)))
                    .ok();
            HttpCluster.patiently(() -> own.send(
                            own.request("a1", "/v1/tokens/admin.token", "admin").DELETE()))
                    .ok();
            own.send(own.request("a1", "/v1/tokens", admin)).isError(401, "revoked");
        }
    }

    @Test
    void aNodeThatHasLongBeenCutOffShowsIssuedTokensOnlyItsMetricsAndStatus() throws Exception {
        try (HttpCluster own = new HttpCluster(folder.resolve("long cut off"), 1, false)) {
            String secret = issue(own, "desk", "read");
            ClientOptions options = ClientOptions.of(own.folder, "a", secret);
            List.of("b1", "c1").forEach(own::stopNode);
            own.send(own.request("a1", READ + "?stale=ok", secret)).ok();
            Thread.sleep(Duration.ofSeconds(21));
            own.send(own.request("a1", READ + "?stale=ok", secret)).isError(503, "the API token may have been revoked");
            own.send(own.request("a1", "/v1/status", secret)).ok();
            try (ShortfallClient client = ShortfallClient.open(options.withTimeout(Duration.ofSeconds(2)))) {
                assertThatThrownBy(client.read("A", Consistency.STALE_OK)::join)
                        .hasCauseInstanceOf(ShortfallException.class);
            }
            assertThat(own.send(own.request("a1", "/metrics", secret)).status()).isEqualTo(200);
            own.get("a1", READ + "?stale=ok").ok();

            own.startNode("b1");
            own.startNode("c1");
            Waits.await(() -> own.send(own.request("a1", READ, secret)).status() == 200);
        }
    }

    @Test
    void theAdminTokenCanBeRevokedAndReplacedWhileTheNodesGoOnTrustingEachOther() throws Exception {
        try (HttpCluster own = new HttpCluster(folder.resolve("tls"), 1, true)) {
            String old = own.folder.adminToken();
            String kept = issue(own, "operator", "admin");
            own.send(own.request("a1", "/v1/tokens/admin.token", old).DELETE()).ok();
            for (String node : own.nodes.keySet()) {
                own.send(own.request(node, READ, old)).isError(401, "revoked");
                own.send(own.request(node, READ, own.folder.nodeCredentials().nodeToken()))
                        .isError(401, "unknown");
                own.send(own.request(node, READ, kept)).ok();
            }
            for (String secret : List.of(old, own.folder.nodeCredentials().nodeToken(), "")) {
                try (ShortfallClient client = ShortfallClient.open(ClientOptions.of(own.folder, "b", secret))) {
                    assertThatThrownBy(client.read("A")::join).hasMessageContaining("revoked");
                }
            }

            Files.writeString(own.folder.adminTokenFile(), IssueToken.newSecret());
            own.stopNode("c1");
            own.startNode("c1");
            Waits.await(() ->
                    own.send(own.request("c1", READ, own.folder.adminToken())).status() == 200);
            own.send(own.request("c1", READ, old)).isError(401, "revoked");
        }
    }

    @Test
    void aNodeThatHasLostItsPeersShowsARevokedTokenNothingOfAnotherShard() throws Exception {
        String secret = issue(cluster, "leaver", "read");
        String kept = issue(cluster, "stayer", "read");
        revoke(cluster, "leaver").ok();
        cluster.gateways.remove("c1").close();
        Access cutOff = _ -> () -> new Grant(Set.of(Role.READ), Grant.Knowledge.BEHIND);
        cluster.startGateway("c1", cutOff, cluster.nodes.get("c1")::agreedTimeNs);
        try {
            Waits.await(() -> cluster.send(cluster.request("c1", READ, kept)).status() == 200);
            cluster.send(cluster.request("c1", READ, secret)).isError(401, "revoked");
        } finally {
            cluster.stopNode("c1");
            cluster.startNode("c1");
            Waits.await(() -> cluster.get("c1", "/readyz").status() == 200);
        }
    }

    @Test
    void aNodeThatHasLostItsPeersPassesOnAFeedWhoseTokenALeaderClears() throws Exception {
        String kept = issueForFeeds("quotes");
        String revoked = issueForFeeds("old-quotes");
        revoke(cluster, "old-quotes").ok();
        try (ShortfallClient node = ShortfallClient.open(
                ClientOptions.ofNode(cluster.folder, cluster.folder.config().node("c1")))) {
            for (Grant.Knowledge knowledge : List.of(Grant.Knowledge.BEHIND, Grant.Knowledge.LAPSED)) {
                Revocations revocations = new Revocations(node);
                assertThat(decided(kept, knowledge, revocations)).isEqualTo("accepted");
                assertThat(decided(revoked, knowledge, revocations)).contains("unknown or revoked");
            }
        }
    }

    /** A handler may post to the sites in turn, so a wait at one would make the others stale. */
    @Test
    void aNodeThatHearsNoLeaderComesToRefuseAFeedWithoutWaiting() throws Exception {
        try (HttpCluster own = new HttpCluster(folder.resolve("no leader"), 1, false);
                ShortfallClient node = ShortfallClient.open(
                        ClientOptions.ofNode(own.folder, own.folder.config().node("c1")))) {
            own.stopNode("a1");
            own.stopNode("b1");
            Revocations revocations = new Revocations(node);
            String secret = IssueToken.newSecret();
            Waits.await(() -> publish(secret, Grant.Knowledge.BEHIND, revocations)
                    .getNow("waiting")
                    .contains(UNDECIDED));

            own.startNode("a1");
            own.startNode("b1");
            assertThat(decided(secret, Grant.Knowledge.BEHIND, revocations)).isEqualTo("accepted");
        }
    }

    /** Sends again for as long as no leader answers in time. */
    private static String decided(String secret, Grant.Knowledge knowledge, Revocations revocations) throws Exception {
        AtomicReference<String> outcome = new AtomicReference<>("");
        Waits.await(() -> {
            outcome.set(publish(secret, knowledge, revocations).join());
            return !outcome.toString().contains(UNDECIDED);
        });
        return outcome.toString();
    }

    private static CompletableFuture<String> publish(
            String secret, Grant.Knowledge knowledge, Revocations revocations) {
        Access cutOff = _ -> () -> new Grant(Set.of(Role.PRICES), knowledge);
        return new Bearer(secret, Role.PRICES, false, false, cutOff, revocations)
                .whenAllowed(() -> CompletableFuture.completedFuture(HttpReply.ok(Json.object("status", "accepted"))))
                .handle((_, failure) -> failure == null ? "accepted" : failure.toString());
    }

    private static String issueForFeeds(String name) throws Exception {
        return cluster.post("a1", "/v1/tokens", "{'name':'" + name + "','roles':['prices'],'feeds':['quotes']}")
                .ok()
                .get("secret")
                .asText();
    }

    private static String issue(HttpCluster at, String name, String role) throws Exception {
        return at.post("a1", "/v1/tokens", "{'name':'" + name + "','roles':['" + role + "']}")
                .ok()
                .get("secret")
                .asText();
    }

    private static HttpCluster.Result revoke(HttpCluster at, String name) throws Exception {
        return at.send(at.request("a1", "/v1/tokens/" + name, "admin").DELETE());
    }

    /** Leaves c1 running alone, and returns the token. */
    private static String revokeAdminTokenWhileC1IsDown(HttpCluster own) throws Exception {
        String old = own.folder.adminToken();
        own.stopNode("c1");
        own.send(own.request("a1", "/v1/tokens/admin.token", old).DELETE()).ok();
        List.of("a1", "b1").forEach(own::stopNode);
        own.startNode("c1");
        Waits.await(() -> own.get("c1", "/metrics").status() == 200);
        return old;
    }
}
