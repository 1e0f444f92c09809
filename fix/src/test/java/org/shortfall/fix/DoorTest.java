package org.shortfall.fix;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchIOException;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.cluster.FixHealth;
import org.shortfall.cluster.FixSession;
import org.shortfall.cluster.NodeConfig;

/** Callers that have not logged on. */
@Tag("network")
class DoorTest {
    private static final FixSession SESSION = FixSession.of("door", "4.4", "DOOR");

    private static final FixSession TEST_SESSION =
            FixSession.of("trial", "4.4", "TRIAL").withCounterparty(null, null, true);

    private static FixCluster cluster;

    @BeforeAll
    static void start(@TempDir Path folder) {
        cluster = new FixCluster(folder, false, List.of(SESSION, TEST_SESSION));
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    private static Socket connect() throws IOException {
        NodeConfig node = cluster.folder.config().node("a1");
        Socket socket = new Socket(node.host(), node.fixPort());
        socket.setSoTimeout(30_000);
        return socket;
    }

    @Test
    void aLogonWithAWrongLengthLeavesItsPasswordOutOfTheLog() throws Exception {
        String logon = RawVenue.frame(SESSION, 1, "A", "554=sesame|98=0|108=30|");
        ByteArrayOutputStream log = new ByteArrayOutputStream();
        PrintStream before = System.err;
        System.setErr(new PrintStream(log, true, ISO_8859_1));
        try (Socket socket = connect()) {
            socket.getOutputStream().write(logon.replaceFirst("9=\\d+", "9=60").getBytes(ISO_8859_1));
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        } finally {
            System.setErr(before);
        }
        assertThat(log.toString(ISO_8859_1))
                .doesNotContainIgnoringCase(
                        "sesame", HexFormat.ofDelimiter(" ").formatHex("sesame".getBytes(ISO_8859_1)))
                .contains("BodyLength (9)");
    }

    @Test
    void aTestLogonIsAnsweredOnlyInATestSession() throws Exception {
        assertThat(answersTestLogon(SESSION)).isFalse();
        assertThat(answersTestLogon(TEST_SESSION)).isTrue();
    }

    private static boolean answersTestLogon(FixSession session) throws IOException {
        String logon = RawVenue.frame(session, 1, "A", "98=0|108=30|464=Y|554=" + cluster.folder.adminToken() + "|");
        try (Socket socket = connect()) {
            socket.getOutputStream().write(logon.getBytes(ISO_8859_1));
            return socket.getInputStream().read() != -1;
        }
    }

    @Test
    void aCrowdOfSlowCallersGivesWayAndIsClosedInTime() throws Exception {
        List<Socket> crowd = new ArrayList<>();
        try {
            while (crowd.size() < 300) {
                crowd.add(connect());
            }
            try (RawVenue _ = new RawVenue(cluster, SESSION, 1, "")) {
                cluster.awaitState("door", FixHealth.State.BOOKING);
            }
            Socket slow = crowd.getLast();
            slow.getOutputStream().write("8=FIX.4.4\0019=900\001".getBytes(ISO_8859_1));
            assertThat(catchIOException(() -> {
                        for (int sent = 0; sent < 100; sent++) {
                            slow.getOutputStream().write('x');
                            Thread.sleep(Duration.ofMillis(200));
                        }
                    }))
                    .isNotNull();
        } finally {
            for (Socket caller : crowd) {
                caller.close();
            }
        }
    }
}
