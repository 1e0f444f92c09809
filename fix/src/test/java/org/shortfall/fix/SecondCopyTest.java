package org.shortfall.fix;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.fix.VenueRun.ACCOUNTS;
import static org.shortfall.fix.VenueRun.SECOND_COPY;
import static org.shortfall.fix.VenueRun.SESSION;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.shortfall.cluster.FixSession;
import org.shortfall.model.SessionDeclarations.Declaration;
import org.shortfall.model.SessionHours;
import org.shortfall.model.Version;

/** A venue sends every report on two sessions, on simulated time. */
class SecondCopyTest {
    private static final Duration A_WHILE = Duration.ofSeconds(10);

    private final Timeline time = new Timeline(1);
    private SimulatedCluster cluster = new SimulatedCluster(time);
    private final ModelTrades trades = new ModelTrades(time, ACCOUNTS);
    private ModelVenue first;
    private ModelVenue second;

    /** While it is set, any gap fails the test, however brief. */
    private boolean mustBeQuiet;

    @AfterEach
    void close() {
        cluster.close();
    }

    private void declare(String secondsCopy, boolean resends, String hours) {
        first = declare(SESSION.withDelivery(null, resends, hours, null, null));
        second = declare(SECOND_COPY.withDelivery(secondsCopy, resends, hours, null, null));
        time.every(100, () -> {
            assertThat(cluster.otherFlags(trades))
                    .as("gaps at %d ms", time.nowMs())
                    .allMatch(_ -> !mustBeQuiet);
            return true;
        });
    }

    /** Both copies carry the same trades for long enough to be compared, and then log out. */
    private void proveBoth() {
        List<SimulatedNode> nodes = List.of(cluster.logOn(first, "a1"), cluster.logOn(second, "c1"));
        tradeForTwentySeconds();
        first.logOut();
        second.logOut();
        nodes.forEach(SimulatedNode::kill);
    }

    /** Purchases and sales that cancel out, so that the model's figures still hold. */
    private void tradeForTwentySeconds() {
        for (int i = 0; i < 20; i++) {
            ModelTrades.Report fill = new ModelTrades.Report(
                    "8",
                    "37=P%d|17=P%d|150=F|1=%s|54=%d|32=1|31=50|55=ELM|60=%s|"
                            .formatted(i, i, ACCOUNTS.getFirst(), 1 + i % 2, ModelTrades.TIME.format(time.now())));
            first.send(fill, false);
            second.send(fill, false);
            time.pass(Duration.ofSeconds(1));
        }
    }

    private ModelVenue declare(FixSession template) {
        FixSession session = template.withCounterparty(null, Declaration.FIRST_LOGON, null);
        cluster.declare(session);
        return new ModelVenue(time, session, session.isKnownToResend());
    }

    private void trade(int count) {
        for (int i = 0; i < count; i++) {
            time.pass(Duration.ofMillis(1));
            ModelTrades.Report report = trades.next();
            first.send(report, false);
            second.send(report, false);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "0, true, false",
        "30, true, false",
        "0, false, false",
        "30, false, false",
        "30, true, true",
        "30, false, true"
    })
    void aCopyThatReconnectsFlagsNobody(int tradesBefore, boolean resends, boolean startsAnew) {
        declare("second", resends, SessionHours.ALWAYS);
        mustBeQuiet = true;
        cluster.logOn(first, "a1");
        cluster.logOn(second, "c1");
        tradeForTwentySeconds();
        trade(tradesBefore);
        time.pass(A_WHILE);
        second.cut(true);
        trade(20);
        time.pass(A_WHILE);
        if (startsAnew) {
            second.renumber();
        }
        cluster.logOn(second, "c1");
        time.pass(A_WHILE);
        // It counts again, and stands in for the other.
        first.cut(false);
        trade(5);
        time.pass(A_WHILE);
        cluster.assertExactUnlessFlagged(trades);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void eitherCopyCountsFromItsLogon(boolean olderDies) {
        declare("second", true, SessionHours.ALWAYS);
        proveBoth();
        mustBeQuiet = true;
        SimulatedNode older = cluster.logOn(first, "a1");
        SimulatedNode newer = cluster.logOn(second, "c1");
        // The older must have been proved once since the newer came, or it may have lost a report from before that.
        time.pass(Duration.ofMillis(olderDies ? 1500 : 0));
        (olderDies ? older : newer).kill();
        trade(5);
        time.pass(A_WHILE);
        cluster.assertExactUnlessFlagged(trades);
    }

    @Test
    @ExpectedToFail(
            value = "The other copy's span begins at its own Logon, which was a moment later",
            withExceptions = AssertionError.class)
    void theOlderCopyMayDieBeforeItHasFirstCaughtUp() {
        killOneRightAfterBothLogons(true);
    }

    @Test
    @ExpectedToFail(
            value = "A copy that has proved nothing yet is not covered by the other",
            withExceptions = AssertionError.class)
    void soMayTheNewerOneIfTradesCameBetweenTheLogons() {
        killOneRightAfterBothLogons(false);
    }

    private void killOneRightAfterBothLogons(boolean olderDies) {
        cluster.close();
        cluster = new SimulatedCluster(time, Version.V7);
        declare("second", true, SessionHours.ALWAYS);
        SimulatedNode older = cluster.logOn(first, "a1");
        trade(olderDies ? 0 : 5);
        SimulatedNode newer = cluster.logOn(second, "c1");
        (olderDies ? older : newer).kill();
        trade(5);
        time.pass(A_WHILE);
        for (String account : ACCOUNTS) {
            if (!cluster.shardOf(account).figures(account).equals(trades.figures(account))) {
                throw new IllegalStateException("the flag would be true, as " + account + " has other figures");
            }
        }
        assertThat(cluster.otherFlags(trades)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void eitherCopyStandsInOnlyOnceItHasCarriedTheOthersTrades(boolean haveTraded, boolean fasterDies) {
        declare("second", true, SessionHours.NONE);
        SimulatedNode faster = cluster.logOn(first, "a1");
        SimulatedNode slower = cluster.logOn(second, "c1");
        for (int i = 0; i < 30; i++) {
            ModelTrades.Report fill = new ModelTrades.Report(
                    "8",
                    "37=O%d|17=E%d|150=%s|1=%s|54=1|32=1|31=50|55=ELM|60=%s|"
                            .formatted(
                                    i,
                                    i,
                                    haveTraded ? "F" : "0",
                                    ACCOUNTS.getFirst(),
                                    ModelTrades.TIME.format(time.now())));
            first.send(fill, false);
            time.pass(Duration.ofMillis(500));
            second.send(fill, false);
        }
        (fasterDies ? faster : slower).kill();
        time.pass(A_WHILE);

        assertThat(cluster.otherFlags(trades).isEmpty()).isEqualTo(haveTraded);
    }

    /** Version 7 counts busts as trades, and a leader may put such a count behind the activation of version 8. */
    @ParameterizedTest
    @CsvSource({"0, true", "0, false", "1500, true", "1500, false"})
    void copiesThatRunThroughTheUpgradeStayQuietAndStandInOnceCompared(long lagMs, boolean firstDies) {
        cluster.close();
        cluster = new SimulatedCluster(time, Version.V7);
        declare("second", true, SessionHours.ALWAYS);
        List<SimulatedNode> nodes = List.of(cluster.logOn(first, "a1"), cluster.logOn(second, "c1"));
        trade(200);
        time.pass(A_WHILE);
        mustBeQuiet = true;

        cluster.shards.forEach(shard -> shard.upgradeTaking(Duration.ofMillis(lagMs)));
        tradeForTwentySeconds();
        (firstDies ? nodes.getFirst() : nodes.getLast()).kill();
        trade(5);
        time.pass(A_WHILE);
        cluster.assertExactUnlessFlagged(trades);
    }

    @Test
    void version7LetACopyStandInThatHadNeverBeenCompared() {
        cluster.close();
        cluster = new SimulatedCluster(time, Version.V7);
        declare("second", true, SessionHours.ALWAYS);
        mustBeQuiet = true;
        SimulatedNode older = cluster.logOn(first, "a1");
        cluster.logOn(second, "c1");
        time.pass(A_WHILE);
        older.kill();
        trade(5);
        time.pass(A_WHILE);
        cluster.assertExactUnlessFlagged(trades);
    }

    @Test
    void aCopyThatBeginsWhileAShardIsDownIsNoLoss() {
        declare("second", true, SessionHours.NONE);
        cluster.logOn(first, "a1");
        time.pass(A_WHILE);
        cluster.shards.getLast().goDown();
        cluster.logOn(second, "b1");
        time.pass(A_WHILE);
        cluster.shards.getLast().comeBack();
        time.pass(A_WHILE);
        assertThat(cluster.otherFlags(trades)).isEmpty();
    }

    @Test
    void aCopyThatIsDeadWhenTheOtherLogsOutFlagsNobodyOvernight() {
        declare("second", true, "Mon-Fri 14:00-15:01 UTC");
        proveBoth();
        mustBeQuiet = true;
        cluster.logOn(first, "a1");
        cluster.logOn(second, "c1").kill();
        trade(5);
        time.pass(Duration.ofMinutes(1));
        first.logOut();
        time.pass(Duration.ofMinutes(1));
        second.renumber();
        cluster.logOn(second, "b1");
        time.pass(A_WHILE);
        cluster.assertExactUnlessFlagged(trades);
    }

    @Test
    void theLossOfBothCopiesIsAGapUntilEitherCatchesUp() {
        declare("second", true, SessionHours.NONE);
        proveBoth();
        cluster.logOn(first, "a1");
        cluster.logOn(second, "c1");
        time.pass(A_WHILE);
        first.cut(false);
        time.pass(A_WHILE);
        second.cut(false);
        trade(5);
        time.pass(VenueRun.PROMISED);
        cluster.assertFlagged();
        cluster.logOn(first, "b1");
        time.pass(A_WHILE);
        assertThat(cluster.otherFlags(trades)).isEmpty();
        cluster.assertExactUnlessFlagged(trades);
    }

    @Test
    void aCopyThatHasLostReportsDoesNotStandInForThatTime() {
        declare("second", true, SessionHours.NONE);
        proveBoth();
        cluster.logOn(first, "a1");
        cluster.logOn(second, "c1");
        time.pass(A_WHILE);
        first.cut(true);
        second.cut(true);
        trade(5);
        first.renumber();
        cluster.logOn(first, "a1");
        time.pass(A_WHILE);
        cluster.assertFlagged();
    }

    @Test
    void norDoesOneThatFirstLogsOnLongAfterTheOtherFailed() {
        declare("second", true, SessionHours.NONE);
        proveBoth();
        second.renumber();
        cluster.logOn(first, "a1");
        first.cut(false);
        time.pass(A_WHILE);
        cluster.logOn(second, "c1");
        time.pass(A_WHILE);
        cluster.assertFlagged();
    }

    @Test
    void norDoesAnotherSessionOfTheSameCopy() {
        declare(FixSession.DEFAULT_COPY, true, SessionHours.NONE);
        cluster.logOn(first, "a1");
        cluster.logOn(second, "c1").kill();
        time.pass(A_WHILE);
        cluster.assertFlagged();
    }
}
