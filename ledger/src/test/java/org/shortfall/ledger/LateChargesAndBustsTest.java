package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.model.Decimals.ONE;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.shortfall.model.Account;
import org.shortfall.model.Charge;
import org.shortfall.model.CloseSource;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Fill;
import org.shortfall.model.FillBust;
import org.shortfall.model.Instrument;
import org.shortfall.model.Method;
import org.shortfall.model.Outcome;
import org.shortfall.model.Quantity;
import org.shortfall.model.ReportDetails;
import org.shortfall.model.Side;
import org.shortfall.model.Version;
import org.shortfall.protocol.Activation;

class LateChargesAndBustsTest {
    private static final Instrument STOCK = Instrument.stock("X", 50 * ONE);
    private static final Account ACCOUNT = new Account("A", Method.RULES, BigDecimal.ZERO);

    @Test
    void aTradeThatWasBookedBeforeTheUpgradeIsNotChargedWhenItIsResent() {
        Desk desk = new Desk(Version.V4, STOCK, ACCOUNT);
        desk.clock(100);
        desk.send(trade("old"));
        desk.rig.apply(new Activation(Version.CURRENT));
        desk.restart();

        desk.rig.apply(trade("old"), commission("old", 500), trade("missed"), commission("missed", 7));

        assertThat(desk.equity("A")).isEqualByComparingTo("-7");
        assertThat(desk.rig.margin("A").incomplete()).isFalse();
    }

    @Test
    void aBustOfAClosedSourcesFillFlagsItsAccount() {
        Desk desk = new Desk(STOCK, ACCOUNT);
        Fill fill = new Fill("day1", 1, "A", "", "X", 1, 50 * ONE, Desk.SECOND);
        desk.rig.apply(fill, new CloseSource("day1"));

        assertThat(desk.send(new FillBust("desk", 1, fill))).isEqualTo(Outcome.REFUSED);
        assertThat(desk.rig.margin("A").reasons()).singleElement().asString().contains("closed");
    }

    @Test
    void chargesThatAreDroppedWithTheirDateWhileTheirTradeWaitsFlagTheAccount() {
        Desk desk = new Desk(STOCK, ACCOUNT);
        desk.rig.apply(
                new Execution(id("waits"), "", "NEW", Quantity.of(1), 50 * ONE, Desk.SECOND), commission("waits", 5));
        for (int day = 1; day <= ExecutionId.KEPT_TRADE_DATES; day++) {
            desk.send(new Execution(
                    id("later").onDay(day), "", "X", Quantity.of(1), 50 * ONE, day * 86_400L * Desk.SECOND));
        }

        desk.send(Instrument.stock("NEW", 50 * ONE));

        assertThat(desk.quantity("A", "NEW")).isEqualTo(1);
        assertThat(desk.rig.margin("A").reasons()).singleElement().asString().contains("commission");
    }

    private static Execution trade(String execId) {
        return new Execution(id(execId), "", "X", Quantity.of(1), 50 * ONE, 90 * Desk.SECOND);
    }

    private static ReportDetails commission(String execId, long amount) {
        return new ReportDetails(
                id(execId), true, List.of(new Charge("commission", "", BigDecimal.valueOf(amount))), false, null);
    }

    private static ExecutionId id(String execId) {
        return new ExecutionId("venue", LocalDate.EPOCH, execId, "A", Side.BUY);
    }
}
