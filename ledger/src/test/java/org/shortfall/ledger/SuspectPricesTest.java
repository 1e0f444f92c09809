package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.ledger.Desk.price;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Inputs.stock;
import static org.shortfall.model.Reason.Cause.SUSPECT_FILL;
import static org.shortfall.model.Reason.Cause.SUSPECT_MARK;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.ledger.market.FrozenMarket;
import org.shortfall.model.CutOff;
import org.shortfall.model.Dismissal;
import org.shortfall.model.Expiry;
import org.shortfall.model.Fill;
import org.shortfall.model.FillBust;
import org.shortfall.model.FillCorrection;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Outcome;
import org.shortfall.model.PriceConfirmation;
import org.shortfall.model.PriceOverride;
import org.shortfall.model.PriceRelease;
import org.shortfall.model.Quantity;
import org.shortfall.model.Rates;
import org.shortfall.model.Reason;
import org.shortfall.model.Split;
import org.shortfall.model.StatementAdjustment;
import org.shortfall.model.StatementAdjustment.OfPosition;
import org.shortfall.model.Tick;
import org.shortfall.model.Version;
import org.shortfall.protocol.Activation;
import org.shortfall.protocol.Epoch;
import org.shortfall.protocol.Marks;
import org.shortfall.protocol.Records;

/** A holds X, which opens at 100, and B holds nothing. */
class SuspectPricesTest {
    private Desk desk = holding(stock("X", 100));

    private static Desk holding(Instrument x) {
        Long carriedAt = x.kind() == Kind.FUTURE ? x.price() : null;
        return new Desk(
                x, account("A", 0), account("B", 0), new OpeningPosition("A", "", "X", Quantity.of(10), carriedAt));
    }

    @ParameterizedTest
    @CsvSource({
        "STOCK, 100, 140, false",
        "STOCK, 100, 140.00000001, true",
        "STOCK, 100, 60, false",
        "STOCK, 100, 59.99, true",
        "STOCK, 100, 50.20, true",
        "BOND, 98, 68.6, false",
        "BOND, 98, 68.5, true",
        "FUTURE, 5000, 3500, false",
        "FUTURE, 5000, 3499, true",
        "FX, 1.25, 1.0625, false",
        "FX, 1.25, 1.06, true",
        "STOCK, 60, 0, true",
        "STOCK, 500000, 150, true",
        "BOND, 98.5, 9850, true",
        "STOCK, 0, 70, false",
        "STOCK, 0.01, 0.03, false",
        "STOCK, 0.0003, 0.0001, false",
        "STOCK, 0.0003, 0.03, true",
        "STOCK, 0.04, 0, true",
        "STOCK, 0.8, 0.2, true",
        "FX, 0.0067, 0.0134, true",
        "FX, 0.0067, 0.007, false",
        "FUTURE, 0.5, -1.5, false",
        "FUTURE, 18, -37.63, true",
        "FUTURE, -30, -39, false",
        "FUTURE, -30, -39.01, true",
        "FUTURE, -30, 30, true"
    })
    void aMarkIsJudgedByItsKind(Kind kind, String opening, String mark, boolean suspect) {
        Instrument x = new Instrument(
                "X",
                kind,
                price(opening),
                kind == Kind.FUTURE ? 1_000 : 1,
                null,
                0,
                null,
                price("3000"),
                Rates.DEFAULT,
                Instrument.ALWAYS_LIQUID,
                "USD",
                "main");
        for (boolean inEpoch : List.of(true, false)) {
            desk = holding(x);
            mark(mark, 1, inEpoch);
            assertThat(causes("A")).isEqualTo(suspect ? List.of(SUSPECT_MARK) : List.of());
            assertThat(causes("B")).isEmpty();
            assertThat(desk.listing("X").mark()).isEqualTo(price(mark));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void quickStepsAddUpAndSlowOnesDoNot(boolean inEpoch) {
        List<String> steps = List.of("60", "36", "21.6", "13", "8");
        for (int step = 1; step <= steps.size(); step++) {
            mark(steps.get(step - 1), 61L * step, inEpoch);
            assertThat(causes("A")).isEmpty();
        }
        mark("5", 420, inEpoch);
        assertThat(causes("A")).isEmpty();
        mark("4.5", 449, inEpoch);
        assertThat(desk.rig.margin("A").reasons())
                .singleElement()
                .matches(it -> it.detail().equals("from 8 to 4.5"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aMisprintIsNotTrustedForWaitingOrRepeatingAndEndsWhenItReturns(boolean inEpoch) {
        mark("60", 1, inEpoch);
        for (int minute = 0; minute < 100; minute++) {
            mark(minute % 2 == 0 ? "45" : "44", 2 + 60L * minute, inEpoch);
            assertThat(causes("A")).containsExactly(SUSPECT_MARK);
        }
        desk.restart();
        assertThat(causes("A")).containsExactly(SUSPECT_MARK);
        mark("99", 7_000, inEpoch);
        assertThat(causes("A")).isEmpty();
    }

    @Test
    void anOptionsOwnMarkMayMoveByMoreThanMaxMoveButItsUnderlyingsConcernsItsHolders() {
        desk.send(Instrument.option("PUT", Kind.PUT, price("0.05"), "X", price("80")));
        desk.fill("B", "PUT", 1, "3", 1);
        desk.tick("PUT", "0.55", 2);
        assertThat(causes("B")).isEmpty();
        desk.tick("X", "40", 2);
        assertThat(causes("B")).containsExactly(SUSPECT_MARK);
    }

    @Test
    void aConfirmationTrustsTheMarkAndItsLateCopyBlessesNothingLater() {
        mark("30", 10, true);
        mark("31", 13, true);
        PriceConfirmation confirmation = new PriceConfirmation("X", "kim", "profit warning", 12 * SECOND);
        assertThat(desk.send(confirmation)).isEqualTo(Outcome.SAVED);
        mark("29", 14, true);
        assertThat(causes("A")).isEmpty();

        mark("0.29", 15, true);
        desk.send(confirmation);
        assertThat(causes("A")).containsExactly(SUSPECT_MARK);
    }

    @Test
    void aConfirmationThatWasOvertakenByAnotherJumpConfirmsNeither() {
        mark("30", 10, true);
        desk.clock(20);
        desk.tick("X", "0.3", 11);
        desk.send(new PriceConfirmation("X", "kim", "profit warning", 12 * SECOND));
        assertThat(causes("A")).containsExactly(SUSPECT_MARK);
        assertThat(desk.refusal(new PriceConfirmation("Y", "kim", "typo", 0))).contains("Y is not defined");
    }

    @ParameterizedTest
    @CsvSource({"1, true", "33, false", "101, false"})
    void anOverrideEndsTheDoubtAndItsReleaseJudgesTheMarketAgain(String market, boolean suspect) {
        mark("1", 1, true);
        desk.send(new PriceOverride("X", price("30"), "kim", "bad print", 2 * SECOND));
        mark(market, 3, true);
        assertThat(causes("A")).isEmpty();
        desk.send(new PriceRelease("X", "kim", "feed mended"));
        assertThat(causes("A")).isEqualTo(suspect ? List.of(SUSPECT_MARK) : List.of());
    }

    @ParameterizedTest
    @CsvSource({"10, 1, 10.1", "1, 20, 1990", "2, 1, 50", "3, 2, 67"})
    void aSplitIsNoJumpWhetherItComesEarlyOrLate(long newShares, long oldShares, String after) {
        for (long arrivesAtS : new long[] {50, 105, 1_000}) {
            desk = holding(stock("X", 100));
            mark("100.5", 40, true);
            for (long timeS : new long[] {50, 101, 105, 500, 1_000, 1_001}) {
                if (timeS == arrivesAtS) {
                    desk.send(new Split("actions", 1, "X", newShares, oldShares, 100 * SECOND, timeS * SECOND));
                } else if (timeS > 100) {
                    mark(after + (after.contains(".") ? "" : ".") + "0" + timeS, timeS, true);
                }
                assertThat(timeS < arrivesAtS || !causes("A").contains(SUSPECT_MARK))
                        .as("at %d s", timeS)
                        .isTrue();
            }
        }
    }

    @Test
    void aMarketThatIgnoresASplitIsSuspect() {
        desk.send(new Split("actions", 1, "X", 4, 1, 100 * SECOND, 0));
        mark("101", 101, true);
        assertThat(causes("A")).containsExactly(SUSPECT_MARK);
    }

    @Test
    void aChangeOfMaxMoveAppliesToTheMarkInForce() {
        mark("30", 1, true);
        desk.send(withMaxMove("0.8"));
        assertThat(causes("A")).isEmpty();
        desk.send(withMaxMove("0.1"));
        assertThat(causes("A")).containsExactly(SUSPECT_MARK);
    }

    @ParameterizedTest
    @CsvSource({
        "150, 1000, false",
        "150.00000001, 1000.01, true",
        "50, 10, false",
        "49.99, 9.99, true",
    })
    void versionTwoKeepsItsLimitsOnBothSides(String mark, String fillPrice, boolean suspect) {
        desk = new Desk(
                Version.V2, stock("X", 100), account("A", 0), account("B", 0), new OpeningPosition("A", "", "X", 10));
        desk.send(fill(1, fillPrice));
        assertThat(causes("B")).isEqualTo(suspect ? List.of(SUSPECT_FILL) : List.of());
        mark(mark, 1, true);
        assertThat(causes("A")).isEqualTo(suspect ? List.of(SUSPECT_MARK) : List.of());
    }

    @Test
    void versionTwoAllowsAHalfAndTenfoldAndOnlyVersionThreeKeepsAStatedHalf() {
        desk = new Desk(Version.V2, withMaxMove("0.5"), account("A", 0));
        assertThat(desk.send(stock("X", 100))).isEqualTo(Outcome.SAVED);
        assertThat(desk.send(Rows.terms("X max_move=0.5"))).isEqualTo(Outcome.DUPLICATE);
        desk.fill("A", "X", 1, "1000", 1);
        mark("50", 1, true);
        assertThat(causes("A")).isEmpty();

        desk.rig.apply(new Activation(Version.V3));
        mark("27", 100, true);
        assertThat(causes("A")).containsExactly(SUSPECT_MARK);
        assertThat(desk.send(Rows.terms("X max_move=0.5"))).isEqualTo(Outcome.SAVED);
        desk.restart();
        desk.send(Rows.terms("X long_rate=0.5"));
        mark("26", 101, true);
        assertThat(causes("A")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"2.90, true", "144, true", "145, false", "580, false", "29000, true"})
    void aFuturesOpeningOrStatementPriceIsJudgedAsAFillIs(String carriedAt, boolean suspect) {
        desk = holding(Instrument.future("X", price("290"), 500, price("4000")));
        OpeningPosition opening = new OpeningPosition("B", "", "X", Quantity.of(2), price(carriedAt));
        long opened = desk.rig.apply(opening).tag().position();
        desk.clock(10);
        long comparedAt = desk.rig.apply(new CutOff("A", SECOND, true)).tag().position();
        OfPosition line = new OfPosition("", "X", Quantity.of(1), price(carriedAt));
        desk.send(new StatementAdjustment(
                "A", SECOND, comparedAt, 1, 0, true, List.of(line), List.of(), "kim", "Monday"));

        assertThat(causes("A")).isEqualTo(suspect ? List.of(SUSPECT_FILL) : List.of());
        assertThat(causes("B")).isEqualTo(causes("A"));
        desk.send(new Dismissal("B", opened, "kim", "checked"));
        mark(suspect ? "291" : "290", 11, true);
        assertThat(desk.send(opening)).isEqualTo(Outcome.DUPLICATE);
        assertThat(causes("B")).isEmpty();
    }

    @Test
    void aPennyStockMayBeFilledAFewStepsFromItsMark() {
        desk.send(Instrument.stock("PENNY", price("0.02")));
        desk.fill("B", "PENNY", 1_000, "0.05", 1);
        assertThat(causes("B")).isEmpty();
        desk.fill("B", "PENNY", 1_000, "2", 1);
        assertThat(causes("B")).containsExactly(SUSPECT_FILL);
    }

    @Test
    void aSettlementEndsTheDoubt() {
        desk = holding(Instrument.future("X", price("18"), 1_000, price("3000")));
        mark("-37", 1, true);
        desk.send(new Expiry("X", price("-37.63")));
        mark("500", 2, true);
        assertThat(desk.rig.<FrozenMarket>await(desk.rig.ledger::market).doubts(0))
                .isEmpty();
    }

    @Test
    void anOptionIsFlaggedFromItsUnderlyingsCashMergerUntilItIsSettledToo() {
        desk = holding(Instrument.stock("X", price("40")));
        desk.send(Rows.terms("X-C kind=call price=6 underlying=X strike=35 expiry=2030-01-18"));
        desk.fill("A", "X-C", -1, "6", 1);
        desk.send(new Expiry("X", price("50")));
        desk.restart();
        assertThat(desk.rig.margin("A").reasons())
                .filteredOn(reason -> reason.flag() == Reason.Flag.INCOMPLETE)
                .extracting(Reason::cause, Reason::instrument)
                .containsExactly(tuple(Reason.Cause.UNSETTLED_EXPIRY, "X-C"));

        desk.send(new Expiry("X-C", price("15")));
        assertThat(desk.rig.margin("A").incomplete()).isFalse();
    }

    @Test
    void aCurrencysMarkCannotBeZero() {
        desk = holding(Inputs.currency("X", 2));
        assertThat(desk.refusal(new Tick("X", 0, 1))).contains("currency X");
        assertThat(desk.refusal(new PriceOverride("X", 0, "kim", "typo", 1))).contains("currency X");
        assertThat(desk.refusal(Inputs.currency("Y", 0))).contains("currency Y");
        mark("0", 2, true);
        assertThat(desk.equity("A")).isEqualByComparingTo("20");
    }

    @Test
    void theFirstVersionDoubtsNoMarkAndTheSecondStartsFromTheMarkThatItFinds() {
        desk.rig = new Rig(2, 1, Version.V1);
        desk.rig.apply(stock("X", 100), account("A", 0), new OpeningPosition("A", "", "X", 10));
        mark("10", 1, true);
        desk.fill("A", "X", 1, "5000", 1);
        desk.rig.apply(new Activation(Version.V2));
        mark("11", 2, true);
        assertThat(causes("A")).isEmpty();
        mark("100", 3, true);
        assertThat(causes("A")).containsExactly(SUSPECT_MARK);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void aReplicaThatKeepsRestoringSnapshotsDoubtsTheSameMarks(long seed) {
        Random random = new Random(seed);
        Desk restoring = holding(stock("X", 100));
        int flagged = 0;
        for (long step = 1, timeS = 100; step <= 150; step++) {
            timeS += 1 + random.nextInt(25);
            Input input = switch (random.nextInt(14)) {
                case 0 -> new PriceConfirmation("X", "kim", "right", (timeS - random.nextInt(30)) * SECOND);
                case 1 -> new PriceOverride("X", price("70"), "kim", "doubt", timeS * SECOND);
                case 2, 3 -> new PriceRelease("X", "kim", "mended");
                case 4 -> new Split("actions", step, "X", 3, 2, (timeS - random.nextInt(20)) * SECOND, timeS * SECOND);
                default -> new Tick("X", (20 + random.nextInt(120)) * price("1"), timeS * SECOND);
            };
            for (Desk each : List.of(desk, restoring)) {
                each.rig.apply(new Records(step, List.of(input)));
                each.clock(timeS);
            }
            restoring.restart();
            assertThat(restoring.rig.margin("A")).isEqualTo(desk.rig.margin("A"));
            flagged += causes("A").contains(SUSPECT_MARK) ? 1 : 0;
        }
        assertThat(flagged).isBetween(5, 145);
    }

    @ParameterizedTest
    @CsvSource({"140, false", "140.01, true", "60, false", "59.99, true", "10, true", "0, true"})
    void aFillFarFromTheMarkIsBookedAndFlagsOnlyItsAccount(String price, boolean suspect) {
        desk.rig.apply(Inputs.fills(List.of(fill(1, price))));
        assertThat(desk.quantity("B", "X")).isEqualTo(5);
        assertThat(causes("B")).isEqualTo(suspect ? List.of(SUSPECT_FILL) : List.of());
        assertThat(causes("A")).isEmpty();
    }

    @Test
    void aSuspectFillEndsWithItsBustItsCorrectionOrItsDismissal() {
        desk.send(fill(1, "10000"));
        desk.send(fill(2, "10000"));
        long third = desk.rig.apply(fill(3, "10000")).tag().position();
        desk.restart();
        desk.send(new FillBust("venue", 4, fill(1, "10000")));
        desk.send(new FillCorrection("venue", 5, fill(2, "10000"), 5, price("100")));
        assertThat(desk.rig.margin("B").reasons())
                .map(Reason::input)
                .containsExactly(fill(3, "1").id().toString());
        desk.send(new Dismissal("B", third, "kim", "agreed price"));
        assertThat(causes("B")).isEmpty();

        desk.send(fill(6, "100"));
        desk.send(new FillCorrection("venue", 7, fill(6, "100"), 5, price("1")));
        assertThat(causes("B")).containsExactly(SUSPECT_FILL);
    }

    @Test
    void aFillIsJudgedInItsOwnSharesAndNotByAMisprint() {
        mark("1", 1, true);
        desk.fill("B", "X", 100, "100", 2);
        mark("100", 3, true);
        desk.send(Split.inEffect("actions", 1, "X", 50, 1, 10 * SECOND));
        desk.fill("B", "X", 1, "100", 9);
        desk.fill("B", "X", 1, "2", 11);
        assertThat(causes("B")).isEmpty();
        desk.fill("B", "X", 1, "100", 11);
        assertThat(causes("B")).containsExactly(SUSPECT_FILL);
    }

    @Test
    void aFillIsJudgedAsItLeavesSuspenseAndAFutureMayPassThroughZero() {
        desk.fill("B", "QZ", 1, "500000", 1);
        desk.send(Instrument.future("QZ", price("5000"), 50, price("15000")));
        assertThat(causes("B")).containsExactly(SUSPECT_FILL);

        desk.send(Instrument.future("OIL", price("0.05"), 1_000, price("3000")));
        desk.fill("A", "OIL", 1, "-1.2", 1);
        assertThat(causes("A")).isEmpty();
    }

    private static Fill fill(long sequence, String price) {
        return new Fill("venue", sequence, "B", "", "X", 5, price(price), 0);
    }

    private static Instrument withMaxMove(String share) {
        Rates rates = new Rates(25_000_000, 30_000_000, 20_000_000, 15_000_000, 15_000_000, 0, price(share));
        return Inputs.instrument("X", Kind.STOCK, 100, rates, "USD", "main");
    }

    private void mark(String price, long timeS, boolean inEpoch) {
        if (inEpoch) {
            desk.rig.apply(Epoch.of(
                    timeS * SECOND,
                    new Marks.Builder(1).add(0, price(price), timeS * SECOND).build()));
        } else {
            desk.tick("X", price, timeS);
        }
    }

    private List<Reason.Cause> causes(String account) {
        return desk.rig.margin(account).reasons().stream().map(Reason::cause).toList();
    }
}
