package org.shortfall.fix;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.fix.VenueRun.ACCOUNTS;
import static org.shortfall.fix.VenueRun.SESSION;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.shortfall.model.SessionBookmark;
import org.shortfall.model.SessionProgress;

/** New sequences that begin at bad moments, on simulated time. */
class RenumberingTest {
    private static final Duration A_WHILE = Duration.ofSeconds(10);

    private final Timeline time = new Timeline(1);
    private final SimulatedCluster cluster = new SimulatedCluster(time);
    private final List<LedgerShard> shards = cluster.shards;
    private final ModelTrades trades = new ModelTrades(time, ACCOUNTS);
    private final ModelVenue venue = new ModelVenue(time, SESSION, true);

    @AfterEach
    void close() {
        cluster.close();
    }

    private SimulatedNode logOn(String name) {
        return cluster.beginLogon(venue, name);
    }

    private void trade(int count) {
        for (int i = 0; i < count; i++) {
            time.pass(Duration.ofMillis(1));
            venue.send(trades.next(), false);
        }
    }

    /** The shards have heard only that the day's first connection is opening. */
    private void beginADayAtANodeThatDies() {
        endADay();
        SimulatedNode node = logOn("a1");
        assertThat(time.passUntil(() -> node.dropCopy.session().isLoggedOn(), A_WHILE))
                .isTrue();
        node.kill();
    }

    private void assertQuietAndExact() {
        assertThat(cluster.otherFlags(trades)).isEmpty();
        for (String account : ACCOUNTS) {
            assertThat(cluster.shardOf(account).figures(account)).isEqualTo(trades.figures(account));
        }
    }

    @ParameterizedTest
    @CsvSource({"a1, 2", "b2, 2", "a1, 20", "b2, 20"})
    void aNewSequenceThatGoesOnAfterACutIsNoLoss(String next, int reports) {
        beginADayAtANodeThatDies();
        trade(reports);
        logOn(next);
        time.pass(A_WHILE);
        assertQuietAndExact();
    }

    @ParameterizedTest
    @CsvSource({"a1, 0", "b2, 0", "a1, 2", "b2, 2", "a1, 20", "b2, 20"})
    void aThirdSequenceAfterSuchACutIsALoss(String next, int reports) {
        beginADayAtANodeThatDies();
        trade(3);
        venue.cut(false);
        venue.renumber();
        trade(reports);
        logOn(next);
        time.pass(A_WHILE);
        cluster.assertFlagged();
    }

    private void dieWhileDialling(String node) {
        shards.forEach(shard -> shard.save(new SessionProgress(
                "venue", "V", node, 7, 1, SessionProgress.State.OPENING, SessionBookmark.START, List.of(), null)));
    }

    private void endADay() {
        logOn("a1");
        assertThat(venue.awaitLogon()).isTrue();
        trade(5);
        venue.logOut();
        venue.renumber();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCallWhoseNodeDiedIsTakenUpOnlyByASequenceThatMayHaveItsLogon(boolean mayHaveIt) {
        endADay();
        dieWhileDialling("a1");
        if (mayHaveIt) {
            logOn("c1").kill();
        }
        trade(2);
        time.pass(A_WHILE);
        logOn("a1");
        time.pass(A_WHILE);
        if (mayHaveIt) {
            assertQuietAndExact();
        } else {
            cluster.assertFlagged();
        }
    }

    @Test
    void aNewSequenceJustAfterAnotherNodesCallWasAnsweredIsALoss() {
        endADay();
        dieWhileDialling("a1");
        logOn("b2");
        time.pass(A_WHILE);
        cluster.assertFlagged();
    }

    @Test
    void aShardThatWasDownForAllOfAConnectionHearsOfItsLoss() {
        shards.getLast().goDown();
        SimulatedNode node = logOn("a1");
        assertThat(venue.awaitLogon()).isTrue();
        time.pass(A_WHILE);
        node.kill();
        trade(3);
        venue.renumber();
        logOn("b1");
        time.pass(A_WHILE);
        shards.getLast().comeBack();
        time.pass(A_WHILE);
        cluster.assertFlagged();
    }

    @Test
    void aConnectionThatOneShardMissedIsTakenUpByTheNext() {
        goOnFromAConnectionThatOneShardMissed(false);
    }

    @Test
    @ExpectedToFail(
            value = "If each shard misses one of two connections, the next sequence is told as the first one's loss",
            withExceptions = AssertionError.class)
    void soItIsIfTheOtherShardMissesTheNext() {
        goOnFromAConnectionThatOneShardMissed(true);
    }

    private void goOnFromAConnectionThatOneShardMissed(boolean isOtherDown) {
        shards.getLast().goDown();
        SimulatedNode first = logOn("a1");
        assertThat(venue.awaitLogon()).isTrue();
        time.pass(Duration.ofMillis(200));
        first.kill();
        if (isOtherDown) {
            shards.getFirst().goDown();
        }
        shards.getLast().comeBack();
        logOn("b2");
        assertThat(venue.awaitLogon()).isTrue();
        shards.getFirst().comeBack();
        trade(3);
        venue.logOut();
        venue.renumber();
        logOn("c1");
        time.pass(Duration.ofMinutes(2));
        assertQuietAndExact();
    }
}
