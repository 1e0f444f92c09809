package org.shortfall.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;

/** A subscriber to the stream. */
final class Events implements AutoCloseable {
    record Event(String id, String type, JsonNode data) {}

    final BufferedReader lines;

    Events(HttpCluster cluster, String node, String lastId) throws Exception {
        this(cluster, node, lastId, "");
    }

    Events(HttpCluster cluster, String node, String lastId, String query) throws Exception {
        this(
                cluster,
                cluster.request(node, "/v1/shortfalls/stream" + query, "read").header("Last-Event-ID", lastId));
    }

    Events(HttpCluster cluster, HttpRequest.Builder request) throws Exception {
        HttpResponse<InputStream> response =
                cluster.http.send(request.build(), HttpResponse.BodyHandlers.ofInputStream());
        assertThat(response.headers().firstValue("content-type")).contains("text/event-stream");
        lines = new BufferedReader(new InputStreamReader(response.body(), StandardCharsets.UTF_8));
    }

    Event next() throws IOException {
        Map<String, String> fields = new HashMap<>();
        for (String line = lines.readLine(); !line.isEmpty(); line = lines.readLine()) {
            fields.put(line.substring(0, line.indexOf(':')), line.substring(line.indexOf(':') + 2));
        }
        return new Event(fields.get("id"), fields.get("event"), Json.MAPPER.readTree(fields.get("data")));
    }

    Event nextNews() throws IOException {
        Event event = next();
        return event.type.equals("heartbeat") ? nextNews() : event;
    }

    @Override
    public void close() throws IOException {
        lines.close();
    }
}
