package org.shortfall.fix;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.fix.VenueRun.ACCOUNTS;
import static org.shortfall.fix.VenueRun.CLUSTER;
import static org.shortfall.fix.VenueRun.SESSION;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.shortfall.model.Account;
import org.shortfall.model.Method;
import org.shortfall.model.SessionBookmark;
import org.shortfall.model.SessionProgress;

/** New numberings that begin at bad moments, on simulated time. */
class RenumberingTest {
    private static final Duration A_WHILE = Duration.ofSeconds(10);

    private final Timeline time = new Timeline(1);
    private final List<LedgerShard> shards = List.of(new LedgerShard(1, time), new LedgerShard(2, time));
    private final ModelTrades trades = new ModelTrades(time, ACCOUNTS);
    private final ModelVenue venue = new ModelVenue(time, SESSION, true);

    @BeforeEach
    void define() {
        shards.forEach(shard -> ModelTrades.INSTRUMENTS.forEach(shard::save));
        ACCOUNTS.forEach(account -> shardOf(account).save(new Account(account, Method.RULES, BigDecimal.ZERO)));
    }

    @AfterEach
    void close() {
        shards.forEach(LedgerShard::close);
    }

    private LedgerShard shardOf(String account) {
        return shards.get(CLUSTER.shardOf(account) - 1);
    }

    private SimulatedNode logOn(ModelVenue copy, String name) {
        SimulatedNode node =
                new SimulatedNode(CLUSTER.node(name), new SimulatedNode.Disk(SESSION), SESSION, CLUSTER, shards, time);
        copy.beginLogon(node, false);
        return node;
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
        SimulatedNode node = logOn(venue, "a1");
        assertThat(time.passUntil(() -> node.dropCopy.session().isLoggedOn(), A_WHILE))
                .isTrue();
        node.kill();
    }

    private void assertQuietAndExact() {
        for (String account : ACCOUNTS) {
            assertThat(shardOf(account).margin(account).reasons()).isEmpty();
            assertThat(shardOf(account).figures(account)).isEqualTo(trades.figures(account));
        }
    }

    private void assertFlagged() {
        assertThat(ACCOUNTS)
                .allMatch(account -> shardOf(account).margin(account).incomplete());
    }

    @ParameterizedTest
    @CsvSource({"a1, 2", "b2, 2", "a1, 20", "b2, 20"})
    void aNewNumberingThatGoesOnAfterACutIsNoLoss(String next, int reports) {
        beginADayAtANodeThatDies();
        trade(reports);
        logOn(venue, next);
        time.pass(A_WHILE);
        assertQuietAndExact();
    }

    @ParameterizedTest
    @CsvSource({"a1, 0", "b2, 0", "a1, 2", "b2, 2", "a1, 20", "b2, 20"})
    void aThirdNumberingAfterSuchACutIsALoss(String next, int reports) {
        beginADayAtANodeThatDies();
        trade(3);
        venue.cut(false);
        venue.renumber();
        trade(reports);
        logOn(venue, next);
        time.pass(A_WHILE);
        assertFlagged();
    }

    private void dieWhileDialling(String node) {
        shards.forEach(shard -> shard.save(new SessionProgress(
                "venue", "V", node, 7, 1, SessionProgress.State.OPENING, SessionBookmark.START, List.of(), null)));
    }

    private void endADay() {
        logOn(venue, "a1");
        assertThat(venue.awaitLogon()).isTrue();
        trade(5);
        venue.logOut();
        venue.renumber();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCallWhoseNodeDiedIsTakenUpOnlyByANumberingThatMayHaveItsLogon(boolean mayHaveIt) {
        endADay();
        dieWhileDialling("a1");
        if (mayHaveIt) {
            logOn(venue, "c1").kill();
        }
        trade(2);
        time.pass(A_WHILE);
        logOn(venue, "a1");
        time.pass(A_WHILE);
        if (mayHaveIt) {
            assertQuietAndExact();
        } else {
            assertFlagged();
        }
    }

    @Test
    void aNewNumberingJustAfterAnotherNodesCallWasAnsweredIsALoss() {
        endADay();
        dieWhileDialling("a1");
        logOn(venue, "b2");
        time.pass(A_WHILE);
        assertFlagged();
    }

    @Test
    void aShardThatWasDownForAllOfAConnectionHearsOfItsLoss() {
        shards.getLast().goDown();
        SimulatedNode node = logOn(venue, "a1");
        assertThat(venue.awaitLogon()).isTrue();
        time.pass(A_WHILE);
        node.kill();
        trade(3);
        venue.renumber();
        logOn(venue, "b1");
        time.pass(A_WHILE);
        shards.getLast().comeBack();
        time.pass(A_WHILE);
        assertFlagged();
    }

    @Test
    @ExpectedToFail(
            value = "A second copy that begins a numbering while a shard is down is told as the first one's loss",
            withExceptions = AssertionError.class)
    void aSecondCopyThatBeginsWhileAShardIsDownIsNoLoss() {
        logOn(venue, "a1");
        assertThat(venue.awaitLogon()).isTrue();
        trade(3);
        time.pass(A_WHILE);
        shards.getLast().goDown();
        ModelVenue second = new ModelVenue(time, SESSION, true);
        logOn(second, "b1");
        assertThat(second.awaitLogon()).isTrue();
        time.pass(A_WHILE);
        shards.getLast().comeBack();
        time.pass(A_WHILE);
        assertQuietAndExact();
    }

    @Test
    void aConnectionThatOneShardMissedIsTakenUpByTheNext() {
        goOnFromAConnectionThatOneShardMissed(false);
    }

    @Test
    @ExpectedToFail(
            value = "If each shard misses one of two connections, the next numbering is told as the first one's loss",
            withExceptions = AssertionError.class)
    void soItIsIfTheOtherShardMissesTheNext() {
        goOnFromAConnectionThatOneShardMissed(true);
    }

    private void goOnFromAConnectionThatOneShardMissed(boolean isOtherDown) {
        shards.getLast().goDown();
        SimulatedNode first = logOn(venue, "a1");
        assertThat(venue.awaitLogon()).isTrue();
        time.pass(Duration.ofMillis(200));
        first.kill();
        if (isOtherDown) {
            shards.getFirst().goDown();
        }
        shards.getLast().comeBack();
        logOn(venue, "b2");
        assertThat(venue.awaitLogon()).isTrue();
        shards.getFirst().comeBack();
        trade(3);
        venue.logOut();
        venue.renumber();
        logOn(venue, "c1");
        time.pass(Duration.ofMinutes(2));
        assertQuietAndExact();
    }
}
