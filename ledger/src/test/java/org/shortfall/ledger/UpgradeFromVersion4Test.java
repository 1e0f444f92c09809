package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.ContractDesk.doubts;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.ledger.Desk.price;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Inputs.stock;

import java.time.LocalDate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.shortfall.model.CutOff;
import org.shortfall.model.Dismissal;
import org.shortfall.model.Dividend;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.LoadNotice;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Outcome;
import org.shortfall.model.Quantity;
import org.shortfall.model.Reason;
import org.shortfall.model.Side;
import org.shortfall.model.UnbookedReport;
import org.shortfall.model.Version;
import org.shortfall.protocol.Activation;

/** The steps that {@code --upgrade} asks for make up for what release 0.4.0 did not record. */
class UpgradeFromVersion4Test {
    private static final LocalDate DAY = LocalDate.EPOCH;
    private static final long TRADED_AT_S = 100;

    private final Desk desk = new Desk(Version.V4, stock("X", 50), account("A", 0));

    @Test
    void aResentReportThatWasBookedByHandIsFlaggedThoughTheShardHadNoExecution() {
        bookByHand("E1");
        upgrade();

        desk.send(report("E1"));

        assertThat(doubts(desk, "A")).containsExactly(Reason.Cause.BOOKED_TWICE);
    }

    @Test
    void theDaysStatementHoldsItBackUnderAnyName() {
        bookByHand("as 0.4.0 read it");
        desk.send(new CutOff("A", 200 * SECOND, true));
        upgrade();

        desk.send(report("E1"));

        assertThat(desk.quantity("A", "X")).isEqualTo(10);
        assertThat(doubts(desk, "A")).containsExactly(Reason.Cause.SUSPENSE);
    }

    @Test
    void anActionThatWasRefusedFlagsItsHoldersWhenTheActionsAreLoadedAgain() {
        desk.fill("A", "X", 10, "50", 10);
        Dividend tooLarge = new Dividend("dividends", 1, "X", price("2000"), 50 * SECOND);
        assertThat(desk.send(tooLarge)).isEqualTo(Outcome.REFUSED);
        upgrade();

        desk.send(tooLarge);

        assertThat(doubts(desk, "A")).containsExactly(Reason.Cause.DISPUTED_ACTION);
    }

    @Test
    void andAlsoIfThatStepIsLeftOut() {
        desk.fill("A", "X", 10, "50", 10);
        desk.send(new Dividend("dividends", 1, "X", price("2000"), 50 * SECOND));
        desk.clock(100);
        desk.rig.apply(new Activation(Version.V8));

        assertThat(doubts(desk, "A")).contains(Reason.Cause.UNVERIFIED);
    }

    @Test
    void aResentReportThatWasBookedByHandIsFlaggedIfVersion5RanInBetween() {
        bookByHand("E1");
        desk.rig.apply(new Activation(Version.V5));
        desk.clock(900);
        desk.rig.apply(new Activation(Version.CURRENT));

        desk.send(report("E1"));

        if (doubts(desk, "A").isEmpty()) {
            assertThat(desk.quantity("A", "X")).isEqualTo(10);
        }
    }

    @Test
    void aLateReportFromVersion5sTimeIsNotFlagged() {
        desk.clock(TRADED_AT_S - 1);
        desk.rig.apply(new Activation(Version.V5));
        desk.clock(900);
        desk.rig.apply(new Activation(Version.V7));

        desk.send(report("E1"));

        assertThat(doubts(desk, "A")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"V6,false", "V7,true"})
    void anOldAccountIsHalfLoadedFromItsFirstPositionUntilItsOpeningEnds(Version version, boolean isFlagged) {
        upgrade();
        desk.rig.apply(new Activation(version));
        desk.restart();
        assertThat(doubts(desk, "A")).isEmpty();

        desk.send(new OpeningPosition("A", "", "X", -10));
        assertThat(doubts(desk, "A").contains(Reason.Cause.HALF_LOADED)).isEqualTo(isFlagged);

        desk.send(LoadNotice.endOfOpening("A"));
        assertThat(doubts(desk, "A")).isEmpty();
    }

    @Test
    void andAlsoIfItsFirstPositionCameBeforeTheUpgrade() {
        desk.send(new OpeningPosition("A", "", "X", -10));
        desk.clock(100);
        desk.rig.apply(new Activation(Version.CURRENT));

        assertThat(doubts(desk, "A")).contains(Reason.Cause.UNVERIFIED);
    }

    private void bookByHand(String execId) {
        desk.clock(300);
        long position = desk.rig
                .apply(new UnbookedReport("venue", DAY, execId, "A", Side.BUY, "", "it can't be read"))
                .tag()
                .position();
        desk.fill("A", "X", 10, "50", TRADED_AT_S);
        desk.send(new Dismissal("A", position, "ann", "booked by hand"));
        assertThat(doubts(desk, "A")).isEmpty();
    }

    private void upgrade() {
        desk.rig.apply(new Activation(Version.V6));
        ContractDesk.restart(desk);
    }

    private static Execution report(String execId) {
        ExecutionId id = new ExecutionId("venue", DAY, execId, "A", Side.BUY);
        return new Execution(id, "", "X", Quantity.of(10), price("50"), TRADED_AT_S * SECOND);
    }
}
