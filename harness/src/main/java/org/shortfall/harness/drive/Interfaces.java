package org.shortfall.harness.drive;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.shortfall.client.FeedPublisher;
import org.shortfall.client.ShortfallClient;
import org.shortfall.harness.gateways.FillGateway;
import org.shortfall.harness.gateways.Gateways;
import org.shortfall.harness.results.FillRoute;
import org.shortfall.harness.results.Meter;
import org.shortfall.harness.workload.Source;

/** The interfaces by which one load process sends its fills and ticks, as its run's {@link FillRoute} chooses them. */
final class Interfaces implements AutoCloseable {
    private final Stage stage;
    private final FillRoute route;
    private final Meter meter;
    private final Gateways gateways;
    private final @Nullable PushedAnswers pushed;
    private final Map<Integer, FillGateway> opened = new ConcurrentHashMap<>();

    Interfaces(Stage stage) {
        this.stage = stage;
        route = stage.run().route();
        pushed = route.isPushed() ? new PushedAnswers(stage) : null;
        Meter refusals = Meter.of(stage.schedule());
        meter = refusals;
        gateways = new Gateways(stage.folder(), stage.part().site(), wrong -> {
            synchronized (refusals) {
                refusals.wrongs().add(wrong);
            }
        });
    }

    /** What the gateways refused, and the checks of pushed answers. */
    List<Meter> meters() {
        return pushed == null ? List.of(meter) : List.of(meter, pushed.meter());
    }

    /** Null unless the run's answers come by a subscription. */
    @Nullable
    PushedAnswers pushed() {
        return pushed;
    }

    /** Empty if the source's fills go by the Java client. Venues take a site's two FIX sessions in turn. */
    Optional<FillGateway> gatewayFor(Source source) {
        return switch (route) {
            case NUMBERED, TEXT -> Optional.empty();
            case HTTP, PUSHED_HTTP -> Optional.of(opened.computeIfAbsent(source.venue(), _ -> gateways.httpFills()));
            case FIX, REALISTIC_FIX, PUSHED_FIX, PUSHED_REALISTIC_FIX ->
                Optional.of(opened.computeIfAbsent(
                        source.venue() % Gateways.FIX_SESSIONS_PER_SITE,
                        session -> gateways.fixSession(
                                session, route, stage.workload(), stage.terms().changesTerms())));
        };
    }

    FeedPublisher feed(ShortfallClient client, String name) {
        return route.isHttp()
                ? gateways.httpFeed(name)
                : client.feed(name, FeedPublisher.DEFAULT_FLUSH_INTERVAL, stage.clock());
    }

    @Override
    public void close() {
        opened.values().forEach(FillGateway::close);
        if (pushed != null) {
            pushed.close();
        }
    }
}
