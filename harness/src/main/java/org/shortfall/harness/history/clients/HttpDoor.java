package org.shortfall.harness.history.clients;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.shortfall.client.Ack;
import org.shortfall.client.Seen;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.harness.history.judge.Promise;
import org.shortfall.model.Answer;
import org.shortfall.model.Fill;
import org.shortfall.model.Tick;
import org.shortfall.model.Token;
import org.shortfall.model.Trade;
import org.shortfall.transport.Tls;

/** Plain HTTP to one node, which answers for every shard. */
record HttpDoor(Scene scene, NodeConfig node, HttpClient http, String apiToken) implements Door {
    private static final int OK = 200;
    private static final int NOT_FOUND = 404;
    private static final int UNAVAILABLE = 503;

    /** A client that trusts the cluster's own authority, if it has one. */
    static HttpClient newClient(ClusterFolder folder) {
        HttpClient.Builder builder =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(Scene.CALL_TIMEOUT);
        return (folder.config().tls() ? builder.sslContext(Tls.forHttpClient(folder)) : builder).build();
    }

    @Override
    public Optional<String> site() {
        return Optional.of(node.site());
    }

    /** Each kind of identity has its own path, so a mixed batch takes several calls. */
    @Override
    public Optional<List<Ack>> submit(List<Trade> fills, Token after) {
        List<Ack> acks = new ArrayList<>();
        while (acks.size() < fills.size()) {
            Trade first = fills.get(acks.size());
            List<Trade> alike = fills.stream()
                    .skip(acks.size())
                    .takeWhile(first.getClass()::isInstance)
                    .toList();
            String path = first instanceof Fill ? "/v1/fills" : "/v1/executions";
            Optional<JsonNode> reply =
                    send(post(path + "?after=" + after, HttpJson.trades(alike))).flatMap(this::body);
            if (reply.isEmpty()) {
                return Optional.empty();
            }
            acks.addAll(HttpJson.acks(reply.get()));
        }
        return Optional.of(acks);
    }

    @Override
    public Optional<Seen<Answer>> read(String account, Order order, Token after) {
        String query = switch (order) {
            case AFTER_TOKEN -> "?after=" + after;
            case NO_TOKEN -> "";
            case STALE_OK -> "?stale=ok";
        };
        Optional<HttpResponse<String>> response = send(request("/v1/accounts/" + account + query));
        if (response.isPresent() && response.get().statusCode() == NOT_FOUND) {
            scene.onMissing(account, this);
            return Optional.empty();
        }
        return response.flatMap(this::body).map(body -> new Seen<>(HttpJson.answer(body), HttpJson.token(body)));
    }

    /** A caller by HTTP must add the time of its own call. */
    @Override
    public long freshAtNs(long startNs) {
        return startNs;
    }

    @Override
    public boolean publish(String feed, long sequence, boolean image, long watermarkNs, List<Tick> ticks) {
        return send(post("/v1/prices", HttpJson.feedMessage(feed, sequence, image, watermarkNs, ticks)))
                .filter(response -> response.statusCode() == OK)
                .isPresent();
    }

    HttpRequest.Builder request(String path) {
        return HttpRequest.newBuilder(URI.create(scene.folder().config().url(node) + path))
                .timeout(Scene.CALL_TIMEOUT)
                .header("Authorization", "Bearer " + apiToken);
    }

    /** Whether the call succeeded. It may only fail as unavailable. */
    boolean succeeded(HttpResponse<?> response) {
        int status = response.statusCode();
        scene.findings()
                .require(
                        status == OK || status == UNAVAILABLE,
                        Promise.SOUND,
                        () -> response + " " + response.body() + scene.where(this));
        return status == OK;
    }

    @Override
    public String toString() {
        return "HTTP at " + node.name();
    }

    private HttpRequest.Builder post(String path, String json) {
        return request(path).header("Content-Type", "application/json").POST(HttpRequest.BodyPublishers.ofString(json));
    }

    private Optional<HttpResponse<String>> send(HttpRequest.Builder request) {
        try {
            return Optional.of(http.send(request.build(), HttpResponse.BodyHandlers.ofString()));
        } catch (IOException e) {
            scene.findings().count("calls refused or unanswered");
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        return Optional.empty();
    }

    private Optional<JsonNode> body(HttpResponse<String> response) {
        return succeeded(response) ? Optional.of(HttpJson.parse(response.body())) : Optional.empty();
    }
}
