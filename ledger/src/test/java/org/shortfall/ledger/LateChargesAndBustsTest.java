package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.model.Decimals.ONE;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.shortfall.model.Account;
import org.shortfall.model.Charge;
import org.shortfall.model.CloseSource;
import org.shortfall.model.CutOff;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionCorrection;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Fill;
import org.shortfall.model.FillBust;
import org.shortfall.model.Instrument;
import org.shortfall.model.Method;
import org.shortfall.model.OrderSummary;
import org.shortfall.model.Outcome;
import org.shortfall.model.Quantity;
import org.shortfall.model.Reason;
import org.shortfall.model.ReportDetails;
import org.shortfall.model.Side;
import org.shortfall.model.StatementAdjustment;
import org.shortfall.model.StatementAdjustment.OfCash;
import org.shortfall.model.Version;
import org.shortfall.protocol.Activation;

class LateChargesAndBustsTest {
    private static final Instrument STOCK = Instrument.stock("X", 50 * ONE);
    private static final Account ACCOUNT = Account.complete("A", Method.RULES, BigDecimal.ZERO);

    @Test
    void aTradeThatWasBookedBeforeTheUpgradeIsNotChargedWhenItIsResent() {
        Desk desk = new Desk(Version.V4, STOCK, ACCOUNT);
        desk.clock(100);
        desk.send(trade("old"));
        desk.rig.apply(new Activation(Version.V7));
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

    @ParameterizedTest
    @CsvSource({"true, 0, -500, false", "false, 0, -500, false", "true, -500, -500, true", "true, -700, -700, true"})
    void chargesAfterAStatementAreTakenUnlessItsBreakMayHaveThem(
            boolean withCash, long change, long equity, boolean flagged) {
        Desk desk = deskWithTrades();
        reconcile(desk, 95, withCash, change);

        desk.rig.apply(commission("one", 500), commission("one", 500));
        desk.restart();

        assertThat(desk.equity("A")).isEqualByComparingTo(BigDecimal.valueOf(equity));
        assertThat(desk.rig.margin("A").incomplete()).isEqualTo(flagged);
    }

    @Test
    void version5TookABreakOfTheirAmountForThem() {
        Desk desk = deskWithTrades(Version.V5);
        reconcile(desk, 95, true, -500);

        desk.send(commission("one", 500));
        assertThat(desk.equity("A")).isEqualByComparingTo("-500");
        assertThat(desk.rig.margin("A").incomplete()).isFalse();

        desk.send(commission("two", 500));
        assertThat(desk.rig.margin("A").incomplete()).isTrue();
    }

    @Test
    void onlyAStatementFromAfterTheChargesCameEndsTheDoubt() {
        Desk desk = deskWithTrades();
        reconcile(desk, 95, true, -500);

        desk.rig.apply(commission("one", 500));
        reconcile(desk, 96, true, 0);
        desk.restart();
        assertThat(desk.rig.margin("A").reasons())
                .extracting(reason -> reason.cause().label())
                .containsExactly("charge_after_statement");

        desk.clock(200);
        reconcile(desk, 150, true, -500);
        assertThat(desk.rig.margin("A").incomplete()).isFalse();
    }

    @Test
    void chargesBetweenAComparisonAndItsAdjustmentVoidIt() {
        Desk desk = deskWithTrades();
        desk.send(new CutOff("A", 95 * Desk.SECOND, true));
        StatementAdjustment compared = adjustment(desk, 95, -500);

        desk.send(commission("one", 500));

        assertThat(desk.send(compared)).isEqualTo(Outcome.CONFLICT);
        assertThat(desk.equity("A")).isEqualByComparingTo("-500");
    }

    @Test
    void aCorrectionsChargesMayBeTheBreakOfAStatementSince() {
        Desk desk = deskWithTrades();
        desk.rig.apply(
                commission("one", 500), new ExecutionCorrection(id("fix"), "one", "X", 2, 50 * ONE, 90 * Desk.SECOND));
        desk.clock(200);
        reconcile(desk, 150, true, -300);

        desk.send(commission("fix", 800));

        assertThat(desk.equity("A")).isEqualByComparingTo("-800");
        assertThat(desk.rig.margin("A").reasons())
                .extracting(reason -> reason.cause().label())
                .containsExactly("charge_after_statement");
    }

    @ParameterizedTest
    @CsvSource({"0, 0, -500, false", "0, -500, -500, true", "1, -500, -1000, false"})
    void anOrdersTotalMayBeInAnyStatementOfItsTradeDate(int day, long change, long equity, boolean flagged) {
        Desk desk = deskWithTrades();
        desk.clock(day * 86_400L + 80_000);
        reconcile(desk, 75_600, true, change);

        sendTotal(desk, day, day * 86_400L + 80_000);

        assertThat(desk.equity("A")).isEqualByComparingTo(BigDecimal.valueOf(equity));
        assertThat(desk.rig.margin("A").incomplete()).isEqualTo(flagged);
    }

    @Test
    void anOrdersTotalMayBeInAnOpeningOfItsTradeDate() {
        Desk desk = new Desk(STOCK);
        desk.clock(80_000);
        desk.rig.apply(CutOff.ofOpening("A", 75_600 * Desk.SECOND), ACCOUNT);

        sendTotal(desk, 0, 80_000);

        assertThat(desk.equity("A")).isEqualByComparingTo("-500");
        assertThat(desk.causesAfterRestart("A")).containsExactly(Reason.Cause.CHARGED_TWICE);
    }

    @Test
    void theTotalOfAnOrderThatWasFilledAfterAStatementIsCharged() {
        Desk desk = deskWithTrades();
        desk.clock(80_000);
        reconcile(desk, 75_600, true, 10);
        desk.rig.apply(
                new Execution(id("late"), "", "X", Quantity.of(1), 50 * ONE, 79_000 * Desk.SECOND),
                new ReportDetails(id("late"), true, List.of(), false, null, "O", false));

        sendTotal(desk, 0, 80_000);

        assertThat(desk.equity("A")).isEqualByComparingTo("-490");
        assertThat(desk.causesAfterRestart("A")).containsExactly(Reason.Cause.CHARGED_TWICE);

        desk.clock(90_000);
        reconcile(desk, 85_000, true, 0);
        assertThat(desk.causesAfterRestart("A")).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "An order's total is dated by its trade date, and not by its fills",
            withExceptions = AssertionError.class)
    void theTotalOfAnOrderThatWasFilledAfterTheOpeningRaisesNoFlag() {
        Desk desk = new Desk(STOCK);
        desk.clock(80_000);
        desk.rig.apply(CutOff.ofOpening("A", 75_600 * Desk.SECOND), ACCOUNT);
        fillOrder(desk, 79_000);

        sendTotal(desk, 0, 80_000);

        assertThat(desk.causesAfterRestart("A")).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "Any cash break of its trade date may hold an order's total",
            withExceptions = AssertionError.class)
    void aTotalIsChargedThoughABreakFromBeforeItsOrderIsAsLarge() {
        Desk desk = deskWithTrades();
        desk.clock(80_000);
        reconcile(desk, 75_600, true, -500);
        fillOrder(desk, 79_000);

        sendTotal(desk, 0, 80_000);

        assertThat(desk.equity("A")).as("with %s", desk.causesAfterRestart("A")).isEqualByComparingTo("-1000");
    }

    private static void fillOrder(Desk desk, long second) {
        desk.rig.apply(
                new Execution(id("late"), "", "X", Quantity.of(1), 50 * ONE, second * Desk.SECOND),
                new ReportDetails(id("late"), true, List.of(), false, null, "O", false));
    }

    private static void sendTotal(Desk desk, int day, long second) {
        Execution total = OrderSummary.ofTotal(id("total").onDay(day), "O", second * Desk.SECOND);
        List<Charge> charges = List.of(new Charge("commission", "USD", BigDecimal.valueOf(500)));
        desk.rig.apply(total, new ReportDetails(total.id(), true, charges, false, null, "O", true));
    }

    private static Desk deskWithTrades() {
        return deskWithTrades(Version.CURRENT);
    }

    private static Desk deskWithTrades(Version version) {
        Desk desk = new Desk(version, STOCK);
        desk.clock(100);
        desk.rig.apply(CutOff.ofOpening("A", Desk.SECOND), ACCOUNT, trade("one"), trade("two"));
        return desk;
    }

    private static void reconcile(Desk desk, long second, boolean withCash, long change) {
        desk.send(new CutOff("A", second * Desk.SECOND, withCash));
        assertThat(desk.send(adjustment(desk, second, change))).isEqualTo(Outcome.SAVED);
    }

    private static StatementAdjustment adjustment(Desk desk, long second, long change) {
        long position = desk.rig.ledger.applied().position();
        List<OfCash> cash = change == 0 ? List.of() : List.of(new OfCash("USD", BigDecimal.valueOf(change)));
        return new StatementAdjustment(
                "A", second * Desk.SECOND, position, position, 0, true, List.of(), cash, "ann", "close");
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
