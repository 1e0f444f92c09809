package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Executions.bust;
import static org.shortfall.ledger.Executions.execution;
import static org.shortfall.ledger.Executions.id;
import static org.shortfall.model.Decimals.ONE;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.shortfall.model.Account;
import org.shortfall.model.CashMovement;
import org.shortfall.model.CloseSource;
import org.shortfall.model.CutOff;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Fill;
import org.shortfall.model.FillBust;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.Method;
import org.shortfall.model.OrderFill;
import org.shortfall.model.Outcome;
import org.shortfall.model.Reason;
import org.shortfall.model.Version;

/** What a shard does not book, or may have booked twice, leaves account A in doubt. */
class UnbookedTradesTest {
    private final Desk desk =
            new Desk(Instrument.stock("ACME", 10 * ONE), Account.complete("A", Method.RULES, BigDecimal.TEN));

    private boolean isFlagged() {
        desk.restart();
        return desk.rig.margin("A").incomplete();
    }

    @Test
    void aFillOfAClosedSourceFlagsItsAccountUnlessAStatementCoversIt() {
        desk.clock(200);
        desk.send(new CutOff("A", Duration.ofSeconds(100).toNanos(), false, false));
        desk.send(new CloseSource("oms"));
        assertThat(desk.refusal(new Fill("oms", 1, "A", "", "ACME", 5, 10 * ONE, 5)))
                .contains("closed");
        assertThat(desk.causesAfterRestart("A")).containsExactly(Reason.Cause.HALF_LOADED);
        desk.send(new Fill(
                "oms", 2, "A", "", "ACME", 5, 10 * ONE, Duration.ofSeconds(150).toNanos()));
        assertThat(desk.causesAfterRestart("A")).contains(Reason.Cause.REJECTED_REPORT);
    }

    @Test
    void aLateCopyOfWhatAClosedSourceSavedFlagsNobody() {
        Fill fill = new Fill("oms", 1, "A", "", "ACME", 5, 10 * ONE, 5);
        List<Input> saved =
                List.of(fill, new CashMovement("oms", 2, "A", BigDecimal.ONE, "USD", 5), new FillBust("oms", 3, fill));
        saved.forEach(input -> assertThat(desk.send(input)).isEqualTo(Outcome.SAVED));
        desk.send(new CloseSource("oms"));
        saved.forEach(input -> assertThat(desk.refusal(input)).contains("closed"));
        assertThat(isFlagged()).isFalse();
        desk.send(new Fill("oms", 1, "A", "", "ACME", 6, 10 * ONE, 5));
        assertThat(isFlagged()).isTrue();
    }

    @Test
    void anExecutionOfADroppedDateFlagsItsAccount() {
        long today = Executions.DAY.toEpochDay();
        for (int back = 0; back <= ExecutionId.KEPT_TRADE_DATES; back++) {
            assertThat(isFlagged()).isFalse();
            desk.send(new Execution(id("E").onDay(today - back), "", "ACME", 5, 10 * ONE, 5));
        }
        assertThat(isFlagged()).isTrue();
    }

    @Test
    void anOrderThatVersion5BooksInBothFormsFlagsItsAccount() {
        Desk old = new Desk(
                Version.V5, Instrument.stock("ACME", 10 * ONE), new Account("A", Method.RULES, BigDecimal.TEN));
        old.send(new OrderFill(execution("LEG", "ACME", 5, 10), "O"));
        assertThat(old.rig.margin("A").incomplete()).isFalse();
        old.send(new Execution(OrderFill.fromSummaries(id("S"), "O"), "", "ACME", 0, 10 * ONE, 5));
        assertThat(old.rig.margin("A").incomplete()).isTrue();
    }

    @Test
    void aBustsExecIdThatIsUsedAgainForAnotherTradeIsAConflict() {
        desk.send(execution("T0P", "ACME", 1, 10));
        desk.send(execution("T11", "ACME", 5, 10));
        desk.send(bust("B", "T0P"));
        assertThat(desk.send(bust("B", "T11"))).isEqualTo(Outcome.CONFLICT);
    }
}
