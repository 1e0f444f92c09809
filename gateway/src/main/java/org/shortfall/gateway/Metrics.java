package org.shortfall.gateway;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Info;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.Collector;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import org.shortfall.model.Answer;
import org.shortfall.model.FeedStatus;
import org.shortfall.protocol.service.NodeStatus;

/** The node's status and the gateway's own counts, for Prometheus. */
final class Metrics {
    private static final String PREFIX = "shortfall_";
    private static final Map<String, Double> SECONDS_PER_UNIT = Map.of("ms", 1e-3, "us", 1e-6, "ns", 1e-9);

    private final Counter responses = Counter.builder()
            .name(PREFIX + "http_responses")
            .help("HTTP responses by status code")
            .labelNames("code")
            .withoutExemplars()
            .build();
    private final Counter cutOff = Counter.builder()
            .name(PREFIX + "http_subscribers_cut_off")
            .help("Streams ended because their subscribers fell behind")
            .withoutExemplars()
            .build();

    private final CounterDataPoint okResponses =
            responses.labelValues(HttpResponseStatus.OK.codeAsText().toString());
    private final List<Collector> others = new CopyOnWriteArrayList<>();

    void include(List<Collector> collectors) {
        others.addAll(collectors);
    }

    void includeCertificateExpiry(Supplier<Instant> expiry) {
        others.add(GaugeWithCallback.builder()
                .name(PREFIX + "certificate_expiry_timestamp_seconds")
                .help("When this node's certificate or its authority's expires")
                .callback(sample -> sample.call((double) expiry.get().getEpochSecond()))
                .build());
    }

    void responded(HttpResponseStatus status) {
        (status.equals(HttpResponseStatus.OK)
                        ? okResponses
                        : responses.labelValues(status.codeAsText().toString()))
                .inc();
    }

    void subscriberCutOff() {
        cutOff.inc();
    }

    HttpReply scrape(NodeStatus status) {
        return new HttpReply.Whole(
                HttpResponseStatus.OK, PrometheusTextFormatWriter.CONTENT_TYPE, () -> format(status));
    }

    private byte[] format(NodeStatus status) {
        PrometheusRegistry registry = new PrometheusRegistry();
        registry.register(responses);
        registry.register(cutOff);
        others.forEach(registry::register);
        addNode(status, registry);
        Info.builder()
                .name(PREFIX + "build")
                .help("The release that this node runs")
                .labelNames("version")
                .register(registry)
                .addLabelValues(status.version());
        addFeeds(new Series<>(registry, "feed", status.feeds(), FeedStatus::feed));
        addPeers(new Series<>(registry, "peer", status.peers(), NodeStatus.Peer::name));
        // The other two replicas come first.
        new Series<>(registry, "peer", status.peers().stream().skip(2).toList(), NodeStatus.Peer::name)
                .gauge(
                        "witness_voting",
                        "Whether the witness is in touch, verified and has room",
                        it -> flag(it.witnessCounts()));
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        try {
            PrometheusTextFormatWriter.create().write(text, registry.scrape());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return text.toByteArray();
    }

    private static void addNode(NodeStatus status, PrometheusRegistry registry) {
        Series<NodeStatus> node = new Series<>(registry, "shard", List.of(status), it -> Integer.toString(it.shard()));
        node.gauge(
                "leader", "1 if this node leads its shard", it -> flag(it.role().equals("leader")));
        node.gauge("serving", "1 if it has caught up and is in touch with a leader", it -> flag(it.serving()));
        node.gauge("verified", "1 if it could stand in for a peer", it -> flag(it.verified()));
        node.gauge("term", "The election term", NodeStatus::term);
        node.gauge("position", "Inputs applied", NodeStatus::position);
        node.gauge("epoch", "Price epochs applied", NodeStatus::epoch);
        status.gauges()
                .forEach((name, value) ->
                        node.gauge(inSeconds(name), "The status gauge " + name, _ -> value * scaleOf(name)));
        status.counters()
                .forEach((name, value) ->
                        node.counter(inSeconds(name), "The status counter " + name, _ -> value * scaleOf(name)));
    }

    private static void addFeeds(Series<FeedStatus> feeds) {
        feeds.gauge("feed_age_seconds", "The age of the feed's prices in the journal", it -> seconds(it.ageMs()));
        feeds.gauge(
                "feed_local_age_seconds", "How far behind the feed is at this site", it -> seconds(it.localAgeMs()));
        feeds.gauge("feed_complete", "0 while this site waits for an image", it -> flag(it.complete()));
        feeds.counter("feed_ticks", "Ticks accepted", FeedStatus::ticks);
        feeds.counter(
                "feed_late_ticks", "Ticks dated before a watermark that the feed had sent", FeedStatus::lateTicks);
        feeds.counter("feed_gaps", "Messages answered with a gap", FeedStatus::gaps);
        feeds.counter("feed_refused", "Messages refused", FeedStatus::refused);
    }

    private static void addPeers(Series<NodeStatus.Peer> peers) {
        peers.gauge("peer_silent_seconds", "Time since the peer was last heard", it -> seconds(it.silentMs()));
        peers.gauge("peer_lag_entries", "How far the peer is behind, on the leader", NodeStatus.Peer::lagEntries);
        peers.counter("peer_sent_bytes", "Bytes sent to the peer", NodeStatus.Peer::bytesSent);
    }

    private static double flag(boolean value) {
        return value ? 1 : 0;
    }

    private static double seconds(long ms) {
        return ms < 0 || ms == Answer.UNKNOWN_AGE ? Double.POSITIVE_INFINITY : ms / 1e3;
    }

    private static String inSeconds(String name) {
        return name.replaceFirst("_[mun]s$", "_seconds");
    }

    private static double scaleOf(String name) {
        return SECONDS_PER_UNIT.getOrDefault(name.substring(name.lastIndexOf('_') + 1), 1.0);
    }

    /** Metrics with one value for each subject. */
    private record Series<T>(PrometheusRegistry registry, String label, List<T> subjects, Function<T, String> nameOf) {
        void gauge(String name, String help, ToDoubleFunction<T> value) {
            Gauge gauge = Gauge.builder()
                    .name(PREFIX + name)
                    .help(help)
                    .labelNames(label)
                    .withoutExemplars()
                    .register(registry);
            subjects.forEach(each -> gauge.labelValues(nameOf.apply(each)).set(value.applyAsDouble(each)));
        }

        void counter(String name, String help, ToDoubleFunction<T> value) {
            Counter counter = Counter.builder()
                    .name(PREFIX + name)
                    .help(help)
                    .labelNames(label)
                    .withoutExemplars()
                    .register(registry);
            subjects.forEach(each -> counter.labelValues(nameOf.apply(each)).inc(value.applyAsDouble(each)));
        }
    }
}
