package org.shortfall.gateway;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.ssl.SslContext;
import io.prometheus.metrics.model.registry.Collector;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.shortfall.client.ApiTokens;
import org.shortfall.client.ClientOptions;
import org.shortfall.client.ClusterDirectory;
import org.shortfall.client.Revocations;
import org.shortfall.client.ShortfallClient;
import org.shortfall.cluster.Access;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.FixHealth;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.cluster.NodeCredentials;
import org.shortfall.model.Input;
import org.shortfall.model.Timing;
import org.shortfall.model.Token;
import org.shortfall.transport.ConnectionRoom;
import org.shortfall.transport.NetworkLoop;
import org.shortfall.transport.SendBudget;
import org.shortfall.transport.Sockets;
import org.shortfall.transport.Tls;

/** A node's HTTP port. It checks each caller's token itself, and reaches the cluster only through the Java client. */
public final class Gateway implements AutoCloseable {
    /** A connection has at most one call in progress, so the limit on connections bounds these threads too. */
    static final Executor WORKERS = Thread::startVirtualThread;

    private static final int MAX_LINE_BYTES = 16_384;
    private static final int MOST_LOOPS = 4;

    /** Several failovers' worth, yet a cut-off site still says so promptly. */
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(2).plusNanos(Timing.SLACK_NS);

    private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(4).plusNanos(Timing.SLACK_NS);

    private final ConnectionRoom connectionRoom = new ConnectionRoom();
    private final BodyRoom bodyRoom = new BodyRoom(Runtime.getRuntime().maxMemory());
    private final SendBudget budget = SendBudget.ofHeap();
    private final Metrics metrics = new Metrics();
    private final @Nullable SslContext tls;

    /** A node speaks for its own shard itself. For another it asks its site's node, or another site's if that can't serve. */
    private final ShortfallClient ownSite;

    private final InputClients trades;

    /** Apart from the others, so that fills never wait for a load. */
    private final InputClients admin;

    /** Decoding a long event for every subscriber takes its client seconds, so reads have another. */
    private final ShortfallClient streams;

    private final Router router;
    private final List<NetworkLoop> loops;
    private volatile Supplier<List<FixHealth>> fixHealth = List::of;
    private volatile Function<List<Input>, Optional<String>> lackOfRoom = _ -> Optional.empty();
    private final Pauses pauses;
    private volatile Instant certificateExpiry;

    private Gateway(ClusterFolder folder, NodeConfig node, Access access, Supplier<OptionalLong> agreedNs) {
        ClusterConfig cluster = folder.config();
        tls = cluster.tls() ? Tls.forGateway(folder, node) : null;
        certificateExpiry = Tls.expiry(folder, node);
        metrics.includeCertificateExpiry(() -> certificateExpiry);
        ClientOptions options = ClientOptions.ofNode(folder, node);
        ClientOptions forReads =
                options.failingWhenFull().pinnedToSiteFor(node.shard()).withTimeout(READ_TIMEOUT);
        ownSite = ShortfallClient.open(forReads);
        streams = ShortfallClient.open(forReads);
        trades = InputClients.open(options.withTimeout(WRITE_TIMEOUT));
        admin = InputClients.open(options.withTimeout(WRITE_TIMEOUT));
        router = new Router(
                routes(node, folder.nodeCredentials()),
                access,
                !cluster.tls(),
                new Revocations(trades.forShortCalls()),
                agreedNs,
                Token.empty(cluster.id().toString(), cluster.shardCount()));
        loops = IntStream.range(0, Math.clamp(Runtime.getRuntime().availableProcessors() * 3 / 8, 1, MOST_LOOPS))
                .mapToObj(index -> new NetworkLoop(node.name() + "-http-" + index))
                .toList();
        pauses = Pauses.watching(loops.getFirst());
    }

    /**
     * Returns once the port listens.
     *
     * @param agreedNs the wall time that the cluster agrees on, if this node knows it
     */
    public static Gateway start(ClusterFolder folder, NodeConfig node, Access access, Supplier<OptionalLong> agreedNs) {
        Gateway gateway = new Gateway(folder, node, access, agreedNs);
        try {
            Sockets.listen(
                    node.listenAddress(node.httpPort()).resolve(),
                    gateway.loops,
                    (channel, _) -> gateway.accept(channel));
        } catch (RuntimeException e) {
            gateway.close();
            throw e;
        }
        return gateway;
    }

    /** Calls in progress are answered 503 if there is time, and then every connection is closed. */
    @Override
    public void close() {
        trades.close();
        admin.close();
        ownSite.close();
        streams.close();
        loops.forEach(NetworkLoop::close);
    }

    /** Another port of this process may still show a certificate that the folder no longer has. */
    public void includeCertificateExpiry(Instant expiry) {
        certificateExpiry = Collections.min(List.of(certificateExpiry, expiry));
    }

    /** Serves these too at {@code /metrics}. */
    public void includeMetrics(List<Collector> collectors) {
        metrics.include(collectors);
    }

    /**
     * Asks this about each call's inputs before the client sees them. The client keeps every name that it has sent, so
     * calls that a full shard refuses would otherwise use up the rest of the heap.
     */
    public void refuseInputsBy(Function<List<Input>, Optional<String>> reason) {
        lackOfRoom = reason;
    }

    /** Reports on these too at {@code /readyz}. */
    public void includeFixHealth(Supplier<List<FixHealth>> sessions) {
        fixHealth = sessions;
    }

    List<HttpRoute> routes() {
        return router.routes();
    }

    private List<HttpRoute> routes(NodeConfig node, NodeCredentials credentials) {
        ShortfallClient anySite = trades.forShortCalls();
        ReadEndpoints reads = new ReadEndpoints(ownSite, node.shard());
        List<HttpRoute> routes = new ArrayList<>(reads.routes());
        OptionNames options = new OptionNames(new ClusterDirectory(anySite, node.shard()));
        routes.addAll(new StatementEndpoints(ownSite, anySite, reads, new LongReplies(), options).routes());
        routes.addAll(new InputEndpoints(
                        trades, admin, ownSite, new AckTokens(anySite), options, inputs -> lackOfRoom.apply(inputs))
                .routes());
        routes.addAll(new TokenEndpoints(new ApiTokens(anySite), credentials).routes());
        routes.addAll(new StreamEndpoint(streams, budget, metrics).routes());
        routes.addAll(new OperationsEndpoints(ownSite, node.name(), metrics, () -> fixHealth.get()).routes());
        routes.addAll(StaticFiles.routes());
        return List.copyOf(routes);
    }

    void accept(Channel channel) {
        if (!connectionRoom.admit(channel)) {
            return;
        }
        channel.config().setOption(ChannelOption.TCP_NODELAY, true);
        if (tls != null) {
            channel.pipeline().addLast(tls.newHandler(channel.alloc()));
        }
        HttpDecoderConfig limits =
                new HttpDecoderConfig().setMaxInitialLineLength(MAX_LINE_BYTES).setMaxHeaderSize(MAX_LINE_BYTES);
        channel.pipeline()
                .addLast(
                        new HttpServerCodec(limits),
                        new HttpConnection(channel, router, bodyRoom, budget, metrics, pauses));
    }
}
