package org.shortfall.fix;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.fix.VenueRun.ACCOUNTS;
import static org.shortfall.fix.VenueRun.SESSION;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.shortfall.cluster.FixSession;
import org.shortfall.model.GapDismissal;
import org.shortfall.model.SessionHours;

/** Reconnections at which the sequence numbers look right although fills are gone, on simulated time. */
class UnprovenLogonTest {
    private static final String OVER_FOR_THE_DAY = "Mon-Fri 09:00-10:00 UTC";
    private static final Duration A_WHILE = Duration.ofSeconds(10);

    private final Timeline time = new Timeline(1);
    private final SimulatedCluster cluster = new SimulatedCluster(time);
    private final ModelTrades trades = new ModelTrades(time, ACCOUNTS);
    private ModelVenue venue;
    private String hours = SessionHours.NONE;

    @AfterEach
    void close() {
        cluster.close();
    }

    private SimulatedNode logOn(@Nullable Boolean declaresResends, boolean keepsReports) {
        FixSession session = SESSION.withDelivery(null, declaresResends, hours, null, null);
        cluster.declare(session);
        venue = new ModelVenue(time, session, keepsReports);
        return cluster.logOn(venue, "a1");
    }

    private void trade(int count) {
        for (int i = 0; i < count; i++) {
            venue.send(trades.next(), false);
        }
    }

    /** Makes the trades, and cuts the connection when nothing is on its way. Returns the next number. */
    private int cutWhenIdle(int count) {
        trade(count);
        time.pass(Duration.ofMillis(2500));
        venue.cut(true);
        time.pass(Duration.ofMillis(500));
        return venue.nextNumber();
    }

    private void returnElsewhere() {
        cluster.logOn(venue, "c1");
        time.pass(A_WHILE);
    }

    @Test
    void aStoreThatIsLostAsTheNodeDiesJustAfterTheFirstFillIsALoss() {
        SimulatedNode node = logOn(true, true);
        time.pass(Duration.ofMillis(2500));
        node.killAfterInputs(1);
        trade(3);
        assertThat(time.passUntil(node::isDead, A_WHILE)).isTrue();
        venue.loseStore();
        returnElsewhere();
        cluster.assertFlagged();
    }

    @ParameterizedTest
    @CsvSource({"false, 0", "false, 3", ", 0", ", 3", "true, 3"})
    void aNewSequenceThatReachesTheOldNumberAndResendsNothingIsALoss(@Nullable Boolean declared, int tradesBefore) {
        logOn(declared, false);
        int next = cutWhenIdle(tradesBefore);
        venue.renumber();
        trade(next - 1);
        returnElsewhere();
        cluster.assertFlagged();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soIsOneThatFollowsAResetAtAnotherNode(boolean answersResendRequests) {
        logOn(true, true);
        int next = cutWhenIdle(3);
        venue.renumber();
        cluster.logOn(venue, "b2").kill();
        trade(next - venue.nextNumber());
        venue.loseStore();
        if (!answersResendRequests) {
            venue.ignoreResendRequests();
        }
        returnElsewhere();
        cluster.assertFlagged();
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void aResetBeforeAnyReportHasArrivedIsALossThoughItsNodeDies(boolean hasResetFlag, boolean firstNodeDies) {
        FixSession session = SESSION.withDelivery(null, true, SessionHours.NONE, null, null);
        cluster.declare(session);
        venue = new ModelVenue(time, session, true);
        trade(1);
        SimulatedNode first = cluster.logOn(venue, "a1");
        venue.cut(true);
        if (firstNodeDies) {
            first.kill();
        }
        venue.renumber();
        SimulatedNode second = cluster.start("b2", session, new SimulatedNode.Disk(session));
        venue.beginLogon(second, hasResetFlag);
        assertThat(venue.awaitLogon()).isTrue();
        // It takes the first Logon's number, so that a GapFill will cover that.
        venue.sendHeartbeat();
        second.kill();
        trade(2);
        returnElsewhere();
        cluster.assertFlagged();
    }

    /** Each row gives the number of reports before the first Logon and before the second, and how far the clock goes back between them. */
    @ParameterizedTest
    @CsvSource({"1, 0, 30, true", "2, 1, 30, true", "0, 0, 0, true", "0, 0, 30, true", "1, 1, 0, true", "1, 1, 0, false"
    })
    void aLogonWhoseNumberIsNoHigherThanAnEarlierLogonsIsALossWhateverItsSendingTime(
            int beforeFirst, int beforeSecond, int secondsBack, boolean secondNodeDies) {
        FixSession session = SESSION.withDelivery(null, true, SessionHours.NONE, null, null);
        cluster.declare(session);
        venue = new ModelVenue(time, session, true);
        trade(beforeFirst);
        logOnAndKill("a1");
        trade(1);
        venue.renumber();
        venue.setClockBack(Duration.ofSeconds(secondsBack));
        trade(beforeSecond);
        if (secondNodeDies) {
            logOnAndKill("b2");
            // A Logon that reaches no node uses up a number, which a GapFill will cover.
            cluster.beginLogon(venue, "b2").kill();
            trade(2);
        }
        returnElsewhere();
        cluster.assertFlagged();
    }

    /** The node dies as it answers, so the journal has only the beginning of its handshake. */
    private void logOnAndKill(String name) {
        SimulatedNode node = cluster.beginLogon(venue, name);
        assertThat(time.passUntil(node.dropCopy.session()::isLoggedOn, A_WHILE)).isTrue();
        node.kill();
        time.pass(Duration.ofMillis(50));
    }

    @ParameterizedTest
    @CsvSource({"true, 0", "true, 3", ", 3", "false, 3"})
    void aReconnectionIsQuietIfAReportIsResentOrTheSessionDeclaresResends(@Nullable Boolean declared, int count) {
        logOn(declared, true);
        cutWhenIdle(count);
        returnElsewhere();
        assertThat(cluster.otherFlags(trades)).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "It sends just what a venue sends that goes on with its sequence after a Logout",
            withExceptions = AssertionError.class)
    void fillsThatAreDiscardedOutsideTheDeclaredHoursAreALoss() {
        hours = OVER_FOR_THE_DAY;
        assertFlaggedIfANewSequenceReachesTheOldNumber();
    }

    @Test
    void aNewSequenceThatReachesTheOldNumberAfterALogoutAndResendsNothingIsALoss() {
        assertFlaggedIfANewSequenceReachesTheOldNumber();
    }

    private void assertFlaggedIfANewSequenceReachesTheOldNumber() {
        int next = logOutWhenIdle();
        venue.renumber();
        trade(next - 1);
        returnElsewhere();
        cluster.assertFlagged();
    }

    @Test
    void thatVenueSendsTheSameBytesAsOneThatHadAQuietNight() {
        UnprovenLogonTest quiet = new UnprovenLogonTest();
        try (SimulatedCluster _ = quiet.cluster) {
            int next = logOutWhenIdle();
            venue.renumber();
            trade(next - 1);
            returnElsewhere();

            quiet.logOutWhenIdle();
            // The trades are drawn and never made, so that both histories have the same network delays.
            IntStream.range(1, next).forEach(_ -> quiet.trades.next());
            quiet.returnElsewhere();

            assertThat(venue.written).hasSizeGreaterThan(next).isEqualTo(quiet.venue.written);
        }
    }

    @Test
    void itIsALossIfTheVenueHasResetOurNumbersToo() {
        hours = OVER_FOR_THE_DAY;
        SimulatedNode node = logOn(false, false);
        int next = tradeAndLogOut();
        venue.renumber();
        trade(next - 1);
        venue.askAtLogonFor(1);
        venue.beginLogon(node, false);
        time.pass(A_WHILE);
        cluster.assertFlagged();
    }

    @ParameterizedTest
    @CsvSource({"false, false, 2", "true, false, 1", "false, true, 1"})
    void aRequestForOurMessagesIsOtherwiseQuiet(boolean keepsReports, boolean resets, int first) {
        hours = OVER_FOR_THE_DAY;
        SimulatedNode node = logOn(null, keepsReports);
        tradeAndLogOut();
        if (resets) {
            venue.renumber();
        }
        venue.askAtLogonFor(first);
        venue.beginLogon(node, false);
        time.pass(A_WHILE);
        assertThat(venue.isLoggedOn()).isTrue();
        assertThat(cluster.otherFlags(trades)).isEmpty();
    }

    /** The first node dies as it answers, or a little later. The new sequence may be past the old one's numbers. */
    @ParameterizedTest
    @CsvSource({
        "0, false, 0",
        "0, false, 5",
        "0, true, 0",
        "0, true, 5",
        "300, false, 0",
        "300, false, 5",
        "300, true, 0",
        "300, true, 5"
    })
    void aResetIsALossAtAShardThatNeverHeardOfTheOldConnection(int livesMs, boolean otherShardStalls, int queued) {
        loseAFillWhileTheFirstShardStalls(livesMs);
        if (otherShardStalls) {
            cluster.shards.getLast().goDown();
            time.after(4000, cluster.shards.getLast()::comeBack);
        }
        venue.renumber();
        trade(queued);
        returnElsewhere();
        cluster.assertFlagged();
    }

    /** After a pause the first shard has heard of the old connection, but only after the new one. */
    @ParameterizedTest
    @CsvSource({"0, 0", "300, 0", "0, 3000", "300, 3000"})
    void itStillIsIfTheResetsNodeDiesBeforeTheOtherShardReturns(int livesMs, int pauseMs) {
        loseAFillWhileTheFirstShardStalls(livesMs);
        List.of("b1", "c2").forEach(name -> cluster.start(name, venue.session, new SimulatedNode.Disk(venue.session)));
        cluster.shards.getLast().goDown();
        venue.renumber();
        SimulatedNode second = cluster.logOn(venue, "a1");
        time.pass(Duration.ofMillis(500));
        second.kill();
        cluster.shards.getLast().comeBack();
        time.pass(Duration.ofMillis(pauseMs));
        returnElsewhere();
        cluster.assertFlagged();
    }

    @Test
    void aLogonThatMatchesASequenceWhoseLossWasDismissedHidesNoLaterLoss() {
        logOn(false, false);
        time.pass(A_WHILE);
        int next = cutWhenIdle(0);
        venue.renumber();
        cluster.logOn(venue, "b2");
        time.pass(Duration.ofSeconds(1));
        cluster.assertFlagged();
        cluster.shards.forEach(shard -> shard.save(new GapDismissal("reset-V", "ann", "reconciled")));
        cutWhenIdle(0);
        assertThat(cluster.otherFlags(trades)).isEmpty();
        trade(next - venue.nextNumber());
        returnElsewhere();
        cluster.assertFlagged();
    }

    @Test
    void aDroppedSessionKeepsItsCauseWhenTheNextLogonFails() {
        SimulatedNode node = logOn(true, true);
        cutWhenIdle(1);
        cluster.shards.forEach(LedgerShard::goDown);
        venue.beginLogon(node, false);
        assertThat(venue.awaitLogon()).isFalse();
        assertThat(node.dropCopy.receiver().health().reason()).contains("no Logout", "Logon was refused");
    }

    private void loseAFillWhileTheFirstShardStalls(int livesMs) {
        FixSession session = SESSION.withDelivery(null, true, SessionHours.NONE, null, null);
        cluster.declare(session);
        venue = new ModelVenue(time, session, true);
        cluster.shards.getFirst().goDown();
        SimulatedNode first = cluster.beginLogon(venue, "b2");
        assertThat(time.passUntil(first.dropCopy.session()::isLoggedOn, A_WHILE))
                .isTrue();
        time.pass(Duration.ofMillis(livesMs));
        first.kill();
        trade(1);
        cluster.shards.getFirst().comeBack();
    }

    private int logOutWhenIdle() {
        logOn(false, false);
        return tradeAndLogOut();
    }

    private int tradeAndLogOut() {
        trade(3);
        time.pass(Duration.ofMillis(2500));
        venue.logOut();
        return venue.nextNumber();
    }

    @Test
    void aVenueThatNeverResendsIsQuietAfterALogout() {
        hours = OVER_FOR_THE_DAY;
        logOutWhenIdle();
        returnElsewhere();
        assertThat(cluster.otherFlags(trades)).isEmpty();
    }
}
