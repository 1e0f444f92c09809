package org.shortfall.fix;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.fix.VenueRun.ACCOUNTS;
import static org.shortfall.fix.VenueRun.SECOND_COPY;
import static org.shortfall.fix.VenueRun.SESSION;
import static org.shortfall.model.SessionHours.ALWAYS;
import static org.shortfall.model.SessionHours.NONE;

import java.time.Duration;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.shortfall.cluster.FixSession;
import org.shortfall.model.SessionDeclarations.Declaration;
import org.shortfall.model.Version;

/** A time counts as received only if an unbroken sequence spans it. Simulated time starts at 15:00 UTC on a Tuesday. */
class ProvedHoursTest {
    private static final Duration A_WHILE = Duration.ofSeconds(10);

    private final Timeline time = new Timeline(1);
    private final ModelTrades trades = new ModelTrades(time, ACCOUNTS);
    private SimulatedCluster cluster = new SimulatedCluster(time);

    private @Nullable String tradesFrom = Declaration.FIRST_LOGON;

    @AfterEach
    void close() {
        cluster.close();
    }

    private ModelVenue declare(FixSession template, boolean resends, String hours) {
        FixSession session = template.withDelivery(template.copy(), resends, hours, null, null)
                .withCounterparty(null, tradesFrom, null);
        cluster.declare(session);
        return new ModelVenue(time, session, resends);
    }

    private SimulatedNode logOn(ModelVenue venue, String node) {
        SimulatedNode started = cluster.logOn(venue, node);
        time.pass(A_WHILE);
        return started;
    }

    private void trade(ModelVenue... copies) {
        ModelTrades.Report report = trades.next();
        for (ModelVenue copy : copies) {
            copy.send(report, false);
        }
        time.pass(Duration.ofMillis(300));
    }

    private void assertQuietAndExact() {
        assertThat(cluster.otherFlags(trades)).isEmpty();
        cluster.assertExactUnlessFlagged(trades);
    }

    private ModelVenue queueAReportAfterALogout(boolean resends, String hours) {
        ModelVenue venue = declare(SESSION, resends, hours);
        logOn(venue, "a1");
        trade(venue);
        venue.logOut();
        trade(venue);
        return venue;
    }

    @ParameterizedTest
    @CsvSource({"0, true", "10, true", "0, false", "10, false"})
    void aResetAfterAnAbsenceWithinTheHoursIsALossUntilItIsDismissed(int secondsAway, boolean resends) {
        ModelVenue venue = queueAReportAfterALogout(resends, ALWAYS);
        time.pass(Duration.ofSeconds(secondsAway));
        venue.renumber();
        logOn(venue, "b1");
        cluster.assertFlagged();
        cluster.dismiss("reset-V");
        time.pass(A_WHILE);
        assertThat(cluster.otherFlags(trades)).isEmpty();
    }

    @Test
    void soIsANewSequenceThatReachesTheOldNumberAndResendsNothing() {
        ModelVenue venue = queueAReportAfterALogout(false, ALWAYS);
        int expected = venue.nextNumber() - 1;
        venue.renumber();
        while (venue.nextNumber() < expected) {
            trade(venue);
        }
        logOn(venue, "b1");
        cluster.assertFlagged();
    }

    @Test
    void soIsAResetThatDiscardsAReportOfASessionWithNoHours() {
        ModelVenue venue = queueAReportAfterALogout(true, NONE);
        venue.renumber();
        logOn(venue, "b1");
        cluster.assertFlagged();
    }

    @Test
    void soIsOneThatDiscardsAReportFromBeforeTheSessionsFirstLogon() {
        discardAReportBeforeTheFirstLogon(ALWAYS, A_WHILE);
        cluster.dismiss("reset-V");
        time.pass(A_WHILE);
        assertThat(cluster.otherFlags(trades)).isEmpty();
    }

    @Test
    void evenIfTheSessionWasNeverDue() {
        tradesFrom = time.now().toString();
        discardAReportBeforeTheFirstLogon(NONE, A_WHILE);
    }

    @Test
    void orHasOnlyJustBeenDeclared() {
        tradesFrom = null;
        discardAReportBeforeTheFirstLogon(ALWAYS, Duration.ZERO);
    }

    /** The session is declared at 15:00 and logs on 10 s later. */
    @ParameterizedTest
    @CsvSource({
        "none, 60, true",
        "always, 60, true",
        "none, 5, false",
        "Mon-Fri 16:00-17:00 UTC, -60, true",
        "Mon-Fri 16:00-17:00 UTC, , true",
        "Mon-Fri 13:00-14:00 UTC, -7200, false"
    })
    void aFirstLogonIsALossOnlyIfTheVenueMayHaveTradedSinceItsStatedStart(
            String hours, @Nullable Integer startS, boolean isQuiet) {
        tradesFrom = startS == null ? null : time.now().plusSeconds(startS).toString();
        ModelVenue venue = declare(SESSION, true, hours);
        time.pass(A_WHILE);
        logOn(venue, "a1");
        assertThat(cluster.otherFlags(trades).isEmpty()).isEqualTo(isQuiet);
        cluster.dismiss("reset-V");
        time.pass(Duration.ofMinutes(1));
        assertQuietAndExact();
    }

    @Test
    void version7TrustedAFirstLogonThatWasNotOverdue() {
        cluster.close();
        cluster = new SimulatedCluster(time, Version.V7);
        tradesFrom = null;
        ModelVenue venue = declare(SESSION, true, ALWAYS);
        time.pass(Duration.ofMillis(300));
        logOn(venue, "a1");
        cluster.shards.forEach(LedgerShard::upgrade);
        time.pass(A_WHILE);
        assertQuietAndExact();
    }

    /** The session states no start, and logs on at 15:00. It is away over the upgrade, which comes after its hours. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSessionThatLoggedOnUnderVersion7HasNoFirstLogonUnderVersion8(boolean startsAnew) {
        cluster.close();
        cluster = new SimulatedCluster(time, Version.V7);
        tradesFrom = null;
        ModelVenue venue = declare(SESSION, true, "Mon-Fri 14:00-15:01,15:03-16:00 UTC");
        logOn(venue, "a1");
        trade(venue);
        time.pass(Duration.ofMinutes(1));
        venue.logOut();
        time.pass(A_WHILE);

        cluster.upgrade();
        time.pass(A_WHILE);
        assertQuietAndExact();
        if (startsAnew) {
            venue.renumber();
        }
        logOn(venue, "b1");
        time.pass(Duration.ofMinutes(3));
        trade(venue);
        assertQuietAndExact();
    }

    private void discardAReportBeforeTheFirstLogon(String hours, Duration away) {
        ModelVenue venue = declare(SESSION, true, hours);
        trade(venue);
        time.pass(away);
        venue.renumber();
        logOn(venue, "a1");
        cluster.assertFlagged();
    }

    @ParameterizedTest
    @NullSource
    @ValueSource(strings = Declaration.FIRST_LOGON)
    void anAbsenceThatWasDismissedDoesNotReturnAtTheFirstLogon(@Nullable String start) {
        tradesFrom = start;
        ModelVenue venue = declare(SESSION, true, ALWAYS);
        time.pass(A_WHILE);
        cluster.dismiss("absent-V");
        time.pass(A_WHILE);
        logOn(venue, "a1");
        assertQuietAndExact();
    }

    @Test
    void aSessionWithNoHoursIsQuietIfItsSequenceGoesOn() {
        ModelVenue venue = queueAReportAfterALogout(true, NONE);
        time.pass(A_WHILE);
        logOn(venue, "b1");
        assertQuietAndExact();
    }

    @ParameterizedTest
    @CsvSource({"none, 0", "none, 300", "none, 10000", "always, 0", "always, 300", "always, 10000"})
    void soAreTwoConnectionsOfOneSessionAtOnce(String hours, int apartMs) {
        ModelVenue near = declare(SESSION, true, hours);
        ModelVenue far = new ModelVenue(time, near.session, true);
        cluster.logOn(near, "a1");
        time.pass(Duration.ofMillis(apartMs));
        logOn(far, "c1");
        trade(near, far);
        near.logOut();
        time.pass(A_WHILE);
        assertQuietAndExact();
    }

    @Test
    @ExpectedToFail(value = "A shard dates a Logon by when it hears of it", withExceptions = AssertionError.class)
    void soIsATimelyFirstLogonThatAStalledShardHearsOfLate() {
        ModelVenue venue = declare(SESSION, true, ALWAYS);
        time.pass(Duration.ofMillis(300));
        cluster.shards.getLast().goDown();
        logOn(venue, "a1");
        cluster.shards.getLast().comeBack();
        time.pass(A_WHILE);
        assertQuietAndExact();
    }

    @Test
    @ExpectedToFail(
            value = "A skipped number that no node took may be a report's",
            withExceptions = AssertionError.class)
    void soIsAFirstLogonThatFailsAndIsTriedAgain() {
        ModelVenue venue = declare(SESSION, true, NONE);
        SimulatedNode deaf = cluster.start("c1", venue.session, new SimulatedNode.Disk(venue.session));
        deaf.kill();
        venue.beginLogon(deaf, true);
        logOn(venue, "a1");
        assertQuietAndExact();
    }

    @Test
    void anAbsenceEndsByItselfIfTheSequenceGoesOn() {
        ModelVenue venue = queueAReportAfterALogout(true, ALWAYS);
        time.pass(A_WHILE);
        cluster.assertFlagged();
        logOn(venue, "b1");
        assertQuietAndExact();
    }

    @Test
    void aResetOutsideTheHoursIsQuiet() {
        ModelVenue venue = declare(SESSION, true, "Mon-Fri 14:00-15:01,15:02-16:00 UTC");
        logOn(venue, "a1");
        trade(venue);
        time.pass(Duration.ofMinutes(1));
        venue.logOut();
        venue.renumber();
        logOn(venue, "b1");
        time.pass(Duration.ofMinutes(1));
        trade(venue);
        time.pass(A_WHILE);
        assertQuietAndExact();
    }

    @Test
    void aCopyThatLogsOnJustAfterTheOtherFailedDoesNotStandIn() {
        ModelVenue first = declare(SESSION, true, NONE);
        ModelVenue second = declare(SECOND_COPY, true, NONE);
        logOn(first, "a1");
        first.cut(true);
        trade(first);
        logOn(second, "c1");
        cluster.assertFlagged();
        logOn(first, "b1");
        assertQuietAndExact();
    }

    @Test
    void norForMessagesThatWereQueuedBeforeItsLogon() {
        ModelVenue second = declare(SECOND_COPY, true, NONE);
        ModelVenue first = queueAReportAfterALogout(true, NONE);
        time.pass(A_WHILE);
        logOn(second, "c1");
        first.ignoreResendRequests();
        logOn(first, "b1");
        cluster.assertFlagged();
        first.renumber();
        logOn(first, "b2");
        cluster.assertFlagged();
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "0, 10", "1, 10", "20, 0"})
    void norIfItHasLackedOneOfTheOthersFills(int lacked, int quietSeconds) {
        ModelVenue first = declare(SESSION, true, NONE);
        ModelVenue second = declare(SECOND_COPY, true, NONE);
        SimulatedNode node = logOn(first, "a1");
        logOn(second, "c1");
        for (int i = 0; i < 60; i++) {
            ModelTrades.Report fill = new ModelTrades.Report(
                    "8",
                    "37=O%d|17=E%d|150=F|1=%s|54=1|32=1|31=50|55=ELM|60=%s|"
                            .formatted(i, i, ACCOUNTS.getFirst(), ModelTrades.TIME.format(time.now())));
            first.send(fill, false);
            if (i >= lacked) {
                second.send(fill, false);
            }
            time.pass(Duration.ofMillis(300));
        }
        time.pass(Duration.ofSeconds(quietSeconds));
        node.kill();
        time.pass(A_WHILE.multipliedBy(2));
        assertThat(cluster.otherFlags(trades).stream()
                        .anyMatch(flag -> flag.input().equals("gap V")))
                .isEqualTo(lacked > 0);
    }

    @Test
    void norIfItFirstLacksOneAfterTheOtherHasFailed() {
        ModelVenue first = declare(SESSION, true, NONE);
        ModelVenue second = declare(SECOND_COPY, true, NONE);
        SimulatedNode node = logOn(first, "a1");
        logOn(second, "c1");
        node.kill();
        trade(first);
        time.pass(A_WHILE);
        cluster.assertFlagged();
    }

    @Test
    void norAfterItsOwnLogout() {
        ModelVenue first = declare(SESSION, true, NONE);
        ModelVenue second = declare(SECOND_COPY, true, NONE);
        SimulatedNode node = logOn(first, "a1");
        logOn(second, "c1");
        node.kill();
        time.pass(Duration.ofMillis(1500));
        second.logOut();
        trade(first);
        time.pass(A_WHILE);
        cluster.assertFlagged();
        first.renumber();
        logOn(first, "b1");
        cluster.assertFlagged();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anAbsenceThatIsGapFilledIsALossUnlessAnotherCopyRanThroughIt(boolean ranThrough) {
        ModelVenue first = declare(SESSION, true, NONE);
        ModelVenue second = declare(SECOND_COPY, false, NONE);
        logOn(second, "c1");
        if (ranThrough) {
            logOn(first, "a1");
            IntStream.range(0, 60).forEach(_ -> trade(first, second));
        }
        trade(first, second);
        second.logOut();
        trade(first, second);
        if (!ranThrough) {
            first.renumber();
            logOn(first, "a1");
        }
        logOn(second, "b1");
        if (ranThrough) {
            assertQuietAndExact();
        } else {
            cluster.assertFlagged();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReportBehindALogonThatIsNeverAnsweredIsBookedAndItsSequenceMustGoOn(boolean resets) {
        ModelVenue venue = declare(SESSION, true, NONE);
        cluster.shards.forEach(LedgerShard::goDown);
        cluster.beginLogon(venue, "a1");
        venue.sendBehindLogon(trades.next());
        assertThat(venue.awaitLogon()).isFalse();
        cluster.shards.forEach(LedgerShard::comeBack);
        time.pass(A_WHILE);
        ACCOUNTS.forEach(
                account -> assertThat(cluster.shardOf(account).figures(account)).isEqualTo(trades.figures(account)));
        if (resets) {
            venue.renumber();
        }
        logOn(venue, "b1");
        assertThat(cluster.otherFlags(trades).isEmpty()).isEqualTo(!resets);
    }

    @ParameterizedTest
    @CsvSource({"Mon-Fri 09:00-10:00 UTC, true", "always, false", "none, false"})
    void aNodeThatStopsLogsOutAndTheNextResetIsQuietOutsideTheHours(String hours, boolean isQuiet) {
        ModelVenue venue = declare(SESSION, false, hours);
        SimulatedNode node = logOn(venue, "a1");
        var answered = node.dropCopy.receiver().logOut();
        venue.send(trades.next(), false);
        assertThat(time.passUntil(venue::isLoggedOut, A_WHILE)).isTrue();
        venue.answerLogout();
        assertThat(time.passUntil(answered::isDone, A_WHILE)).isTrue();
        assertThat(time.passUntil(node.dropCopy.stop()::isDone, A_WHILE)).isTrue();
        node.kill();
        venue.renumber();
        logOn(venue, "b1");
        assertThat(cluster.otherFlags(trades).isEmpty()).isEqualTo(isQuiet);
        cluster.dismiss("reset-V");
        assertQuietAndExact();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSessionWithNoHoursThatWasAwayDuringTheUpgradeMustGoOnWithItsSequence(boolean resets) {
        cluster.close();
        cluster = new SimulatedCluster(time, Version.V6);
        ModelVenue venue = queueAReportAfterALogout(true, NONE);
        cluster.shards.forEach(LedgerShard::upgrade);
        time.pass(A_WHILE);
        assertThat(cluster.otherFlags(trades)).isEmpty();
        if (resets) {
            venue.renumber();
        }
        logOn(venue, "b1");
        assertThat(cluster.otherFlags(trades).isEmpty()).isEqualTo(!resets);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void aSequenceFromVersion6IsJudgedLikeAnyOther(boolean isLoggedOnAtUpgrade, boolean resets) {
        cluster.close();
        cluster = new SimulatedCluster(time, Version.V6);
        ModelVenue venue = queueAReportAfterALogout(true, ALWAYS);
        if (isLoggedOnAtUpgrade) {
            logOn(venue, "c1");
        }
        cluster.shards.forEach(LedgerShard::upgrade);
        time.pass(A_WHILE);
        assertThat(cluster.otherFlags(trades).isEmpty()).isEqualTo(isLoggedOnAtUpgrade);
        venue.logOut();
        if (resets) {
            venue.renumber();
        }
        logOn(venue, "b1");
        assertThat(cluster.otherFlags(trades).isEmpty()).isEqualTo(!resets);
    }
}
