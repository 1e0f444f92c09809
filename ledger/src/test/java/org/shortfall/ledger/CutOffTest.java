package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Inputs.stock;
import static org.shortfall.model.Decimals.ONE;
import static org.shortfall.model.Outcome.SAVED;
import static org.shortfall.model.Reason.Cause.LATE_SPLIT;
import static org.shortfall.model.Reason.Cause.UNDATED_OPENING;
import static org.shortfall.model.Reason.Cause.UNDATED_PRICE;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.shortfall.model.CashMovement;
import org.shortfall.model.CutOff;
import org.shortfall.model.Delivery;
import org.shortfall.model.Dismissal;
import org.shortfall.model.Dividend;
import org.shortfall.model.Fill;
import org.shortfall.model.FillBust;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.PriceConfirmation;
import org.shortfall.model.Quantity;
import org.shortfall.model.Reason;
import org.shortfall.model.Split;
import org.shortfall.model.StatementAdjustment;
import org.shortfall.model.StatementAdjustment.OfPosition;
import org.shortfall.model.Tick;
import org.shortfall.model.UnknownTime;
import org.shortfall.model.Version;
import org.shortfall.protocol.Activation;
import org.shortfall.protocol.EntryTime;
import org.shortfall.protocol.Epoch;
import org.shortfall.protocol.Marks;

/** What an opening or a statement includes is never booked again. Every account here is loaded at 200 s. */
class CutOffTest {
    private static final long EARLIER_NS = 50 * SECOND;
    private static final long CUT_OFF_NS = 100 * SECOND;
    private static final long LATER_NS = 150 * SECOND;

    private Desk desk = newDesk(Version.CURRENT);

    private static Desk newDesk(Version version) {
        Desk desk = new Desk(
                version, stock("X", 60), stock("Y", 60), Instrument.option("X-C", Kind.CALL, 6 * ONE, "X", 60 * ONE));
        desk.rig.apply(new Tick("X", 60 * ONE, SECOND), new Tick("X-C", 6 * ONE, SECOND));
        desk.clock(200);
        return desk;
    }

    static Stream<Input> earlierInputs() {
        return Stream.of(
                new Fill("s", 1, "A", "", "X", -50, 60 * ONE, EARLIER_NS),
                new CashMovement("s", 1, "A", BigDecimal.TEN, "USD", EARLIER_NS),
                Delivery.exercise("s", 1, "A", "", "X-C", Quantity.of(1), EARLIER_NS),
                new Dividend("s", 1, "X", ONE, EARLIER_NS),
                split(EARLIER_NS));
    }

    @ParameterizedTest
    @MethodSource("earlierInputs")
    void anInputUpToTheCutOffIsNotBookedAgain(Input earlier) {
        // These have neighbouring ids, so an id of one worker's that is taken for the shard's would show.
        open("B", 10 * SECOND);
        open("C", 10 * SECOND);
        open("A", CUT_OFF_NS);
        desk.restart();

        assertThat(desk.send(earlier)).isEqualTo(SAVED);
        assertThat(desk.quantity("A", "X")).isEqualTo(100);
        assertThat(desk.quantity("A", "X-C")).isEqualTo(2);
        assertThat(desk.cash("A")).isEqualByComparingTo("1000");
        assertThat(desk.quantity("C", "X")).isEqualTo(earlier instanceof Split ? 200 : 100);
        assertThat(desk.cash("B")).isEqualByComparingTo(earlier instanceof Dividend ? "1100" : "1000");
    }

    @ParameterizedTest
    @MethodSource("earlierInputs")
    void withNoCutOffItIsBookedAndFlagsOnlyThatAccount(Input earlier) {
        open("DATED", CUT_OFF_NS);
        desk.rig.apply(account("OTHER", 1000), new OpeningPosition("OTHER", "", "Y", 100));
        open("A", 0);
        desk.restart();

        desk.send(earlier);
        desk.restart();
        assertThat(desk.cash("A").intValue() != 1000 || desk.quantity("A", "X") != 100)
                .isTrue();
        assertThat(causes("A")).containsOnlyOnce(UNDATED_OPENING);
        assertThat(causes("DATED")).doesNotContain(UNDATED_OPENING);
        assertThat(causes("OTHER")).isEmpty();
    }

    static IntStream seeds() {
        return IntStream.range(0, 20);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void anOpeningTakesWhatFollowsItsCutOffInAnyOrder(int seed) {
        List<Runnable> steps = new ArrayList<>(List.of(
                () -> open("A", CUT_OFF_NS),
                () -> desk.send(split(LATER_NS)),
                () -> desk.send(new Dividend("s", 2, "X", ONE, LATER_NS + SECOND).asRegular()),
                () -> desk.send(
                        new Dividend("s", 3, "Y", ONE, EARLIER_NS).asRegular().payableAt(CUT_OFF_NS)),
                () -> desk.send(new Dividend("s", 4, "Y", 3 * ONE, LATER_NS).asRegular())));
        Collections.shuffle(steps, new Random(seed));
        steps.forEach(Runnable::run);
        desk.send(new OpeningPosition("A", "", "Y", -10));

        assertThat(desk.quantity("A", "X")).isEqualTo(200);
        assertThat(desk.quantity("A", "X-C")).isEqualTo(4);
        assertThat(desk.cash("A")).isEqualByComparingTo("1170");
        assertThat(causes("A")).isEmpty();
    }

    @Test
    void aRowThatComesAfterASplitWithNoCutOffOfItsOwnIsFlagged() {
        open("A", CUT_OFF_NS);
        desk.send(split(300 * SECOND));
        desk.clock(400);

        desk.send(new OpeningPosition("A", "more", "X", 10));
        assertThat(causes("A")).containsExactly(UNDATED_OPENING);
    }

    @Test
    void aSplitThatAStatementHadFirstIsNotAppliedAgain() {
        open("A", 10 * SECOND);
        reconcile(true, new OfPosition("", "X", Quantity.of(100), 0));
        desk.fill("A", "X", 7, "30", 150);

        desk.send(split(EARLIER_NS));
        assertThat(desk.quantity("A", "X")).isEqualTo(207);
    }

    @Test
    void aStatementOfPositionsOnlyLacksTheDividend() {
        open("A", 10 * SECOND);
        reconcile(false);

        desk.send(new Dividend("s", 1, "X", ONE, EARLIER_NS));
        assertThat(desk.cash("A")).isEqualByComparingTo("1100");
    }

    @Test
    void anAccountWithCashAloneIsFlaggedAndOneWithNothingIsNot() {
        desk.rig.apply(account("A", 1000), account("EMPTY", 0), account("LIVE", 1000));
        desk.fill("A", "X", 1, "60", 50);
        desk.fill("EMPTY", "X", 1, "60", 50);
        desk.fill("LIVE", "X", 1, "60", 199);

        assertThat(causes("A")).containsExactly(UNDATED_OPENING);
        assertThat(causes("EMPTY")).isEmpty();
        assertThat(causes("LIVE")).isEmpty();
    }

    @Test
    void aCutOffEndsTheFlagOnlyIfNothingWasBookedTwice() {
        open("A", 0);
        open("TWICE", 0);
        desk.fill("A", "X", 1, "60", 150);
        desk.fill("TWICE", "X", 1, "60", 150);
        desk.fill("TWICE", "X", 1, "60", 50);
        desk.restart();

        desk.rig.apply(CutOff.ofOpening("A", CUT_OFF_NS), CutOff.ofOpening("TWICE", CUT_OFF_NS));
        assertThat(causes("A")).isEmpty();
        assertThat(causes("TWICE")).containsExactly(UNDATED_OPENING);
    }

    @Test
    void aStatementEndsTheFlagOnlyWithItsCash() {
        open("A", 0);
        desk.fill("A", "X", 1, "60", 50);

        reconcile(false);
        assertThat(causes("A")).containsExactly(UNDATED_OPENING);
        reconcile(true);
        assertThat(causes("A")).isEmpty();
    }

    @Test
    void aDismissedFlagStaysAway() {
        open("A", 0);
        desk.fill("A", "X", 1, "60", 150);
        desk.send(new Dismissal("A", position(), "ann", "the file was last night's"));

        desk.fill("A", "X", 1, "60", 140);
        assertThat(causes("A")).isEmpty();
    }

    @Test
    void aCutOffThatMayCoverAnInputWithNoTimeIsFlaggedAfterADismissal() {
        open("A", 0);
        desk.fill("A", "X", 1, "60", 150);
        desk.send(new Dismissal("A", position(), "ann", "it is not in the opening"));
        desk.send(new UnknownTime("A", 0, 200 * SECOND));

        assertFlagsOnceMore(CutOff.ofOpening("A", CUT_OFF_NS));
    }

    @Test
    void soIsACutOffThatCoversTheDismissedFill() {
        open("A", 0);
        desk.fill("A", "X", 1, "60", 50);
        dismiss();

        assertFlagsOnceMore(CutOff.ofOpening("A", CUT_OFF_NS));
    }

    @Test
    void butNotOneThatBearsTheDismissalOut() {
        open("A", 0);
        desk.fill("A", "X", 1, "60", 150);
        dismiss();

        desk.send(CutOff.ofOpening("A", CUT_OFF_NS));
        assertThat(causes("A")).isEmpty();
    }

    @Test
    void aDismissalOfAFillThatIsDatedAheadDoesNotCoverOneFromBeforeTheLoad() {
        open("A", 0);
        desk.rig.apply(new EntryTime(200 * SECOND));
        desk.fill("A", "X", 1, "60", 5000);
        dismiss();

        assertFlagsOnceMore(new Fill("s", 1, "A", "", "X", 1, 60 * ONE, LATER_NS));
    }

    @Test
    void aDismissalDoesNotCoverALaterLoadWithNoCutOff() {
        open("A", 0);
        desk.fill("A", "X", 1, "60", 150);
        dismiss();
        desk.clock(400);
        desk.send(new OpeningPosition("A", "", "Y", 200));
        assertThat(causes("A")).isEmpty();

        assertFlagsOnceMore(new Fill("s", 1, "A", "", "Y", 1, 60 * ONE, 300 * SECOND));
    }

    /** Later versions refuse such a split. */
    @Test
    void aPriceThatIgnoresASplitWithNoTimeIsFlaggedAfterADismissal() {
        desk = newDesk(Version.V5);
        desk.send(new Tick("Y", 60 * ONE, SECOND));
        desk.rig.apply(account("A", 0), new OpeningPosition("A", "", "Y", 100));
        desk.fill("A", "Y", 1, "60", 150);
        dismiss();
        desk.clock(300);
        desk.send(new Split("s", 1, "Y", 5, 4, 300 * SECOND, 300 * SECOND));
        desk.rig.apply(new Activation(Version.V7));
        assertThat(causes("A")).isEmpty();

        assertFlagsOnceMore(new Tick("Y", 59 * ONE, 301 * SECOND));
        desk.send(new Tick("Y", 60 * ONE, 302 * SECOND));
        assertThat(causes("A")).isEmpty();
    }

    @Test
    void aPositionWithNoCutOffAfterASplitIsFlaggedAfterADismissal() {
        open("A", EARLIER_NS);
        desk.send(new UnknownTime("A", 0, LATER_NS));
        desk.send(new Dismissal("A", position(), "ann", "it is not in the opening"));
        desk.send(new Split("s", 1, "Y", 2, 1, LATER_NS, 200 * SECOND));

        assertFlagsOnceMore(UnknownTime.ofPositions("A"), new OpeningPosition("A", "", "Y", 200));
    }

    @Test
    void soIsEachNewRowThatFollowsASplitThatFollowedItsCutOff() {
        open("A", EARLIER_NS);
        desk.send(new Split("s", 1, "Y", 2, 1, 250 * SECOND, 300 * SECOND));
        desk.tick("Y", "30", 300);
        desk.send(new OpeningPosition("A", "one", "Y", 200));
        dismiss();

        assertFlagsOnceMore(new OpeningPosition("A", "two", "Y", 200));
    }

    /** The inputs flag the account, and once that is dismissed their repeat does not. */
    private void assertFlagsOnceMore(Input... evidence) {
        desk.restart();
        desk.rig.apply(evidence);
        dismiss();
        desk.restart();
        desk.rig.apply(evidence);
        assertThat(causes("A")).isEmpty();
    }

    /** Dismisses the flag that the latest input has raised. */
    private void dismiss() {
        assertThat(causes("A")).containsExactly(UNDATED_OPENING);
        desk.send(new Dismissal("A", position(), "ann", "it is not in the opening"));
        assertThat(causes("A")).isEmpty();
    }

    @Test
    void aLaterFileOfPositionsDoesNotMoveTheCutOff() {
        open("A", CUT_OFF_NS);
        assertThat(desk.refusal(CutOff.ofOpening("A", LATER_NS))).contains("reconcile");

        desk.send(split(LATER_NS));
        assertThat(desk.quantity("A", "X")).isEqualTo(200);
    }

    @Test
    void anUndatedCloseIsConvertedByItsSplitAndDoubtedUntilTheNextPrice() {
        open("A", CUT_OFF_NS);
        desk.send(new Tick("X", 62 * ONE, 200 * SECOND, true));
        desk.restart();

        desk.send(split(LATER_NS));
        assertThat(desk.equity("A")).isEqualByComparingTo("8400");
        assertThat(causes("A")).containsExactly(UNDATED_PRICE);
        desk.send(new Tick("X", 32 * ONE, 201 * SECOND, true));
        assertThat(desk.equity("A")).isEqualByComparingTo("8600");
        assertThat(causes("A")).isEmpty();
    }

    @Test
    void anUndatedPriceThatHasJumpedIsInTheNewShares() {
        open("A", CUT_OFF_NS);
        desk.send(new Tick("X", 29 * ONE, 200 * SECOND, true));

        desk.send(split(LATER_NS));
        assertThat(desk.equity("A")).isEqualByComparingTo("8000");
        assertThat(causes("A")).isEmpty();
    }

    @Test
    void anUndatedCloseAfterASmallSplitIsDoubted() {
        desk.rig.apply(account("A", 0), new OpeningPosition("A", "", "Y", 100));
        desk.send(Split.inEffect("s", 1, "Y", 5, 4, 200 * SECOND));

        desk.send(new Tick("Y", 59 * ONE, 201 * SECOND, true));
        assertThat(causes("A")).containsExactly(UNDATED_PRICE);
        desk.send(new PriceConfirmation("Y", "ann", "it has risen", 202 * SECOND));
        assertThat(causes("A")).isEmpty();
    }

    @Test
    void aSplitFromBeforeTheOpeningDoubtsThePricesAndTermsThatCameWithIt() {
        open("A", CUT_OFF_NS);
        desk.send(new OpeningPosition("A", "", "Y", 100));

        desk.send(new Split("s", 2, "Y", 5, 4, EARLIER_NS, 200 * SECOND));
        assertThat(causes("A")).containsExactly(UNDATED_PRICE);
        desk.tick("Y", "60", 200);
        desk.send(split(EARLIER_NS));
        assertThat(causes("A")).containsExactly(LATE_SPLIT);
    }

    @Test
    void anOpeningsPriceIsInTheSharesOfItsCutOff() {
        desk.send(new Split("s", 1, "X", 3, 1, LATER_NS, 200 * SECOND));
        desk.rig.apply(CutOff.ofOpening("A", CUT_OFF_NS), account("A", 0));

        desk.send(new OpeningPosition("A", "", "X", Quantity.of(10), 61 * ONE));
        assertThat(desk.equity("A")).isEqualByComparingTo("600");
        assertThat(causes("A")).isEmpty();
        desk.send(new OpeningPosition("A", "", "Y", Quantity.of(10), 6000 * ONE));
        assertThat(causes("A")).containsExactly(Reason.Cause.SUSPECT_FILL);
    }

    @Test
    void anOptionsOpeningPriceIsNeverDropped() {
        desk.send(account("A", 0));
        assertThat(desk.refusal(new OpeningPosition("A", "", "X-C", Quantity.of(1), 6 * ONE)))
                .contains("leave its price empty");

        desk.send(new OpeningPosition("A", "", "X-P", Quantity.of(1), 2 * ONE));
        desk.send(Instrument.option("X-P", Kind.PUT, 2 * ONE, "X", 60 * ONE));
        assertThat(causes("A")).containsExactly(Reason.Cause.SUSPENSE);
        desk.send(new OpeningPosition("A", "", "X-P", 1));
        assertThat(desk.equity("A")).isEqualByComparingTo("200");
        assertThat(causes("A")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"false, 1", "false, 10", "true, 10"})
    void aPriceByHandThatMayStillHaveADividendInItIsDoubted(boolean isOpeningPrice, long amount) {
        desk.send(Rows.terms("Y feed=manual"));
        open("A", CUT_OFF_NS);
        desk.send(new OpeningPosition("A", "", "Y", 100));
        if (!isOpeningPrice) {
            desk.send(new Tick("Y", 60 * ONE, 200 * SECOND, true));
        }

        desk.send(new Dividend("s", 1, "Y", amount * ONE, LATER_NS));
        assertThat(causes("A")).containsExactly(UNDATED_PRICE);
        desk.send(new Tick("Y", (60 - amount) * ONE, 201 * SECOND, !isOpeningPrice));
        assertThat(desk.equity("A")).isEqualByComparingTo("14200");
        assertThat(causes("A")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    void aCloseWithNoTimeThatFollowsADividendIsDoubtedHoweverOftenItIsLoaded(boolean hadAPrice) {
        desk.send(Rows.terms("Y feed=manual"));
        open("A", CUT_OFF_NS);
        desk.send(new OpeningPosition("A", "", "Y", 100));
        if (hadAPrice) {
            desk.send(new Tick("Y", 60 * ONE, EARLIER_NS));
        }
        desk.send(new Dividend("s", 1, "Y", 2 * ONE, LATER_NS));
        desk.restart();

        for (long second = 201; second < 203; second++) {
            desk.send(new Tick("Y", 60 * ONE, second * SECOND, true));
            assertThat(causes("A")).containsExactly(UNDATED_PRICE);
        }
        desk.send(new Tick("Y", 58 * ONE, 203 * SECOND, true));
        assertThat(desk.equity("A")).isEqualByComparingTo("14200");
        assertThat(causes("A")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void aCloseFromBeforeADividendIsLoweredOnceWhicheverComesFirst(boolean isFromFeed, boolean comesFirst) {
        open("A", CUT_OFF_NS);
        desk.send(new OpeningPosition("A", "", "Y", 100));
        Runnable close = () -> {
            if (isFromFeed) {
                int id = desk.rig.ledger.names().instruments().id("Y");
                desk.rig.apply(Epoch.of(
                        200 * SECOND,
                        new Marks.Builder(1).add(id, 61 * ONE, 120 * SECOND).build()));
            } else {
                desk.send(new Tick("Y", 61 * ONE, 120 * SECOND));
            }
        };
        if (comesFirst) {
            close.run();
        }
        desk.send(new Dividend("s", 1, "Y", 2 * ONE, 110 * SECOND));
        desk.send(new Dividend("s", 2, "Y", ONE, LATER_NS));
        desk.restart();

        for (int copy = 0; copy < 2; copy++) {
            close.run();
            assertThat(desk.cash("A")).isEqualByComparingTo("1300");
            assertThat(desk.equity("A")).isEqualByComparingTo("14500");
        }
    }

    /** The close comes first, second or last. A dividend that came after the split would be refused. */
    @ParameterizedTest
    @CsvSource({"012", "102", "120"})
    void aCloseFromBeforeADividendAndALaterSplitIsLoweredInItsOwnShares(String order) {
        open("A", CUT_OFF_NS);
        List<Input> inputs = List.of(
                new Tick("X", 61 * ONE, 105 * SECOND),
                new Dividend("d", 1, "X", 2 * ONE, 110 * SECOND),
                split(LATER_NS));
        order.chars().forEach(digit -> desk.send(inputs.get(digit - '0')));
        desk.send(new Tick("X-C", ONE, 200 * SECOND));

        assertThat(desk.quantity("A", "X")).isEqualTo(200);
        assertThat(desk.cash("A")).isEqualByComparingTo("1200");
        assertThat(desk.equity("A")).isEqualByComparingTo("7500");
    }

    @ParameterizedTest
    @CsvSource({"0, 200, true", "100, 101, true", "101, 200, false", "0, 100, false"})
    void aTradeWithNoTimeFlagsAnOpeningThatMayIncludeItInEitherOrder(long earliest, long given, boolean flagged) {
        open("A", CUT_OFF_NS);
        open("UNDATED", 0);
        for (String account : List.of("A", "B", "UNDATED")) {
            desk.send(new UnknownTime(account, earliest * SECOND, given * SECOND));
        }
        desk.restart();
        open("B", CUT_OFF_NS);

        assertThat(causes("A")).isEqualTo(causes("B")).isEqualTo(flagged ? List.of(UNDATED_OPENING) : List.of());
        assertThat(causes("UNDATED")).isEmpty();
    }

    @Test
    void onlyAStatementFromAfterATradeWithNoTimeEndsItsDoubt() {
        open("A", CUT_OFF_NS);
        desk.send(new UnknownTime("A", 0, LATER_NS));
        reconcile(true);
        assertThat(causes("A")).containsExactly(UNDATED_OPENING);

        desk.send(new CutOff("A", LATER_NS, true));
        desk.send(
                new StatementAdjustment("A", LATER_NS, position(), 1, 0, true, List.of(), List.of(), "ann", "Tuesday"));
        assertThat(causes("A")).isEmpty();
    }

    @Test
    void aBreakThatMayBeATradeWithNoTimeIsDoubted() {
        open("A", EARLIER_NS);
        desk.rig.apply(
                new UnknownTime("A", 60 * SECOND, LATER_NS), new Fill("s", 1, "A", "", "X", 5, 60 * ONE, LATER_NS));
        assertThat(causes("A")).isEmpty();

        reconcile(true, new OfPosition("", "X", Quantity.of(5), 0));
        assertThat(causes("A")).containsExactly(UNDATED_OPENING);
    }

    @Test
    void soItIsAfterADismissalThatAnsweredForAnEarlierCutOff() {
        open("A", EARLIER_NS);
        desk.send(new UnknownTime("A", 0, LATER_NS));
        long flagged = position();
        desk.send(new Fill("s", 1, "A", "", "X", 5, 60 * ONE, LATER_NS));
        assertThat(causes("A")).containsExactly(UNDATED_OPENING);
        desk.send(new Dismissal("A", flagged, "ann", "the opening lacks it"));
        desk.restart();
        assertThat(causes("A")).isEmpty();

        reconcile(true, new OfPosition("", "X", Quantity.of(5), 0));

        assertThat(causes("A")).containsExactly(UNDATED_OPENING);
    }

    @ParameterizedTest
    @CsvSource({"true, -20", "false, -20", "true, 30"})
    void aBustThatMayBeNettedInAPositionsBreakIsFlagged(boolean withCash, long change) {
        open("A", 10 * SECOND);
        Fill fill = new Fill("s", 1, "A", "", "X", 50, 60 * ONE, EARLIER_NS);
        desk.send(fill);
        reconcile(withCash, new OfPosition("", "X", Quantity.of(change), 0));
        desk.restart();

        desk.send(new FillBust("s", 2, fill));
        assertThat(desk.quantity("A", "X")).isEqualTo(100 + change);
        assertThat(causes("A")).containsExactly(Reason.Cause.BUST_AFTER_STATEMENT);
    }

    @Test
    void anEarlierQuantityOfAnOptionThatIsDefinedAfterItsSplitIsDoubted() {
        open("A", CUT_OFF_NS);
        open("B", CUT_OFF_NS);
        desk.fill("B", "X-P", 1, "3", 120);
        desk.send(split(LATER_NS));
        open("C", LATER_NS + SECOND);
        desk.send(Instrument.option("X-P", Kind.PUT, 3 * ONE, "X", 30 * ONE));

        desk.rig.apply(new OpeningPosition("A", "", "X-P", 1), new OpeningPosition("C", "", "X-P", 1));

        assertThat(causes("A")).containsExactly(LATE_SPLIT);
        assertThat(causes("B")).containsExactly(LATE_SPLIT);
        assertThat(causes("C")).isEmpty();
    }

    @Test
    void versionTwoBooksAnEarlierSplitAndFlagsNothing() {
        desk = newDesk(Version.V2);
        open("A", CUT_OFF_NS);
        open("UNDATED", 0);

        desk.send(split(EARLIER_NS));
        assertThat(desk.quantity("A", "X")).isEqualTo(200);
        assertThat(causes("UNDATED")).isEmpty();
    }

    private void open(String account, long cutOffNs) {
        if (cutOffNs != 0) {
            assertThat(desk.send(CutOff.ofOpening(account, cutOffNs))).isEqualTo(SAVED);
        }
        desk.rig.apply(
                account(account, 1000),
                new OpeningPosition(account, "", "X", 100),
                new OpeningPosition(account, "", "X-C", 2));
    }

    private void reconcile(boolean withCash, OfPosition... lines) {
        desk.send(new CutOff("A", CUT_OFF_NS, withCash));
        assertThat(desk.send(new StatementAdjustment(
                        "A", CUT_OFF_NS, position(), position(), 0, true, List.of(lines), List.of(), "ann", "Monday")))
                .isEqualTo(SAVED);
    }

    private static Split split(long effectiveNs) {
        return new Split("s", 1, "X", 2, 1, effectiveNs, 200 * SECOND);
    }

    private long position() {
        return desk.rig.ledger.applied().position();
    }

    private List<Reason.Cause> causes(String account) {
        return desk.rig.margin(account).reasons().stream().map(Reason::cause).toList();
    }
}
