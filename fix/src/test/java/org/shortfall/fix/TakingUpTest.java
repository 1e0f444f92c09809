package org.shortfall.fix;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.shortfall.client.Consistency;
import org.shortfall.cluster.FixDial;
import org.shortfall.cluster.FixSession;
import org.shortfall.fix.Bookmark.Landmark;
import org.shortfall.fix.PriorConnections.Earlier;
import org.shortfall.model.SessionBookmark;
import org.shortfall.model.SessionHours;
import org.shortfall.model.SessionProgress;
import org.shortfall.protocol.service.Query;
import org.shortfall.testing.Waits;

/** What a Logon finds of other connections, and they of it. */
@Tag("network")
class TakingUpTest {
    private static final FixSession SESSION = FixSession.of("venue", "4.4", "V");

    @Test
    void aSequenceThatIsProvedToBeOneCopysIsNoLossOfTheOthers() {
        Earlier own = new Earlier(1, true, false, new Bookmark(15, 15, new Landmark(14, 7), true), List.of());
        Earlier other = new Earlier(2, true, false, new Bookmark(55, 55, new Landmark(54, 8), false), List.of());
        PriorConnections proved = new PriorConnections(List.of(own, other), 60, 0, false, _ -> false);
        proved.onResent(new Landmark(14, 7));
        assertThat(proved.takeLoss()).isFalse();
        assertThat(proved.continued()).containsExactly(1L);

        PriorConnections renumbered = new PriorConnections(List.of(own, other), 60, 0, false, _ -> false);
        renumbered.onResent(new Landmark(14, 9));
        assertThat(renumbered.takeLoss()).isTrue();
    }

    @Test
    void aConnectionWithNoReportIsNotTakenUpAcrossANewSequence() {
        Bookmark noReport = new Bookmark(3, 3, Landmark.NONE, false);
        PriorConnections next = new PriorConnections(
                List.of(
                        new Earlier(1, false, false, noReport, List.of(), 1, 0),
                        new Earlier(2, true, false, noReport, List.of(), 1, 0)),
                5,
                0,
                false,
                _ -> false);
        next.onSameSequence();
        assertThat(next.continued()).containsExactly(2L);
    }

    @Test
    void theShardsHearOfALogonThatWaitsBehindAnotherConnection(@TempDir Path folder) throws Exception {
        try (FixCluster cluster = new FixCluster(folder, false, List.of(SESSION));
                Counterparty _ = cluster.logOn(SESSION);
                Socket second = new Socket(
                        InetAddress.getLoopbackAddress(),
                        cluster.folder.config().node("a1").fixPort())) {
            Waits.await(() -> states(cluster).equals(List.of(SessionProgress.State.LOGGED_ON)));
            String logon = "98=0|108=30|554=" + cluster.folder.adminToken() + "|";
            second.getOutputStream()
                    .write(RawVenue.frame(SESSION, 9, "A", logon).getBytes(ISO_8859_1));
            Waits.await(() -> states(cluster).contains(SessionProgress.State.OPENING));
            Waits.await(() -> states(cluster).equals(List.of(SessionProgress.State.LOGGED_ON)));
        }
    }

    @Test
    void aDialledLogonGoesOnFromAConnectionThatCameAndWentWhileItWaited(@TempDir Path folder) throws Exception {
        try (ServerSocket port = listen();
                FixCluster cluster = new FixCluster(folder, false, List.of(dialling(port)));
                RawVenue venue = new RawVenue(port.accept(), SESSION)) {
            venue.await("A");
            tell(cluster, SessionProgress.State.DROPPED, new SessionBookmark(9, 9, 7, 1, List.of(), true, true));
            Thread.sleep(3000);
            venue.send(9, "A", "98=0|108=30|");
            assertThat(venue.await("2")).contains("|7=7|");
        }
    }

    @Test
    void aLogonThatExpectsAnEarlierNumberGetsAGapFill(@TempDir Path folder) throws Exception {
        try (ServerSocket port = listen();
                FixCluster _ = new FixCluster(folder, false, List.of(dialling(port)))) {
            try (RawVenue venue = new RawVenue(port.accept(), SESSION)) {
                venue.await("A");
                venue.send(1, "A", "98=0|108=30|789=2|");
                assertThat(venue.await("1")).contains("|34=2|");
            }
            try (RawVenue venue = new RawVenue(port.accept(), SESSION)) {
                venue.await("A");
                venue.send(1, "A", "98=0|108=30|789=1|");
                assertThat(venue.await("4")).contains("|34=1|", "|123=Y|");
            }
        }
    }

    @Test
    @ExpectedToFail(
            value = "A dialled connection that dies just after it began a new sequence is taken for a loss",
            withExceptions = AssertionError.class)
    void aDialledNewSequenceThatGoesOnAfterACutIsNoLoss() {
        Earlier yesterdays = new Earlier(1, true, true, new Bookmark(5, 5, new Landmark(3, 7), true), List.of());
        Earlier cut = new Earlier(2, true, false, Bookmark.UNKNOWN, List.of());
        PriorConnections next = new PriorConnections(List.of(yesterdays, cut), 9, 0, false, _ -> false);
        next.onResent(new Landmark(3, 8));
        next.onNewSequence();
        assertThat(next.takeLoss()).isFalse();
    }

    @Test
    void aVenueThatNeverLogsOnFlagsItsAccounts(@TempDir Path folder) throws Exception {
        try (FixCluster cluster = new FixCluster(
                        folder, false, List.of(SESSION.withDelivery(null, true, SessionHours.ALWAYS, null, null)));
                Stalls stalls = new Stalls()) {
            cluster.buyer(SESSION, "A");
            long startNs = System.nanoTime();

            Waits.await(() -> cluster.margin("A").incomplete());

            assertThat(stalls.runSince(startNs)).isLessThan(Duration.ofSeconds(6));
            Thread.sleep(Duration.ofSeconds(6).minusNanos(System.nanoTime() - startNs));
            assertThat(cluster.margin("A").incomplete()).as("the flag lasts").isTrue();
        }
    }

    @Test
    void aVenueIsDialledOnlyWithinItsHours(@TempDir Path folder) throws Exception {
        DayOfWeek today = LocalDate.now(ZoneOffset.UTC).getDayOfWeek();
        try (ServerSocket open = listen();
                ServerSocket closed = listen();
                FixCluster _ = new FixCluster(
                        folder,
                        false,
                        List.of(
                                dialling(open)
                                        .withDelivery(
                                                null,
                                                true,
                                                today + "-" + today.plus(1) + " 00:00-24:00 UTC",
                                                null,
                                                null),
                                FixSession.of("other", "4.4", "W")
                                        .withDial(dialling(closed).dial())
                                        .withDelivery(null, true, today.plus(3) + " 09:00-17:00 UTC", null, null)));
                Socket _ = open.accept()) {
            closed.setSoTimeout(3000);
            assertThatThrownBy(closed::accept).isInstanceOf(SocketTimeoutException.class);
        }
    }

    private static ServerSocket listen() throws IOException {
        ServerSocket port = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        port.setSoTimeout(60_000);
        return port;
    }

    private static FixSession dialling(ServerSocket port) {
        return SESSION.withDial(new FixDial(
                "127.0.0.1",
                port.getLocalPort(),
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
                Map.of()));
    }

    private static void tell(FixCluster cluster, SessionProgress.State state, SessionBookmark bookmark) {
        cluster.client
                .submit(new SessionProgress("venue", "V", "b1", 1, 1, state, bookmark, List.of(), null))
                .join();
    }

    private static List<SessionProgress.State> states(FixCluster cluster) {
        return cluster
                .client
                .query(1, new Query.SessionCopies("V"), Consistency.CONFIRMED)
                .join()
                .value()
                .copies()
                .stream()
                .map(copy -> copy.latest().state())
                .toList();
    }
}
