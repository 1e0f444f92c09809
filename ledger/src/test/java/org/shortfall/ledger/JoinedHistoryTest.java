package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.ledger.Desk.price;
import static org.shortfall.ledger.StockDesk.dividend;
import static org.shortfall.ledger.StockDesk.rename;
import static org.shortfall.ledger.StockDesk.split;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.shortfall.model.Dividend;
import org.shortfall.model.Outcome;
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
    @ExpectedToFail(
            value = "The close ends the doubt about the new name's opening price, which stays the mark",
            withExceptions = AssertionError.class)
    void soIsOneThatComesAfterThem() {
        StockDesk firm = withHandPricedHolding();

        splitPayRenameAndPay(firm);
        firm.desk.send(CLOSE);

        assertRightOrFlagged(firm);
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
