package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.ledger.Desk.price;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Inputs.stock;
import static org.shortfall.model.Decimals.ONE;
import static org.shortfall.model.Outcome.CONFLICT;
import static org.shortfall.model.Outcome.DUPLICATE;
import static org.shortfall.model.Outcome.SAVED;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.shortfall.model.Expiry;
import org.shortfall.model.Fill;
import org.shortfall.model.FillBust;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.Multiplier;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Quantity;
import org.shortfall.model.Rates;
import org.shortfall.model.Split;

/** Fractional quantities and multipliers, against figures worked out on paper. */
class FractionsTest {
    private final Desk desk = new Desk(stock("PEAR", 100), account("A", 0), account("B", 0));

    private void hold(String account, String instrument, String quantity) {
        var opening = new OpeningPosition(account, "", instrument, Quantity.parse(quantity));
        assertThat(desk.rig.apply(Inputs.openings(List.of(opening))).outcomes()).containsOnly(SAVED);
    }

    private static Fill fill(long sequence, String instrument, String quantity, String price) {
        return new Fill("venue", sequence, "A", "", instrument, Quantity.parse(quantity), price(price), SECOND);
    }

    @Test
    void aBondHeldByFaceIsPricedPerHundred() {
        desk.send(Inputs.instrument("BILL", Kind.BOND, 98, Rates.DEFAULT, "USD", "main")
                .withMultiplier(Multiplier.parse("0.01")));
        hold("A", "BILL", "50000");
        hold("B", "BILL", "-999999999");
        desk.tick("BILL", "98.5", 1);
        assertThat(desk.equity("A")).isEqualByComparingTo("49250");
        assertThat(desk.rig.margin("A").requirement()).isEqualByComparingTo("12312.50");

        desk.restart();
        desk.tick("BILL", "99.501953125", 2);
        // 9,999,999.99 x 99.50195312 = 995,019,530.2049804688
        assertThat(desk.equity("B")).isEqualByComparingTo("-995019530.21");
    }

    @Test
    void tradesAtTheMarkLeaveEquityAloneAndABustLeavesNothing() {
        desk.tick("PEAR", "100.00000001", 1);
        List<Fill> fills =
                List.of(fill(1, "PEAR", "0.333333", "100.00000001"), fill(2, "PEAR", "0.333334", "100.00000001"));
        desk.rig.apply(Inputs.fills(fills));
        assertThat(desk.equity("A")).isZero();
        assertThat(desk.cash("A")).isEqualByComparingTo("-66.66670000666667");

        desk.restart();
        assertThat(desk.send(fills.getFirst())).isEqualTo(DUPLICATE);
        assertThat(desk.send(fill(1, "PEAR", "0.333334", "100.00000001"))).isEqualTo(CONFLICT);
        fills.forEach(fill -> desk.send(new FillBust("fixes", fill.sequence(), fill)));
        assertThat(desk.cash("A")).isZero();
        assertThat(desk.exactQuantity("A", "PEAR")).isZero();
    }

    @Test
    void aFutureIsChargedByTheContractAndSettlesByTheUnit() {
        desk.send(Instrument.future("LUMBER", 600 * ONE, 1, 1500 * ONE).withMultiplier(Multiplier.parse("27.5")));
        desk.send(fill(1, "LUMBER", "-3", "600"));
        desk.tick("LUMBER", "590.5", 2);
        assertThat(desk.rig.margin("A").requirement()).isEqualByComparingTo("4500");
        assertThat(desk.equity("A")).isEqualByComparingTo("783.75");

        desk.send(new Expiry("LUMBER", price("601.5")));
        desk.restart();
        desk.send(fill(2, "LUMBER", "1", "600"));
        assertThat(desk.cash("A")).isEqualByComparingTo("-82.5");
    }

    @ParameterizedTest
    @CsvSource({
        "12.5, 2, 1,  25,       0",
        "12.5, 3, 2,  18.75,    0",
        "0.5,  1, 10, 0.05,     0",
        "12.5, 1, 3,  4.166666, 0.0002",
        "13,   3, 2,  19,       33.33333333"
    })
    void aFractionalHoldingKeepsItsFractionThroughASplit(
            String held, long shares, long old, String after, String cash) {
        hold("A", "PEAR", held);
        hold("B", "PEAR", "-" + held);
        var equity = desk.equity("A");
        desk.send(Split.inEffect("actions", 1, "PEAR", shares, old, 50 * SECOND));
        desk.restart();
        assertThat(desk.equity("A")).isEqualTo(equity);

        desk.tick("PEAR", "70", 51);
        assertThat(desk.exactQuantity("A", "PEAR")).isEqualByComparingTo(after);
        assertThat(desk.exactQuantity("B", "PEAR")).isEqualByComparingTo("-" + after);
        assertThat(desk.cash("A")).isEqualByComparingTo(cash);
        assertThat(desk.cash("B")).isEqualByComparingTo("-" + cash);
    }
}
