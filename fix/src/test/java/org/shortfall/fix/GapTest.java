package org.shortfall.fix;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchIOException;
import static org.shortfall.fix.RawVenue.fill;

import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.shortfall.cluster.FixHealth;
import org.shortfall.cluster.FixHealth.State;
import org.shortfall.cluster.FixSession;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.model.Decimals;
import org.shortfall.model.Instrument;
import org.shortfall.testing.Waits;

/** Counterparties that misbehave. Each session's source is also its account, whose equity counts the fills booked. */
@Tag("network")
class GapTest {
    private static final Duration A_WHILE = Duration.ofMillis(300);

    private FixCluster cluster;

    @BeforeEach
    void start(@TempDir Path folder) {
        var sessions = Stream.of("LOGOUT", "SKIP", "RESET", "BROKEN", "MUTE", "AGAIN", "HUGE", "ORDER", "WRONG", "LEG")
                .map(GapTest::session)
                .toList();
        cluster = new FixCluster(folder, false, sessions);
        sessions.forEach(session -> cluster.buyer(session, session.source()));
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    private static FixSession session(String name) {
        return FixSession.of(name, "4.4", name).withReports("both", null);
    }

    private RawVenue logOn(String name) throws Exception {
        return new RawVenue(cluster, session(name), 1, "");
    }

    private void assertBooked(String name, int fills, int losses) {
        assertThat(cluster.margin(name).equity().intValueExact()).isEqualTo(fills);
        assertThat(cluster.gateway.count(name, Incident.LOSS)).isEqualTo(losses);
    }

    @Test
    void aLogoutIsConfirmedOnlyOnceTheGapBeforeItIsSaved() throws Exception {
        try (RawVenue venue = logOn("LOGOUT")) {
            venue.sendGarbled(2, fill("LOGOUT", "1"));
            venue.send(3, "5", "");
            assertThat(venue.await("2")).contains("|7=2|16=2|");
            assertThat(venue.read("5", A_WHILE)).isEmpty();
            venue.send(2, "8", "43=Y|" + fill("LOGOUT", "1"));
            venue.await("5");
        }
        assertBooked("LOGOUT", 1, 0);
        cluster.awaitState("LOGOUT", State.LOGGED_OUT);
        try (RawVenue venue = new RawVenue(cluster, session("LOGOUT"), 1, "141=Y|")) {
            venue.send(2, "8", fill("LOGOUT", "2"));
            venue.awaitSaved(3);
        }
        assertBooked("LOGOUT", 2, 0);
        cluster.awaitState("LOGOUT", State.DROPPED);
    }

    @Test
    void fillsAfterAGapOutliveAGapFillOrAResetAndTheLossIsTold() throws Exception {
        for (String name : new String[] {"SKIP", "RESET"}) {
            try (RawVenue venue = logOn(name)) {
                venue.send(3, "8", fill(name, "1"));
                venue.send(4, "8", fill(name, "2"));
                venue.await("2");
                venue.send(2, "4", name.equals("SKIP") ? "43=Y|123=Y|36=5|" : "36=5|");
                venue.awaitSaved(5);
            }
            assertBooked(name, 2, 1);
            assertThat(cluster.margin(name).incomplete()).isTrue();
        }
    }

    @Test
    void aNumberThatIsTooLowGetsALogoutThatSaysSo() throws Exception {
        try (RawVenue venue = logOn("RESET")) {
            venue.awaitSaved(2);
            venue.send(2, "8", fill("RESET", "1"));
            assertThat(venue.await("5")).contains("|58=MsgSeqNum too low, expecting 3 but received 2|");
            cluster.awaitState("RESET", State.DROPPED);
        }
        Waits.await(() -> cluster.margin("RESET").equity().intValueExact() == 1);
    }

    @ParameterizedTest
    @CsvSource({"36=2|, 3", "36=2|, 4", "123=Y|36=2|, 4"})
    void aSequenceResetDownwardsIsRejectedAndTheSessionGoesOn(String reset, int next) throws Exception {
        try (RawVenue venue = logOn("RESET")) {
            venue.awaitSaved(2);
            venue.send(3, "4", reset);
            assertThat(venue.await("3")).contains("|45=3|", "|371=36|", "|373=5|");
            venue.send(next, "8", fill("RESET", "1"));
            venue.awaitSaved(next + 1);
        }
        assertBooked("RESET", 1, 0);
    }

    @Test
    void aSessionWhoseLogonIsRefusedSaysSoUntilOneSucceeds() throws Exception {
        NodeConfig node = cluster.folder.config().node("a1");
        try (Socket socket = new Socket(node.host(), node.fixPort())) {
            socket.getOutputStream()
                    .write(RawVenue.frame(session("WRONG"), 1, "A", "98=0|108=30|554=old|")
                            .getBytes(StandardCharsets.ISO_8859_1));
            assertThat(cluster.awaitState("WRONG", State.DROPPED).reason()).contains("Logon was refused");
        }
        try (RawVenue _ = logOn("WRONG")) {
            cluster.awaitState("WRONG", State.BOOKING);
        }
    }

    @Test
    void aBustWithNoDateWaitsForItsTradeToBeResent() throws Exception {
        String today = LocalDate.now(ZoneOffset.UTC).format(DateTimeFormatter.BASIC_ISO_DATE);
        String yesterday = LocalDate.now(ZoneOffset.UTC).minusDays(1).format(DateTimeFormatter.BASIC_ISO_DATE);
        try (RawVenue venue = logOn("ORDER")) {
            venue.send(3, "8", "17=B|19=T|150=H|1=ORDER|55=ACME|54=1|60=" + today + "-00:00:00|");
            venue.await("2");
            venue.send(2, "8", "43=Y|17=T|150=F|1=ORDER|55=ACME|54=1|32=1|31=49|60=" + yesterday + "-23:58:00|");
            venue.awaitSaved(4);
        }
        assertBooked("ORDER", 0, 0);
        assertThat(cluster.gateway.count("ORDER", Result.SAVED)).isEqualTo(2);
    }

    @Test
    void aBustWaitsForAResendHoweverSlow() throws Exception {
        try (RawVenue venue = logOn("ORDER")) {
            venue.send(3, "8", fill("ORDER", "B").replace("150=F|1=ORDER", "150=H|19=T"));
            venue.await("2");
            venue.await("2");
            venue.send(2, "8", "43=Y|" + fill("ORDER", "T"));
            venue.awaitSaved(4);
            Waits.await(() -> cluster.margin("ORDER").reasons().toString().contains("Account (1) is missing"));
        }
    }

    @Test
    void anUnmarkedLegIsNotBookedAgainFromASummaryThatFollowsARestart() throws Exception {
        cluster.client.submit(Instrument.stock("BETA", 50 * Decimals.ONE)).join();
        String first = "37=O|" + fill("LEG", "1");
        try (RawVenue venue = logOn("LEG")) {
            venue.send(2, "8", first);
            venue.awaitSaved(3);
        }
        cluster.gateway.close();
        cluster.startGateway();
        try (RawVenue venue = new RawVenue(cluster, session("LEG"), 4, "")) {
            String legs = "555=2|600=ACME|624=1|687=1|637=49|600=BETA|624=1|687=1|637=49|";
            venue.send(5, "8", "37=O|442=3|" + fill("LEG", "S") + legs);
            assertThat(venue.await("2")).contains("|7=2|");
            venue.send(2, "8", "43=Y|" + first);
            venue.send(3, "4", "43=Y|123=Y|36=4|");
            venue.awaitSaved(6);
            assertBooked("LEG", 1, 0);
            venue.send(7, "8", "37=O|" + fill("LEG", "2").replace("ACME", "BETA"));
            venue.awaitSaved(8);
            assertBooked("LEG", 2, 0);
            assertThat(cluster.margin("LEG").incomplete()).isFalse();
            venue.send(9, "8", "97=Y|" + first);
            venue.awaitSaved(10);
        }
        assertBooked("LEG", 2, 0);
        assertThat(cluster.margin("LEG").incomplete()).isFalse();
    }

    @Test
    void messagesThatCanNotBeParsedStopNothing() throws Exception {
        try (RawVenue venue = logOn("BROKEN")) {
            venue.send(2, "8", "x=1|=|453=|");
            venue.send(3, "8", fill("BROKEN", "1"));
            assertThat(venue.await("j")).contains("|45=2|");
            venue.write(RawVenue.frame(session("BROKEN"), 4, "8", fill("BROKEN", "2"))
                    .replace("55=ACME", "55=ACMEXX"));
            venue.send(5, "8", fill("BROKEN", "3"));
            assertThat(venue.await("2")).contains("|7=4|16=4|");
            venue.send(4, "8", "43=Y|" + fill("BROKEN", "2"));
            venue.awaitSaved(6);
        }
        assertBooked("BROKEN", 3, 0);
    }

    @Test
    void aMessageThatIsTooLongAtEachResendIsGivenUpAndTold() throws Exception {
        String huge = RawVenue.frame(session("HUGE"), 2, "8", "58=" + "x".repeat(300_000) + "|");
        for (int logon : new int[] {1, 3, 4}) {
            try (RawVenue venue = new RawVenue(cluster, session("HUGE"), logon, "")) {
                // The Logon's answer can come while the state is still that of the connection before.
                Waits.await(() -> cluster.gateway.health().stream()
                        .noneMatch(one -> one.source().equals("HUGE") && one.state() == State.DROPPED));
                var _ = catchIOException(() -> venue.write(huge));
                cluster.awaitState("HUGE", State.DROPPED);
            }
        }
        assertBooked("HUGE", 0, 1);
    }

    @Test
    void aSessionWhoseResendNeverComesBooksTheRestAndSaysThatItIsStuck() throws Exception {
        try (RawVenue venue = logOn("MUTE")) {
            venue.send(3, "8", fill("MUTE", "2"));
            venue.await("2");
            assertThat(venue.await("2")).contains("|7=2|16=2|");
            FixHealth health = cluster.awaitState("MUTE", State.STUCK);
            assertThat(health.reason()).contains("does not resend");
            assertBooked("MUTE", 1, 0);
            assertThat(cluster.margin("MUTE").incomplete()).isTrue();
            venue.send(2, "8", "43=Y|" + fill("MUTE", "1"));
            venue.awaitSaved(4);
            cluster.awaitState("MUTE", State.BOOKING);
            assertBooked("MUTE", 2, 0);
            Waits.await(() -> !cluster.margin("MUTE").incomplete());
        }
    }

    @Test
    void aNewDayWhoseLogonHasTheVeryNumberExpectedIsStillReadWhole() throws Exception {
        try (RawVenue venue = logOn("AGAIN")) {
            venue.send(2, "8", fill("AGAIN", "MONDAY"));
            venue.send(3, "5", "");
            venue.await("5");
        }
        try (RawVenue venue = new RawVenue(cluster, session("AGAIN"), 4, "")) {
            assertThat(venue.await("2")).contains("|7=2|16=3|");
            venue.send(2, "8", "43=Y|" + fill("AGAIN", "TUESDAY2"));
            venue.send(3, "8", "43=Y|" + fill("AGAIN", "TUESDAY3"));
            assertThat(venue.await("2")).contains("|7=1|");
            venue.send(1, "8", "43=Y|" + fill("AGAIN", "TUESDAY1"));
            venue.awaitSaved(5);
        }
        assertBooked("AGAIN", 4, 0);
    }
}
