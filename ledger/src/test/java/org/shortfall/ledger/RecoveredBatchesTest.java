package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.shortfall.model.GapDismissal;
import org.shortfall.model.IssueToken;
import org.shortfall.model.Outcome;
import org.shortfall.model.RevokeToken;
import org.shortfall.model.Role;
import org.shortfall.model.Scope;
import org.shortfall.protocol.Carried;
import org.shortfall.protocol.Records;
import org.shortfall.protocol.Restoration;

/** The deciding shard loses a batch that the other has taken, and decides anew. Times are in seconds. */
class RecoveredBatchesTest {
    private static final long NOW = 1_800_000_000;
    private static final long DAY = 86_400;

    private final ShardPair lost = new ShardPair();
    private final ShardPair recovered = new ShardPair();

    @Test
    void itsNextBatchIsTakenThoughTheLostOnesClockWasFast() {
        lost.decide(NOW + DAY, Rows.terms("X long_rate=0.4"));
        lost.carry();

        assertTakenAfterRecovery();
    }

    @Test
    void andThoughALostRecoverysClockWasFast() {
        lost.first.rig.apply(new Restoration(NOW + DAY));
        lost.decide(NOW + DAY, Rows.terms("X long_rate=0.4"));
        lost.carry();

        assertTakenAfterRecovery();
    }

    @Test
    void noReceiptThenClearsABatchThatWasNotTakenAndNoneIsTakenTwice() {
        for (ShardPair history : List.of(lost, recovered)) {
            history.decide(NOW, Rows.terms("X long_rate=0.3"));
        }
        lost.first.rig.apply(new Restoration(NOW + DAY));
        lost.decide(NOW + DAY, Rows.terms("X long_rate=0.4"));
        lost.carry();
        recovered.first.rig.apply(new Restoration(NOW + 60));
        recovered.decide(NOW + 70, Rows.terms("X long_rate=0.6"));
        recovered.decide(NOW + 80, Rows.terms("X long_rate=0.7"));
        List<Carried> outbox =
                recovered.first.rig.ledger.propagation().toSend(0).toList();
        Rig other = lost.second.rig;
        long accepted = outbox.getLast().number();
        assertThat(other.ledger.propagation().takenTowards(1, accepted)).isZero();

        assertThat(other.apply(outbox.get(0)).number()).isEqualTo(outbox.get(0).number());
        assertThat(other.apply(outbox.get(2)).number()).isLessThan(outbox.get(1).number());
        outbox.forEach(batch -> assertThat(other.apply(batch).number()).isEqualTo(batch.number()));
        assertThat(lost.second.listing("X").terms())
                .isEqualTo(recovered.first.listing("X").terms());

        assertThat(other.ledger.propagation().takenTowards(1, accepted)).isEqualTo(accepted);

        Rig restarted = Rig.restored(1, other.snapshot().chunks, 1, 1);
        outbox.forEach(batch -> assertThat(restarted.apply(batch).outcomes()).containsOnly(Outcome.DUPLICATE));
        assertThat(restarted.apply(outbox.get(1)).number()).isEqualTo(accepted);
    }

    @Test
    void aTokenThatARecoveryEndsIsEndedInEveryShard() {
        IssueToken token = new IssueToken(
                "venue", IssueToken.hashOf("secret"), Set.of(Role.FILLS), new Scope(List.of("venue"), List.of()), 0);
        recovered.decide(NOW, token);
        recovered.carry();
        if (recovered.second.rig.ledger.rolesOf(token.hash()).isEmpty()) {
            throw new IllegalStateException("The token has not reached the second shard");
        }

        recovered.first.rig.apply(new Restoration(NOW + 60));
        recovered.carry();

        assertThat(recovered.second.rig.ledger.rolesOf(token.hash()))
                .isEqualTo(recovered.first.rig.ledger.rolesOf(token.hash()))
                .isEmpty();
    }

    @Test
    void soIsOneThatWasIssuedAfterTheBackup() {
        IssueToken token = new IssueToken("late", IssueToken.hashOf("secret"), Set.of(Role.ADMIN), Scope.UNNAMED, 0);
        lost.decide(NOW, token);
        lost.carry();
        lost.decide(NOW + 10, new RevokeToken("late"));

        recovered.first.rig.apply(new Restoration(NOW + 60));
        recovered.decide(NOW + 70, new GapDismissal(GapDismissal.RECOVERY, "kim", "reconciled"));
        recovered.first.rig.ledger.propagation().toSend(0).forEach(lost.second.rig::apply);

        assertThat(lost.second.rig.ledger.rolesOf(token.hash())).isEmpty();
    }

    @Test
    void anotherShardsRecoveryEndsThatOneTooHoweverManyItKnows() {
        Rig second = recoveredSecondShard(IntStream.range(0, Records.MAX_INPUTS)
                .mapToObj(number -> token("known" + number))
                .toList());
        IssueToken unknown = token("late");
        recovered.decide(NOW + 10, unknown);
        recovered.lose();

        second.ledger.propagation().toSend(0).forEach(recovered.first.rig::apply);

        assertThat(recovered.first.rig.ledger.rolesOf(unknown.hash())).isEmpty();
    }

    @Test
    void aTokenThatWasStillOnItsWayToTheRecoveredShardEndsThereToo() {
        Rig second = recoveredSecondShard(List.of());
        IssueToken waiting = token("issued in the outage");
        recovered.decide(NOW + 10, waiting);

        second.ledger.propagation().toSend(0).forEach(recovered.first.rig::apply);
        recovered.first.rig.ledger.propagation().toSend(0).forEach(second::apply);

        assertThat(recovered.first.rig.ledger.rolesOf(waiting.hash())).isEmpty();
        assertThat(second.ledger.rolesOf(waiting.hash())).isEmpty();
    }

    private Rig recoveredSecondShard(List<IssueToken> known) {
        known.forEach(token -> recovered.decide(NOW, token));
        recovered.carry();
        Rig second = Rig.restored(2, recovered.second.rig.snapshot().chunks, 1, 1);
        second.apply(new Restoration(NOW + 60));
        return second;
    }

    private static IssueToken token(String name) {
        return new IssueToken(name, IssueToken.hashOf(name), Set.of(Role.ADMIN), Scope.UNNAMED, 0);
    }

    private void assertTakenAfterRecovery() {
        recovered.first.rig.apply(new Restoration(NOW + 60));
        recovered.decide(NOW + 70, Rows.terms("X long_rate=0.7"));
        recovered.first.rig.ledger.propagation().toSend(0).forEach(lost.second.rig::apply);

        assertThat(lost.second.listing("X").terms())
                .isEqualTo(recovered.first.listing("X").terms());
    }
}
