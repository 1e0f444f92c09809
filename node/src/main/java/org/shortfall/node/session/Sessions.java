package org.shortfall.node.session;

import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.shortfall.cluster.Access;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.protocol.Smile;
import org.shortfall.protocol.service.ShardService;
import org.shortfall.transport.Connection;

/** Gives each client connection a session with this node's replica. */
public final class Sessions implements Function<Connection, Connection.Listener> {
    private static final long ENCODER_IDLE_S = 10;

    private final ClusterConfig cluster;
    private final ShardService service;
    private final Access access;
    private final Executor streamEncoder;

    public Sessions(ClusterConfig cluster, NodeConfig node, ShardService service, Access access) {
        this.cluster = cluster;
        this.service = service;
        this.access = access;
        Thread.startVirtualThread(Smile::warmUp);
        // Each subscriber bounds its own share of the queue. The thread ends when it has had no work for a while.
        streamEncoder = new ThreadPoolExecutor(
                0,
                1,
                ENCODER_IDLE_S,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().daemon().name(node.name() + "-stream").factory());
    }

    @Override
    public Connection.Listener apply(Connection connection) {
        return new Session(connection, service, access, new Translator(cluster, service, connection), streamEncoder);
    }
}
