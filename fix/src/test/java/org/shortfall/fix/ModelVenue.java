package org.shortfall.fix;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.shortfall.cluster.FixSession;
import org.shortfall.fix.ModelTrades.Report;

/** A counterparty's session layer. It numbers and keeps its reports whether or not it is connected. */
final class ModelVenue {
    private record Kept(Report report, String sentAt) {}

    /** The BusinessMessageRejects that it has had. */
    final List<String> rejects = new ArrayList<>();

    /** Every message that it has put on a connection. */
    final List<String> written = new ArrayList<>();

    final FixSession session;
    private final Timeline time;
    private final Map<Integer, Kept> kept = new HashMap<>();
    private final boolean keepsReports;
    /** Whether it has gap-filled, with no earlier report to show, a number that the shards may not have seen. */
    boolean hasSkippedUnchecked;

    private int next = 1;
    private int askedAtLogon;
    private Duration clockLag = Duration.ZERO;
    private @Nullable SimulatedSocket socket;
    private boolean ignoresResendRequests;
    private boolean ignoresTestRequests;
    private boolean isAccepted;
    private boolean hasTriedLogon;
    private boolean isLoggedOut = true;

    ModelVenue(Timeline time, FixSession session, boolean keepsReports) {
        this.time = time;
        this.session = session;
        this.keepsReports = keepsReports;
    }

    /** Whether it has tried to log on before in this sequence, and has since come as far as this. */
    boolean hasPassed(int number) {
        return hasTriedLogon && next >= number;
    }

    int nextNumber() {
        return next;
    }

    void setClockBack(Duration step) {
        clockLag = clockLag.plus(step);
    }

    void ignoreResendRequests() {
        ignoresResendRequests = true;
    }

    void ignoreTestRequests() {
        ignoresTestRequests = true;
    }

    boolean isLoggedOn() {
        return socket != null && socket.isOpen() && isAccepted;
    }

    /** Its Logout was confirmed, or it has never come, and no Logon has been accepted since. */
    boolean isLoggedOut() {
        return isLoggedOut;
    }

    /** With {@code reset} it says so in tag 141. */
    void beginLogon(SimulatedNode node, boolean reset) {
        cut(true);
        if (reset) {
            renumber();
        }
        hasTriedLogon = true;
        socket = new SimulatedSocket(time, node, this::hear);
        write(next++, "A", "98=0|108=30|" + (reset ? "141=Y|" : ""));
    }

    boolean awaitLogon() {
        return time.passUntil(() -> isAccepted || socket == null || !socket.isOpen(), Duration.ofSeconds(10))
                && isLoggedOn();
    }

    void answerLogout() {
        write(next++, "5", "");
    }

    /** It asks again if it gets no answer, and gives up in the end. */
    void logOut() {
        for (int tries = 0; tries < 2 && isLoggedOn(); tries++) {
            write(next++, "5", "");
            var _ = time.passUntil(() -> isLoggedOut, Duration.ofSeconds(5));
        }
        cut(true);
    }

    void cut(boolean isSeen) {
        if (socket != null) {
            time.trace("the connection is cut", isSeen ? "" : "in silence");
            socket.cut(isSeen);
        }
        socket = null;
        isAccepted = false;
    }

    void renumber() {
        time.trace("the venue begins a new sequence");
        kept.clear();
        next = 1;
        hasTriedLogon = false;
    }

    void loseStore() {
        time.trace("the venue loses its store");
        kept.clear();
    }

    /** A SequenceReset that is no GapFill, after which it can resend nothing. */
    void skipAhead(int count) {
        loseStore();
        write(next, "4", "36=" + (next + count) + "|");
        next += count;
    }

    void send(Report report, boolean mayBeLost) {
        int number = next++;
        time.trace("the venue numbers", number, report);
        String now = ModelTrades.TIME.format(time.now());
        if (keepsReports) {
            kept.put(number, new Kept(report, now));
        }
        if (isLoggedOn() && socket != null && !(mayBeLost && time.chance(0.1))) {
            String text = frame(number, report.type(), report.body());
            socket.toNode(mayBeLost && time.chance(0.03) ? text.replace("37=O", "37=0") : text);
        }
    }

    void sendBehindLogon(Report report) {
        write(next, report.type(), report.body());
        send(report, false);
    }

    /** As an engine does that finds our Logon's number too high. */
    void askAtLogonFor(int first) {
        askedAtLogon = first;
    }

    void sendHeartbeat() {
        if (isLoggedOn()) {
            write(next++, "0", "");
        }
    }

    private void hear(FixEnvelope message) {
        switch (message.type()) {
            case "A" -> {
                isAccepted = true;
                isLoggedOut = false;
                if (askedAtLogon > 0) {
                    write(next++, "2", "7=" + askedAtLogon + "|16=0|");
                }
            }
            case "1" -> {
                if (!ignoresTestRequests) {
                    write(next++, "0", "112=" + message.field(112) + "|");
                }
            }
            case "2" -> resend(message.number(7), Math.min(message.number(16), next - 1));
            case "5" -> isLoggedOut |= isAccepted && message.field(58).isEmpty();
            case "j" -> rejects.add(message.field(58));
            default -> {}
        }
    }

    private void resend(int first, int last) {
        for (int number = first; number <= last && !ignoresResendRequests; ) {
            Kept again = kept.get(number);
            int from = number++;
            if (again != null) {
                write(from, again.report.type(), "43=Y|122=" + again.sentAt + "|" + again.report.body());
            } else {
                while (number <= last && !kept.containsKey(number)) {
                    number++;
                }
                hasSkippedUnchecked |= kept.keySet().stream().noneMatch(report -> report < from);
                write(from, "4", "43=Y|123=Y|36=" + number + "|");
            }
        }
    }

    private void write(int number, String type, String body) {
        if (socket != null) {
            socket.toNode(frame(number, type, body));
        }
    }

    private String frame(int number, String type, String body) {
        written.add(RawVenue.frame(
                session, number, type, ModelTrades.TIME.format(time.now().minus(clockLag)), body));
        return written.getLast();
    }
}
