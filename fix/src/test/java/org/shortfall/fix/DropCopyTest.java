package org.shortfall.fix;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.fix.Messages.with;

import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.shortfall.client.ApiTokens;
import org.shortfall.cluster.FixHealth;
import org.shortfall.cluster.FixSession;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.model.Decimals;
import org.shortfall.model.Instrument;
import org.shortfall.model.Reason;
import org.shortfall.model.Role;
import org.shortfall.model.Scope;
import org.shortfall.testing.Waits;
import quickfix.Group;
import quickfix.Message;
import quickfix.field.ContraBroker;
import quickfix.field.NoContraBrokers;

@Tag("network")
class DropCopyTest {
    private static final FixSession OLD = FixSession.of("old", "4.2", "OLD").withReports("both", null);
    private static final FixSession NEW = FixSession.of("new", "4.4", "NEW").withReports("both", null);
    private static final FixSession GUARDED = FixSession.of("guarded", "4.4", "GUARDED");
    private static final FixSession REVOKED = FixSession.of("revoked", "4.2", "REVOKED");

    private static final int OWN_GROUP = 9100;

    private static FixCluster cluster;

    @BeforeAll
    static void start(@TempDir Path folder) {
        FixSession dialect =
                new FixSession("dialect", "4.4", "DIALECT", "US", null, null, null, null, "../dialect.xml");
        cluster = new FixCluster(folder.resolve("cluster"), false, List.of(OLD, NEW, GUARDED, REVOKED, dialect));
    }

    @Test
    void aGroupOfTheCounterpartysOwnNeedsNoDictionary() throws Exception {
        Messages buy = cluster.buyer(NEW, "dialect");
        try (Counterparty declared =
                        cluster.logOn(cluster.folder.config().fixSessions().getLast());
                Counterparty undeclared = cluster.logOn(GUARDED)) {
            for (Counterparty venue : List.of(declared, undeclared)) {
                venue.send(withGroup(buy.fill("G", 1, "49"), OWN_GROUP, OWN_GROUP + 1));
                venue.awaitSaved();
            }
            assertThat(declared.rejects()).isEmpty();
            assertThat(undeclared.rejects()).isEmpty();
        }
        assertThat(cluster.margin("dialect").equity()).isEqualByComparingTo("2");
    }

    @Test
    void aGatewayHasTheInstrumentsBeforeAnySessionNeedsThem() throws InterruptedException {
        cluster.client.submit(Instrument.stock("UNTRADED", Decimals.ONE)).join();
        Waits.await(() -> cluster.gateway.knownInstruments().find("UNTRADED") != null);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    static List<FixSession> versions() {
        return List.of(OLD, NEW);
    }

    @ParameterizedTest
    @MethodSource("versions")
    void aDayIsBookedOnceAndWhatCanNotBeBookedIsRejectedByName(FixSession session) throws Exception {
        String account = session.source();
        Messages buy = cluster.buyer(session, account);
        try (Counterparty venue = cluster.logOn(session)) {
            venue.send(
                    with(buy.fill("ACK", 500, "1"), "150=0"),
                    withGroup(buy.fill("1", 100, "49"), NoContraBrokers.FIELD, ContraBroker.FIELD),
                    with(buy.fill("1", 100, "49"), "97=Y"),
                    buy.onSide("5").fill("1", 30, "51"),
                    with(buy.fill("2", 10, "48"), "97=Y|9001=own field"),
                    with(buy.fill("SPREAD", 999, "1"), "442=3"),
                    with(buy.fill("LEG", 5, "47"), "442=2"),
                    buy.bust("4", "3"),
                    buy.fill("3", 1000, "1"),
                    buy.correction("6", "5", 80, "46"),
                    buy.correction("5", "1", 90, "45"),
                    buy.at(buy.time().minus(Duration.ofDays(1))).fill("2", 1, "40"));
            venue.awaitSaved();
            venue.send(with(buy.fill("7", 1, "1"), "31="), buy.fill("2", 11, "48"), buy.fill("8", 1, "-1"));
            venue.awaitSaved();

            assertThat(venue.rejects())
                    .satisfiesExactly(
                            text -> assertThat(text).isEqualTo("LastPx (31) is missing"),
                            text -> assertThat(text)
                                    .startsWith("execution 2 of")
                                    .endsWith("with other content"),
                            text -> assertThat(text).contains("the price is negative"));
        }
        // 80 at 46, 10 at 48, 5 at 47 and 1 at 40, less 30 sold at 51, are 66 shares.
        assertThat(cluster.margin(account).equity()).isEqualByComparingTo("395");
        assertThat(cluster.margin(account).requirement()).isEqualByComparingTo("825");
        assertThat(cluster.margin(account).reasons()).extracting(Reason::cause).contains(Reason.Cause.REJECTED_REPORT);
        assertThat(Result.values())
                .extracting(result -> cluster.gateway.count(session.senderCompId(), result))
                .containsExactly(9L, 1L, 1L, 1L, 3L);
    }

    private static Message withGroup(Message report, int countTag, int tag) {
        for (String value : List.of("X", "Y")) {
            Group group = new Group(countTag, tag);
            group.setString(tag, value);
            report.addGroup(group);
        }
        return report;
    }

    @Test
    void aRefusedLogonLeavesTheSessionAsItWas() throws Exception {
        Messages buy = cluster.buyer(GUARDED, "guarded");
        String reader = new ApiTokens(cluster.client)
                .issue("reader", Set.of(Role.READ))
                .join()
                .secret();
        String ofAnotherSource = new ApiTokens(cluster.client)
                .issue("another", Set.of(Role.FILLS), new Scope(List.of("another"), List.of()))
                .join()
                .secret();
        try (Counterparty venue = cluster.logOn(GUARDED)) {
            venue.send(buy.fill("1", 1, "49"));
            venue.awaitSaved();
        }
        cluster.awaitState("guarded", FixHealth.State.LOGGED_OUT);
        cluster.gateway.close();
        cluster.startGateway();
        Bookmark before = bookmarkOfGuarded();
        String admin = cluster.folder.adminToken();
        for (String logon : List.of(
                "49=GUARDED|554=wrong",
                "49=GUARDED|554=" + reader,
                "49=GUARDED|554=" + ofAnotherSource,
                "49=GUARDED",
                "49=STRANGER|554=" + admin)) {
            Message message =
                    with(new Message(), "35=A|52=20270101-00:00:00|98=0|108=30|141=Y|34=1|56=SHORTFALL|" + logon);
            message.getHeader().setString(8, "FIX.4.4");
            assertIsClosedAfter(message.toString());
        }
        assertIsClosedAfter("8=FIX.4.4\0019=999999999\00135=A\001" + "x".repeat(400_000));
        assertThat(bookmarkOfGuarded()).isEqualTo(before);
        assertThat(before.next()).isGreaterThan(2);
        assertThat(cluster.gateway.count("GUARDED", Incident.NEW_NUMBERING)).isZero();
    }

    private static Bookmark bookmarkOfGuarded() throws IOException {
        Path files =
                cluster.folder.dataFolder(cluster.folder.config().node("a1")).resolve("fix");
        return new NumbersFile(files, EngineSettings.idOf(GUARDED)).read().bookmark();
    }

    private static void assertIsClosedAfter(String text) throws IOException {
        NodeConfig node = cluster.folder.config().node("a1");
        try (Socket socket = new Socket(node.host(), node.fixPort())) {
            socket.setSoTimeout(8000);
            socket.getOutputStream().write(text.getBytes(UTF_8));
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        } catch (SocketException reset) {
            assertThat(reset).hasMessageMatching("(?i).*(reset|broken pipe).*");
        }
    }

    @Test
    void revokingTheTokenEndsItsSession() throws Exception {
        Messages buy = cluster.buyer(REVOKED, "revoked");
        ApiTokens tokens = new ApiTokens(cluster.client);
        String token = tokens.issue("venue", Set.of(Role.FILLS), Scope.EVERYTHING)
                .join()
                .secret();
        try (Counterparty venue = Counterparty.logOn(cluster.folder, "a1", REVOKED, token)) {
            venue.send(buy.fill("1", 1, "49"));
            venue.awaitSaved();
            int before = venue.disconnects();
            assertThat(tokens.revoke("venue").join()).isEmpty();
            venue.send(buy.fill("2", 1, "49"));
            Waits.await(() -> venue.disconnects() > before);
        }
        assertThat(cluster.margin("revoked").equity()).isEqualByComparingTo("1");
    }
}
