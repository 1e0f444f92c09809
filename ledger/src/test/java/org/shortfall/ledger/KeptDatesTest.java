package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Executions.DAY;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Inputs.stock;
import static org.shortfall.model.Decimals.ONE;
import static org.shortfall.model.Outcome.DUPLICATE;
import static org.shortfall.model.Outcome.REFUSED;
import static org.shortfall.model.Outcome.SAVED;

import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.shortfall.model.Dismissal;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionBust;
import org.shortfall.model.ExecutionCorrection;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Reason;
import org.shortfall.model.Side;
import org.shortfall.model.SymbolChange;
import org.shortfall.model.Version;
import org.shortfall.protocol.Activation;
import org.shortfall.protocol.EntryTime;

class KeptDatesTest {
    private Rig rig = open(Version.CURRENT);

    @Test
    void aDismissalDoesNotOpenADroppedDate() {
        dismissOnceItsDateIsDropped();
        requireOldestRefused();
    }

    @Test
    void aDateThatAnEarlierVersionOpenedAgainIsClosedByTheUpgrade() {
        rig = open(Version.V4);
        dismissOnceItsDateIsDropped();
        rig.apply(new Activation(Version.V5));
        requireOldestRefused();
    }

    @Test
    void aTradeThatLeavesSuspenseDoesNotOpenADroppedDate() {
        rig.apply(stock("FIR", 1), stock("OAK", 1), trade(0, "A", "ACME"), trade(0, "NEW", "FIR"));
        fillDays(1, 7);
        assertThat(rig.apply(new SymbolChange("FIR", "FIRQ", 10), new SymbolChange("OAK", "FIR", 10))
                        .outcomes())
                .containsOnly(SAVED);
        rig.apply(account("NEW", 0));
        requireOldestRefused();
    }

    @Test
    void aDateThatIsStillAheadDropsNoneUntilItHasCome() {
        setDay(6);
        fillDays(0, 10);
        assertThat(rig.apply(trade(0, "A", "ACME"), new ExecutionBust(id(3, "A").withExecId("B"), "T"))
                        .outcomes())
                .containsExactly(DUPLICATE, SAVED);
        setDay(7);
        fillDays(11, 11);
        requireOldestRefused();
    }

    @Test
    void aClockThatGoesBackOpensNoDroppedDate() {
        setDay(7);
        fillDays(0, 7);
        setDay(3);
        requireOldestRefused();
    }

    @Test
    void aTradeThatIsSentAgainJustAfterItsDateWasDroppedFlagsNobody() {
        setDay(9);
        fillDays(0, 8);
        rig = Rig.restored(rig.snapshot().chunks, 1, 1);
        assertThat(rig.apply(trade(0, "A", "ACME"), trade(1, "A", "ACME")).outcomes())
                .containsOnly(REFUSED);
        assertThat(rig.margin("A").reasons()).noneMatch(reason -> reason.cause() == Reason.Cause.REJECTED_REPORT);
        rig.apply(new Execution(id(0, "A"), "", "ACME", 999, 1, 1));
        assertThat(rig.margin("A").reasons()).anyMatch(reason -> reason.cause() == Reason.Cause.REJECTED_REPORT);
    }

    @Test
    void norDoesABustOrACorrection() {
        setDay(9);
        ExecutionCorrection correction = new ExecutionCorrection(id(0, "A").withExecId("C"), "T", "", 2, ONE, 6);
        ExecutionBust bust = new ExecutionBust(id(0, "A").withExecId("B"), "T");
        assertThat(rig.apply(trade(0, "A", "ACME"), correction, bust).outcomes())
                .containsOnly(SAVED);
        fillDays(1, 8);
        rig = Rig.restored(rig.snapshot().chunks, 1, 1);

        assertThat(rig.apply(correction, bust).outcomes()).containsOnly(REFUSED);
        assertThat(rig.margin("A").reasons()).noneMatch(reason -> reason.cause() == Reason.Cause.REJECTED_REPORT);
        rig.apply(new ExecutionBust(bust.id(), "U"));
        assertThat(rig.margin("A").reasons()).anyMatch(reason -> reason.cause() == Reason.Cause.REJECTED_REPORT);
    }

    private void dismissOnceItsDateIsDropped() {
        long position =
                rig.apply(trade(0, "A", "ACME"), trade(0, "B", "TYPO")).tag().position();
        fillDays(1, 7);
        assertThat(rig.apply(new Dismissal("B", position, "ann", "mistyped")).outcomes())
                .containsExactly(SAVED);
    }

    private void requireOldestRefused() {
        for (Rig each : new Rig[] {Rig.restored(rig.snapshot().chunks, 1, 1), rig}) {
            assertThat(each.apply(trade(0, "A", "ACME"), trade(1, "A", "ACME")).outcomes())
                    .containsExactly(REFUSED, DUPLICATE);
        }
    }

    private void fillDays(int first, int last) {
        IntStream.rangeClosed(first, last)
                .forEach(day -> assertThat(rig.apply(trade(day, "A", "ACME")).outcomes())
                        .containsExactly(SAVED));
    }

    private void setDay(int day) {
        rig.ledger.apply(Rig.bytes(new EntryTime(TimeUnit.DAYS.toNanos(DAY.toEpochDay() + day))));
    }

    private static Rig open(Version version) {
        Rig rig = new Rig(1, 1, version);
        rig.apply(stock("ACME", 50), account("A", 0), account("B", 0));
        return rig;
    }

    private static ExecutionId id(int day, String account) {
        return new ExecutionId("drop", DAY.plusDays(day), "T", account, Side.BUY);
    }

    private static Execution trade(int day, String account, String instrument) {
        return new Execution(id(day, account), "", instrument, 1, ONE, 5);
    }
}
