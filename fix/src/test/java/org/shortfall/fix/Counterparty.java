package org.shortfall.fix;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.FixSession;
import quickfix.ApplicationAdapter;
import quickfix.DefaultMessageFactory;
import quickfix.MemoryStoreFactory;
import quickfix.Message;
import quickfix.Session;
import quickfix.SessionID;
import quickfix.SessionSettings;
import quickfix.SocketInitiator;
import quickfix.field.MsgType;
import quickfix.field.TestReqID;
import quickfix.field.Text;

/**
 * A venue's end of a drop copy: a stock QuickFIX/J initiator, which validates all that it is sent. It connects to one
 * node, reconnects every second, and keeps its messages to resend them. It resets the numbers at its first logon.
 */
public final class Counterparty implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofSeconds(90);
    private static final AtomicInteger OPENED = new AtomicInteger();

    private final SocketInitiator initiator;
    private final Session session;
    private final List<String> rejects = new CopyOnWriteArrayList<>();
    private final BlockingQueue<String> echoes = new LinkedBlockingQueue<>();
    private final AtomicInteger logons = new AtomicInteger();
    private final AtomicInteger disconnects = new AtomicInteger();
    private int testRequests;

    /** Returns at once. {@code token} needs the fills role. */
    public Counterparty(ClusterFolder folder, String node, FixSession config, String token) throws Exception {
        String qualifier = node + "-" + OPENED.incrementAndGet();
        SessionID id =
                new SessionID("FIX." + config.fixVersion(), config.senderCompId(), config.targetCompId(), qualifier);
        String password = config.fixVersion().equals("4.2") ? "95=" + token.length() + "|96=" + token : "554=" + token;
        initiator = new SocketInitiator(
                new Callbacks(password),
                new MemoryStoreFactory(),
                settings(folder, node, id),
                SessionLog::new,
                new DefaultMessageFactory());
        initiator.start();
        session = Session.lookupSession(id);
    }

    /** Returns once logged on. */
    public static Counterparty logOn(ClusterFolder folder, String node, FixSession config, String token)
            throws Exception {
        Counterparty counterparty = new Counterparty(folder, node, config, token);
        counterparty.awaitSaved();
        return counterparty;
    }

    /** While the session is down, messages are kept and follow as PossDup. */
    public void send(Message... messages) {
        for (Message message : messages) {
            session.send(message);
        }
    }

    /** Waits, through any reconnection, until all that was sent is saved or rejected. */
    public void awaitSaved() throws InterruptedException {
        if (!isSavedWithin(PATIENCE)) {
            throw new AssertionError(session.getSessionID() + " got no answer to a TestRequest");
        }
    }

    /** The gateway answers a TestRequest only once all before it is saved. A resend skips it, so it is repeated. */
    public boolean isSavedWithin(Duration patience) throws InterruptedException {
        long deadlineNs = System.nanoTime() + patience.toNanos();
        String request = "sync-" + ++testRequests;
        while (System.nanoTime() - deadlineNs < 0) {
            if (session.isLoggedOn()) {
                session.generateTestRequest(request);
            }
            for (String echo = ""; echo != null; echo = echoes.poll(200, MILLISECONDS)) {
                if (echo.equals(request)) {
                    return true;
                }
            }
        }
        return false;
    }

    /** The Text of each Reject and BusinessMessageReject so far. */
    public List<String> rejects() {
        return List.copyOf(rejects);
    }

    public int logons() {
        return logons.get();
    }

    /** Counts refused logons too. */
    public int disconnects() {
        return disconnects.get();
    }

    @Override
    public void close() {
        initiator.stop(true);
    }

    private static SessionSettings settings(ClusterFolder folder, String node, SessionID id)
            throws IOException, GeneralSecurityException {
        SessionSettings settings = new SessionSettings();
        settings.setString(id, "ConnectionType", "initiator");
        settings.setString(id, "SocketConnectHost", folder.config().node(node).host());
        settings.setLong(id, "SocketConnectPort", folder.config().node(node).fixPort());
        settings.setLong(id, "HeartBtInt", 30);
        settings.setLong(id, "ReconnectInterval", 1);
        settings.setBool(id, "NonStopSession", true);
        if (folder.config().tls()) {
            String store = trustStore(folder).toString();
            settings.setBool(id, "SocketUseSSL", true);
            for (String kind : List.of("SocketTrustStore", "SocketKeyStore")) {
                settings.setString(id, kind, store);
                settings.setString(id, kind + "Password", "public");
            }
        }
        return settings;
    }

    private static Path trustStore(ClusterFolder folder) throws IOException, GeneralSecurityException {
        Path file = Files.createTempFile(folder.tlsFolder(), "counterparty", ".jks");
        KeyStore store = KeyStore.getInstance("JKS");
        store.load(null, null);
        try (InputStream authority = Files.newInputStream(folder.caCertificate());
                OutputStream out = Files.newOutputStream(file)) {
            store.setCertificateEntry(
                    "cluster", CertificateFactory.getInstance("X.509").generateCertificate(authority));
            store.store(out, "public".toCharArray());
        }
        return file;
    }

    private final class Callbacks extends ApplicationAdapter {
        private final String password;

        Callbacks(String password) {
            this.password = password;
        }

        @Override
        public void toAdmin(Message message, SessionID id) {
            if (new Tags(message.getHeader()).text(MsgType.FIELD).equals(MsgType.LOGON)) {
                Messages.with(message, logons.get() == 0 ? password + "|141=Y" : password);
            }
        }

        @Override
        public void fromAdmin(Message message, SessionID id) {
            switch (new Tags(message.getHeader()).text(MsgType.FIELD)) {
                case MsgType.HEARTBEAT -> echoes.add(new Tags(message).text(TestReqID.FIELD));
                case MsgType.REJECT -> fromApp(message, id);
                default -> {}
            }
        }

        @Override
        public void fromApp(Message message, SessionID id) {
            rejects.add(new Tags(message).text(Text.FIELD));
        }

        @Override
        public void onLogon(SessionID id) {
            logons.incrementAndGet();
        }

        @Override
        public void onLogout(SessionID id) {
            disconnects.incrementAndGet();
        }
    }
}
