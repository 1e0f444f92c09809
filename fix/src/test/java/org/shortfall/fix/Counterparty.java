package org.shortfall.fix;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Calendar;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.SSLContext;
import org.apache.mina.filter.ssl.SslFilter;
import org.jspecify.annotations.Nullable;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.FixSession;
import org.shortfall.testing.Waits;
import org.shortfall.transport.Tls;
import quickfix.ApplicationAdapter;
import quickfix.ConfigError;
import quickfix.DefaultMessageFactory;
import quickfix.MemoryStore;
import quickfix.Message;
import quickfix.Session;
import quickfix.SessionID;
import quickfix.SessionSettings;
import quickfix.SocketAcceptor;
import quickfix.SocketInitiator;
import quickfix.field.MsgType;
import quickfix.field.TestReqID;
import quickfix.field.Text;
import quickfix.mina.SessionConnector;

/**
 * A venue's end of a drop copy: QuickFIX/J on its default settings, with a daily schedule. So it validates all that it
 * is sent, keeps a day's messages to resend them, and starts each day at 1 without ResetSeqNumFlag.
 */
public final class Counterparty implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofSeconds(90);
    private static final Duration LOGOUT_PATIENCE = Duration.ofSeconds(2);
    private static final AtomicInteger OPENED = new AtomicInteger();

    private final SessionConnector connector;
    private final Session session;
    private final DayStore store = new DayStore();
    private final List<String> rejects = new CopyOnWriteArrayList<>();
    private final List<String> logons = new CopyOnWriteArrayList<>();
    private final BlockingQueue<String> echoes = new LinkedBlockingQueue<>();
    private final AtomicInteger disconnects = new AtomicInteger();
    private int testRequests;

    /** Dials the node, and again every second. Returns at once. {@code token} needs the fills role. */
    public Counterparty(ClusterFolder folder, String node, FixSession config, String token) throws Exception {
        this(folder, node, config, token, List.of(), 1);
    }

    /** The same, in the middle of a day on which it has sent these messages and expects {@code nextIn}. */
    public Counterparty(
            ClusterFolder folder, String node, FixSession config, String token, List<String> sent, int nextIn)
            throws Exception {
        for (String message : sent) {
            store.set(store.getNextSenderMsgSeqNum(), message);
            store.incrNextSenderMsgSeqNum();
        }
        store.setNextTargetMsgSeqNum(nextIn);
        SessionID id = idOf(config, node + "-" + OPENED.incrementAndGet());
        String password = config.fixVersion().equals("4.2") ? "95=" + token.length() + "|96=" + token : "554=" + token;
        connector = new SocketInitiator(
                new Callbacks(password),
                _ -> store,
                dialing(folder, node, id),
                SessionLog::new,
                new DefaultMessageFactory());
        session = start(id, folder.config().tls() ? Tls.forHttpClient(folder) : null);
    }

    private Counterparty(FixSession config, @Nullable SSLContext tls) throws Exception {
        SessionID id = idOf(config, "");
        SessionSettings settings = scheduled(id, "acceptor");
        settings.setString(id, "SocketAcceptAddress", "127.0.0.1");
        settings.setLong(id, "SocketAcceptPort", config.dial().port());
        connector = new SocketAcceptor(
                new Callbacks(""), _ -> store, settings, SessionLog::new, new DefaultMessageFactory());
        session = start(id, tls);
    }

    private Session start(SessionID id, @Nullable SSLContext tls) throws ConfigError {
        if (tls != null) {
            connector.setIoFilterChainBuilder(chain -> chain.addFirst("tls", new SslFilter(tls)));
        }
        connector.start();
        return Session.lookupSession(id);
    }

    /** Dials the node, and returns once logged on. */
    public static Counterparty logOn(ClusterFolder folder, String node, FixSession config, String token)
            throws Exception {
        Counterparty counterparty = new Counterparty(folder, node, config, token);
        counterparty.awaitSaved();
        return counterparty;
    }

    /** Waits on loopback for the cluster to dial the session's port. Returns at once. */
    public static Counterparty listen(FixSession config, @Nullable SSLContext tls) throws Exception {
        return new Counterparty(config, tls);
    }

    /** While the session is down, messages are kept and follow as PossDup. */
    public void send(Message... messages) {
        for (Message message : messages) {
            session.send(message);
        }
    }

    /** Gives this node up with no Logout, and dials another with the same numbers and messages. */
    public Counterparty moveTo(ClusterFolder folder, String node, FixSession config, String token) throws Exception {
        vanish();
        List<String> sent = new ArrayList<>();
        store.get(1, store.getNextSenderMsgSeqNum() - 1, sent);
        return new Counterparty(folder, node, config, token, sent, store.getNextTargetMsgSeqNum());
    }

    /** Lets the schedule end the day: the engine logs out if it can, forgets its messages, and starts again from 1. */
    public void nextDay() throws InterruptedException {
        store.outdated = true;
        Waits.await(() -> !store.outdated);
    }

    /** Waits, through any reconnection, until all that was sent is saved or rejected. */
    public void awaitSaved() throws InterruptedException {
        if (!isSavedWithin(PATIENCE)) {
            throw new AssertionError(session.getSessionID() + " got no answer to a TestRequest");
        }
    }

    /** The gateway answers a TestRequest only once all before it is saved. A resend may skip the answer, so it is repeated. */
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
        return logons.size();
    }

    /** The cluster's last Logon, with a bar after each field. */
    String lastLogon() {
        return logons.getLast().replace('\001', '|');
    }

    /** Counts refused logons too. */
    public int disconnects() {
        return disconnects.get();
    }

    /** Drops the connection with no Logout, and admits no other. */
    public void vanish() throws IOException {
        session.disconnect("vanishing", false);
        session.logout();
    }

    /** Logs out, if the cluster answers in time. */
    @Override
    public void close() {
        if (session.isLoggedOn()) {
            session.generateLogout();
            session.logout();
            long deadlineNs = System.nanoTime() + LOGOUT_PATIENCE.toNanos();
            while (session.isLoggedOn() && System.nanoTime() - deadlineNs < 0) {
                LockSupport.parkNanos(MILLISECONDS.toNanos(5));
            }
        }
        connector.stop(true);
    }

    private static SessionID idOf(FixSession config, String qualifier) {
        return new SessionID("FIX." + config.fixVersion(), config.senderCompId(), config.targetCompId(), qualifier);
    }

    private static SessionSettings scheduled(SessionID id, String connectionType) {
        LocalTime now = LocalTime.now(ZoneOffset.UTC);
        DateTimeFormatter seconds = DateTimeFormatter.ofPattern("HH:mm:ss");
        SessionSettings settings = new SessionSettings();
        settings.setString(id, "ConnectionType", connectionType);
        settings.setString(id, "StartTime", now.minusHours(1).format(seconds));
        settings.setString(id, "EndTime", now.plusHours(12).format(seconds));
        return settings;
    }

    private static SessionSettings dialing(ClusterFolder folder, String node, SessionID id) {
        SessionSettings settings = scheduled(id, "initiator");
        settings.setString(id, "SocketConnectHost", folder.config().node(node).host());
        settings.setLong(id, "SocketConnectPort", folder.config().node(node).fixPort());
        settings.setLong(id, "HeartBtInt", 30);
        settings.setLong(id, "ReconnectInterval", 1);
        return settings;
    }

    /** The engine starts a new day when it finds that its store was made in an earlier one. */
    private static final class DayStore extends MemoryStore {
        volatile boolean outdated;

        DayStore() throws IOException {}

        @Override
        public Calendar getCreationTimeCalendar() throws IOException {
            Calendar created = (Calendar) super.getCreationTimeCalendar().clone();
            created.add(Calendar.DATE, outdated ? -1 : 0);
            return created;
        }

        @Override
        public synchronized void reset() throws IOException {
            super.reset();
            outdated = false;
        }

        /** A test sends on its own thread while the engine resends. */
        @Override
        public synchronized boolean set(int sequence, String message) throws IOException {
            return super.set(sequence, message);
        }

        @Override
        public synchronized void get(int first, int last, Collection<String> messages) throws IOException {
            super.get(first, last, messages);
        }
    }

    private final class Callbacks extends ApplicationAdapter {
        private final String password;

        Callbacks(String password) {
            this.password = password;
        }

        @Override
        public void toAdmin(Message message, SessionID id) {
            if (typeOf(message).equals(MsgType.LOGON) && !password.isEmpty()) {
                Messages.with(message, password);
            }
        }

        @Override
        public void fromAdmin(Message message, SessionID id) {
            switch (typeOf(message)) {
                case MsgType.LOGON -> logons.add(message.toRawString());
                case MsgType.HEARTBEAT ->
                    message.getOptionalString(TestReqID.FIELD).ifPresent(echoes::add);
                case MsgType.REJECT -> fromApp(message, id);
                default -> {}
            }
        }

        @Override
        public void fromApp(Message message, SessionID id) {
            rejects.add(message.getOptionalString(Text.FIELD).orElse(""));
        }

        @Override
        public void onLogout(SessionID id) {
            disconnects.incrementAndGet();
        }

        private static String typeOf(Message message) {
            return message.getHeader().getOptionalString(MsgType.FIELD).orElse("");
        }
    }
}
