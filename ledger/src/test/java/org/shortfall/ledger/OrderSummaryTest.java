package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.model.Decimals.ONE;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.shortfall.model.Account;
import org.shortfall.model.Charge;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionBust;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Instrument;
import org.shortfall.model.Method;
import org.shortfall.model.OrderSummary;
import org.shortfall.model.Outcome;
import org.shortfall.model.Quantity;
import org.shortfall.model.ReportDetails;
import org.shortfall.model.Side;
import org.shortfall.model.Version;
import org.shortfall.protocol.Activation;

class OrderSummaryTest {
    private static final ExecutionId LEG = new ExecutionId("venue", LocalDate.EPOCH, "L", "A", Side.BUY);
    private static final Execution SUMMARY = OrderSummary.ofSpread(LEG.withExecId("S"), Desk.SECOND);
    private static final Account ACCOUNT = Account.complete("A", Method.RULES, BigDecimal.ZERO);

    private static Execution fill(ExecutionId id) {
        return new Execution(id, "", "X", Quantity.of(1), 50 * ONE, Desk.SECOND);
    }

    private static ReportDetails commission(ExecutionId id, boolean isOfSummary) {
        return new ReportDetails(
                id, true, List.of(new Charge("commission", "USD", BigDecimal.TEN)), false, null, "O", isOfSummary);
    }

    @Test
    void itsChargesItsMarkerAndItsChecksOutlastARestart() {
        Desk desk = new Desk(Instrument.stock("X", 50 * ONE), ACCOUNT, SUMMARY, commission(SUMMARY.id(), true));
        desk.restart();
        desk.rig.apply(fill(LEG), commission(LEG, false));
        assertThat(desk.equity("A")).isEqualByComparingTo("-10");
        assertThat(desk.rig.margin("A").incomplete()).isFalse();
        desk.restart();
        desk.send(new ExecutionBust(LEG.withExecId("B"), "L"));
        assertThat(desk.rig.margin("A").incomplete()).isTrue();
        assertThat(desk.send(fill(LEG.withExecId("S").onSide(Side.SELL)))).isEqualTo(Outcome.CONFLICT);
    }

    @Test
    void itsChargesWaitForTheirAccount() {
        Desk desk = new Desk(Instrument.stock("X", 50 * ONE), SUMMARY, commission(SUMMARY.id(), true));
        desk.restart();
        desk.send(ACCOUNT);
        assertThat(desk.equity("A")).isEqualByComparingTo("-10");
        assertThat(desk.rig.margin("A").incomplete()).isFalse();
    }

    @Test
    void aTotalThatReachesAShardOfVersion5FlagsItsAccount() {
        Execution total = OrderSummary.ofTotal(LEG, "O", Desk.SECOND);
        Desk desk = new Desk(
                Version.V5,
                Instrument.stock("X", 50 * ONE),
                new Account("A", Method.RULES, BigDecimal.ZERO),
                fill(LEG));
        assertThat(desk.rig.margin("A").incomplete()).isFalse();
        desk.rig.apply(total, commission(total.id(), true));
        desk.rig.apply(new Activation(Version.V6));
        assertThat(desk.rig.margin("A").incomplete()).isTrue();
        assertThat(desk.equity("A")).isZero();
    }

    @Test
    void aTotalIsFlaggedIfVersion5HasChargedItsOrder() {
        Desk desk = new Desk(
                Version.V5,
                Instrument.stock("X", 50 * ONE),
                new Account("A", Method.RULES, BigDecimal.ZERO),
                fill(LEG),
                commission(LEG, false));
        desk.rig.apply(new Activation(Version.V6));
        Execution total = OrderSummary.ofTotal(LEG, "O", Desk.SECOND);
        desk.rig.apply(total, commission(total.id(), true));
        assertThat(desk.rig.margin("A").incomplete()).isTrue();
    }
}
