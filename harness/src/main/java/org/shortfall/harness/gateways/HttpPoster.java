package org.shortfall.harness.gateways;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.time.Duration;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;

/** One kept-alive connection that posts JSON, for one thread. The JDK's client would hand each call between three. */
final class HttpPoster implements AutoCloseable {
    static final String TIME_PATTERN = "uuuu-MM-dd'T'HH:mm:ss";
    static final int OK = 200;
    static final int TRY_AGAIN = 503;

    /** A node gives up on inputs after 4 s, so one that is silent for this long is gone. */
    private static final Duration SILENCE = Duration.ofSeconds(10);

    private static final String CONTENT_LENGTH = "content-length:";

    @SuppressWarnings("ArrayRecordComponent") // it is never compared
    record Reply(int status, byte[] body) {
        @Override
        public String toString() {
            return status + " " + new String(body, 0, Math.min(body.length, 300), UTF_8);
        }
    }

    private final Dialler dialler;
    private final String head;
    private final WireText request = new WireText(TIME_PATTERN);
    private @Nullable Socket socket;
    private InputStream in = InputStream.nullInputStream();

    HttpPoster(Dialler dialler, String path, String apiToken) {
        this.dialler = dialler;
        head = "POST " + path + " HTTP/1.1\r\nHost: shortfall\r\nAuthorization: Bearer " + apiToken
                + "\r\nContent-Type: application/json\r\nContent-Length: ";
    }

    /** A connection that fails counts as a 503, and the next call goes to another node. */
    Reply post(WireText body) {
        try {
            request.clear()
                    .add(head)
                    .whole(body.length())
                    .add("\r\n\r\n")
                    .add(body)
                    .writeTo(connected().getOutputStream());
            return readReply();
        } catch (IOException e) {
            close();
            return new Reply(TRY_AGAIN, e.toString().getBytes(UTF_8));
        }
    }

    /** So that no call waits for the TLS handshake. If it fails, the first call tries again. */
    void connect() {
        try {
            if (connected() instanceof SSLSocket secured) {
                secured.startHandshake();
            }
        } catch (IOException _) {
            close();
        }
    }

    private Socket connected() throws IOException {
        if (socket == null) {
            socket = dialler.next(SILENCE);
            in = new BufferedInputStream(socket.getInputStream());
        }
        return socket;
    }

    private Reply readReply() throws IOException {
        int status = Integer.parseInt(line().split(" ", 3)[1]);
        int length = 0;
        for (String header = line(); !header.isEmpty(); header = line()) {
            if (header.regionMatches(true, 0, CONTENT_LENGTH, 0, CONTENT_LENGTH.length())) {
                length = Integer.parseInt(
                        header.substring(CONTENT_LENGTH.length()).strip());
            }
        }
        byte[] body = in.readNBytes(length);
        if (body.length < length) {
            throw new EOFException();
        }
        return new Reply(status, body);
    }

    private String line() throws IOException {
        return Delimited.next(in, '\n').strip();
    }

    @Override
    public void close() {
        Dialler.hangUp(socket);
        socket = null;
    }
}
