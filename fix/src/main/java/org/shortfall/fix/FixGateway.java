package org.shortfall.fix;

import io.prometheus.metrics.model.registry.Collector;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.shortfall.client.ClientOptions;
import org.shortfall.client.ShortfallClient;
import org.shortfall.cluster.Access;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.FixSession;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.model.InvalidInputException;
import org.shortfall.transport.Tls;
import quickfix.ConfigError;
import quickfix.DefaultMessageFactory;
import quickfix.DefaultSessionFactory;
import quickfix.FileStore;
import quickfix.FileStoreFactory;
import quickfix.RuntimeError;
import quickfix.Session;
import quickfix.SessionID;
import quickfix.SessionSettings;
import quickfix.ThreadedSocketAcceptor;

/** A node's FIX port. In a cluster with no FIX sessions it is not opened. */
public final class FixGateway implements AutoCloseable {
    private static final int MOST_UNHANDLED_MESSAGES = 4096;

    private final Map<SessionID, FixSession> sessions;
    private final Counts counts;
    private final List<DropCopy> dropCopies = new ArrayList<>();
    private @Nullable ShortfallClient client;
    private @Nullable ThreadedSocketAcceptor acceptor;

    private FixGateway(List<FixSession> configured) {
        sessions = configured.stream().collect(Collectors.toMap(EngineSettings::idOf, session -> session));
        counts = new Counts(configured);
    }

    /** Returns once the port listens. */
    public static FixGateway start(ClusterFolder folder, NodeConfig node, Access access) {
        FixGateway gateway = new FixGateway(folder.config().fixSessions());
        try {
            if (!gateway.sessions.isEmpty()) {
                gateway.listen(folder, node, access);
            }
            return gateway;
        } catch (ConfigError | RuntimeError e) {
            gateway.close();
            throw new InvalidInputException("can't accept FIX on port " + node.fixPort() + ": " + e.getMessage());
        }
    }

    private void listen(ClusterFolder folder, NodeConfig node, Access access) throws ConfigError {
        SessionSettings settings = EngineSettings.of(folder, node);
        var tls = folder.config().tls() ? Tls.forFix(folder, node) : null;
        ShortfallClient cluster = ShortfallClient.open(ClientOptions.of(folder, node.site(), folder.adminToken()));
        client = cluster;
        ThreadedSocketAcceptor port = new ThreadedSocketAcceptor(
                (id, _) -> createSession(id, settings, cluster), settings, MOST_UNHANDLED_MESSAGES);
        port.setIoFilterChainBuilder(new Doorkeeper(sessions.keySet(), access, counts, tls));
        acceptor = port;
        port.start();
    }

    private Session createSession(SessionID id, SessionSettings settings, ShortfallClient cluster) throws ConfigError {
        try {
            SequenceStore store = new SequenceStore((FileStore) new FileStoreFactory(settings).create(id));
            DropCopy dropCopy = new DropCopy(Objects.requireNonNull(sessions.get(id)), id, cluster, store, counts);
            dropCopies.add(dropCopy);
            return new DefaultSessionFactory(dropCopy, _ -> store, SessionLog::new, new DefaultMessageFactory())
                    .create(id, settings);
        } catch (IOException e) {
            throw new ConfigError(e);
        }
    }

    /** How many of a counterparty's messages have had this result since the start. */
    public long count(String senderCompId, Result result) {
        return counts.get(senderCompId, result);
    }

    public List<Collector> metrics() {
        return counts.collectors();
    }

    /** Drops the connections. What is unsaved has not been received, and is asked for after the next start. */
    @Override
    public void close() {
        dropCopies.forEach(DropCopy::close);
        if (client != null) {
            client.close();
        }
        if (acceptor != null) {
            acceptor.stop(true);
        }
    }
}
