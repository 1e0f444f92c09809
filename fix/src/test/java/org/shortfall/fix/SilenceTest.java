package org.shortfall.fix;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.fix.RawVenue.fill;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.cluster.FixHealth.State;
import org.shortfall.cluster.FixSession;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.model.GapDismissal;
import org.shortfall.model.SessionBookmark;
import org.shortfall.model.SessionProgress;
import org.shortfall.testing.Waits;

/** Connections that end or go dead, on a shard with no feed. Each session's source is also its account. */
@Tag("network")
@Tag("realtime")
class SilenceTest {
    private static final Duration PROMISED = Duration.ofSeconds(5);

    /** Under the second by which an idle session's answers are early enough to keep its connection. */
    private static final Duration HARMLESS_STALL = Duration.ofMillis(500);

    private FixCluster cluster;

    @BeforeEach
    void start(@TempDir Path folder) {
        var sessions = Stream.of("CLOSED", "DEAD", "LEFT", "IDLE", "DEAF", "MUTE", "MOVED")
                .map(SilenceTest::session)
                .toList();
        cluster = new FixCluster(folder, false, sessions);
        sessions.forEach(session -> cluster.buyer(session, session.source()));
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    private static FixSession session(String name) {
        return FixSession.of(name, "4.4", name);
    }

    /** It has answered a TestRequest, and used the numbers up to 4. */
    private RawVenue trading(String name) throws Exception {
        RawVenue venue = new RawVenue(cluster, session(name), 1, "");
        venue.answerProbe(2);
        venue.send(3, "8", fill(name, "1"));
        venue.awaitSaved(4);
        return venue;
    }

    private boolean isFlagged(String name) {
        return cluster.margin(name).incomplete();
    }

    /** Each answer vouches for a few seconds only, so the venue goes on answering, as a live one does. */
    private void answerProbesUntil(RawVenue venue, int firstNumber, BooleanSupplier condition) throws IOException {
        for (int answered = 0; !condition.getAsBoolean(); answered++) {
            assertThat(answered).as("probes answered").isLessThan(60);
            venue.answerProbe(firstNumber + answered);
        }
    }

    private boolean isBooking(String name) {
        return cluster.gateway.health().stream()
                .anyMatch(one -> one.source().equals(name) && one.state() == State.BOOKING);
    }

    private void assertFlaggedInTime(String name) throws InterruptedException {
        try (Stalls stalls = new Stalls()) {
            long startNs = System.nanoTime();
            Waits.await(() -> isFlagged(name));
            assertThat(stalls.runSince(startNs)).isLessThan(PROMISED);
        }
    }

    @Test
    void aClosedConnectionFlagsItsAccountsUntilTheResendIsSaved() throws Exception {
        trading("CLOSED").close();
        assertFlaggedInTime("CLOSED");
        try (RawVenue venue = new RawVenue(cluster, session("CLOSED"), 6, "")) {
            assertThat(venue.await("2")).contains("|7=5|");
            Thread.sleep(700);
            assertThat(isFlagged("CLOSED")).isTrue();
            venue.send(5, "8", "43=Y|" + fill("CLOSED", "2"));
            venue.await("2");
            venue.send(3, "8", "43=Y|" + fill("CLOSED", "1"));
            answerProbesUntil(venue, 7, () -> !isFlagged("CLOSED"));

            assertThat(cluster.margin("CLOSED").equity()).isEqualByComparingTo("2");
        }
    }

    @Test
    void aResetHereAfterTheSessionWasLostAtAnotherNodeFlagsUntilItIsDismissed() throws Exception {
        SessionBookmark reached = new SessionBookmark(90, 90, 80, 1, List.of(), true, true);
        cluster.client
                .submit(new SessionProgress(
                        "MOVED", "MOVED", "b1", 1, 1, SessionProgress.State.LOGGED_ON, reached, List.of(), null))
                .join();
        try (Counterparty venue = cluster.logOn(session("MOVED"))) {
            venue.send(Messages.buying("4.4", "MOVED", "ACME").fill("1", 1, "49"));
            assertFlaggedInTime("MOVED");
            Thread.sleep(1500);
            assertThat(cluster.margin("MOVED").reasons())
                    .singleElement()
                    .asString()
                    .contains("gap reset-MOVED");
            cluster.client
                    .submit(new GapDismissal("reset-MOVED", "ann", "loaded"))
                    .join();
            assertThat(isFlagged("MOVED")).isFalse();
        }
    }

    @Test
    void aConnectionThatDiesWithNoSignFlagsItsAccountsAndYieldsToTheNextLogon() throws Exception {
        try (RawVenue _ = trading("DEAD")) {
            assertFlaggedInTime("DEAD");
            assertThat(cluster.awaitState("DEAD", State.STUCK).reason()).contains("stopped answering");
            try (RawVenue venue = new RawVenue(cluster, session("DEAD"), 5, "")) {
                venue.await("2");
                venue.send(3, "8", "43=Y|" + fill("DEAD", "1"));
                Thread.sleep(3000);
                assertThat(isFlagged("DEAD")).as("before any probe is answered").isTrue();
                answerProbesUntil(venue, 6, () -> !isFlagged("DEAD") && isBooking("DEAD"));
            }
        }
    }

    @Test
    void aVenueThatHasNeverAnsweredAnythingIsFlaggedWhileItIsSilent() throws Exception {
        try (RawVenue venue = new RawVenue(cluster, session("MUTE"), 1, "")) {
            venue.send(2, "8", fill("MUTE", "1"));
            assertFlaggedInTime("MUTE");
            venue.send(3, "0", "");
            Waits.await(() -> !isFlagged("MUTE"));
        }
    }

    /** A stall may let a lease run out, or make a live connection look dead. {@link IdleSessionTest} checks the same with none. */
    @Test
    void aLogoutOrAnIdleSessionFlagsNobodyAndALiveConnectionIsNotDisplaced() throws Exception {
        NodeConfig node = cluster.folder.config().node("a1");
        long startNs = System.nanoTime();
        try (Counterparty idle = cluster.logOn(session("IDLE"));
                Stalls stalls = new Stalls();
                RawVenue deaf = new RawVenue(cluster, session("DEAF"), 1, "");
                RawVenue left = trading("LEFT");
                Socket second = new Socket(node.host(), node.fixPort())) {
            idle.send(Messages.buying("4.4", "IDLE", "ACME").fill("1", 1, "49"));
            deaf.send(2, "8", fill("DEAF", "1"));
            left.send(5, "5", "");
            left.await("5");
            String logon = "98=0|108=30|141=Y|554=" + cluster.folder.adminToken() + "|";
            second.getOutputStream()
                    .write(RawVenue.frame(session("IDLE"), 1, "A", logon).getBytes(ISO_8859_1));
            boolean wasFlagged = false;
            for (int poll = 0; poll < 60; poll++) {
                if (!deaf.read("2", Duration.ofMillis(100)).isEmpty()) {
                    deaf.send(1, "4", "43=Y|123=Y|36=2|");
                }
                assertThat(isFlagged("LEFT")).isFalse();
                wasFlagged |= isFlagged("IDLE") || isFlagged("DEAF");
            }
            if (wasFlagged || idle.disconnects() > 0) {
                assertThat(stalls.lostSince(startNs))
                        .as(
                                "the stalls that must explain a flag (%s) or %d disconnections",
                                wasFlagged, idle.disconnects())
                        .isGreaterThan(HARMLESS_STALL);
            }
            if (idle.disconnects() == 0) {
                second.setSoTimeout((int) PROMISED.toMillis());
                assertThat(second.getInputStream().read()).isEqualTo(-1);
            }
        }
    }
}
