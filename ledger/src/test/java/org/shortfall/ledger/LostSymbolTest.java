package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.ContractDesk.doubts;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.model.Decimals.ONE;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.shortfall.model.Expiry;
import org.shortfall.model.Input;
import org.shortfall.model.Outcome;
import org.shortfall.model.Reason;
import org.shortfall.model.Split;
import org.shortfall.protocol.Restoration;

/** The deciding shard is recovered, and gets an action under a new symbol that only the other shard knows. */
class LostSymbolTest {
    private static final Input RENAMING = StockDesk.rename("X", "Y", 30);

    private final ShardPair shards = new ShardPair();

    static Stream<Arguments> actions() {
        return Stream.of(
                        StockDesk.dividend(1, "Y", 80),
                        new Split("splits", 1, "Y", 2, 1, 80 * SECOND, 40 * SECOND),
                        new Split("splits", 1, "Y", 2, 1, 50 * SECOND, 40 * SECOND),
                        new Expiry("Y", 100 * ONE))
                .flatMap(action -> Stream.of(Arguments.of(action, false), Arguments.of(action, true)));
    }

    @ParameterizedTest
    @MethodSource("actions")
    void theOtherShardsHolderIsFlaggedUntilBothHaveTheAction(Input action, boolean isLostToo) {
        lose(isLostToo ? List.of(RENAMING, action) : List.of(RENAMING));

        assertThat(send(70, action)).isEqualTo(Outcome.REFUSED);
        assertThat(doubts(shards.second, "A")).contains(Reason.Cause.DISPUTED_ACTION);

        send(70, RENAMING);
        assertThat(send(70, action)).isEqualTo(Outcome.SAVED);
        shards.first.clock(90);
        shards.second.clock(90);
        assertThat(doubts(shards.second, "A")).isEmpty();
        assertThat(shards.second.cash("A")).isEqualByComparingTo(shards.first.cash("A"));
        assertThat(shards.second.quantity("A", "Y")).isEqualTo(shards.first.quantity("A", "Y"));
    }

    @Test
    void itIsPaidIfTheSymbolIsBackFirst() {
        lose(List.of(RENAMING));

        send(70, RENAMING);
        send(70, StockDesk.dividend(1, "Y", 80));
        shards.second.clock(90);

        assertThat(shards.second.cash("A")).isEqualByComparingTo("3000");
    }

    @Test
    void anActionOfAStockThatNoShardKnowsFlagsNobody() {
        lose(List.of());

        assertThat(send(70, StockDesk.dividend(1, "Y", 80))).isEqualTo(Outcome.REFUSED);

        assertThat(doubts(shards.second, "A")).isEmpty();
    }

    private void lose(List<Input> inputs) {
        List<byte[]> backup = shards.first.rig.snapshot().chunks;
        inputs.forEach(input -> assertThat(send(40, input)).isEqualTo(Outcome.SAVED));
        shards.first.rig = Rig.restored(backup, 2, 99);
        shards.first.rig.apply(new Restoration(1_800_000_000));
        shards.first.clock(60);
        shards.second.clock(60);
    }

    private Outcome send(long timeS, Input input) {
        Outcome outcome = shards.decide(timeS, input).outcomes().getFirst();
        shards.carry();
        ContractDesk.restart(shards.second);
        return outcome;
    }
}
