package org.shortfall.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.shortfall.model.Decimals.ONE;

import java.math.BigDecimal;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.client.Ack;
import org.shortfall.client.ApiTokens;
import org.shortfall.client.ClientOptions;
import org.shortfall.client.Consistency;
import org.shortfall.client.ScheduleUpload;
import org.shortfall.client.ShardSender;
import org.shortfall.client.ShortfallClient;
import org.shortfall.model.Account;
import org.shortfall.model.Answer;
import org.shortfall.model.Clock;
import org.shortfall.model.CloseSource;
import org.shortfall.model.Decimals;
import org.shortfall.model.Fill;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.InstrumentChange;
import org.shortfall.model.Method;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Outcome;
import org.shortfall.model.Rates;
import org.shortfall.model.RatesChange;
import org.shortfall.model.Role;
import org.shortfall.model.Schedule;
import org.shortfall.model.Split;
import org.shortfall.model.Stated;
import org.shortfall.model.Tick;
import org.shortfall.model.Timing;
import org.shortfall.model.span.SpanCommodity;
import org.shortfall.model.span.SpanFile;
import org.shortfall.model.span.SpanHeader;
import org.shortfall.model.span.SpanReading;
import org.shortfall.model.span.SpanSeries;
import org.shortfall.node.Node;
import org.shortfall.protocol.Notice;
import org.shortfall.protocol.service.Query;
import org.shortfall.testing.Waits;

/** Two real shards, each with an account that holds 100 of every stock at 100. */
@Timeout(120)
@Tag("network")
class FirmOrderTest {
    @TempDir
    static Path folder;

    private static HttpCluster cluster;
    private static ShortfallClient admin;

    @BeforeAll
    static void start() throws Exception {
        cluster = new HttpCluster(folder.resolve("cluster"), 2, false);
        admin = open(Duration.ofMinutes(1));
    }

    @AfterAll
    static void stop() {
        admin.close();
        cluster.close();
    }

    @Test
    void changesAtOnceEndAlikeInBothShardsAndNoneIsLost() throws Exception {
        List<String> holders = holdersOf("RACED");
        for (int round = 1; round <= 20; round++) {
            String rate = "0." + (30 + round);
            List<FutureTask<HttpCluster.Result>> calls = List.of(
                    change(
                            "a1",
                            "{'instrument':'RACED','long_rate':'" + rate + "','stated_at':'" + Instant.now() + "'}"),
                    change(
                            "b2",
                            "{'instrument':'RACED','short_rate':'" + rate + "','stated_at':'" + Instant.now() + "'}"));
            for (FutureTask<HttpCluster.Result> call : calls) {
                call.get().ok();
            }
            for (int shard = 1; shard <= 2; shard++) {
                Rates rates = admin.query(shard, new Query.Terms(List.of("RACED")), Consistency.CONFIRMED)
                        .join()
                        .value()
                        .instruments()
                        .getFirst()
                        .rates();
                assertThat(List.of(rates.longRate(), rates.shortRate())).containsOnly(Decimals.parse("rate", rate));
            }
        }
        assertRequirements(holders, "5000");
    }

    @Test
    void theTokenCoversEveryShardAndAListKeepsItsOrder() {
        List<String> holders = holdersOf("LISTED");
        List<Ack> acks = admin.submitAll(List.of(
                        new Fill("listed", 1, holders.getLast(), "", "LISTED", 100, 100 * ONE, 1),
                        new CloseSource("listed"),
                        new Fill("listed", 2, holders.getLast(), "", "LISTED", 100, 100 * ONE, 1)))
                .join();
        assertThat(acks).extracting(Ack::outcome).containsExactly(Outcome.SAVED, Outcome.SAVED, Outcome.REFUSED);
        assertThat(acks.get(1).token().position(2))
                .isGreaterThan(acks.get(0).token().position(2));
    }

    @Test
    void aCallThatWasHeldUpDoesNotUndoALaterOne() {
        List<String> holders = holdersOf("HELD");
        long sentNs = System.nanoTime() - TimeUnit.SECONDS.toNanos(2);
        admin.submit(rate("HELD", 50)).join();
        try (ShortfallClient paused = open(Duration.ofMinutes(1))) {
            assertThatThrownBy(paused.submitAll(List.of(rate("HELD", 10)), () -> sentNs)::join)
                    .hasMessageContaining("another that may be later stands");
            assertThat(paused.submitAll(List.of(Instrument.stock("UNTOUCHED", ONE)), () -> sentNs)
                            .join())
                    .extracting(Ack::outcome)
                    .containsExactly(Outcome.SAVED);
        }
        assertRequirements(holders, "5000");
    }

    @Test
    void aRequestWhoseCallerHasHungUpSetsNothing() throws Exception {
        List<String> holders = holdersOf("GONE");
        // A slow network delivers the request and its close together.
        String body = "[{\"instrument\":\"GONE\",\"long_rate\":\"0.10\"}]";
        URI node = cluster.request("c1", "/", "").build().uri();
        CompletableFuture<Boolean> closed = new CompletableFuture<>();
        cluster.admission = closed;
        try (Socket socket = new Socket(node.getHost(), node.getPort())) {
            socket.getOutputStream()
                    .write(
                            ("POST /v1/instruments HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer admin\r\nContent-Length: "
                                            + body.length() + "\r\n\r\n" + body)
                                    .getBytes(StandardCharsets.UTF_8));
        } finally {
            closed.complete(true);
        }

        Thread.sleep(500);
        assertRequirements(holders, "2500");
    }

    @Test
    void aSplitAndARevocationReachAShardThatWasDownThroughAFailoverWithNoSender() throws Exception {
        List<String> holders = holdersOf("SPLIT");
        String secret =
                new ApiTokens(admin).issue("leaver", Set.of(Role.READ)).join().secret();
        stopShard(2);
        try (ShortfallClient sender = open(Duration.ofSeconds(1))) {
            Split split = Split.inEffect("ops", 1, "SPLIT", 4, 1, Clock.SYSTEM.wallNs());
            awaitAcceptedWithoutShardTwo(() -> sender.submit(split).join());
            awaitRevokedAtAllBut(sender, "leaver", "a2", "b2", "c2");
        }
        cluster.send(cluster.request("b1", "/v1/accounts/" + holders.getFirst(), secret))
                .isError(401, "revoked");
        String leader = admin.queryNode("a1", new Query.Status()).join().leader();
        cluster.stopNode(leader);
        startShard(2);

        HttpCluster.patiently(() -> cluster.send(cluster.request("b2", "/v1/accounts/" + holders.getLast(), secret)))
                .isError(401, "revoked");
        cluster.startNode(leader);
        awaitReady(leader);
        admin.submit(new Tick("SPLIT", 30 * ONE, Clock.SYSTEM.wallNs())).join();
        assertRequirements(holders, "3000");
    }

    @Test
    void wholeFilesThatAreLoadedWhileAShardIsDownReachIt() throws Exception {
        List<Schedule> schedules = Stream.of("GOLD", "RETAIL")
                .map(name -> new Schedule(name, BigDecimal.TEN, List.of(), Clock.SYSTEM.wallNs()))
                .toList();
        long[] future = new long[SpanSeries.WIDTH];
        future[SpanSeries.DELTA_SCALE] = ONE;
        List<SpanSeries> series = IntStream.range(0, 10_000)
                .mapToObj(number -> new SpanSeries("X:F:" + number, "CC", future))
                .toList();
        SpanFile file = new SpanFile(
                new SpanHeader("CH", LocalDate.EPOCH, "19700101", LocalDate.EPOCH, Collections.nCopies(16, 0)),
                List.of(new SpanCommodity(
                        "CC", "USD", List.of(), List.of(), List.of(), true, List.of(), List.of(), List.of())),
                List.of(),
                series,
                new SpanReading(
                        SpanReading.MAINTENANCE, Collections.nCopies(series.size(), SpanReading.Basis.UNSTATED)));

        stopShard(2);
        try (ShortfallClient sender = open(Duration.ofSeconds(3))) {
            awaitAcceptedWithoutShardTwo(() -> ScheduleUpload.send(schedules, sender::submitAll));
            awaitAcceptedWithoutShardTwo(() -> sender.loadSpan(file).join());
        } finally {
            startShard(2);
        }

        assertThat(admin.submitAll(List.of(schedules.getLast(), file.parts().getLast()))
                        .join())
                .extracting(Ack::outcome)
                .containsOnly(Outcome.DUPLICATE);
    }

    @Test
    void aSpanLoadThatWasHeldUpDoesNotUndoALaterRateClass() {
        long heldUpNs = System.nanoTime() - Duration.ofHours(1).toNanos();
        admin.loadSpan(emptySpanFile(1)).join();

        admin.loadSpan(emptySpanFile(2), () -> heldUpNs).handle((_, _) -> true).join();

        assertThat(admin.loadSpan(emptySpanFile(1)).join().outcome()).isEqualTo(Outcome.DUPLICATE);
    }

    private static SpanFile emptySpanFile(int rateClass) {
        return new SpanFile(
                new SpanHeader("LATE", LocalDate.EPOCH, "19700101", LocalDate.EPOCH, Collections.nCopies(16, 0)),
                List.of(new SpanCommodity(
                        "LC", "USD", List.of(), List.of(), List.of(), true, List.of(), List.of(), List.of())),
                List.of(),
                List.of(),
                new SpanReading(rateClass, List.of()));
    }

    @Test
    void aShardStaysFreshWhileAllOfAnIdleDecidingShardIsDown() throws Exception {
        String path = "/v1/accounts/" + holdersOf("IDLE").getLast();
        awaitNoticeClosed();

        stopShard(1);
        try {
            Thread.sleep(Duration.ofSeconds(3).plusNanos(Timing.SLACK_NS));
            assertThat(cluster.get("a2", path).text()).doesNotContain("shard 1 has been silent");
        } finally {
            startShard(1);
        }
    }

    @Test
    void whileAShardIsDownAnInputChangesNothingUntilAnOperatorAttests() throws Exception {
        List<String> holders = holdersOf("UNTOLD");
        awaitNoticeClosed();

        stopShard(2);
        try (ShortfallClient sender = open(Duration.ofSeconds(4).plusNanos(Timing.SLACK_NS))) {
            Waits.await(() -> String.valueOf(catchThrowable(sender.submit(rate("UNTOLD", 50))::join))
                    .contains("attest-down"));
            assertRequirements(holders.subList(0, 1), "2500");

            awaitAcceptedWithoutShardTwo(() -> sender.submit(rate("UNTOLD", 50)).join());
            assertRequirements(holders.subList(0, 1), "5000");
        } finally {
            startShard(2);
        }
        holdersOf("AFTER_UNTOLD");
        assertRequirements(holders, "5000");
    }

    private static void awaitNoticeClosed() throws Exception {
        Waits.await(() -> admin.status().join().stream()
                .allMatch(node -> node.isServing() && node.status().gauges().get("firm_notice_open") == 0));
    }

    @Test
    void aShardThatLosesABusyDecidingShardIsStaleButHonoursTokens() throws Exception {
        String path = "/v1/accounts/" + holdersOf("SILENT").getLast();
        String secret =
                new ApiTokens(admin).issue("patient", Set.of(Role.READ)).join().secret();

        CompletableFuture<Boolean> isDown = new CompletableFuture<>();
        Thread busy = Thread.startVirtualThread(() -> keepNoticeOpenUntil(isDown));
        holdersOf("BUSY");
        stopShard(1);
        isDown.complete(true);
        busy.join();
        try {
            Waits.await(() -> cluster.get("a2", path).text().contains("shard 1 has been silent"));
            cluster.send(cluster.request("a2", path, secret)).ok();
        } finally {
            startShard(1);
        }

        Waits.await(() -> !cluster.get("a2", path).text().contains("shard_behind"));
    }

    private static void keepNoticeOpenUntil(CompletableFuture<?> end) {
        try (ShardSender sender = senderWith(Duration.ofSeconds(1))) {
            while (!end.isDone()) {
                sender.send(1, Notice.OPEN).handle((_, _) -> true).join();
            }
        }
    }

    private static ShardSender senderWith(Duration timeout) {
        return new ShardSender(ClientOptions.of(cluster.folder, "a", cluster.folder.adminToken())
                .withTimeout(timeout));
    }

    @Test
    void withTheDecidingShardDownAnotherTakesFillsAndRevocations() throws Exception {
        List<String> holders = holdersOf("ALONE");
        String secret =
                new ApiTokens(admin).issue("stolen", Set.of(Role.READ)).join().secret();
        stopShard(1);
        try (ShortfallClient sender = open(Duration.ofSeconds(1))) {
            assertThatThrownBy(sender.submit(rate("ALONE", 90))::join).hasMessageContaining("shard 1 did not answer");
            awaitRevokedAtAllBut(sender, "stolen", "a1", "b1", "c1");
        }
        Ack ack = admin.submitAndRead(new Fill("alone", 1, holders.getLast(), "", "ALONE", 100, 100 * ONE, 1))
                .join();
        assertThat(ack.answer().margin().requirement()).isEqualByComparingTo("5000");
        startShard(1);
        HttpCluster.patiently(() -> cluster.send(cluster.request("c1", "/v1/accounts/" + holders.getFirst(), secret)))
                .isError(401, "revoked");
    }

    @Test
    void aShardThatHearsOnlyACutOffNodeIsStaleAndNamesWhatItLacksUntilItHasCaughtUp() throws Exception {
        String holder = holdersOf("AWAITED").getLast();
        String bystander = holdersOf("UNCHANGED").getLast();
        stopShard(2);
        try (ShortfallClient sender = open(Duration.ofSeconds(1))) {
            awaitAcceptedWithoutShardTwo(
                    () -> sender.submit(rate("AWAITED", 50)).join());
        }
        // Shard 1 now has no leader to carry it, but a node that can tell.
        List.of("b1", "c1").forEach(cluster::stopNode);
        Waits.await(
                () -> !admin.queryNode("a1", new Query.Status()).join().role().equals("leader"));
        // Its last attempt to carry runs out.
        Thread.sleep(3500);
        startShard(2);
        try {
            Waits.await(() -> instrumentsAwaitedBy(holder).contains("AWAITED"));
            assertThat(instrumentsAwaitedBy(bystander)).doesNotContain("AWAITED", "UNCHANGED");
            assertThat(cluster.get("a2", "/v1/accounts/" + bystander).text()).contains("shard 1 has been silent");
        } finally {
            List.of("b1", "c1").forEach(cluster::startNode);
        }
        Waits.await(() -> !cluster.get("a2", "/v1/accounts/" + holder).text().contains("shard_behind"));
        assertRequirements(List.of(holder), "5000");
        for (String node : List.of("a1", "b1", "c1")) {
            awaitReady(node);
        }
    }

    @Test
    void aShardThatReturnsWhileTheDecidingShardIsDownVouchesForNoAnswerAndNoToken() throws Exception {
        String holder = holdersOf("UNHEARD").getLast();
        String secret =
                new ApiTokens(admin).issue("unheard", Set.of(Role.READ)).join().secret();
        stopShard(2);
        stopShard(1);
        startShard(2);
        awaitReady("a2");

        assertThat(HttpCluster.patiently(() -> cluster.get("a2", "/v1/accounts/" + holder))
                        .ok()
                        .toString())
                .contains("shard_behind");
        assertThat(cluster.send(cluster.request("a2", "/v1/accounts/" + holder, secret))
                        .status())
                .isEqualTo(503);

        startShard(1);
        Waits.await(() -> !cluster.get("a2", "/v1/accounts/" + holder).text().contains("shard_behind"));
        cluster.send(cluster.request("a2", "/v1/accounts/" + holder, secret)).ok();
        awaitEveryNode();
    }

    @Test
    void aShardThatKnowsItLacksARevocationRefusesJustThatToken() throws Exception {
        String holder = holdersOf("REVOKED").getLast();
        String secret =
                new ApiTokens(admin).issue("gone", Set.of(Role.READ)).join().secret();
        String kept =
                new ApiTokens(admin).issue("kept", Set.of(Role.READ)).join().secret();
        stopShard(2);
        try (ShortfallClient sender = open(Duration.ofSeconds(1))) {
            awaitRevokedAtAllBut(sender, "gone", "a2", "b2", "c2");
        }
        List.of("b1", "c1").forEach(cluster::stopNode);
        Waits.await(
                () -> !admin.queryNode("a1", new Query.Status()).join().role().equals("leader"));
        // Its last attempt to carry runs out.
        Thread.sleep(3500);
        startShard(2);
        awaitReady("a2");

        assertThat(cluster.send(cluster.request("a2", "/v1/accounts/" + holder, secret))
                        .status())
                .isIn(401, 503);
        HttpCluster.patiently(() -> cluster.send(cluster.request("a2", "/v1/accounts/" + holder, kept)))
                .ok();
        cluster.send(cluster.request("a2", "/v1/accounts/" + holder, secret)).isError(401, "revoked");

        List.of("b1", "c1").forEach(cluster::startNode);
        awaitEveryNode();
    }

    private static List<String> instrumentsAwaitedBy(String account) throws Exception {
        return HttpCluster.patiently(() -> cluster.get("a2", "/v1/accounts/" + account))
                .ok()
                .findParents("reason")
                .stream()
                .filter(reason -> reason.get("reason").asText().equals("shard_behind"))
                .map(reason -> reason.path("instrument").asText())
                .toList();
    }

    private static void awaitEveryNode() throws Exception {
        for (String node : List.of("a1", "b1", "c1", "a2", "b2", "c2")) {
            awaitReady(node);
        }
    }

    @Test
    void aFeedThatWaitsForEachReplyIsNotHeldUpByAShardThatIsDown() throws Exception {
        stopShard(2);
        String image = "{'feed':'patient','sequence':1,'image':true,'time':'" + Instant.now() + "','ticks':[]}";
        // A call that had waited for the shard would say how long.
        Waits.await(() -> !cluster.post("a1", "/v1/prices", image).text().contains("did not answer within"));
        for (int again = 0; again < 20; again++) {
            HttpCluster.Result reply = cluster.post("a1", "/v1/prices", image);
            reply.isError(503, "a2");
            assertThat(reply.text()).doesNotContain("did not answer within");
        }

        startShard(2);
        for (String node : List.of("a2", "b2", "c2")) {
            awaitReady(node);
        }
    }

    /** The sender's short timeout is meant for shard 2. If shard 1 misses it too, the outcome is unknown until it answers. */
    private static void awaitAcceptedWithoutShardTwo(ThrowingCallable send) throws Exception {
        try (ShardSender operator = senderWith(Duration.ofMinutes(1))) {
            operator.send(1, Notice.ATTESTED).join();
        }
        Waits.await(() -> {
            String failure = String.valueOf(catchThrowable(send));
            assertThat(failure).containsAnyOf("shard 2 will get it", "shard 1 did not answer within");
            return failure.contains("shard 2 will get it");
        });
    }

    /** A node that is up is named as unconfirmed too, if it misses the sender's short timeout. */
    private static void awaitRevokedAtAllBut(ShortfallClient sender, String name, String... down) throws Exception {
        Waits.await(() -> {
            try {
                List<String> unconfirmed = new ApiTokens(sender).revoke(name).join();
                assertThat(unconfirmed).contains(down);
                return unconfirmed.size() == down.length;
            } catch (CompletionException e) {
                assertThat(e).hasMessageContaining("did not answer within");
                return false;
            }
        });
    }

    private static ShortfallClient open(Duration timeout) {
        return ShortfallClient.open(ClientOptions.of(cluster.folder, "a", cluster.folder.adminToken())
                .withTimeout(timeout));
    }

    private static FutureTask<HttpCluster.Result> change(String node, String row) {
        FutureTask<HttpCluster.Result> call = new FutureTask<>(() -> {
            HttpCluster.Result result;
            do {
                result = cluster.post(node, "/v1/instruments", "[" + row + "]");
            } while (result.status() == 503);
            return result;
        });
        Thread.startVirtualThread(call);
        return call;
    }

    private static Input rate(String stock, int percent) {
        return Stated.asEdit(InstrumentChange.ofRates(stock, RatesChange.of(percent * ONE / 100, null)));
    }

    private static List<String> holdersOf(String stock) {
        List<String> holders = IntStream.rangeClosed(1, 2)
                .mapToObj(shard -> IntStream.iterate(0, i -> i + 1)
                        .mapToObj(i -> stock + i)
                        .filter(name -> admin.cluster().shardOf(name) == shard)
                        .findFirst()
                        .orElseThrow())
                .toList();
        admin.submit(Instrument.stock(stock, 100 * ONE)).join();
        for (String holder : holders) {
            admin.submitAll(List.of(
                            Account.complete(holder, Method.RULES, BigDecimal.ZERO),
                            new OpeningPosition(holder, "", stock, 100)))
                    .join();
        }
        return holders;
    }

    private static void assertRequirements(List<String> holders, String expected) {
        for (String holder : holders) {
            Answer answer =
                    admin.read(holder, Consistency.CONFIRMED).join().value().orElseThrow();
            assertThat(answer.margin().requirement()).as(holder).isEqualByComparingTo(expected);
        }
    }

    private static void stopShard(int shard) {
        Stream.of("a", "b", "c").map(site -> cluster.nodes.remove(site + shard)).toList().parallelStream()
                .forEach(Node::close);
    }

    private static void startShard(int shard) throws Exception {
        List<String> names = Stream.of("a", "b", "c").map(site -> site + shard).toList();
        names.forEach(cluster::startNode);
        for (String name : names) {
            awaitReady(name);
        }
    }

    private static void awaitReady(String node) throws Exception {
        Waits.await(() -> cluster.get(node, "/readyz").status() == 200);
    }
}
