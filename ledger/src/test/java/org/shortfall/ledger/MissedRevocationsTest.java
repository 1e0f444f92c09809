package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Desk.SECOND;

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

/** The first shard revokes a token ten seconds after it issued it, and the second hears of that later. */
class MissedRevocationsTest {
    private static final long NOW = 1_800_000_000;

    private ShardPair shards = new ShardPair();

    @Test
    void aTradeSinceTheRevocationOpensAGapInEveryShardWhicheverMachineAdmittedIt() {
        revoke(Role.ADMIN);
        tradeAt(20);
        shards.second.restart();

        assertThat(isFlaggedOnceCarriedAt(30)).isTrue();
        assertThat(shards.second.rig.ledger.propagation().toSend(0).flatMap(batch -> batch.inputs().stream()))
                .singleElement()
                .isInstanceOf(SourceGap.class);
    }

    @Test
    void aRevocationThatComesPromptlyFlagsNobody() {
        revoke(Role.ADMIN);
        tradeAt(11);

        assertThat(isFlaggedOnceCarriedAt(12)).isFalse();
    }

    @Test
    void norDoesALateOneIfTheShardHasTakenNothingSince() {
        revoke(Role.ADMIN);
        tradeAt(9);

        assertThat(isFlaggedOnceCarriedAt(30)).isFalse();
    }

    @Test
    void norThatOfAReader() {
        revoke(Role.READ);
        tradeAt(20);

        assertThat(isFlaggedOnceCarriedAt(30)).isFalse();
    }

    @Test
    void norOneThatTheShardHadAlready() {
        revoke(Role.ADMIN);
        shards.second.rig.apply(new RevokeToken("stolen"));
        tradeAt(20);

        assertThat(isFlaggedOnceCarriedAt(30)).isFalse();
    }

    @Test
    void norTheEndOfEveryTokenInARecovery() {
        issue(Role.ADMIN);
        shards.first.rig.apply(new Restoration(NOW + 10));
        tradeAt(20);

        assertThat(isFlaggedOnceCarriedAt(30)).isFalse();
    }

    @Test
    void version7KeepsItsAnswers() {
        shards = new ShardPair(Version.V7);
        revoke(Role.ADMIN);
        tradeAt(20);

        assertThat(isFlaggedOnceCarriedAt(30)).isFalse();
    }

    private void issue(Role role) {
        shards.decide(NOW, new IssueToken("stolen", IssueToken.hashOf("secret"), Set.of(role), Scope.UNNAMED, 0));
        shards.carry();
    }

    private void revoke(Role role) {
        issue(role);
        shards.decide(NOW + 10, new RevokeToken("stolen"));
    }

    private void tradeAt(long seconds) {
        shards.second.rig.apply(new EntryTime((NOW + seconds) * SECOND));
        shards.second.rig.apply(new Fill("venue", 1, "A", "", "X", 1, 100_000_000, (NOW + seconds) * SECOND));
    }

    private boolean isFlaggedOnceCarriedAt(long seconds) {
        shards.second.rig.apply(new EntryTime((NOW + seconds) * SECOND));
        shards.carry();
        return shards.second.rig.margin("O").reasons().toString().contains("revoked-stolen");
    }
}
