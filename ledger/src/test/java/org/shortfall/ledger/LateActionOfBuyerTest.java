package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.ContractDesk.call;
import static org.shortfall.ledger.ContractDesk.doubts;
import static org.shortfall.ledger.ContractDesk.restart;
import static org.shortfall.ledger.ContractDesk.split;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.ledger.Desk.price;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Inputs.stock;
import static org.shortfall.model.Outcome.REFUSED;
import static org.shortfall.model.Outcome.SAVED;
import static org.shortfall.model.Reason.Cause.DISPUTED_ACTION;
import static org.shortfall.model.Reason.Cause.LATE_SPLIT;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.model.Alias;
import org.shortfall.model.Delivery;
import org.shortfall.model.Dividend;
import org.shortfall.model.Fill;
import org.shortfall.model.Input;
import org.shortfall.model.OptionAdjustment;
import org.shortfall.model.PriceConfirmation;
import org.shortfall.model.Quantity;
import org.shortfall.model.Reason;
import org.shortfall.model.Split;
import org.shortfall.model.SymbolChange;
import org.shortfall.model.Tick;
import org.shortfall.model.Version;
import org.shortfall.model.rows.RowKind;
import org.shortfall.protocol.Activation;
import org.shortfall.protocol.Records;
import org.shortfall.protocol.Timed;

/**
 * A stock's action arrives after an account has received shares of that stock, but took effect before. At 100 s account A
 * holds 100 X, and X, Y and Z are all at 120.
 */
class LateActionOfBuyerTest {
    private Desk desk = open(Version.CURRENT);

    /** A spin-off is sent as a dividend. */
    enum Action {
        SPLIT,
        STOCK_DIVIDEND,
        CASH_DIVIDEND;

        Input of(String stock, long timeS) {
            return switch (this) {
                case SPLIT -> new Split("actions", 9, stock, 2, 1, timeS * SECOND, 100 * SECOND);
                case STOCK_DIVIDEND -> new Split("actions", 9, stock, 21, 20, timeS * SECOND, 100 * SECOND);
                case CASH_DIVIDEND -> new Dividend("actions", 9, stock, price("1"), timeS * SECOND);
            };
        }
    }

    @ParameterizedTest
    @EnumSource
    void aMergerWithNoTimeMayBeLaterThanTheTargetsSplit(Action action) {
        mergeAfterASplit(0);
        restart(desk);

        save(action.of("Y", 50));

        assertThat(doubts(desk, "A")).contains(LATE_SPLIT);
        save(new PriceConfirmation("Y", "kim", "reconciled", 100 * SECOND));
        assertThat(doubts(desk, "A")).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void theTargetsOptionsOweTermsForTheBuyersActionsSinceALateMerger(Action action) {
        save(ContractDesk.call("C", "100", "25"));
        save(action.of("Y", 50));
        save(new Tick("X", price("100"), 99 * SECOND));
        save(new Tick("Y", price("100"), 99 * SECOND));
        save(Rows.of(RowKind.SYMBOL_CHANGES, "instrument=X new_symbol=Y type=merger effective=30"));
        save(ContractDesk.adjustment("C", "C1", null, null, 30, 100));

        save(Inputs.account("LATE", 0));
        desk.fill("LATE", "C1", 1, "25", 40);

        assertThat(doubts(desk, "LATE")).contains(Reason.Cause.UNADJUSTED_OPTION);
    }

    @Test
    void anAdjustmentThatCameBeforeItsNameFlagsTheHoldersUntilItIsSentAgain() {
        ContractDesk.hold(desk, "A", ContractDesk.call("C", "100", "25"), 1);
        OptionAdjustment second = ContractDesk.adjustment("C1", "C2", "99", null, 60, 100);
        assertThat(desk.refusal(second)).contains("not defined");
        restart(desk);

        save(ContractDesk.adjustment("C", "C1", null, null, 30, 100));
        assertThat(doubts(desk, "A")).containsExactly(Reason.Cause.DISPUTED_ACTION);

        save(second);
        assertThat(doubts(desk, "A")).isEmpty();
    }

    @Test
    void thatAlsoHoldsForAMergerFromBeforeTheUpgrade() {
        desk = open(Version.V5);
        mergeAfterASplit(0);
        desk.rig.apply(new Activation(Version.CURRENT));

        save(Action.SPLIT.of("Y", 50));

        assertThat(doubts(desk, "A")).contains(LATE_SPLIT);
    }

    @Test
    void theHoldersOfTheTargetsOptionsAreFlaggedToo() {
        desk.fill("B", "C", 1, "30", 5);
        mergeAfterASplit(0);

        save(Action.SPLIT.of("Y", 50));

        assertThat(doubts(desk, "B")).contains(LATE_SPLIT);
    }

    @ParameterizedTest
    @EnumSource
    void anActionAfterTheMergersStatedTimeFlagsNobody(Action action) {
        mergeAfterASplit(20);

        save(action.of("Y", 50));

        assertThat(doubts(desk, "A")).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void anActionAfterTheMergerArrivedFlagsNobody(Action action) {
        mergeAfterASplit(0);
        desk.clock(200);

        save(action.of("Y", 150));

        assertThat(doubts(desk, "A")).isEmpty();
    }

    /** X became NEW at 30 s, and bought Y at 50 s. The two rows arrive in the wrong order, and Y's ratio arrives last. */
    @ParameterizedTest
    @CsvSource({
        "V6, 0, 0,",
        "V6, 30, 50,",
        "V7, 0, 0, MERGER",
        "V7, 30, 50, MERGER",
        "V7, 0, 0, RENAME",
        "V7, 30, 50, RENAME"
    })
    void aMergerThatOvertookItsBuyersChangeOfSymbolIsFlagged(
            Version version, long renamedS, long mergedS, SymbolChange.@Nullable Type type) {
        desk = open(version);
        splitXAndKeepItsPrice();
        save(new SymbolChange("Y", "NEW", mergedS * SECOND), new SymbolChange("X", "NEW", renamedS * SECOND, type));
        restart(desk);

        save(Action.STOCK_DIVIDEND.of("Y", 50));

        assertThat(doubts(desk, "A")).contains(LATE_SPLIT);
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "30, 50"})
    void soItIsIfThatChangeIsRefusedForHavingNoType(long renamedS, long mergedS) {
        splitXAndKeepItsPrice();
        save(new SymbolChange("Y", "NEW", mergedS * SECOND));
        assertThat(desk.refusal(new SymbolChange("X", "NEW", renamedS * SECOND)))
                .contains("state type");
        restart(desk);

        save(Action.STOCK_DIVIDEND.of("Y", 50));

        assertThat(doubts(desk, "A")).contains(DISPUTED_ACTION);
    }

    @ParameterizedTest
    @EnumSource
    void aMergerIsRememberedWhenTheBuyerIsJoinedToAnotherOfItsNames(Action action) {
        save(
                new SymbolChange("X", "Y", 60 * SECOND, SymbolChange.Type.MERGER),
                new SymbolChange("Z", "Y", 0, SymbolChange.Type.RENAME));

        assertThat(desk.send(action.of("Y", 50))).isEqualTo(REFUSED);

        assertThat(doubts(desk, "A")).contains(DISPUTED_ACTION);
    }

    /** No price has arrived since the action's time, so the merger is the first input to show that this time has passed. */
    @ParameterizedTest
    @CsvSource({"STOCK_DIVIDEND, 126", "CASH_DIVIDEND, 121"})
    void anAnnouncedActionTakesEffectBeforeALaterMerger(Action action, String priceBefore) {
        desk.tick("Y", priceBefore, 90);
        save(action.of("Y", 150));

        Input merger = new SymbolChange("X", "Y", 200 * SECOND, SymbolChange.Type.MERGER);
        desk.rig.apply(new Timed(200 * SECOND, new Records(77, List.of(merger))));
        desk.clock(201);

        assertThat(desk.quantity("A", "Y")).isEqualTo(100);
        assertThat(desk.cash("A")).isEqualByComparingTo("-12000");
        assertThat(doubts(desk, "A")).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void sharesFromALaterSpinOffAreLeftAlone(Action action) {
        save(new Dividend("actions", 1, "X", price("12"), 60 * SECOND));
        desk.fill("A", "Y", 10, "120", 60);

        save(action.of("Y", 50));

        assertThat(desk.quantity("A", "Y")).isEqualTo(10);
        assertThat(desk.cash("A")).isEqualByComparingTo("-12000");
    }

    /** The exercise is booked again, on the terms that the action gave the option. */
    @ParameterizedTest
    @CsvSource({"SPLIT, -7500", "CASH_DIVIDEND, -12000"})
    void sharesFromALaterExerciseAreLeftAlone(Action action, String cash) {
        desk.fill("B", "C", 1, "30", 5);
        save(Delivery.exercise("occ", 1, "B", "", "C", Quantity.of(1), 60 * SECOND));

        save(action.of("X", 50));

        assertThat(desk.quantity("B", "X")).isEqualTo(100);
        assertThat(desk.cash("B")).isEqualByComparingTo(cash);
    }

    @ParameterizedTest
    @EnumSource
    void aChangeOfSymbolWithNoTypeMayBeAMergerIntoAnUndefinedBuyer(Action action) {
        save(new SymbolChange("X", "NEW", 60 * SECOND));
        restart(desk);

        save(action.of("NEW", 50));

        assertThat(doubts(desk, "A")).contains(LATE_SPLIT);
        save(new PriceConfirmation("NEW", "kim", "reconciled", 100 * SECOND));
        assertThat(doubts(desk, "A")).isEmpty();
    }

    @Test
    void theUndefinedBuyersOtherNamesCountToo() {
        save(new SymbolChange("X", "NEW"), new Alias("NEW", "ISIN"));

        save(Action.CASH_DIVIDEND.of("ISIN", 50));

        assertThat(doubts(desk, "A")).contains(LATE_SPLIT);
    }

    /** B bought the buyer's shares, which the target's dividend must not reach unnoticed. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFillInTheUndefinedBuyerIsFlaggedByTheTargetsAction(boolean isFillFirst) {
        save(new SymbolChange("X", "NEW", 60 * SECOND));
        Input fill = new Fill("late", 1, "B", "", "NEW", 10, price("120"), 40 * SECOND);
        Input dividend = Action.CASH_DIVIDEND.of("X", 50);

        save(isFillFirst ? fill : dividend, isFillFirst ? dividend : fill);

        assertThat(doubts(desk, "B")).contains(LATE_SPLIT);
    }

    @ParameterizedTest
    @CsvSource({"X, 50,", "NEW, 70,", "NEW, 50, RENAME"})
    void anActionThatIsCertainlyTheRenamedStocksFlagsNobody(String name, long timeS, SymbolChange.@Nullable Type type) {
        save(new SymbolChange("X", "NEW", 60 * SECOND, type), Action.CASH_DIVIDEND.of(name, timeS));

        assertThat(doubts(desk, "A")).isEmpty();
    }

    private void mergeAfterASplit(long statedS) {
        splitXAndKeepItsPrice();
        SymbolChange.Type type = desk.rig.ledger.version() == Version.V5 ? null : SymbolChange.Type.MERGER;
        save(new SymbolChange("X", "Y", statedS * SECOND, type));
        assertThat(doubts(desk, "A")).isEmpty();
    }

    private void splitXAndKeepItsPrice() {
        save(split(1, 11, 10, 20, 100));
        desk.tick("X", "110", 21);
        desk.tick("X", "120", 22);
    }

    private void save(Input... inputs) {
        for (Input input : inputs) {
            assertThat(desk.send(input)).as("%s", input).isEqualTo(SAVED);
        }
    }

    private static Desk open(Version version) {
        Desk desk = new Desk(
                version,
                stock("X", 120),
                stock("Y", 120),
                stock("Z", 120),
                call("C", "90", "30"),
                account("A", 0),
                account("B", 0));
        desk.tick("X", "120", 1);
        desk.tick("Y", "120", 1);
        desk.clock(100);
        desk.fill("A", "X", 100, "120", 5);
        return desk;
    }
}
