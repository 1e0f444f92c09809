package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Desk.SECOND;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.shortfall.model.Fill;
import org.shortfall.model.IssueToken;
import org.shortfall.model.RevokeToken;
import org.shortfall.model.Role;
import org.shortfall.model.Scope;
import org.shortfall.model.SourceGap;
import org.shortfall.model.Version;
import org.shortfall.protocol.EntryTime;
import org.shortfall.protocol.Restoration;
import org.shortfall.protocol.TokenUse;

/** The first shard revokes a token ten seconds after it issued it, and the second hears of that later. */
class MissedRevocationsTest {
    private static final long NOW = 1_800_000_000;

    private ShardPair shards = new ShardPair();

    @Test
    void aUseSinceTheRevocationOpensAGapInEveryShardWhicheverMachineAdmittedIt() {
        revoke();
        useAt(20);
        shards.second.restart();

        assertThat(isFlaggedOnceCarriedAt(30)).isTrue();
        assertThat(shards.second.rig.ledger.propagation().toSend(0).flatMap(batch -> batch.inputs().stream()))
                .singleElement()
                .isInstanceOf(SourceGap.class);
    }

    @Test
    void soItDoesIfTheOperatorHasSinceRevokedTheTokenAgainAtThisShard() {
        revoke();
        useAt(20);
        shards.second.rig.apply(new RevokeToken("stolen"));

        assertThat(isFlaggedOnceCarriedAt(30)).isTrue();
    }

    @Test
    void andIfTheRevocationOutlivesARecoveryThatEndsTheOtherTokens() {
        revoke();
        shards.first.rig.apply(new Restoration(NOW + 15));
        useAt(20);

        assertThat(isFlaggedOnceCarriedAt(30)).isTrue();
    }

    @Test
    void andIfTheRevocationIsTheFirstBatchAfterARecovery() {
        issue();
        shards = new ShardPair(List.of(new ShardPair().first, shards.second).iterator()::next);
        shards.first.rig.apply(new Restoration(NOW + 5));
        shards.decide(NOW + 10, new RevokeToken("stolen"));
        useAt(20);

        assertThat(shards.first.rig.ledger.propagation().after(0)).hasSize(1);
        assertThat(isFlaggedOnceCarriedAt(30)).isTrue();
    }

    @Test
    void aRevocationThatAFailoverDelaysFlagsNobodyIfOnlyOtherTokensHaveTraded() {
        revoke();
        shards.second.rig.apply(new TokenUse("honest", (NOW + 14) * SECOND));
        shards.second.rig.apply(new EntryTime((NOW + 14) * SECOND));
        shards.second.rig.apply(new Fill("venue", 1, "A", "", "X", 1, 100_000_000, (NOW + 14) * SECOND));

        assertThat(isFlaggedOnceCarriedAt(15)).isFalse();
    }

    @Test
    void norDoesAUseWhileTheRevocationWasOnItsWay() {
        revoke();
        useAt(11);

        assertThat(isFlaggedOnceCarriedAt(30)).isFalse();
    }

    @Test
    void norTheEndOfEveryTokenInARecovery() {
        issue();
        shards.first.rig.apply(new Restoration(NOW + 10));
        useAt(20);

        assertThat(isFlaggedOnceCarriedAt(30)).isFalse();
    }

    @Test
    void version7KeepsItsAnswers() {
        shards = new ShardPair(Version.V7);
        revoke();
        useAt(20);

        assertThat(isFlaggedOnceCarriedAt(30)).isFalse();
    }

    private void issue() {
        shards.decide(NOW, new IssueToken("stolen", IssueToken.hashOf("secret"), Set.of(Role.ADMIN), Scope.UNNAMED, 0));
        shards.carry();
    }

    private void revoke() {
        issue();
        shards.decide(NOW + 10, new RevokeToken("stolen"));
    }

    private void useAt(long seconds) {
        shards.second.rig.apply(new TokenUse("stolen", (NOW + seconds) * SECOND));
    }

    private boolean isFlaggedOnceCarriedAt(long seconds) {
        shards.second.rig.apply(new EntryTime((NOW + seconds) * SECOND));
        shards.carry();
        return shards.second.rig.margin("O").reasons().toString().contains("revoked-stolen");
    }
}
