package org.shortfall.fix;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import org.shortfall.cluster.FixSession;
import org.shortfall.cluster.NodeConfig;

/** A FIX 4.4 counterparty that sends just what it is told, which an engine would not. A bar stands for SOH. */
final class RawVenue implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    /** A report that is resent after midnight must keep its date. */
    @SuppressWarnings("TimeInStaticInitializer")
    private static final String TRADE_DATE = LocalDate.now(ZoneOffset.UTC).format(DateTimeFormatter.BASIC_ISO_DATE);

    private final FixSession session;
    private final Socket socket;
    private final InputStream in;

    /** Returns once logged on. {@code more} is added to the Logon. */
    RawVenue(FixCluster cluster, FixSession session, int number, String more) throws Exception {
        this.session = session;
        NodeConfig node = cluster.folder.config().node(cluster.gatewayNode);
        socket = new Socket(node.host(), node.fixPort());
        in = new BufferedInputStream(socket.getInputStream());
        send(number, "A", more + "98=0|108=30|554=" + cluster.folder.adminToken() + "|");
        await("A");
    }

    /** For a call that the cluster has made. */
    RawVenue(Socket call, FixSession session) throws IOException {
        this.session = session;
        socket = call;
        in = new BufferedInputStream(socket.getInputStream());
    }

    /** The body of a report that buys one ACME at 49, and so adds 1 to the account's equity. */
    static String fill(String account, String execId) {
        return "17=%s|150=F|1=%s|55=ACME|54=1|32=1|31=49|75=%s|".formatted(execId, account, TRADE_DATE);
    }

    static String frame(FixSession session, int number, String type, String body) {
        return frame(session, number, type, "20270105-12:00:00", body);
    }

    static String frame(FixSession session, int number, String type, String sentAt, String body) {
        String rest = "35=%s|49=%s|56=%s|34=%d|52=%s|%s"
                .formatted(type, session.senderCompId(), session.targetCompId(), number, sentAt, body);
        String text = ("8=FIX.4.4|9=" + rest.length() + "|" + rest).replace('|', '\001');
        return text + "10=%03d\001".formatted(text.chars().sum() % 256);
    }

    void send(int number, String type, String body) throws IOException {
        write(frame(session, number, type, body));
    }

    /** The price is changed after the checksum is made. */
    void sendGarbled(int number, String body) throws IOException {
        write(frame(session, number, "8", body).replace("31=49", "31=48"));
    }

    void write(String text) throws IOException {
        socket.getOutputStream().write(text.getBytes(ISO_8859_1));
    }

    /** Returns once the cluster has saved all before this number. */
    void awaitSaved(int number) throws IOException {
        send(number, "1", "112=sync|");
        await("0");
    }

    /** Answers the latest TestRequest that has come, or else the next. */
    void answerProbe(int number) throws IOException {
        String probe = await("1");
        while (in.available() > 0) {
            String later = read("1", Duration.ofMillis(50));
            probe = later.isEmpty() ? probe : later;
        }
        send(number, "0", probe.replaceAll(".*\\|(112=[^|]*\\|).*", "$1"));
    }

    /** The next message of this type. */
    String await(String type) throws IOException {
        String message = read(type, PATIENCE);
        if (message.isEmpty()) {
            throw new AssertionError("no message of type " + type + " came");
        }
        return message;
    }

    /** The next message of this type, or nothing if the connection ends or is silent for so long. */
    String read(String type, Duration patience) throws IOException {
        socket.setSoTimeout((int) patience.toMillis());
        StringBuilder text = new StringBuilder();
        try {
            for (int next; (next = in.read()) >= 0; ) {
                text.append(next == 1 ? '|' : (char) next);
                if (next == 1 && text.lastIndexOf("|10=") == text.length() - "|10=000|".length()) {
                    if (text.indexOf("|35=" + type + "|") >= 0) {
                        return text.toString();
                    }
                    text.setLength(0);
                }
            }
            return "";
        } catch (SocketTimeoutException e) {
            return "";
        }
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
