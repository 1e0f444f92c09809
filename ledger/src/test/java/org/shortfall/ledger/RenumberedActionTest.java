package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.ContractDesk.doubts;
import static org.shortfall.ledger.ContractDesk.split;
import static org.shortfall.ledger.StockDesk.dividend;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.model.Dividend;
import org.shortfall.model.Input;
import org.shortfall.model.Outcome;
import org.shortfall.model.PriceConfirmation;
import org.shortfall.model.Reason;
import org.shortfall.model.Version;
import org.shortfall.protocol.Restoration;

/** The deciding shard loses an action that the other shard has, and gets it again under a new number. */
class RenumberedActionTest {
    private static final Dividend TAKE_BACK = paying(9, "-1");

    @ParameterizedTest
    @CsvSource({"V6,500,12000", "V7,500,6000", "V7,50,6000"})
    void theOtherShardSplitsOnce(Version version, long effectiveS, long shares) {
        ShardPair shards = resend(version, split(1, 2, 1, effectiveS, 20), split(2, 2, 1, effectiveS, 300));

        assertThat(shards.first.quantity("A", "X")).isEqualTo(6000);
        assertThat(shards.second.quantity("A", "X")).isEqualTo(shares);
        assertThat(doubts(shards.second, "A")).isEmpty();
    }

    @Test
    void andLearnsThatTheSplitHasTakenEffect() {
        ShardPair shards = resend(Version.CURRENT, split(1, 2, 1, 500, 20), split(2, 2, 1, 500, 300));

        shards.decide(610, ContractDesk.call("NEW", "60", "2"));
        shards.carry();

        assertThat(ContractDesk.terms(shards.second, "NEW")).isEqualTo("NEW 60 x100");
    }

    @Test
    void aWithdrawalEndsItInBothShards() {
        ShardPair shards =
                resend(Version.CURRENT, split(1, 2, 1, 500, 20), split(2, 2, 1, 500, 300), split(3, 1, 2, 500, 300));

        assertThat(shards.first.quantity("A", "X")).isEqualTo(3000);
        assertThat(shards.second.quantity("A", "X")).isEqualTo(3000);
    }

    @Test
    void aCopyWithAnotherTimeOfDayFlagsTheHolders() {
        ShardPair shards = resend(Version.CURRENT, split(1, 2, 1, 500, 20), split(2, 2, 1, 510, 300));

        assertThat(doubts(shards.second, "A")).contains(Reason.Cause.DISPUTED_ACTION);
        assertThat(doubts(shards.second, "O")).contains(Reason.Cause.DISPUTED_ACTION);
    }

    @ParameterizedTest
    @CsvSource({"V6,500,6000", "V7,500,3000", "V7,50,3000"})
    void theOtherShardPaysOnce(Version version, long exS, String cash) {
        ShardPair shards = resend(version, dividend(1, "X", exS), dividend(2, "X", exS));

        assertThat(shards.first.cash("A")).isEqualByComparingTo("3000");
        assertThat(shards.second.cash("A")).isEqualByComparingTo(cash);
        assertThat(doubts(shards.second, "A")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {50, 500})
    void oneThatIsBeingRecoveredItselfPaysOnceAndFlagsTheHolders(long exS) {
        ShardPair shards = resend(Version.CURRENT, dividend(1, "X", exS));
        shards.second.rig.apply(new Restoration(1_800_000_000));

        send(shards, dividend(2, "X", exS));

        assertThat(shards.second.cash("A")).isEqualByComparingTo("3000");
        assertThat(doubts(shards.second, "A")).containsExactly(Reason.Cause.DISPUTED_ACTION);
        send(shards, new PriceConfirmation("X", "kim", "reconciled", 611 * Desk.SECOND));
        send(shards, dividend(2, "X", exS));
        assertThat(shards.second.cash("A")).isEqualByComparingTo("3000");
        assertThat(doubts(shards.second, "A")).isEmpty();
    }

    @Test
    void ifItHadOnlyLostATakeBackThenSendingBothAgainEndsTheFlag() {
        ShardPair shards = resend(Version.CURRENT, dividend(1, "X", 50), dividend(1, "X", 50));
        shards.decide(605, TAKE_BACK);
        shards.lose();
        shards.second.rig.apply(new Restoration(1_800_000_000));
        send(shards, dividend(2, "X", 50));

        send(shards, TAKE_BACK);
        assertThat(doubts(shards.second, "A")).containsExactly(Reason.Cause.DISPUTED_ACTION);
        send(shards, dividend(2, "X", 50));

        assertThat(shards.first.cash("A")).isEqualByComparingTo("3000");
        assertThat(shards.second.cash("A")).isEqualByComparingTo("3000");
        assertThat(doubts(shards.second, "A")).isEmpty();
    }

    @Test
    void aCopyThatIsLoadedAgainAfterItsTakeBackPaysNothing() {
        ShardPair shards = resend(Version.CURRENT, dividend(1, "X", 50), dividend(2, "X", 50), TAKE_BACK);

        send(shards, dividend(2, "X", 50));

        assertThat(shards.first.cash("A")).isEqualByComparingTo("0");
        assertThat(shards.second.cash("A")).isEqualByComparingTo("0");
    }

    @Test
    void aRoundedCopyIsNotPaidTooAndFlagsTheHolders() {
        ShardPair shards = resend(Version.CURRENT, dividend(1, "X", 50), paying(2, "1.004"));

        assertThat(shards.second.cash("A")).isEqualByComparingTo("3000");
        assertThat(doubts(shards.second, "A")).containsExactly(Reason.Cause.DISPUTED_ACTION);
    }

    private static Dividend paying(long number, String amount) {
        Dividend usual = dividend(number, "X", 50);
        return new Dividend(
                usual.source(), number, "X", Desk.price(amount), usual.exTimeNs(), false, true, usual.payTimeNs());
    }

    private static void send(ShardPair shards, Input input) {
        shards.decide(610, input);
        shards.carry();
        ContractDesk.restart(shards.second);
    }

    private static ShardPair resend(Version version, Input lost, Input... copies) {
        ShardPair shards = new ShardPair(version);
        List<byte[]> backup = shards.first.rig.snapshot().chunks;
        shards.decide(20, lost);
        shards.carry();
        shards.first.rig = Rig.restored(backup, 2, 99);
        shards.first.rig.apply(new Restoration(1_800_000_000));
        shards.first.clock(290);
        shards.second.clock(290);
        for (Input copy : copies) {
            assertThat(shards.decide(300, copy).outcomes()).containsExactly(Outcome.SAVED);
            shards.carry();
            ContractDesk.restart(shards.second);
        }
        shards.first.clock(600);
        shards.second.clock(600);
        return shards;
    }
}
