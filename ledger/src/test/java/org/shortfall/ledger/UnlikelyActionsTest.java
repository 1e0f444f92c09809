package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.ledger.Desk.price;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.shortfall.model.Dividend;
import org.shortfall.model.Expiry;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Outcome;
import org.shortfall.model.Split;
import org.shortfall.model.rows.RowKind;

/** What would turn into cash or shares for good is refused if it looks like a repeat or a misprint. A holds 1,000 at 50. */
class UnlikelyActionsTest {
    private static final long HOUR = 3600 * SECOND;
    private static final long START = 1000 * HOUR;

    private final Desk desk = new Desk(
            Rows.terms("X kind=stock price=50"),
            Rows.terms("F kind=future price=5000 multiplier=50 contract_margin=12000"),
            Rows.of(RowKind.ACCOUNTS, "account=A"),
            new OpeningPosition("A", "", "X", 1000));

    @ParameterizedTest
    @CsvSource({"5, 4, 9, 1250", "10, 8, 24, 1250", "12499, 10000, 24, 1250", "5, 4, 360, 1562", "2, 1, 9, 2500"})
    void aSplitThatComesAgainWithAnotherDateAppliesOnce(long newShares, long oldShares, long hoursLater, long held) {
        desk.clock(2 * START / SECOND);
        desk.send(new Split("vendor", 1, "X", 5, 4, START, 2 * START));
        desk.send(new Split("custodian", 1, "X", newShares, oldShares, START + hoursLater * HOUR, 2 * START));
        assertThat(desk.quantity("A", "X")).isEqualTo(held);
    }

    @Test
    void aSplitThatWasUndoneMayComeAgain() {
        desk.clock(2 * START / SECOND);
        desk.send(new Split("vendor", 1, "X", 5, 4, START, 2 * START));
        desk.send(new Split("desk", 1, "X", 4, 5, START + HOUR, 2 * START));
        desk.send(new Split("vendor", 2, "X", 5, 4, START + 72 * HOUR, 2 * START));
        assertThat(desk.quantity("A", "X")).isEqualTo(1250);
    }

    @Test
    void aSecondSourceRepeatsNeitherOfTwoDividendsNorTheirCorrection() {
        desk.clock(2 * START / SECOND);
        int sequence = 0;
        for (String amount : List.of("0.7875", "2", "-0.5", "0.788", "-0.5")) {
            desk.send(new Dividend("vendor", ++sequence, "X", price(amount), START));
        }
        desk.send(new Dividend("other", 1, "X", price("2"), START + 24 * HOUR));
        assertThat(desk.cash("A")).isEqualByComparingTo("2287.5");
    }

    @ParameterizedTest
    @CsvSource({
        "0.8, 0.8, 24, 800",
        "0.7875, 0.788, 0, 787.5",
        "0.1275, 0.13, 72, 127.5",
        "0.8, 0.8, 120, 800",
        "0.8, 0.8, 121, 1600",
        "0.007, 0.007, 22, 7",
        "0.8, 2, 0, 2800",
        "0.007, 0.007, 24, 14",
        "2, -2, 0, 0",
        "2, -0.5, 0, 1500",
        "2, -2, 48, 2000",
        "2, -820, 0, 2000"
    })
    void aDividendIsPaidOnceAndTakenBackOnlyAsItWasPaid(String first, String second, long hoursLater, String cash) {
        desk.clock(2 * START / SECOND);
        desk.send(new Dividend("vendor", 1, "X", price(first), START));
        desk.send(new Dividend("vendor", 2, "X", price(second), START + hoursLater * HOUR));
        assertThat(desk.cash("A")).isEqualByComparingTo(cash);
    }

    @ParameterizedTest
    @CsvSource({"F, 0, REFUSED", "F, -1, REFUSED", "F, 4900, SAVED", "X, 0, REFUSED", "X, 250, REFUSED", "X, 62, SAVED"
    })
    void aSettlementIsJudgedAsAMarkWouldBe(String instrument, String price, Outcome outcome) {
        assertThat(desk.send(new Expiry(instrument, price(price)))).isEqualTo(outcome);
    }
}
