package org.shortfall.fix;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.cluster.FixDial;
import org.shortfall.cluster.FixHealth.State;
import org.shortfall.cluster.FixSession;

@Tag("network")
class RefusedDialTest {
    @Test
    void aRefusedLogonShowsInTheHealthAndTheNumberThatIsAskedForIsTaken(@TempDir Path folder) throws Exception {
        try (ServerSocket venue = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            venue.setSoTimeout(60_000);
            FixDial dial = new FixDial(
                    "127.0.0.1",
                    venue.getLocalPort(),
                    List.of("a1"),
                    null,
                    null,
                    30,
                    1,
                    false,
                    false,
                    null,
                    null,
                    null,
                    Map.of());
            FixSession session = FixSession.of("strict", "4.4", "STRICT").withDial(dial);
            try (FixCluster cluster = new FixCluster(folder, false, List.of(session))) {
                refuse(venue, session, "The signature is missing");
                assertThat(cluster.awaitState("strict", State.DROPPED).reason()).contains("did not accept the Logon");
                assertThat(refuse(venue, session, "A week's first Logon must have sequence number 1"))
                        .doesNotContain("|34=1|");
                assertThat(refuse(venue, session, "Closed")).contains("|34=1|");

                String fromTest = RawVenue.frame(session, 1, "A", "98=0|108=30|464=Y|");
                assertThat(answerUntilHeard(venue, fromTest)).contains("|35=A|").doesNotContain("|35=1|");
            }
        }
    }

    /** Answers the next Logon with a Logout, and returns that Logon. */
    private static String refuse(ServerSocket venue, FixSession session, String text) throws IOException {
        return answerUntilHeard(venue, RawVenue.frame(session, 1, "5", "58=" + text + "|"));
    }

    /** Returns all that the node sends before it closes the connection. */
    private static String answerUntilHeard(ServerSocket venue, String reply) throws IOException {
        String logon = answer(venue, reply);
        // The engine may drop one call before its Logon, while it is still ending the last one.
        logon = logon.isEmpty() ? answer(venue, reply) : logon;
        assertThat(logon).contains("|35=A|");
        return logon;
    }

    private static String answer(ServerSocket venue, String reply) throws IOException {
        try (Socket call = venue.accept()) {
            call.setSoTimeout(30_000);
            int first = call.getInputStream().read();
            if (first < 0) {
                return "";
            }
            call.getOutputStream().write(reply.getBytes(ISO_8859_1));
            return ((char) first + new String(call.getInputStream().readAllBytes(), ISO_8859_1)).replace('\001', '|');
        }
    }
}
