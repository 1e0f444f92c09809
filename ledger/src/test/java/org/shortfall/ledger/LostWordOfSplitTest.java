package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.ContractDesk.doubts;
import static org.shortfall.model.Decimals.ONE;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.model.Expiry;
import org.shortfall.model.GapDismissal;
import org.shortfall.model.Version;
import org.shortfall.protocol.Activation;
import org.shortfall.protocol.Restoration;

/** The second shard's backup has a split as announced, and it loses the deciding shard's word that the split has taken effect. */
class LostWordOfSplitTest {
    @ParameterizedTest
    @CsvSource({"V6,V6,50000", "V6,V7,100000", "V7,V7,100000"})
    void aLaterSettlementIsNotConvertedAgain(Version atRecovery, Version atSettlement, String cash) {
        ShardPair shards = recovered(atRecovery);
        shards.second.clock(70);
        shards.decide(80, new GapDismissal(GapDismissal.RECOVERY, "kim", "all was sent again"));
        shards.carry();
        shards.second.rig.apply(new Activation(atSettlement));
        shards.first.rig.apply(new Activation(atSettlement));
        ContractDesk.restart(shards.second);

        shards.decide(90, new Expiry("C", 5 * ONE));
        shards.carry();

        assertThat(shards.first.cash("O")).isEqualByComparingTo("100000");
        assertThat(shards.second.cash("O")).isEqualByComparingTo(cash);
        assertThat(doubts(shards.second, "O")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNewOptionKeepsItsStrike(boolean hasSplitThere) {
        ShardPair shards = recovered(Version.CURRENT);
        if (hasSplitThere) {
            shards.second.clock(70);
        }

        shards.decide(80, ContractDesk.call("NEW", "60", "2"));
        shards.carry();
        shards.second.clock(90);

        assertThat(ContractDesk.terms(shards.second, "NEW")).isEqualTo("NEW 60 x100");
    }

    @Test
    void whatWasDecidedBeforeTheSplitIsStillConverted() {
        ShardPair shards = announced(Version.CURRENT);
        shards.decide(40, ContractDesk.call("NEW", "120", "4"));
        shards.second.rig.apply(new Restoration(70));
        shards.second.clock(70);

        shards.carry();

        assertThat(ContractDesk.terms(shards.second, "NEW")).isEqualTo("NEW 60 x100");
    }

    private static ShardPair announced(Version version) {
        ShardPair shards = new ShardPair(version);
        shards.decide(10, ContractDesk.split(1, 2, 1, 50, 10));
        shards.carry();
        return shards;
    }

    private static ShardPair recovered(Version version) {
        ShardPair shards = announced(version);
        shards.first.clock(55);
        shards.decide(60, Inputs.stock("OTHER", 10));
        shards.lose();
        shards.second.rig.apply(new Restoration(70));
        return shards;
    }
}
