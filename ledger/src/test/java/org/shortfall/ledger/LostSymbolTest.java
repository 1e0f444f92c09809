package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.ContractDesk.doubts;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.shortfall.model.Input;
import org.shortfall.protocol.Restoration;

/** The deciding shard is recovered, and gets a dividend under a new symbol that the other shard knows. */
class LostSymbolTest {
    @Test
    void theOtherShardsHolderIsPaidOrFlagged() {
        assertThat(isPaidOrFlagged(false)).isTrue();
    }

    @Test
    @ExpectedToFail(
            value = "The deciding shard refuses it as undefined, and no other shard raises a doubt",
            withExceptions = AssertionError.class)
    void alsoIfTheDecidingShardHasLostTheChangeOfSymbol() {
        assertThat(isPaidOrFlagged(true)).isTrue();
    }

    private static boolean isPaidOrFlagged(boolean isSymbolLost) {
        Input renaming = StockDesk.rename("X", "Y", 30);
        ShardPair before = new ShardPair();
        before.decide(40, renaming);
        before.carry();
        before.second.clock(60);
        ShardPair after = new ShardPair();
        if (!isSymbolLost) {
            after.decide(40, renaming);
            after.lose();
        }
        after.first.rig.apply(new Restoration(1_800_000_000));
        after.first.clock(60);

        after.decide(70, StockDesk.dividend(1, "Y", 80));
        after.first.rig.ledger.propagation().toSend(0).forEach(before.second.rig::apply);
        before.second.clock(90);
        return before.second.cash("A").signum() > 0
                || !doubts(before.second, "A").isEmpty();
    }
}
