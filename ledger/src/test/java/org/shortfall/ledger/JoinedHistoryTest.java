package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.ledger.Desk.price;
import static org.shortfall.ledger.StockDesk.dividend;
import static org.shortfall.ledger.StockDesk.merger;
import static org.shortfall.ledger.StockDesk.rename;
import static org.shortfall.ledger.StockDesk.split;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.shortfall.model.Dividend;
import org.shortfall.model.Input;
import org.shortfall.model.Outcome;
import org.shortfall.model.Split;
import org.shortfall.model.Tick;
import org.shortfall.model.Version;
import org.shortfall.protocol.Activation;

/** A stock that has split is renamed to a symbol that was defined first. */
class JoinedHistoryTest {
    private static final Tick CLOSE = new Tick("ELM", price("120"), 50 * SECOND);

    @Test
    void aCloseIsLoweredByTheDividendsUnderBothNames() {
        StockDesk firm = withHandPricedHolding();

        firm.save(CLOSE);
        splitPayRenameAndPay(firm);

        assertRightOrFlagged(firm);
    }

    @Test
    void soIsOneThatComesAfterThem() {
        StockDesk firm = withHandPricedHolding();

        splitPayRenameAndPay(firm);
        firm.desk.send(CLOSE);

        assertRightOrFlagged(firm);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5})
    void aCloseReplacesTheOpeningPriceOfLaterSharesWheneverItComes(int place) {
        StockDesk firm = withHandPricedHolding();
        List<Input> inputs = new ArrayList<>(List.of(
                split(1, "ELM", 2, 1, 100),
                dividend(1, "ELM", 200),
                Rows.terms("ELM price=59 stated_at=300"),
                new Dividend("dividends", 2, "ELM", price("2"), 400 * SECOND, false, false, 900_000 * SECOND),
                split(2, "ELM", 3, 1, 500)));
        inputs.add(place, CLOSE);

        for (Input input : inputs) {
            firm.save(input);
            firm.restart();
            assertRightOrFlagged(firm);
        }

        assertThat(firm.flags("A")).isEmpty();
        assertThat(firm.desk.listing("ELM").mark()).isEqualTo(price("19"));
    }

    @Test
    void theOldNameStaysInUseUnderVersion6() {
        assertOldNameIsInUse(renamedUnderVersion6());
    }

    @Test
    @ExpectedToFail(
            value = "Version 6 stored a rename onto a name with a history as it stored a merger",
            withExceptions = AssertionError.class)
    void andAfterTheUpgrade() {
        StockDesk firm = renamedUnderVersion6();

        firm.desk.rig.apply(new Activation(Version.CURRENT));

        assertOldNameIsInUse(firm);
    }

    @Test
    void aTargetsEarlierRenameSaysNothingOfItsMerger() {
        StockDesk firm = new StockDesk(Version.V6);
        firm.stocks(50, "ASH", "OAK");
        firm.save(rename("ASH", "ELM", 100), StockDesk.merger("ELM", "OAK", 200));
        firm.desk.rig.apply(new Activation(Version.CURRENT));

        assertThat(firm.desk.send(rename("ASH", "ELM", 100))).isEqualTo(Outcome.DUPLICATE);
        assertThat(firm.desk.send(StockDesk.merger("ELM", "OAK", 200))).isEqualTo(Outcome.DUPLICATE);
        firm.desk.send(new Tick("ELM", price("40"), 950 * SECOND));

        assertThat(firm.desk.listing("OAK").mark()).isEqualTo(price("50"));
    }

    @Test
    void theRowThatIsSentAgainSaysThatItWasARename() {
        StockDesk firm = renamedUnderVersion6();
        firm.desk.rig.apply(new Activation(Version.V7));
        firm.desk.fill("B", "ELM", 5, "49", 800);
        firm.restart();

        firm.save(rename("ELM", "OAK", 200));
        firm.restart();

        firm.assertUnflagged("B", "OAK", 5, -245);
        assertOldNameIsInUse(firm);
        firm.save(new Tick("ELM", price("48"), 950 * SECOND));
        assertThat(firm.desk.listing("OAK").mark()).isEqualTo(price("48"));
        assertThat(firm.desk.send(merger("ELM", "OAK", 200))).isEqualTo(Outcome.CONFLICT);
    }

    @Test
    void aMergerOfVersion6ThatWasSentAgainIsNotMadeARename() {
        StockDesk firm = new StockDesk(Version.V6);
        firm.stocks(50, "ELM", "OAK");
        firm.save(merger("ELM", "OAK", 200));
        firm.desk.rig.apply(new Activation(Version.CURRENT));

        assertThat(firm.desk.send(merger("ELM", "OAK", 200))).isEqualTo(Outcome.DUPLICATE);
        firm.restart();
        assertThat(firm.desk.send(rename("ELM", "OAK", 200))).isEqualTo(Outcome.CONFLICT);
    }

    @Test
    void norIsAMergerIntoTheStockThatWasThenRenamed() {
        StockDesk firm = new StockDesk(Version.V6);
        firm.stocks(50, "ASH", "ELM", "OAK");
        firm.save(merger("ASH", "ELM", 100), dividend(1, "OAK", 300), rename("ELM", "OAK", 200));
        firm.desk.rig.apply(new Activation(Version.CURRENT));

        firm.save(rename("ELM", "OAK", 200));

        assertThat(firm.desk.tick("ASH", "45", 950)).isNotEqualTo(Outcome.SAVED);
        assertThat(firm.desk.send(rename("ASH", "OAK", 100))).isEqualTo(Outcome.CONFLICT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theRowAlsoReachesAShardThatWasUpgradedAtAnotherTime(boolean isDeciderFirst) {
        ShardPair shards = new ShardPair(Version.V6);
        shards.decide(100, Inputs.stock("Y", 50), new Tick("Y", price("50"), 60 * SECOND));
        shards.decide(100, new Split("splits", 1, "X", 2, 1, 50 * SECOND, 100 * SECOND), dividend(1, "Y", 90));
        shards.carry();
        if (!isDeciderFirst) {
            shards.second.rig.apply(new Activation(Version.CURRENT));
        }
        shards.decide(100, rename("X", "Y", 80));
        shards.first.rig.apply(new Activation(Version.CURRENT));
        shards.carry();
        shards.second.rig.apply(new Activation(Version.CURRENT));

        shards.decide(110, rename("X", "Y", 80));
        shards.carry();

        for (Desk shard : List.of(shards.first, shards.second)) {
            shard.fill("O", "X", 10, "49", 105);
            assertThat(shard.quantity("O", "Y")).isEqualTo(10);
        }
    }

    private static StockDesk withHandPricedHolding() {
        StockDesk firm = new StockDesk();
        firm.save(Rows.terms("ELM kind=stock price=120 feed=manual stated_at=50"));
        firm.desk.fill("A", "ELM", 1000, "120", 60);
        return firm;
    }

    private static void splitPayRenameAndPay(StockDesk firm) {
        firm.save(
                split(1, "ELM", 2, 1, 100),
                dividend(1, "ELM", 200),
                Rows.terms("OAK kind=stock price=59 feed=manual stated_at=300"),
                rename("ELM", "OAK", 300),
                new Dividend("dividends", 2, "OAK", price("2"), 400 * SECOND, false, false, 900_000 * SECOND));
    }

    private static void assertRightOrFlagged(StockDesk firm) {
        assertThat(firm.desk.rig.margin("A"))
                .matches(margin -> margin.incomplete() || margin.equity().signum() == 0);
    }

    private static StockDesk renamedUnderVersion6() {
        StockDesk firm = new StockDesk(Version.V6);
        firm.stocks(100, "ELM");
        firm.stocks(50, "OAK");
        firm.save(split(1, "ELM", 2, 1, 100), dividend(1, "OAK", 300), rename("ELM", "OAK", 200));
        return firm;
    }

    private static void assertOldNameIsInUse(StockDesk firm) {
        firm.desk.fill("A", "ELM", 10, "49", 900);

        firm.assertUnflagged("A", "OAK", 10, -490);
        assertThat(firm.desk.send(rename("ELM", "OAK", 200))).isEqualTo(Outcome.DUPLICATE);
    }
}
