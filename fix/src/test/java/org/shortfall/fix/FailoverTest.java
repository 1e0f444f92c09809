package org.shortfall.fix;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.fix.RawVenue.fill;

import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.cluster.FixSession;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.model.GapDismissal;
import org.shortfall.model.Reason;
import org.shortfall.node.Node;
import org.shortfall.testing.Waits;

/** What a session has reached outlasts its node. Account A's equity counts the fills booked. */
@Tag("network")
@Tag("realtime")
class FailoverTest {
    private static final FixSession SESSION = FixSession.of("venue", "4.4", "V");
    private static final FixSession TWIN = new FixSession("twin", "4.4", "V", "TWO", null, null, null, null, null);
    private static final String FIRST = fill("A", "1");

    private FixCluster cluster;

    @BeforeEach
    void start(@TempDir Path folder) {
        cluster = new FixCluster(folder, false, List.of(SESSION, TWIN));
        cluster.buyer(SESSION, "A");
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    /** It has used the numbers up to 3. */
    private RawVenue trading(FixSession session) throws Exception {
        RawVenue venue = new RawVenue(cluster, session, 1, "");
        venue.send(2, "8", FIRST);
        venue.awaitSaved(3);
        return venue;
    }

    private RawVenue movedTo(int logon) throws Exception {
        cluster.moveGateway("b1");
        return new RawVenue(cluster, SESSION, logon, "");
    }

    private static void gapFill(RawVenue venue, int first, int next) throws Exception {
        venue.send(first, "4", "43=Y|123=Y|36=" + next + "|");
    }

    private List<String> flags() {
        return cluster.margin("A").reasons().stream()
                .filter(reason -> reason.cause() == Reason.Cause.REJECTED_REPORT)
                .map(Reason::toString)
                .toList();
    }

    private void awaitFlag(String words) throws InterruptedException {
        Waits.await(() -> flags().stream().anyMatch(flag -> flag.contains(words)));
    }

    @Test
    void anotherNodeAsksOnlyForWhatIsNotSavedAndItsCatchingUpEndsTheGap() throws Exception {
        try (RawVenue venue = trading(SESSION)) {
            venue.send(5, "8", fill("A", "3"));
            awaitFlag("yet to resend");
        }
        try (RawVenue venue = movedTo(6)) {
            assertThat(venue.await("2")).contains("|7=4|16=5|");
            venue.send(4, "8", "43=Y|" + fill("A", "2"));
            venue.send(5, "8", "43=Y|" + fill("A", "3"));
            venue.awaitSaved(7);
            Waits.await(() -> flags().isEmpty());
        }
        assertThat(cluster.margin("A").equity()).isEqualByComparingTo("3");
    }

    @Test
    void aGapFillOverEvenTheLastSavedReportIsALossAtAnyNode() throws Exception {
        trading(SESSION).close();
        try (RawVenue venue = movedTo(5)) {
            for (int[] range : new int[][] {{4, 5}, {2, 4}, {1, 2}}) {
                assertThat(venue.await("2")).contains("|7=" + range[0] + "|");
                gapFill(venue, range[0], range[1]);
            }
            awaitFlag("it resends no reports");
        }
    }

    @Test
    void aNewSequenceThatHasPassedTheOldIsALossAtAnyNode() throws Exception {
        trading(SESSION).close();
        try (RawVenue venue = movedTo(5)) {
            for (int number : new int[] {4, 2, 3, 1}) {
                venue.send(number, "8", "43=Y|" + fill("A", "NEW" + number));
            }
            awaitFlag("gap reset-V");
        }
    }

    @Test
    void aMessageThatALiveConnectionLostIsRememberedAtAnyNode() throws Exception {
        try (RawVenue venue = trading(SESSION)) {
            venue.send(5, "0", "");
            awaitFlag("yet to resend");
        }
        try (RawVenue venue = movedTo(6)) {
            venue.await("2");
            gapFill(venue, 4, 6);
            awaitFlag("it would not resend");
        }
    }

    @Test
    void aResetIsALossAlsoAtANodeThatHasLostItsFile() throws Exception {
        trading(SESSION).close();
        cluster.gateway.close();
        Files.delete(
                cluster.folder.dataFolder(cluster.folder.config().node("a1")).resolve("fix/V@SHORTFALL.numbers"));
        cluster.startGateway();
        try (RawVenue venue = new RawVenue(cluster, SESSION, 1, "141=Y|")) {
            venue.awaitSaved(2);
            assertThat(flags()).anyMatch(flag -> flag.contains("with no Logout seen"));
        }
    }

    @Test
    void aDismissalWritesOffOnlyWhatIsMissingByThen() throws Exception {
        try (RawVenue venue = trading(SESSION)) {
            venue.send(5, "8", fill("A", "3"));
            awaitFlag("from 4");
            cluster.client.submit(new GapDismissal("V", "ann", "loaded")).join();
            venue.awaitSaved(6);
            assertThat(flags()).isEmpty();
            venue.send(8, "8", fill("A", "5"));
            awaitFlag("from 7");
        }
    }

    @Test
    void aDismissalWritesOffNothingOfALaterSequence() throws Exception {
        try (RawVenue venue = trading(SESSION)) {
            venue.send(5, "0", "");
            awaitFlag("from 4");
            cluster.client.submit(new GapDismissal("V", "ann", "loaded")).join();
            venue.awaitSaved(6);
            venue.send(1, "A", "98=0|108=30|141=Y|");
            venue.await("A");
            venue.send(3, "0", "");
            venue.send(4, "8", fill("A", "X"));
            venue.send(5, "8", fill("A", "Y"));
            venue.send(6, "1", "112=sync|");
            awaitFlag("from 2");
            Thread.sleep(3000);
            assertThat(flags()).isNotEmpty();
        }
    }

    @Test
    void fillsThatAreUnsavedAtAResetOnTheSameConnectionAreBooked() throws Exception {
        try (RawVenue venue = trading(SESSION)) {
            cluster.nodes.values().forEach(Node::close);
            venue.send(4, "8", fill("A", "BEFORE"));
            venue.send(1, "A", "98=0|108=30|141=Y|");
            venue.await("A");
            venue.send(2, "8", fill("A", "AFTER"));
            venue.send(3, "1", "112=sync|");
            assertThat(venue.read("0", Duration.ofMillis(300))).isEmpty();
            cluster.nodes.replaceAll((name, _) -> Node.start(cluster.folder, name));
            venue.await("0");
            assertThat(cluster.margin("A").equity()).isEqualByComparingTo("3");
            assertThat(cluster.gateway.count("V", Incident.LOSS)).isZero();
        }
    }

    @Test
    void oneSessionsGapHoldsUpNoOther() throws Exception {
        try (RawVenue stuck = trading(SESSION);
                RawVenue other = trading(TWIN)) {
            stuck.send(5, "0", "");
            awaitFlag("from 4");
            other.send(4, "8", fill("A", "2"));
            other.awaitSaved(5);
            assertThat(cluster.margin("A").equity()).isEqualByComparingTo("3");
            assertThat(flags()).singleElement().asString().contains("source venue");
        }
    }

    @Test
    void eachOfOneSendersSessionsHasItsOwnLoss() throws Exception {
        for (FixSession session : List.of(SESSION, TWIN)) {
            trading(session).close();
            try (RawVenue venue = new RawVenue(cluster, session, 1, "141=Y|")) {
                venue.awaitSaved(2);
            }
        }
        assertThat(flags()).filteredOn(flag -> flag.contains("may be lost")).hasSize(2);
    }

    @Test
    void aLogonThatTheEngineRefusesChangesNothing() throws Exception {
        try (RawVenue venue = trading(SESSION)) {
            venue.send(4, "5", "");
            venue.await("5");
        }
        NodeConfig node = cluster.folder.config().node("a1");
        try (Socket stray = new Socket(node.host(), node.fixPort())) {
            String logon = "98=0|108=-1|554=" + cluster.folder.adminToken() + "|";
            stray.getOutputStream().write(RawVenue.frame(SESSION, 1, "A", logon).getBytes(ISO_8859_1));
            stray.getInputStream().readAllBytes();
        }
        Thread.sleep(Duration.ofSeconds(5));
        assertThat(flags()).isEmpty();
        try (RawVenue venue = new RawVenue(cluster, SESSION, 5, "")) {
            assertThat(venue.await("2")).contains("|7=2|").doesNotContain("|34=2|", "|34=3|", "|34=4|");
        }
    }

    @Test
    void messagesThatComeLateDoNotVouchForTheSession() throws Exception {
        try (RawVenue venue = new RawVenue(cluster, SESSION, 1, "");
                Stalls stalls = new Stalls()) {
            venue.answerProbe(2);
            long startNs = System.nanoTime();
            for (int number = 3; number < 60 || flags().isEmpty(); number++) {
                assertThat(number < 60 || stalls.runSince(startNs).compareTo(VenueRun.PROMISED) < 0)
                        .as("a flag may be yet to come")
                        .isTrue();
                venue.send(number, "8", fill("A", "E" + number));
                Thread.sleep(100);
            }
            assertThat(flags()).singleElement().asString().contains("no node has been up to date");
        }
    }
}
