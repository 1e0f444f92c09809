package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.ContractDesk.call;
import static org.shortfall.ledger.ContractDesk.doubts;
import static org.shortfall.ledger.ContractDesk.hold;
import static org.shortfall.ledger.ContractDesk.restart;
import static org.shortfall.ledger.ContractDesk.split;
import static org.shortfall.ledger.ContractDesk.terms;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.ledger.Desk.price;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Inputs.stock;
import static org.shortfall.model.Outcome.CONFLICT;
import static org.shortfall.model.Outcome.DUPLICATE;
import static org.shortfall.model.Outcome.REFUSED;
import static org.shortfall.model.Outcome.SAVED;
import static org.shortfall.model.Reason.Cause.DISPUTED_ACTION;
import static org.shortfall.model.Reason.Cause.ESTIMATED_FRACTION;
import static org.shortfall.model.Reason.Cause.LATE_SPLIT;
import static org.shortfall.model.Reason.Cause.REJECTED_REPORT;
import static org.shortfall.model.Reason.Cause.SUSPECT_FILL;
import static org.shortfall.model.Reason.Cause.UNSURE_MERGER;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.shortfall.model.Alias;
import org.shortfall.model.CutOff;
import org.shortfall.model.Delivery;
import org.shortfall.model.Dividend;
import org.shortfall.model.Expiry;
import org.shortfall.model.Fill;
import org.shortfall.model.FillBust;
import org.shortfall.model.FirmOrder;
import org.shortfall.model.Input;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.OptionAdjustment;
import org.shortfall.model.Outcome;
import org.shortfall.model.PriceConfirmation;
import org.shortfall.model.Quantity;
import org.shortfall.model.Reason;
import org.shortfall.model.Split;
import org.shortfall.model.SymbolChange;
import org.shortfall.model.UnknownTime;
import org.shortfall.model.Version;
import org.shortfall.protocol.Activation;

/** Actions that come late, early or corrected. At 100 s, A holds 1,000 X at 100, B holds 1,000 Y at 100, and C nothing. */
class ActionOrderTest {
    private static final long DAY_S = 86_400;

    private final Desk desk = new Desk(
            stock("X", 100),
            stock("Y", 100),
            account("A", 0),
            account("B", 0),
            account("C", 0),
            new OpeningPosition("A", "", "X", 1000),
            new OpeningPosition("B", "", "Y", 1000));

    @BeforeEach
    void open() {
        desk.tick("X", "100", 1);
        desk.tick("Y", "100", 1);
        desk.clock(100);
    }

    private static Dividend dividend(long sequence, String stock, String amount, long exS) {
        return new Dividend("dividends", sequence, stock, price(amount), exS * SECOND);
    }

    static Stream<Arguments> corrections() {
        return Stream.of(
                Arguments.of(split(1, 5, 4, 200, 100), split(1, 5, 4, 900, 100)),
                Arguments.of(split(1, 1, 12, 50, 100), split(1, 1, 15, 50, 100)),
                Arguments.of(split(1, 1, 12, 50, 100), split(2, 1, 15, 50, 100)),
                Arguments.of(split(1, 2, 1, 50, 100), split(2, 5, 4, 40, 100)),
                Arguments.of(dividend(1, "X", "0.2", 50), dividend(1, "X", "2", 50)),
                Arguments.of(new Expiry("X", price("101")), new Expiry("X", price("102"))),
                Arguments.of(new Expiry("X", price("101")), dividend(1, "X", "2", 50)));
    }

    @ParameterizedTest
    @MethodSource("corrections")
    void anActionThatIsNotBookedFlagsAllWhoHaveHeldTheStockUntilItIsConfirmed(Input first, Input second) {
        desk.fill("C", "X", 10, "100", 10);
        desk.fill("C", "X", -10, "100", 60);
        assertThat(desk.send(first)).isEqualTo(SAVED);

        assertThat(desk.send(second)).isIn(CONFLICT, REFUSED);
        restart(desk);

        assertThat(doubts(desk, "A")).contains(DISPUTED_ACTION);
        assertThat(doubts(desk, "C")).contains(DISPUTED_ACTION);
        assertThat(doubts(desk, "B")).isEmpty();
        desk.send(new PriceConfirmation("X", "kim", "the first is right", 100 * SECOND));
        assertThat(desk.send(second)).isIn(CONFLICT, REFUSED);
        assertThat(doubts(desk, "A")).isEmpty();
        assertThat(doubts(desk, "C")).isEmpty();
    }

    @Test
    void aSecondSourcesCopyOfAnActionFlagsNobody() {
        desk.rig.apply(dividend(1, "X", "1", 40), split(1, 2, 1, 50, 100), split(2, 3, 1, 60, 100));

        assertThat(desk.rig
                        .apply(dividend(2, "X", "1", 40), new Split("other", 1, "X", 2, 1, 50 * SECOND, 100 * SECOND))
                        .outcomes())
                .containsOnly(REFUSED);
        assertThat(doubts(desk, "A")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDividendAfterASplitLowersTheMarkByItsWholeAmountInEitherOrder(boolean isSplitLate) {
        sendInTurn(isSplitLate, split(1, 10, 1, 50, 100), dividend(1, "X", "0.25", 60));

        assertThat(desk.cash("A")).isEqualByComparingTo("2500");
        assertThat(desk.equity("A")).isEqualByComparingTo("100000");
        assertThat(doubts(desk, "A")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDividendBeforeASplitIsPaidOnTheOldSharesInEitherOrder(boolean isDividendLate) {
        desk.fill("A", "X", 1, "100", 30);
        desk.fill("A", "X", 6, "100", 45);
        desk.fill("C", "X", 30, "70", 60);

        sendInTurn(isDividendLate, dividend(1, "X", "1", 40), split(1, 3, 2, 50, 100));

        assertThat(desk.cash("A")).isEqualByComparingTo("334");
        assertThat(desk.equity("A")).isEqualByComparingTo("99994");
        assertThat(desk.cash("C")).isEqualByComparingTo("-2100");
        assertThat(doubts(desk, "A")).isEmpty();
    }

    @Test
    void aSplitThatComesAfterALaterSettlementFlagsThoseWhoWereSettled() {
        hold(desk, "C", call("CALL", "90", "10"), 10);
        assertThat(desk.rig
                        .apply(new Expiry("CALL", price("10")), new Expiry("Y", price("62")))
                        .outcomes())
                .containsOnly(SAVED);
        desk.clock(200);

        desk.send(split(1, 2, 1, 50, 200));
        desk.send(new Split("actions", 2, "Y", 2, 1, 150 * SECOND, 200 * SECOND));

        assertThat(doubts(desk, "C")).containsExactly(LATE_SPLIT);
        assertThat(doubts(desk, "A")).isEmpty();
        assertThat(doubts(desk, "B"))
                .as("it was settled before the split's time")
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {50, 200})
    void aNewStrikeThatComesBeforeItsSplitIsConvertedOnce(long effectiveS) {
        hold(desk, "C", call("CALL", "90", "10"), 10);
        desk.tick("CALL", "10", 1);
        desk.send(Rows.terms("CALL strike=45"));
        restart(desk);

        desk.send(split(1, 2, 1, effectiveS, 100));
        desk.clock(200);

        assertThat(terms(desk, "CALL")).isEqualTo("CALL 45 x100");
        assertThat(doubts(desk, "C")).doesNotContain(LATE_SPLIT);
    }

    @Test
    void aSeriesThatWasListedAfterTheTimeOfALateSplitIsDoubted() {
        hold(desk, "C", call("CALL", "55", "1"), 10);

        desk.send(split(1, 2, 1, 50, 100));

        assertThat(doubts(desk, "C")).contains(LATE_SPLIT);
        assertThat(doubts(desk, "A")).isEmpty();
    }

    @Test
    void aFractionThatIsPaidAtAnEstimateIsFlaggedUntilTheLastOldPriceComes() {
        desk.fill("C", "X", 9, "100", 10);
        desk.tick("X", "130", 60);
        desk.send(split(1, 4, 5, 50, 100));
        restart(desk);
        desk.fill("B", "X", 9, "100", 11);

        assertThat(doubts(desk, "C")).containsExactly(ESTIMATED_FRACTION);
        assertThat(doubts(desk, "B")).containsExactly(ESTIMATED_FRACTION);
        assertThat(doubts(desk, "A")).isEmpty();

        desk.tick("X", "100", 49);
        assertThat(doubts(desk, "C")).isEmpty();
        assertThat(desk.cash("C")).isEqualByComparingTo("-875");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFillWithNoTimeAtTheOldSharesPriceIsFlagged(boolean isSplitLate) {
        if (!isSplitLate) {
            desk.send(split(1, 5, 4, 50, 100));
        }
        desk.rig.apply(new UnknownTime("B", 0, 99 * SECOND), new UnknownTime("C", 0, 99 * SECOND));
        restart(desk);
        desk.fill("C", "X", 1000, "100", 99);
        desk.fill("B", "X", 1000, "81", 99);
        desk.send(split(1, 5, 4, 50, 100));

        assertThat(doubts(desk, "C")).containsExactly(isSplitLate ? LATE_SPLIT : SUSPECT_FILL);
        assertThat(doubts(desk, "B")).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "Undated rows are known only by the time that they were given",
            withExceptions = AssertionError.class)
    void anotherAccountsUndatedRowDoesNotFlagAFillThatStatesTheSameTime() {
        desk.send(split(1, 5, 4, 50, 100));
        desk.rig.apply(new UnknownTime("B", 0, 99 * SECOND));
        desk.fill("C", "X", 1000, "100", 99);

        assertThat(doubts(desk, "C")).isEmpty();
    }

    @Test
    void aLateFillIsJudgedByTheMarkOfItsOwnTimeToo() {
        desk.tick("X", "250", 90);
        desk.send(new PriceConfirmation("X", "kim", "a takeover", 100 * SECOND));

        desk.fill("C", "X", 10, "100", 30);
        desk.fill("B", "X", 10, "100", 95);

        assertThat(doubts(desk, "C")).isEmpty();
        assertThat(doubts(desk, "B")).containsExactly(SUSPECT_FILL);
    }

    @ParameterizedTest
    @ValueSource(strings = {"X", "Y"})
    void aDividendFromBeforeAMergerIsNotPaidOnTheMergedShares(String payer) {
        merge();

        assertThat(desk.refusal(dividend(1, payer, "1", 40))).contains("has been in a merger");

        assertThat(desk.cash("A")).isZero();
        assertThat(doubts(desk, "A")).containsExactly(DISPUTED_ACTION);
        assertThat(desk.send(dividend(2, "Y", "1", 60))).isEqualTo(SAVED);
    }

    @Test
    void nothingFromBeforeAMergerSplitsOrSettlesTheBuyer() {
        merge();

        assertThat(desk.refusal(new Split("actions", 2, "Y", 2, 1, 40 * SECOND, 100 * SECOND)))
                .contains("has been merged into Y since");
        assertThat(desk.refusal(new Expiry("X", price("120")))).contains("this would settle Y");
        assertThat(desk.quantity("A", "Y")).isEqualTo(800);
    }

    @Test
    void anExerciseFromBeforeAMergerDeliversTheTargetsShares() {
        hold(desk, "C", call("CALL", "90", "10"), 10);
        desk.tick("CALL", "10", 1);
        merge();

        desk.send(Delivery.exercise("occ", 1, "C", "", "CALL", Quantity.of(10), 40 * SECOND));

        assertThat(desk.quantity("C", "Y")).isEqualTo(800);
        assertThat(desk.cash("C")).isEqualByComparingTo("-90000");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMergerWithNoRatioAtAnotherPriceFlagsTheHoldersThatItMoves(boolean hasBuyerPaid) {
        if (hasBuyerPaid) {
            desk.send(dividend(1, "Y", "1", 40));
        }
        desk.tick("X", "92", 90);

        assertThat(desk.send(new SymbolChange("X", "Y"))).isEqualTo(SAVED);

        assertThat(doubts(desk, "A")).containsExactly(UNSURE_MERGER);
        assertThat(doubts(desk, "B")).isEmpty();
    }

    @Test
    void aMergerThatComesAfterALaterDividendOfItsBuyerFlagsThoseWhoMissedIt() {
        desk.send(dividend(1, "Y", "1", 70));

        merge();

        assertThat(doubts(desk, "A")).containsExactly(UNSURE_MERGER);
        assertThat(doubts(desk, "B")).isEmpty();
    }

    @Test
    void aChangeOfSymbolFromVersion3IsARepeatThoughItsOldNameHasBeenReused() {
        Desk old = new Desk(
                Version.V3,
                stock("FB", 100),
                account("A", 0),
                new SymbolChange("FB", "META"),
                stock("NEW", 93),
                new SymbolChange("NEW", "FB"));
        old.fill("A", "FB", 7, "93", 1);
        old.rig.apply(new Activation(Version.CURRENT));

        assertThat(old.send(new SymbolChange("FB", "META"))).isEqualTo(DUPLICATE);
        assertThat(old.quantity("A", "META")).isZero();
    }

    @Test
    void aRefusedActionFlagsUntilItIsBookedAndSoDoesWhoeverTradesMeanwhile() {
        desk.tick("Y", "125", 2);
        assertThat(desk.send(dividend(1, "X", "-1", 40))).isEqualTo(REFUSED);
        desk.fill("C", "X", 10, "100", 10);
        desk.fill("C", "X", -10, "100", 60);
        desk.send(dividend(2, "X", "3", 40));
        restart(desk);
        assertThat(doubts(desk, "C")).containsExactly(DISPUTED_ACTION);

        assertThat(desk.send(dividend(1, "X", "-1", 40))).isEqualTo(SAVED);

        assertThat(doubts(desk, "A")).isEmpty();
        assertThat(doubts(desk, "C")).isEmpty();
    }

    @Test
    void aLatePriceFromBeforeASplitAndADividendIsConvertedAndLowered() {
        desk.rig.apply(dividend(1, "X", "2", 40), split(1, 2, 1, 50, 100), dividend(2, "X", "0.5", 60));

        desk.tick("X", "104", 20);

        assertThat(desk.listing("X").mark()).isEqualTo(price("50.5"));
    }

    @Test
    void aLatePriceOfAMergedStockStillPaysItsFractions() {
        desk.fill("C", "X", 1, "100", 10);
        merge();

        desk.tick("X", "101", 49);

        assertThat(desk.cash("C")).isEqualByComparingTo("1");
        assertThat(desk.listing("Y").mark()).isEqualTo(price("125"));
    }

    @Test
    void aLateTradeInAMergedStockGetsWhatItsBuyerHasDoneSince() {
        merge();
        assertThat(desk.rig
                        .apply(dividend(1, "Y", "1", 60), new Split("actions", 2, "Y", 4, 5, 70 * SECOND, 100 * SECOND))
                        .outcomes())
                .as("the buyer's own split is no copy of the merger's ratio")
                .containsOnly(SAVED);

        desk.fill("C", "X", 1000, "100", 10);

        assertThat(desk.quantity("C", "Y")).isEqualTo(640);
        assertThat(desk.cash("C")).isEqualByComparingTo("-99200");
        assertThat(doubts(desk, "C")).isEmpty();
    }

    @Test
    void aFillFromBeforeTooManySplitsIsRefusedAndFlagsItsAccount() {
        for (int i = 1; i <= 33; i++) {
            desk.send(split(i, 999, 1000, 10 + i, 100));
        }

        desk.fill("B", "X", 7, "100", 11);
        assertThat(desk.refusal(new Fill("late", 1, "C", "", "X", 7, price("100"), 10 * SECOND)))
                .contains("over 32 splits");

        assertThat(doubts(desk, "C")).containsExactly(REJECTED_REPORT);
    }

    @Test
    void soIsItsBust() {
        Fill old = new Fill("early", 1, "C", "", "X", 7, price("100"), 10 * SECOND);
        Fill later = new Fill("early", 2, "B", "", "X", 7, price("100"), 11 * SECOND);
        desk.rig.apply(old, later);
        for (int i = 1; i <= 33; i++) {
            desk.send(split(i, 999, 1000, 10 + i, 100));
        }

        assertThat(desk.send(new FillBust("desk", 2, later))).isEqualTo(Outcome.SAVED);
        assertThat(desk.refusal(new FillBust("desk", 1, old))).contains("over 32 splits");

        assertThat(doubts(desk, "C")).contains(REJECTED_REPORT);
    }

    @Test
    void anOptionThatASplitPassedOverIsDoubtedIfItsExpiryWasWrong() {
        desk.send(Rows.terms("PUT kind=put price=5 underlying=X strike=105 expiry=1970-01-02"));
        desk.fill("C", "PUT", 2, "5", 10);
        desk.clock(4 * DAY_S);
        desk.send(split(1, 2, 1, 3 * DAY_S, 4 * DAY_S));

        desk.send(Rows.terms("PUT expiry=1970-02-02"));

        assertThat(doubts(desk, "C")).contains(LATE_SPLIT);
    }

    @Test
    void anOptionThatWasSettledBeforeAMergerDeliversTheTargetsShares() {
        hold(desk, "C", call("CALL", "90", "10"), 10);
        desk.send(new Expiry("CALL", price("10")));
        merge();

        desk.send(Delivery.exercise("occ", 1, "C", "", "CALL", Quantity.of(10), 40 * SECOND));

        assertThat(desk.quantity("C", "Y")).isEqualTo(800);
    }

    @Test
    void aLateTradeInATargetsOptionHasNotMissedTheBuyersSplit() {
        desk.send(call("CALL", "90", "10"));
        desk.tick("CALL", "10", 1);
        desk.send(new Split("actions", 2, "Y", 2, 1, 30 * SECOND, 100 * SECOND));
        desk.tick("Y", "125", 31);
        merge();
        desk.send(new PriceConfirmation("CALL", "kim", "its terms stand", 100 * SECOND));

        desk.fill("C", "CALL", 1, "10", 10);

        assertThat(doubts(desk, "C")).doesNotContain(LATE_SPLIT);
    }

    @Test
    void aLatePriceDoesNotPayAFractionAgainThatAStatementHasCovered() {
        desk.fill("B", "X", 1, "100", 10);
        desk.fill("C", "X", 1, "100", 10);
        desk.send(split(1, 3, 2, 50, 100));
        desk.tick("X", "67", 55);
        desk.send(new CutOff("C", 60 * SECOND, true, false));
        var stated = desk.cash("C");

        desk.tick("X", "103", 49);

        assertThat(desk.cash("C")).isEqualTo(stated);
        assertThat(desk.cash("B")).isGreaterThan(stated);
    }

    @Test
    void aLateOpeningIsFlaggedForItsEstimatedFractionAndAnOldPriceDoesNotEndThat() {
        desk.clock(9 * DAY_S);
        desk.send(new CutOff("C", 10 * SECOND, true, true));
        desk.tick("X", "130", 8 * DAY_S);
        desk.send(split(1, 4, 5, 7 * DAY_S, 9 * DAY_S));

        desk.send(new OpeningPosition("C", "", "X", 9));
        desk.tick("X", "100", 20);

        assertThat(doubts(desk, "C")).contains(ESTIMATED_FRACTION);
    }

    @ParameterizedTest
    @ValueSource(strings = {"1.04", "1.048"})
    void aRefusedDividendOfAnotherDayMayBeAnother(String amount) {
        desk.send(dividend(1, "X", "1.04", 40));
        desk.clock(3 * DAY_S);

        assertThat(desk.send(dividend(2, "X", amount, 3_600))).isEqualTo(REFUSED);
        assertThat(doubts(desk, "A")).isEmpty();
        assertThat(desk.send(dividend(3, "X", amount, 2 * DAY_S))).isEqualTo(REFUSED);
        assertThat(doubts(desk, "A")).containsExactly(DISPUTED_ACTION);
    }

    @Test
    void soMayARefusedSplitOfAnotherDay() {
        desk.send(split(1, 2, 1, 50, 100));
        desk.clock(9 * DAY_S);

        assertThat(desk.send(split(2, 2, 1, 8 * DAY_S, 9 * DAY_S))).isEqualTo(REFUSED);
        assertThat(doubts(desk, "A")).containsExactly(DISPUTED_ACTION);
    }

    @Test
    void aSplitThatIsStillToComeIsWithdrawnWithItsAdjustments() {
        desk.send(call("CALL", "90", "10"));
        Split split = split(1, 2, 3, 200, 100);
        Split withdrawal = split(2, 3, 2, 200, 100);
        desk.rig.apply(split, new OptionAdjustment("CALL", null, price("135"), null, null, 200 * SECOND, 100 * SECOND));
        desk.fill("C", "X", 10, "100", 210);

        assertThat(desk.send(withdrawal)).isEqualTo(SAVED);
        assertThat(desk.quantity("C", "X")).isEqualTo(10);
        restart(desk);
        assertThat(desk.rig.apply(split, withdrawal).outcomes()).containsOnly(Outcome.DUPLICATE);
        desk.clock(300);

        assertThat(desk.quantity("A", "X")).isEqualTo(1000);
        assertThat(desk.listing("CALL").terms().strike()).isEqualTo(price("90"));
        assertThat(doubts(desk, "A")).isEmpty();
        assertThat(desk.send(split(3, 2, 3, 400, 300))).isEqualTo(SAVED);
    }

    @Test
    void copiesOfWhatWasWithdrawnAreRefused() {
        OptionAdjustment terms =
                new OptionAdjustment("CALL", null, price("60"), null, null, 200 * SECOND, 100 * SECOND);
        desk.rig.apply(call("CALL", "90", "10"), split(1, 3, 2, 200, 100), terms, split(2, 2, 3, 200, 100));
        restart(desk);

        assertThat(desk.send(terms)).isEqualTo(REFUSED);
        assertThat(desk.send(new Split("other", 1, "X", 3, 2, 200 * SECOND, 100 * SECOND)))
                .isEqualTo(REFUSED);
        assertThat(desk.send(new Split("other", 2, "X", 2, 3, 200 * SECOND, 100 * SECOND)))
                .isEqualTo(REFUSED);
        assertThat(desk.rig.apply(split(3, 3, 2, 200, 100), terms).outcomes()).containsOnly(SAVED);
    }

    @Test
    void oneThatHasTakenEffectIsNot() {
        desk.send(split(1, 2, 3, 50, 100));

        assertThat(desk.send(split(2, 3, 2, 50, 100))).isEqualTo(REFUSED);
    }

    @ParameterizedTest
    @CsvSource({"50, 0, true", "50, 100, true", "100, 0, true", "100, 100, false"})
    void aSeriesThatCameWithItsStockMayBeInTheNewSharesAlready(String opening, String lastOld, boolean flagged) {
        desk.rig.apply(
                Rows.terms("Z kind=stock price=" + opening),
                Rows.terms("ZC kind=call price=5 underlying=Z strike=50"),
                new OpeningPosition("C", "", "ZC", 1));
        if (!lastOld.equals("0")) {
            desk.tick("Z", lastOld, 40);
        }

        desk.send(new Split("actions", 1, "Z", 2, 1, 50 * SECOND, 100 * SECOND));

        assertThat(doubts(desk, "C").contains(LATE_SPLIT)).isEqualTo(flagged);
    }

    @Test
    void aFlagNamesARenamedOptionByItsPresentSymbol() {
        String old = ContractDesk.osi("X", "100");
        desk.send(call(old, "100", "20"));
        desk.send(new OpeningPosition("C", "", old, 1));

        desk.send(split(1, 2, 1, 50, 100));
        restart(desk);

        assertThat(desk.rig.margin("C").reasons())
                .filteredOn(reason -> reason.cause() == LATE_SPLIT)
                .map(Reason::instrument)
                .containsExactly(ContractDesk.osi("X", "50"));
    }

    @ParameterizedTest
    @CsvSource({"100, true", "81, false"})
    void inVersion5APriceThatIgnoresASplitWithNoTimeFlagsOpeningsWithNoCutOff(String price, boolean flagged) {
        Desk old = new Desk(Version.V5, stock("X", 100), account("B", 0), account("C", 0));
        old.tick("X", "100", 1);
        old.clock(100);
        old.send(new OpeningPosition("C", "", "X", 1250));
        old.send(new Split("actions", 1, "X", 5, 4, 100 * SECOND, 100 * SECOND));
        restart(old);

        old.tick("X", price, 101);

        assertThat(doubts(old, "C").contains(Reason.Cause.UNDATED_OPENING)).isEqualTo(flagged);
        assertThat(doubts(old, "B")).isEmpty();
    }

    @Test
    void aSplitWithNoTimeIsRefusedAndFlagsItsHoldersUntilItComesWithOne() {
        desk.send(CutOff.ofOpening("C", 60 * SECOND));
        desk.send(new OpeningPosition("C", "", "X", 1250));

        assertThat(desk.refusal(new Split("actions", 1, "X", 5, 4, 100 * SECOND, 100 * SECOND)))
                .startsWith("effective is missing");
        assertThat(desk.quantity("C", "X")).isEqualTo(1250);
        assertThat(doubts(desk, "C")).containsExactly(Reason.Cause.DISPUTED_ACTION);

        assertThat(desk.send(Split.inEffect("actions", 1, "X", 5, 4, 50 * SECOND)))
                .isEqualTo(Outcome.SAVED);
        assertThat(desk.quantity("C", "X")).isEqualTo(1250);
        assertThat(doubts(desk, "C")).isEmpty();
    }

    @Test
    void anOpeningNeedsItsCutOffOnceItsStockHasHadAnAction() {
        desk.send(Split.inEffect("actions", 1, "X", 5, 4, 50 * SECOND));
        OpeningPosition held = new OpeningPosition("C", "", "X", 1000);

        assertThat(desk.refusal(held)).contains("--as-of");
        assertThat(desk.send(new OpeningPosition("A", "", "X", 1000))).isEqualTo(Outcome.DUPLICATE);

        desk.send(CutOff.ofOpening("C", 40 * SECOND));
        assertThat(desk.send(held)).isEqualTo(Outcome.SAVED);
        assertThat(desk.quantity("C", "X")).isEqualTo(1250);
    }

    @Test
    void aSpecialDividendThatDoesNotSaySoCallsForTerms() {
        desk.rig.apply(call("CALL", "90", "10"), new OpeningPosition("C", "", "CALL", 1));
        desk.send(dividend(1, "X", "2", 40));

        assertThat(doubts(desk, "C")).contains(Reason.Cause.UNADJUSTED_OPTION);
    }

    @Test
    void aLateOpeningSharesTheDoubtOfItsStocksMerger() {
        desk.send(CutOff.ofOpening("D", 10 * SECOND));
        desk.send(new OpeningPosition("D", "", "X", 100));
        desk.tick("Y", "125", 2);
        desk.rig.apply(
                split(1, 4, 5, 50, 100),
                split(2, 2, 1, 20, 100),
                new SymbolChange("X", "Y", 0, SymbolChange.Type.MERGER));

        desk.send(account("D", 0));

        assertThat(doubts(desk, "D")).contains(Reason.Cause.UNSURE_MERGER);
    }

    @Test
    void aLateDividendIsSizedByThePriceOfItsOwnShares() {
        desk.send(call("CALL", "90", "10"));
        desk.fill("C", "CALL", 10, "10", 10);
        desk.tick("CALL", "10", 1);

        desk.rig.apply(split(1, 10, 1, 50, 100), dividend(1, "X", "1", 40).asRegular());

        assertThat(doubts(desk, "C")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"100", "99"})
    void anEarlierSplitIsBookedAfterWhatMayBeAPlainChangeOfSymbol(String price) {
        desk.rig.apply(Rows.terms("NEW kind=stock price=" + price), new SymbolChange("X", "NEW"));
        desk.send(new PriceConfirmation("NEW", "kim", "one company", 100 * SECOND));

        assertThat(desk.send(new Split("actions", 1, "NEW", 2, 1, 50 * SECOND, 100 * SECOND)))
                .isEqualTo(SAVED);

        assertThat(desk.quantity("A", "NEW")).isEqualTo(2000);
        assertThat(doubts(desk, "A")).contains(LATE_SPLIT);
    }

    @Test
    void aLateDividendAfterAMergerAtEqualMarksMayBeTheOtherStocks() {
        desk.send(new SymbolChange("X", "Y"));

        desk.send(dividend(1, "X", "1", 40));

        assertThat(doubts(desk, "B")).contains(LATE_SPLIT);
    }

    @Test
    void aDividendFromBeforeASplitAndAStatementIsPaidAndFlagged() {
        desk.rig.apply(split(1, 2, 1, 50, 100), new CutOff("B", 60 * SECOND, true, false));

        assertThat(desk.send(dividend(1, "X", "1", 40))).isEqualTo(SAVED);

        assertThat(desk.cash("A")).isEqualByComparingTo("1000");
        assertThat(doubts(desk, "A")).containsExactly(Reason.Cause.LATE_DIVIDEND);
    }

    @Test
    void aDividendForAfterACashMergerIsRefusedAndFlagsNobody() {
        desk.send(new Expiry("X", price("101")));

        assertThat(desk.send(dividend(1, "X", "1", 200))).isEqualTo(REFUSED);

        assertThat(doubts(desk, "A")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLateCopyOfAMergersRatioDoesNotSplitABuyerThatWasRenamed(boolean isRenamedFirst) {
        desk.tick("Y", "125", 2);
        if (isRenamedFirst) {
            desk.send(new SymbolChange("Y", "NEW"));
        }
        desk.rig.apply(
                split(1, 4, 5, 50, 100),
                new SymbolChange("X", isRenamedFirst ? "NEW" : "Y", 0, SymbolChange.Type.MERGER));
        desk.send(new SymbolChange("Y", "NEW"));
        restart(desk);

        assertThat(desk.send(new Split("vendor", 1, "X", 4, 5, 50 * SECOND, 100 * SECOND)))
                .isEqualTo(REFUSED);

        assertThat(desk.quantity("B", "NEW")).isEqualTo(1000);
        assertThat(doubts(desk, "B")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anActionThatCameBeforeItsNameFlagsTheHoldersUntilItIsSentAgain(boolean isAlias) {
        for (Input action : List.of(
                new Split("actions", 1, "N1", 5, 4, 50 * SECOND, 100 * SECOND),
                dividend(1, "N2", "1", 60),
                new Expiry("N3", price("80")))) {
            String name = FirmOrder.instrumentOf(action).orElseThrow();
            assertThat(desk.rig.apply(action, action).outcomes()).containsOnly(REFUSED);
            restart(desk);

            desk.send(isAlias ? new Alias("X", name) : new SymbolChange("X", name, 0, SymbolChange.Type.RENAME));
            desk.send(new SymbolChange(name, "X"));
            assertThat(doubts(desk, "A")).containsExactly(Reason.Cause.DISPUTED_ACTION);

            assertThat(desk.send(action)).isEqualTo(SAVED);
            assertThat(doubts(desk, "A")).isEmpty();
        }
    }

    @Test
    void itFlagsNobodyIfItIsBookedUnderAnotherNameOrIsOld() {
        desk.rig.apply(dividend(1, "ISIN", "1", 60), dividend(2, "X", "1", 60), dividend(3, "OLD", "2", 70));
        desk.send(new Alias("X", "ISIN"));
        desk.clock(15 * DAY_S);
        desk.send(new Alias("X", "OLD"));

        assertThat(doubts(desk, "A")).doesNotContain(Reason.Cause.DISPUTED_ACTION);
    }

    @ParameterizedTest
    @CsvSource({"200, true", "60, false"})
    void aNewInstrumentLacksARefusedActionThatIsStillToCome(long exS, boolean flagged) {
        desk.rig.apply(dividend(1, "Z", "1", exS), stock("Z", 100));
        desk.fill("C", "Z", 1, "100", 100);

        assertThat(doubts(desk, "C").contains(Reason.Cause.DISPUTED_ACTION)).isEqualTo(flagged);
    }

    /** The letters are the split, two dividends of its instant, the first one's reversal, and a last price before them. */
    @ParameterizedTest
    @CsvSource({"sab, 47, 6000", "abs, 47, 6000", "asb, 47, 6000", "sarb, 48, 4000", "sabp, 48, 6000"})
    void aSplitGoesBeforeTheDividendsOfItsInstant(String steps, int mark, int cash) {
        for (int step = 0; step < steps.length(); step++) {
            switch (steps.charAt(step)) {
                case 's' -> desk.send(split(1, 2, 1, 50, 100));
                case 'a' -> desk.send(dividend(1, "X", "1", 50));
                case 'b' -> desk.send(dividend(2, "X", "2", 50));
                case 'r' -> desk.send(dividend(3, "X", "-1", 50));
                default -> desk.tick("X", "102", 40);
            }
            restart(desk);
        }

        assertThat(desk.cash("A")).isEqualByComparingTo("" + cash);
        assertThat(desk.rig.margin("A").equity()).isEqualByComparingTo("" + (cash + 2000 * mark));
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 50})
    void aLateMergerUnderItsBuyersFormerSymbolIsRefusedAndFlagged(long statedS) {
        desk.tick("Y", "125", 2);
        desk.rig.apply(split(1, 4, 5, 50, 100), new SymbolChange("Y", "NEW"));
        restart(desk);

        assertThat(desk.send(new SymbolChange("X", "Y", statedS * SECOND))).isEqualTo(REFUSED);
        assertThat(doubts(desk, "A")).containsExactly(Reason.Cause.DISPUTED_ACTION);

        assertThat(desk.send(new SymbolChange("X", "NEW", statedS * SECOND, SymbolChange.Type.MERGER)))
                .isEqualTo(SAVED);
        assertThat(desk.quantity("A", "NEW")).isEqualTo(800);
        assertThat(doubts(desk, "A")).doesNotContain(Reason.Cause.DISPUTED_ACTION);
    }

    @Test
    void aMergerThatCameBeforeItsBuyersNewSymbolFlagsBothStocks() {
        desk.tick("Y", "125", 2);
        desk.rig.apply(split(1, 4, 5, 50, 100), new SymbolChange("X", "NEW"));
        restart(desk);

        desk.send(new SymbolChange("Y", "NEW"));

        assertThat(doubts(desk, "A")).contains(LATE_SPLIT);
        assertThat(doubts(desk, "B")).contains(LATE_SPLIT);
    }

    @ParameterizedTest
    @ValueSource(strings = {"125", "101"})
    void soItDoesIfItsRatioComesLast(String buyersMark) {
        desk.tick("Y", buyersMark, 2);
        desk.rig.apply(dividend(1, "X", "1", 20), new SymbolChange("X", "NEW"), new SymbolChange("Y", "NEW"));
        restart(desk);

        desk.send(split(1, 4, 5, 50, 100));

        assertThat(doubts(desk, "A")).contains(DISPUTED_ACTION);
        assertThat(doubts(desk, "B")).contains(DISPUTED_ACTION);
    }

    @ParameterizedTest
    @CsvSource({"true, 0", "false, 15"})
    void butARenamedBuyersOwnSplitIsNoRatio(boolean isMerged, long daysLater) {
        desk.tick("Y", "125", 2);
        desk.rig.apply(dividend(1, "Y", "1", 20), new SymbolChange("Y", "NEW"));
        assertThat(desk.send(new SymbolChange("X", "NEW"))).isEqualTo(REFUSED);
        if (isMerged) {
            desk.rig.apply(split(1, 4, 5, 50, 100), new SymbolChange("X", "NEW", 0, SymbolChange.Type.MERGER));
        }
        long nowS = 200 + daysLater * DAY_S;
        desk.clock(nowS);

        assertThat(desk.send(Split.inEffect("splits", 9, "NEW", 2, 1, nowS * SECOND)))
                .isEqualTo(SAVED);

        assertThat(doubts(desk, "B")).doesNotContain(DISPUTED_ACTION);
    }

    @Test
    void aFillThatCameBeforeItsSymbolIsBustedInTheSharesFromBeforeAMerger() {
        Fill fill = new Fill("oms", 1, "C", "", "XN", 100, price("100"), 20 * SECOND);
        desk.tick("Y", "125", 2);
        desk.rig.apply(
                fill,
                new SymbolChange("X", "XN"),
                split(1, 4, 5, 50, 100),
                new SymbolChange("XN", "Y", 0, SymbolChange.Type.MERGER));
        restart(desk);

        assertThat(desk.send(new FillBust("oms", 2, fill))).isEqualTo(SAVED);

        assertThat(desk.quantity("C", "Y")).isZero();
        assertThat(desk.cash("C")).isZero();
    }

    /** Each X becomes 0.8 Y at 50 s. */
    private void merge() {
        desk.tick("Y", "125", 2);
        assertThat(desk.rig
                        .apply(split(1, 4, 5, 50, 100), new SymbolChange("X", "Y", 0, SymbolChange.Type.MERGER))
                        .outcomes())
                .containsOnly(SAVED);
        restart(desk);
    }

    private void sendInTurn(boolean isFirstLate, Input first, Input second) {
        assertThat(desk.send(isFirstLate ? second : first)).isEqualTo(SAVED);
        restart(desk);
        assertThat(desk.send(isFirstLate ? first : second)).isEqualTo(SAVED);
    }
}
