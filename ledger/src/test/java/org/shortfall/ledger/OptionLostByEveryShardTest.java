package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.ValuesInTimeTest.dividend;
import static org.shortfall.model.Reason.Cause.UNADJUSTED_OPTION;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.shortfall.model.GapDismissal;
import org.shortfall.model.Input;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Outcome;
import org.shortfall.protocol.Restoration;

/** A put is listed and sold after the backups, and awaits its terms after a special dividend. Then both shards are recovered. */
class OptionLostByEveryShardTest {
    private static final long RECOVERED_S = 1_800_000_000;
    private static final long LISTED_S = 10;
    private static final Input DIVIDEND = dividend(1, "20", 20, "special");
    private static final Input SALE = new OpeningPosition("A", "", "P", -10);

    private final ShardPair shards = new ShardPair();
    private final List<Desk> both = List.of(shards.first, shards.second);

    @BeforeEach
    void loseThePut() {
        List<List<byte[]>> backups =
                both.stream().map(shard -> shard.rig.snapshot().chunks).toList();
        save(LISTED_S, put(LISTED_S));
        both.forEach(shard -> shard.send(SALE));
        both.forEach(shard -> shard.clock(30));
        save(30, DIVIDEND);
        require(both.stream().allMatch(shard -> shard.causesAfterRestart("A").contains(UNADJUSTED_OPTION)));

        for (int i = 0; i < both.size(); i++) {
            both.get(i).rig = Rig.restored(backups.get(i), 2, 99);
            both.get(i).rig.apply(new Restoration(RECOVERED_S));
        }
    }

    @Test
    void itsFirstRowBringsTheFlagBack() {
        sendAgainWithARowOf(LISTED_S);
        endTheRecovery();

        assertThat(both)
                .allSatisfy(shard -> assertThat(shard.causesAfterRestart("A")).contains(UNADJUSTED_OPTION));
    }

    @Test
    void aLaterRowKeepsTheRecoveryOpenOrTheSellerFlagged() {
        sendAgainWithARowOf(200);
        if (TwinAccountsTest.objection(shards).isEmpty()) {
            endTheRecovery();
        }

        assertThat(both)
                .allSatisfy(shard -> assertThat(shard.causesAfterRestart("A")).contains(UNADJUSTED_OPTION));
    }

    private void sendAgainWithARowOf(long statedS) {
        both.forEach(shard -> shard.clock(300));
        save(300, DIVIDEND);
        save(300, put(statedS));
        both.forEach(shard -> require(shard.send(SALE) == Outcome.SAVED));
    }

    private void endTheRecovery() {
        save(310, new GapDismissal(GapDismissal.RECOVERY, "kim", "done"));
    }

    private static Input put(long statedS) {
        return Rows.terms("P kind=put underlying=X strike=120 price=25 expiry=1970-06-19 stated_at=" + statedS);
    }

    private void save(long timeS, Input input) {
        require(shards.decide(timeS, input).outcomes().getFirst() == Outcome.SAVED);
        shards.carry();
    }

    /** A failure here must not pass for the expected one. */
    private static void require(boolean holds) {
        if (!holds) {
            throw new IllegalStateException("a step before the check went wrong");
        }
    }
}
