package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.ContractDesk.doubts;
import static org.shortfall.ledger.ContractDesk.split;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.ledger.Desk.price;
import static org.shortfall.model.Decimals.ONE;
import static org.shortfall.model.Reason.Cause.DISPUTED_ACTION;
import static org.shortfall.model.Reason.Cause.SUSPECT_MARK;
import static org.shortfall.model.Reason.Cause.UNADJUSTED_OPTION;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.shortfall.model.Dividend;
import org.shortfall.model.Outcome;
import org.shortfall.model.PriceConfirmation;
import org.shortfall.model.Tick;

/** What a confirmation or a repeated dividend does at the deciding shard, it does at every other. */
class OneOutcomeTest {
    private final ShardPair shards = new ShardPair();
    private final Desk second = shards.second;
    private final List<Desk> both = List.of(shards.first, second);

    @ParameterizedTest
    @CsvSource({"X,A,100,10,false", "X,A,100,10,true", "C,O,12,60,false", "C,O,12,60,true"})
    void aShardThatSeesTheJumpLateTrustsTheConfirmedPrice(
            String name, String holder, String old, String jumped, boolean seesItAfterwards) {
        shards.first.tick(name, jumped, 20);
        shards.decide(30, new PriceConfirmation(name, "kim", "news", 30 * SECOND));
        second.clock(100);
        if (seesItAfterwards) {
            shards.carry();
        }
        second.tick(name, jumped, 20);
        shards.carry();
        both.forEach(shard -> assertThat(doubts(shard, holder)).doesNotContain(SUSPECT_MARK));

        shards.decide(110, new Tick(name, price(name.equals("X") ? old : "1"), 110 * SECOND));
        shards.carry();
        both.forEach(shard -> assertThat(doubts(shard, holder)).contains(SUSPECT_MARK));
    }

    @Test
    void aConfirmationOfAJumpEndsNoOtherDoubt() {
        shards.decide(10, split(1, 2, 1, 500, 10), split(1, 3, 1, 500, 10));
        shards.decide(20, new Tick("X", price("10"), 20 * SECOND));
        shards.decide(30, new PriceConfirmation("X", "kim", "too early", 15 * SECOND));
        second.clock(100);
        shards.carry();
        both.forEach(shard -> assertThat(doubts(shard, "A")).contains(SUSPECT_MARK, DISPUTED_ACTION));

        shards.decide(40, new PriceConfirmation("X", "kim", "news", 40 * SECOND));
        shards.carry();
        both.forEach(shard -> assertThat(doubts(shard, "A")).containsExactly(DISPUTED_ACTION));
    }

    @ParameterizedTest
    @CsvSource({"one,20,SAVED", "one,60,SAVED", "other,20,REFUSED", "other,60,REFUSED"})
    void aDividendThatIsSentAgainAsSpecialFlagsTheOptionsAndIsPaidOnce(String source, long timeS, Outcome outcome) {
        Dividend regular = new Dividend("one", 1, "X", ONE, 50 * SECOND);
        shards.decide(10, regular);
        Dividend special = new Dividend(source, 1, "X", ONE, 50 * SECOND, true);
        assertThat(shards.decide(timeS, special, regular).outcomes()).containsExactly(outcome, Outcome.DUPLICATE);
        shards.carry();

        for (Desk shard : both) {
            ContractDesk.restart(shard);
            shard.clock(70);
            assertThat(doubts(shard, "O")).contains(UNADJUSTED_OPTION);
            assertThat(shard.cash("A")).isEqualByComparingTo("3000");
        }
        shards.decide(80, new PriceConfirmation("C", "kim", "not adjusted", 80 * SECOND), special);
        shards.carry();
        both.forEach(shard -> assertThat(doubts(shard, "O")).doesNotContain(UNADJUSTED_OPTION));
    }
}
