package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.model.Decimals.ONE;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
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
        Desk desk = inVersion5();
        desk.rig.apply(fill(LEG));
        assertThat(desk.rig.margin("A").incomplete()).isFalse();
        desk.rig.apply(total, commission(total.id(), true));
        desk.rig.apply(new Activation(Version.V6));
        assertThat(desk.rig.margin("A").incomplete()).isTrue();
        assertThat(desk.equity("A")).isZero();
    }

    @Test
    void aTotalIsFlaggedIfVersion5HasChargedItsOrder() {
        Desk desk = inVersion5();
        desk.rig.apply(fill(LEG), commission(LEG, false));
        desk.rig.apply(new Activation(Version.V6));
        Execution total = OrderSummary.ofTotal(LEG, "O", Desk.SECOND);
        desk.rig.apply(total, commission(total.id(), true));
        assertThat(desk.rig.margin("A").incomplete()).isTrue();
    }

    /** Version 5 has booked a spread of order O from its summary, with the summary's commission. */
    private static Desk upgradedAfterAChargedSummary() {
        ExecutionId first = LEG.withExecId("S/1");
        Desk desk = inVersion5();
        desk.rig.apply(fill(first), commission(first, true));
        desk.rig.apply(new Activation(Version.V6));
        return desk;
    }

    private static Desk inVersion5() {
        return new Desk(Version.V5, Instrument.stock("X", 50 * ONE), new Account("A", Method.RULES, BigDecimal.ZERO));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOrderThatSpansTheUpgradeIsFlaggedOnlyIfItsChargesChangeTheirForm(boolean isOfSummary) {
        Desk desk = upgradedAfterAChargedSummary();
        ExecutionId next = LEG.withExecId(isOfSummary ? "T/1" : "L");
        desk.rig.apply(fill(next), commission(next, isOfSummary));
        assertThat(desk.equity("A")).isEqualByComparingTo("-20");
        assertThat(desk.rig.margin("A").incomplete()).isEqualTo(!isOfSummary);
    }

    @Test
    void aBustOfAnOlderSpreadDoesNotEndTheDoubtAboutItsOrdersTotal() {
        ExecutionId first = LEG.withExecId("S/1");
        ExecutionId second = LEG.withExecId("S/2").onSide(Side.SELL);
        Desk desk = inVersion5();
        desk.rig.apply(Instrument.stock("Y", 50 * ONE), fill(first), commission(first, true));
        desk.rig.apply(
                new Execution(second, "", "Y", Quantity.of(1), 50 * ONE, Desk.SECOND),
                new ReportDetails(second, true, List.of(), false, null, "O", true));
        ExecutionId other = LEG.withExecId("T/1");
        desk.rig.apply(fill(other), commission(other, true));
        desk.rig.apply(new Activation(Version.V6));
        Execution total = OrderSummary.ofTotal(LEG, "O", Desk.SECOND);
        desk.rig.apply(total, commission(total.id(), true));
        desk.rig.apply(
                new ExecutionBust(first.withExecId("B/1"), "S/1"), new ExecutionBust(second.withExecId("B/2"), "S/2"));
        assertThat(desk.rig.margin("A").reasons())
                .anyMatch(reason -> reason.input().contains("charges of order O"));
    }

    @Test
    void aSummaryFromBeforeTheUpgradeMayRepeatWhatLegsOfOtherOrdersWereCharged() {
        Desk desk = inVersion5();
        Charge charge = new Charge("commission", "USD", BigDecimal.TEN);
        desk.rig.apply(fill(LEG), new ReportDetails(LEG, true, List.of(charge), false, null, "child", false));
        desk.rig.apply(new Activation(Version.V6));
        Execution early = OrderSummary.ofSpread(LEG.withExecId("S"), 0);
        desk.rig.apply(early, commission(early.id(), true));
        assertThat(desk.rig.margin("A").incomplete()).isTrue();
    }
}
