package org.shortfall.fix;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import org.apache.mina.core.session.IoSession;
import org.jspecify.annotations.Nullable;
import org.shortfall.cluster.FixHealth;
import org.shortfall.cluster.FixHealth.State;
import org.shortfall.cluster.FixSession;
import org.shortfall.fix.Numbering.Request;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quickfix.field.GapFillFlag;
import quickfix.field.MsgType;
import quickfix.field.NewSeqNo;
import quickfix.field.PossDupFlag;
import quickfix.field.ResetSeqNumFlag;
import quickfix.field.TestReqID;
import quickfix.field.Text;

/**
 * Takes one session's messages ahead of the engine. It sends application messages to be booked, and passes the engine
 * the administrative ones. The engine would hold whatever follows a gap for ever, or drop it at a GapFill or a Logout.
 *
 * <p>Nothing is written to a connection under this object's lock, since TLS has locks of its own.
 */
final class FixReceiver {
    private static final Logger LOG = LoggerFactory.getLogger(FixReceiver.class);

    /** Far longer than a failover or an honest resend pauses. */
    private static final Duration STUCK_AFTER = Duration.ofSeconds(5);

    /** Well under the shortest heartbeat interval. */
    private static final long SIGN_OF_LIFE_NS = Duration.ofMillis(200).toNanos();

    /** A counterparty that is still there has answered a TestRequest by then. */
    private static final Duration FORGOTTEN_AFTER = Duration.ofSeconds(2);

    private static final int MOST_UNANSWERED = 64;

    private final FixSession config;
    private final EngineSession engine;
    private final SequenceStore store;
    private final Pipeline pipeline;
    private final FixMetrics counts;
    private final Numbering numbering;
    private final EarlyMessages early;
    private final GapWatch gaps;
    private final Presence presence;

    /** The latest TestRequests and Logout. A reply tells the counterparty that all before them is saved. */
    private final List<FixEnvelope> unanswered = new ArrayList<>();

    private Resends resends = new Resends();
    private Bookmark marked;
    private @Nullable FixConnection link;
    private Pulse pulse = new Pulse(System.nanoTime());
    private @Nullable Rival rival;
    private long passedNs;

    /** Why the latest attempt to log on failed. Empty once one succeeds. */
    private String refusal = "";

    /** A Logon that came while the session had a connection, and waits to see whether that one is dead. */
    private record Rival(FixConnection from, FixEnvelope logon, long cameNs) {}

    FixReceiver(
            FixSession config,
            EngineSession engine,
            SequenceStore store,
            Pipeline pipeline,
            FixMetrics counts,
            GapWatch gaps,
            Presence presence) {
        this.presence = presence;
        this.gaps = gaps;
        this.config = config;
        this.engine = engine;
        this.store = store;
        this.pipeline = pipeline;
        this.counts = counts;
        early = new EarlyMessages(message -> pipeline.add(new Pipeline.Book(message)));
        marked = store.saved();
        numbering = new Numbering(marked, new Findings());
    }

    void onMessage(FixConnection from, String text) throws InterruptedException {
        if (!pipeline.awaitRoom()) {
            from.close();
            return;
        }
        FixEnvelope message = FixEnvelope.of(text);
        if (!take(from, message)) {
            from.close();
        }
        followUp();
    }

    void onNoMessage() {
        LOG.warn("{} sent bytes that are no message, as with a wrong BodyLength (9)", config.senderCompId());
        counts.add(config, Incident.GARBLED);
    }

    /** Its number is not known, so it is taken for the one that is due. Otherwise each resend would end the same way. */
    synchronized void onTooLong(IoSession connection) {
        if (link != null && link.connection().equals(connection)) {
            counts.add(config, Incident.GARBLED);
            numbering.onGarbled(numbering.bookmark().firstMissing());
        }
    }

    /** Called many times a second. */
    void tick() {
        judgeRival().forEach(FixConnection::close);
        followUp();
        if (vouchOrProbe()) {
            engine.probe();
        }
        synchronized (this) {
            mark();
            gaps.update(numbering.missingCount(), engine.isLoggedOn(), early.first() == Integer.MAX_VALUE);
        }
        store.flush();
    }

    /** Returns the connection that has lost, if one has. */
    private synchronized List<FixConnection> judgeRival() {
        Rival waiting = rival;
        long nowNs = System.nanoTime();
        if (waiting == null || !waiting.from.isOpen()) {
            rival = null;
        } else if (!engine.isConnected()) {
            rival = null;
            logOn(waiting.from, waiting.logon, false);
        } else if (link != null && link.isOpen()) {
            if (pulse.silentFor(nowNs).compareTo(FORGOTTEN_AFTER) > 0) {
                LOG.warn("{} has connected again, so its silent connection is closed", config.senderCompId());
                return List.of(link);
            } else if (nowNs - waiting.cameNs > FORGOTTEN_AFTER.toNanos()) {
                LOG.warn("{} is connected already, so its second connection is closed", config.senderCompId());
                return List.of(waiting.from);
            }
        }
        return List.of();
    }

    /** Returns whether a TestRequest is due. */
    private synchronized boolean vouchOrProbe() {
        if (link == null
                || !link.isOpen()
                || !engine.isLoggedOn()
                || numbering.bookmark().loggedOut()) {
            return false;
        }
        long nowNs = System.nanoTime();
        if (!isCaughtUp(nowNs)) {
            return false;
        }
        presence.onCaughtUp(pulse.aliveNs(nowNs), numbering.next());
        return pulse.takeProbe(nowNs);
    }

    /** A connection was made, and ended before it was logged on. */
    synchronized void onRefused(String cause) {
        if (!engine.isLoggedOn()) {
            refusal = cause;
        }
    }

    synchronized void onDialledClosed(IoSession connection) {
        if (link == null || !link.connection().equals(connection)) {
            refusal = "the counterparty did not accept the Logon: the node's log has what it said";
        }
    }

    /** Returns false if the connection must end. */
    private synchronized boolean take(FixConnection from, FixEnvelope message) {
        boolean loggedOn = from.equals(link);
        if (loggedOn) {
            boolean isAnswer = message.type().equals(MsgType.HEARTBEAT)
                    && !message.field(TestReqID.FIELD).isEmpty();
            pulse.onMessage(isAnswer, System.nanoTime());
        }
        if (message.isGarbled()) {
            // Its text is not logged, since a password's tag may be the garbled part.
            LOG.warn("{} sent message {} with a wrong CheckSum or MsgSeqNum", config.senderCompId(), message.number());
            counts.add(config, Incident.GARBLED);
            if (loggedOn) {
                numbering.onGarbled(message.number());
            }
            return loggedOn;
        }
        if (!message.belongsTo(engine.id())) {
            from.pass(message.text());
            return true;
        }
        if (message.type().equals(MsgType.LOGOUT) && acceptComplaint(message)) {
            return false;
        }
        boolean repeated = message.number() < numbering.next() && message.flag(PossDupFlag.FIELD);
        if (message.type().equals(MsgType.LOGON) && !(loggedOn && repeated)) {
            return takeLogon(from, message, loggedOn);
        }
        if (!loggedOn) {
            LOG.warn("{} did not log on, and sent {}", config.senderCompId(), SessionLog.printable(message.text()));
            return false;
        }
        if (message.type().equals(MsgType.SEQUENCE_RESET) && !message.flag(GapFillFlag.FIELD)) {
            numbering.onReset(message.number(), Math.max(1, message.number(NewSeqNo.FIELD)));
            return true;
        }
        boolean reused = numbering.has(message.number()) && !repeated;
        takeNumbered(from, message, repeated);
        if (reused) {
            LOG.warn("{} used number {} again, so it must log on again", config.senderCompId(), message.number());
        }
        return !reused;
    }

    private boolean takeLogon(FixConnection from, FixEnvelope logon, boolean loggedOn) {
        if (config.dial() != null || loggedOn || !engine.isConnected()) {
            logOn(from, logon, loggedOn);
        } else if (rival == null || !rival.from.isOpen()) {
            rival = new Rival(from, logon, System.nanoTime());
        } else {
            LOG.warn("{} has a Logon waiting already, so its next connection is closed", config.senderCompId());
            return false;
        }
        return true;
    }

    private void logOn(FixConnection from, FixEnvelope logon, boolean loggedOn) {
        if (config.dial() == null && logon.number() == 1) {
            store.reset();
        }
        early.releaseAll();
        link = from;
        pulse = new Pulse(System.nanoTime());
        refusal = "";
        resends = new Resends();
        unanswered.clear();
        boolean reset = logon.flag(ResetSeqNumFlag.FIELD);
        boolean isAccountedFor = loggedOn || numbering.wouldLoseMessages(logon.number(), reset);
        presence.onLogon(isAccountedFor ? 0 : reset ? 1 : logon.number());
        numbering.onLogon(logon.number(), reset, loggedOn);
        from.pass(logon.text());
    }

    private void takeNumbered(FixConnection from, FixEnvelope message, boolean repeated) {
        if (!message.isAdmin()) {
            if (numbering.onApplication(
                    new Bookmark.Landmark(message.number(), message.isReport() ? message::fingerprint : null))) {
                early.add(message);
            }
        } else if (message.type().equals(MsgType.SEQUENCE_RESET)) {
            numbering.onGapFill(message.number(), message.number(NewSeqNo.FIELD));
        } else {
            numbering.onAdmin(message.number());
            if (message.type().equals(MsgType.LOGOUT) || message.type().equals(MsgType.TEST_REQUEST)) {
                hold(message, repeated);
            } else if (!repeated) {
                from.pass(message.text());
            }
        }
        if (System.nanoTime() - passedNs > SIGN_OF_LIFE_NS || passedNs == 0) {
            passedNs = System.nanoTime();
            from.pass(engine.signOfLife());
        }
    }

    private void hold(FixEnvelope question, boolean repeated) {
        if (unanswered.size() == MOST_UNANSWERED) {
            unanswered.removeFirst();
        }
        if (!repeated) {
            unanswered.add(question);
        }
    }

    private boolean acceptComplaint(FixEnvelope logout) {
        OptionalInt remedy = NumberComplaint.remedy(logout, store.getNextSenderMsgSeqNum());
        remedy.ifPresent(number -> {
            LOG.warn(
                    "{} says '{}', so the next number sent is {}",
                    config.senderCompId(),
                    SessionLog.printable(logout.field(Text.FIELD)),
                    number);
            store.setNextSenderMsgSeqNum(number);
        });
        return remedy.isPresent();
    }

    private void followUp() {
        askOrAnswer().ifPresent(request -> {
            counts.add(config, Incident.RESEND_REQUEST);
            engine.askFor(request);
        });
    }

    /** A counterparty that ignores the check of its numbering is still answered. One that leaves a gap is not. */
    private synchronized Optional<Request> askOrAnswer() {
        FixConnection current = link;
        if (current == null || !current.isOpen()) {
            early.releaseAll();
            return Optional.empty();
        }
        if (!engine.isLoggedOn()) {
            return Optional.empty();
        }
        long nowNs = System.nanoTime();
        Optional<Request> due = resends.due(numbering.wanted(), nowNs);
        early.releaseBefore(isAwaitingResend(nowNs) ? numbering.firstOwed() : Integer.MAX_VALUE);
        if (isCaughtUp(nowNs)) {
            for (FixEnvelope question : unanswered) {
                Runnable answer = () -> current.pass(question.text());
                if (question.type().equals(MsgType.LOGOUT)) {
                    numbering.onLogout();
                    mark();
                    presence.onLogout(answer);
                } else {
                    mark();
                    pipeline.add(new Pipeline.Then(answer));
                }
            }
            unanswered.clear();
        }
        return due;
    }

    private boolean isAwaitingResend(long nowNs) {
        return numbering.wanted().isPresent() && resends.unansweredFor(nowNs).compareTo(Resends.PATIENCE) <= 0;
    }

    private boolean isCaughtUp(long nowNs) {
        return !isAwaitingResend(nowNs) && !numbering.hasGap();
    }

    private void mark() {
        Bookmark bookmark = numbering.bookmark().before(early.first());
        if (!bookmark.equals(marked)) {
            marked = bookmark;
            pipeline.add(new Pipeline.Then(() -> store.setSaved(bookmark)));
        }
    }

    synchronized FixHealth health() {
        if (pipeline.isStopped()) {
            return new FixHealth(config.source(), State.FAILED, "a thread of the session has died: restart the node");
        }
        if (pipeline.stalledFor().compareTo(STUCK_AFTER) > 0) {
            return new FixHealth(
                    config.source(),
                    State.STUCK,
                    "the cluster has saved none of its reports for "
                            + pipeline.stalledFor().toSeconds() + " s");
        }
        String gap = numbering.hasGap() ? "there is a gap of " + Numbering.messages(numbering.missingCount()) : "";
        if (engine.isLoggedOn()) {
            long nowNs = System.nanoTime();
            if (numbering.hasGap() && resends.unansweredFor(nowNs).compareTo(STUCK_AFTER) > 0) {
                return new FixHealth(config.source(), State.STUCK, gap + ", and the counterparty does not resend it");
            }
            return nowNs - pulse.aliveNs(nowNs) > STUCK_AFTER.toNanos()
                    ? new FixHealth(config.source(), State.STUCK, "the counterparty has stopped answering")
                    : new FixHealth(config.source(), State.BOOKING, gap);
        }
        if (!refusal.isEmpty()) {
            return new FixHealth(config.source(), State.DROPPED, refusal);
        }
        return numbering.bookmark().loggedOut()
                ? new FixHealth(
                        config.source(), State.LOGGED_OUT, numbering.next() == 1 ? "it has never logged on here" : "")
                : new FixHealth(
                        config.source(),
                        State.DROPPED,
                        "the connection ended with no Logout" + (gap.isEmpty() ? "" : ", and " + gap));
    }

    private final class Findings implements Numbering.Listener {
        @Override
        public void onNewNumbering() {
            store.forgetSent();
            counts.add(config, Incident.NEW_NUMBERING);
            LOG.info("{} has begun a new numbering", config.senderCompId());
        }

        @Override
        public void onSkipped(int count) {
            counts.add(config, Incident.GAP_FILL);
            LOG.warn("{} skips {} that never arrived here", config.senderCompId(), Numbering.messages(count));
        }

        @Override
        public void onLoss(int number, String cause) {
            String text = "fills from " + config.senderCompId() + " may be lost: " + cause;
            LOG.error("{}", text);
            counts.add(config, Incident.LOSS);
            // A counterparty that keeps resetting raises one doubt an hour.
            pipeline.add(new Pipeline.OpenGap(
                    config.senderCompId() + "-" + Instant.now().truncatedTo(ChronoUnit.HOURS) + "-" + number, text));
        }
    }
}
