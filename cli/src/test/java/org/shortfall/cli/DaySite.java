package org.shortfall.cli;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.math.BigDecimal;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.stream.Stream;
import org.shortfall.client.ClientOptions;
import org.shortfall.client.Consistency;
import org.shortfall.client.FeedPublisher;
import org.shortfall.client.ShortfallClient;
import org.shortfall.client.StreamEvent;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.model.Answer;
import org.shortfall.model.Clock;
import org.shortfall.model.Decimals;
import org.shortfall.model.Instrument;
import org.shortfall.protocol.service.Query;
import org.shortfall.testing.Waits;

/** What a firm runs at one site: its copy of the price feed, a subscriber, and scripts that speak HTTP. */
final class DaySite implements AutoCloseable {
    private static final ObjectMapper JSON = new ObjectMapper();

    final String name;

    /** Every entry into shortfall and every exit that the stream has told of. */
    final List<Answer> crossings = new CopyOnWriteArrayList<>();

    private final Map<String, Integer> shardsOfShortfalls = new ConcurrentHashMap<>();
    private final ScheduledExecutorService feedThread = Executors.newSingleThreadScheduledExecutor();
    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final ClusterFolder folder;
    private final ShortfallClient client;
    private final FeedPublisher feed;

    DaySite(ClusterFolder folder, String name) {
        this.folder = folder;
        this.name = name;
        client = ShortfallClient.open(
                ClientOptions.of(folder, name, folder.adminToken()).pinnedToSite());
        feed = client.feed(Instrument.MAIN_FEED);
        var _ = feedThread.scheduleWithFixedDelay(this::completeFeed, 0, 25, MILLISECONDS);
        client.subscribe(this::onEvent);
    }

    /** Dates a tick once for all sites, while none of their feeds can claim to be complete past it. */
    static void tick(List<DaySite> sites, String instrument, String price) {
        long scaled =
                new BigDecimal(price).multiply(BigDecimal.valueOf(Decimals.ONE)).longValueExact();
        synchronized (DaySite.class) {
            long nowNs = Clock.SYSTEM.wallNs();
            sites.forEach(site -> site.feed.tick(instrument, scaled, nowNs));
        }
    }

    private void completeFeed() {
        synchronized (DaySite.class) {
            feed.completeTo(Clock.SYSTEM.wallNs());
        }
    }

    /** According to the stream. */
    Set<String> inShortfall() {
        return shardsOfShortfalls.keySet();
    }

    private void onEvent(StreamEvent event) {
        switch (event) {
            case StreamEvent.Listed list -> {
                shardsOfShortfalls
                        .values()
                        .removeIf(shard -> shard == list.tag().shard());
                list.accounts().forEach(this::note);
            }
            case StreamEvent.Changed change -> {
                crossings.addAll(change.accounts());
                change.accounts().forEach(this::note);
            }
            default -> {}
        }
    }

    private void note(Answer answer) {
        if (answer.margin().shortfall().signum() > 0) {
            shardsOfShortfalls.put(answer.account(), answer.tag().shard());
        } else {
            shardsOfShortfalls.remove(answer.account());
        }
    }

    /** Asks that shard alone. */
    int splitsIn(int shard) {
        return client.query(shard, new Query.Actions(), Consistency.CONFIRMED)
                .join()
                .value()
                .splitsInEffect()
                .size();
    }

    JsonNode get(String path) throws Exception {
        return untilAnswered(request(path));
    }

    JsonNode freshAnswer(String account) throws Exception {
        return Waits.await(
                "a fresh answer at " + name,
                () -> get("/v1/accounts/" + account),
                any -> !any.get("stale").asBoolean());
    }

    JsonNode post(String path, String body) throws Exception {
        return untilAnswered(request(path).POST(HttpRequest.BodyPublishers.ofString(body)));
    }

    int statusOf(String path) throws Exception {
        return statusOf(request(path));
    }

    /** The first status that is not "try again". */
    int settledStatusOf(String path, String apiToken) throws Exception {
        return Waits.await(
                path,
                () -> statusOf(request(path).setHeader("Authorization", "Bearer " + apiToken)),
                status -> status != 503);
    }

    private int statusOf(HttpRequest.Builder request) throws Exception {
        return http.send(request.build(), HttpResponse.BodyHandlers.discarding())
                .statusCode();
    }

    /** The type of the first server-sent event, other than a heartbeat, after this cursor. */
    String firstEventAfter(String cursor) throws Exception {
        HttpRequest request =
                request("/v1/shortfalls/stream").header("Last-Event-ID", cursor).build();
        try (Stream<String> lines =
                http.send(request, HttpResponse.BodyHandlers.ofLines()).body()) {
            return lines.filter(line -> line.startsWith("event: ") && !line.endsWith("heartbeat"))
                    .findFirst()
                    .orElseThrow()
                    .substring("event: ".length());
        }
    }

    /** 503 means "try again". */
    private JsonNode untilAnswered(HttpRequest.Builder request) throws Exception {
        record Reply(int status, String body) {}
        Reply reply = Waits.await(
                request.build().toString(),
                () -> {
                    HttpResponse<String> response = http.send(request.build(), HttpResponse.BodyHandlers.ofString());
                    return new Reply(response.statusCode(), response.body());
                },
                any -> any.status() != 503);
        assertThat(reply.status()).as(reply.body()).isEqualTo(200);
        return JSON.readTree(reply.body());
    }

    private HttpRequest.Builder request(String path) {
        return HttpRequest.newBuilder(
                        URI.create(folder.config().url(folder.config().node(name + 1)) + path))
                .header("Authorization", "Bearer " + folder.adminToken());
    }

    @Override
    public void close() {
        feedThread.close();
        client.close();
        http.close();
    }
}
