package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Inputs.currency;
import static org.shortfall.ledger.Inputs.stock;
import static org.shortfall.model.Decimals.ONE;
import static org.shortfall.model.Outcome.CONFLICT;
import static org.shortfall.model.Outcome.DUPLICATE;
import static org.shortfall.model.Outcome.REFUSED;
import static org.shortfall.model.Outcome.SAVED;
import static org.shortfall.model.Reason.Cause.BUST_AFTER_STATEMENT;
import static org.shortfall.model.Reason.Cause.DIVIDEND_TWICE;
import static org.shortfall.model.Reason.Cause.UNCLEAR_ORDER;
import static org.shortfall.model.Reason.Cause.UNDATED_OPENING;
import static org.shortfall.model.Reason.Cause.UNDATED_PRICE;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.margin.rules.Reference;
import org.shortfall.model.Accrual;
import org.shortfall.model.Alias;
import org.shortfall.model.Booking;
import org.shortfall.model.CashMovement;
import org.shortfall.model.CashMovement.Purpose;
import org.shortfall.model.CutOff;
import org.shortfall.model.Dismissal;
import org.shortfall.model.Dividend;
import org.shortfall.model.Expiry;
import org.shortfall.model.Fill;
import org.shortfall.model.FillBust;
import org.shortfall.model.FillCorrection;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.Multiplier;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.OptionAdjustment;
import org.shortfall.model.Quantity;
import org.shortfall.model.Rates;
import org.shortfall.model.Reason;
import org.shortfall.model.Split;
import org.shortfall.model.StatementAdjustment;
import org.shortfall.model.StatementAdjustment.OfCash;
import org.shortfall.model.StatementAdjustment.OfPosition;
import org.shortfall.model.UnknownTime;
import org.shortfall.model.Version;
import org.shortfall.model.rows.RowKind;
import org.shortfall.protocol.Activation;
import org.shortfall.protocol.EntryTime;
import org.shortfall.protocol.service.Inventory;
import org.shortfall.protocol.service.Query;

/** What an opening or a statement may include is right, or flagged. Account A opens at hour 1, and it is now hour 500. */
class MayBeStatedTest {
    private static final long HOUR = 3600 * SECOND;
    private static final Dividend DIVIDEND = new Dividend("d", 1, "X", ONE, 20 * HOUR);
    private static final Fill FILL = new Fill("s", 1, "A", "", "Y", 10, 60 * ONE, 25 * HOUR);

    /** Marks the tests of version 5's rules, which matched money by its amount. {@link MoneyByFieldsTest} has today's. */
    private static final String BY_AMOUNT = "version-5";

    private Desk desk;

    @BeforeEach
    void open(TestInfo test) {
        desk = newDesk(test.getTags().contains(BY_AMOUNT) ? Version.V5 : Version.CURRENT);
    }

    private static Desk newDesk(Version version) {
        Desk desk = new Desk(version, stock("X", 60), stock("Y", 60), currency("EUR", 2));
        desk.clock(500 * 3600);
        desk.rig.apply(CutOff.ofOpening("A", HOUR), account("A", 1000), new OpeningPosition("A", "", "X", 100));
        return desk;
    }

    @ParameterizedTest
    @CsvSource({
        "100, USD, 30, true",
        "85, USD, 30, true",
        "99, USD, 30, true",
        "103, USD, 30, true",
        "50, USD, 30, false",
        "200, USD, 30, false",
        "-100, USD, 30, false",
        "100, EUR, 30, false",
        "100, USD, 10, false"
    })
    @Tag(BY_AMOUNT)
    void cashOfADividendsAmountIsFlaggedWhicheverComesFirst(long amount, String currency, long hour, boolean flagged) {
        List<Input> inputs = List.of(DIVIDEND, cash(1, amount, currency, hour * HOUR));
        for (List<Input> order : List.of(inputs, inputs.reversed())) {
            desk = newDesk(Version.V5);
            order.forEach(desk::send);
            desk.restart();

            assertThat(causes("A")).isEqualTo(flagged ? List.of(DIVIDEND_TWICE) : List.of());
        }
    }

    @ParameterizedTest
    @CsvSource({"100, DEPOSIT, false", "85, INTEREST, false", "3, DIVIDEND, true", "90000, DIVIDEND, true"})
    @Tag(BY_AMOUNT)
    void aStatedPurposeDecidesWhateverTheAmount(long amount, Purpose purpose, boolean flagged) {
        List<Input> inputs = List.of(
                DIVIDEND, new CashMovement("bank", 1, "A", BigDecimal.valueOf(amount), "USD", 30 * HOUR, purpose));
        for (List<Input> order : List.of(inputs, inputs.reversed())) {
            desk = newDesk(Version.V5);
            for (Input input : order) {
                desk.send(input);
                desk.restart();
            }

            assertThat(causes("A")).isEqualTo(flagged ? List.of(DIVIDEND_TWICE) : List.of());
        }
    }

    @Test
    @Tag(BY_AMOUNT)
    void onePaymentMayBeOfSeveralDividends() {
        for (long day = 1; day <= 8; day++) {
            desk.send(new Dividend("d", day, "X", ONE / 20, day * 24 * HOUR));
        }
        desk.send(cash(1, 15, "USD", 300 * HOUR));

        assertThat(causes("A")).containsOnly(DIVIDEND_TWICE);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    @Tag(BY_AMOUNT)
    void aBustedTradesDividendMayHaveBeenPaidWhicheverComesLast(int last) {
        List<Input> inputs = new ArrayList<>(List.of(
                new Dividend("d", 1, "Y", ONE, 28 * HOUR), cash(1, 10, "USD", 30 * HOUR), new FillBust("s", 2, FILL)));
        inputs.add(inputs.remove(last));
        desk.send(FILL);
        desk.send(inputs.get(0));
        desk.send(inputs.get(1));
        desk.restart();
        causes("A").forEach(_ -> desk.send(new Dismissal("A", position(), "ann", "not yet")));
        desk.send(inputs.get(2));

        assertThat(causes("A")).containsExactly(DIVIDEND_TWICE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void sharesThatOnlyAStatementHasMayBeOwedADividendUntilItMustHaveBeenPaid(boolean isDividendFirst) {
        Dividend dividend = new Dividend("d", 1, "Y", ONE, 20 * HOUR);
        if (isDividendFirst) {
            desk.send(dividend);
        }
        bookShares(30 * HOUR);
        desk.send(dividend);
        desk.restart();
        reconcile(60 * HOUR, 0);
        assertThat(causes("A")).containsExactly(Reason.Cause.DIVIDEND_ON_STATED_SHARES);

        desk.clock(2300 * 3600);
        reconcile(2200 * HOUR, 0);
        assertThat(causes("A")).doesNotContain(Reason.Cause.DIVIDEND_ON_STATED_SHARES);
    }

    @Test
    void aDividendThatWasTakenBackIsOwedOnNoShares() {
        desk.rig.apply(new Dividend("d", 1, "Y", ONE, 20 * HOUR), new Dividend("d", 2, "Y", -ONE, 20 * HOUR));
        bookShares(30 * HOUR);

        assertThat(causes("A")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void oneLateFillIsBookedAndAnotherDismissed(boolean isAppliedAgain) {
        bookShares(30 * HOUR);
        desk.send(new Fill("s", 2, "A", "", "Y", 3, 60 * ONE, 25 * HOUR));
        long booked = position();
        desk.send(FILL);
        long dismissed = position();

        desk.send(new Booking("A", booked, "ann", "the statement lacks it"));
        desk.restart();
        if (isAppliedAgain) {
            reconcile(30 * HOUR, 0);
        }
        desk.send(new Dismissal("A", dismissed, "ann", "the statement has it"));

        assertThat(desk.quantity("A", "Y")).isEqualTo(13);
        assertThat(causes("A")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"27, true", "20, false", "40, false"})
    void aLateSplitThatAStatementCoversFlagsATradeThatWasCorrectedSince(long hour, boolean flagged) {
        desk.send(FILL);
        reconcile(30 * HOUR, 0);
        desk.send(new FillCorrection("s", 2, FILL, Quantity.of(20), 60 * ONE, 499 * HOUR));
        desk.restart();
        desk.send(new Split("s", 9, "Y", 5, 4, hour * HOUR, 500 * HOUR));
        assertThat(causes("A").contains(BUST_AFTER_STATEMENT)).isEqualTo(flagged);

        desk.clock(502 * 3600);
        reconcile(501 * HOUR, 0);
        assertThat(causes("A")).doesNotContain(BUST_AFTER_STATEMENT);
    }

    @Test
    void aBreakThatWasDismissedCashIsNoLateDividend() {
        reconcile(30 * HOUR, 100);
        desk.send(cash(1, 100, "USD", 25 * HOUR));
        desk.send(new Dismissal("A", position(), "ann", "the statement has it"));
        desk.restart();
        desk.send(DIVIDEND);

        assertThat(desk.cash("A")).isEqualByComparingTo("1200");
    }

    @Test
    void soItIsIfTheCashComesLast() {
        reconcile(30 * HOUR, 100);
        desk.send(DIVIDEND);
        desk.send(cash(1, 100, "USD", 25 * HOUR));
        desk.send(new Dismissal("A", position(), "ann", "the statement has it"));

        assertThat(desk.cash("A").intValue() == 1200 || !causes("A").isEmpty()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"cash, true", "cash, false", "part, true", "part, false", "sale, true", "sale, false"})
    @Tag(BY_AMOUNT)
    void aBreakThatHeldAnyDismissedMoneyLeavesALateDividendInDoubt(String kind, boolean isDividendFirst) {
        reconcile(30 * HOUR, 100);
        if (isDividendFirst) {
            desk.send(DIVIDEND);
            assertThat(causes("A")).isEmpty();
        }
        desk.restart();
        dismiss(
                kind.equals("sale")
                        ? new Fill("s", 1, "A", "", "Y", -2, 50 * ONE, 25 * HOUR)
                        : cash(1, kind.equals("part") ? 40 : 100, "USD", 25 * HOUR));
        desk.restart();
        desk.send(DIVIDEND);

        assertThat(causes("A")).containsExactly(isDividendFirst ? Reason.Cause.DIVIDEND_IN_BREAK : DIVIDEND_TWICE);
    }

    @ParameterizedTest
    @CsvSource({"USD, 45", "EUR, 25"})
    @Tag(BY_AMOUNT)
    void cashOfAnotherStatementOrCurrencyLeavesItAlone(String currency, long hour) {
        reconcile(30 * HOUR, 100);
        reconcile(60 * HOUR, 700);
        desk.send(DIVIDEND);
        dismiss(cash(1, 700, currency, hour * HOUR));

        assertThat(causes("A")).isEmpty();
        assertThat(desk.cash("A")).isEqualByComparingTo("1800");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    @Tag(BY_AMOUNT)
    void oneBreakStandsForOneLateDividend(boolean hasTwoBreaks) {
        desk.send(new OpeningPosition("A", "", "Y", 100));
        reconcile(30 * HOUR, 100);
        reconcile(60 * HOUR, hasTwoBreaks ? 100 : 0);
        desk.send(DIVIDEND);
        desk.restart();
        desk.send(new Dividend("d", 2, "Y", ONE, 21 * HOUR));

        assertThat(desk.cash("A")).isEqualByComparingTo("1200");
        assertThat(causes("A")).isEqualTo(hasTwoBreaks ? List.of() : List.of(DIVIDEND_TWICE));
    }

    @ParameterizedTest
    @CsvSource({"true, true, true", "true, false, true", "false, true, true", "false, false, false"})
    @Tag(BY_AMOUNT)
    void aTradeThatAStatementHadWithNoCashBreakMayHavePassedForADividend(
            boolean seemsPaid, boolean movedTheHolding, boolean flagged) {
        desk.send(DIVIDEND);
        List<Accrual> paid = Stream.of(new Accrual(
                        20 * HOUR, desk.rig.ledger.names().instruments().id("X")))
                .filter(_ -> seemsPaid)
                .toList();
        desk.send(new CutOff("A", 30 * HOUR, true));
        List<OfPosition> lines = movedTheHolding ? tenShares(30 * HOUR).positions() : List.of();
        desk.send(new StatementAdjustment(
                "A", 30 * HOUR, position(), position(), 0, true, lines, List.of(), "ann", "why", paid));
        desk.restart();
        dismiss(FILL);

        assertThat(causes("A")).isEqualTo(flagged ? List.of(Reason.Cause.DIVIDEND_IN_BREAK) : List.of());
    }

    @ParameterizedTest
    @CsvSource({"cash, 20, true", "sweep, 20, true", "copy, 20, false", "cash, 40, false", "sweep, 40, false"})
    @Tag(BY_AMOUNT)
    void soMayMoneyThatWasDismissedBeforeTheDividendCame(String kind, long exHour, boolean flagged) {
        if (kind.equals("sweep")) {
            bookShares(30 * HOUR);
        } else {
            reconcile(30 * HOUR, 0);
        }
        dismiss(kind.equals("cash") ? cash(1, -100, "USD", 25 * HOUR) : FILL);
        reconcile(60 * HOUR, 0);
        desk.restart();
        assertThat(causes("A")).isEmpty();
        desk.send(new Dividend("d", 1, "X", ONE, exHour * HOUR));

        assertThat(causes("A")).isEqualTo(flagged ? List.of(DIVIDEND_TWICE) : List.of());
        assertThat(desk.cash("A")).isEqualByComparingTo("1100");
    }

    /** The statement had the dividend of 100 and their loss of 100, so the dividend seemed unpaid. */
    @ParameterizedTest
    @CsvSource({"10, true", "10, false", "-10, true", "-10, false"})
    @Tag(BY_AMOUNT)
    void soMayDismissedTradesThatLeftTheHoldingAsItWas(long first, boolean isDividendFirst) {
        if (isDividendFirst) {
            desk.send(DIVIDEND);
        }
        reconcile(30 * HOUR, 0);
        dismiss(new Fill("s", 1, "A", "", "Y", first, (60 + first / 2) * ONE, 25 * HOUR));
        desk.restart();
        reconcile(60 * HOUR, 0);
        dismiss(new Fill("s", 2, "A", "", "Y", -first, (60 - first / 2) * ONE, 26 * HOUR));
        desk.send(DIVIDEND);

        assertThat(causes("A")).containsExactly(isDividendFirst ? Reason.Cause.DIVIDEND_IN_BREAK : DIVIDEND_TWICE);
    }

    @Test
    @Tag(BY_AMOUNT)
    void soMayAnOptionThatWasBoughtAndLapsed() {
        desk.rig.apply(DIVIDEND, Instrument.option("C", Kind.CALL, ONE, "Y", 70 * ONE), new Expiry("C", 0));
        reconcile(30 * HOUR, 0);
        dismiss(new Fill("s", 1, "A", "", "C", 1, ONE, 25 * HOUR));

        assertThat(causes("A")).containsExactly(Reason.Cause.DIVIDEND_IN_BREAK);
    }

    @ParameterizedTest
    @CsvSource({"Y, 10, 26", "X, -10, 26", "Y, -10, 45"})
    void secondCopiesThatCouldNotUndoEachOtherFlagNothing(String instrument, long quantity, long hour) {
        desk.send(DIVIDEND);
        reconcile(30 * HOUR, 0);
        reconcile(60 * HOUR, 0);
        dismiss(FILL);
        dismiss(new Fill("s", 2, "A", "", instrument, quantity, 60 * ONE, hour * HOUR));

        assertThat(causes("A")).isEmpty();
    }

    @Test
    void sharesThatTheStatementBeforeLackedAreOwedNoEarlierDividend() {
        desk.send(new Dividend("d", 1, "Y", ONE, 20 * HOUR));
        reconcile(30 * HOUR, 0);
        desk.restart();
        bookShares(60 * HOUR);

        assertThat(causes("A")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"0, 0, true", "0, -2, false", "-3, 0, false", "1, 1, true", "0, -60, true"})
    @Tag(BY_AMOUNT)
    void aSmallBreakMayHideADividendUnlessItRecurs(long before, long after, boolean flagged) {
        reconcile(10 * HOUR, before);
        desk.send(DIVIDEND);
        reconcile(
                30 * HOUR,
                -1,
                new Accrual(20 * HOUR, desk.rig.ledger.names().instruments().id("X")));
        desk.restart();
        reconcile(60 * HOUR, after);

        assertThat(causes("A")).isEqualTo(flagged ? List.of(Reason.Cause.DIVIDEND_IN_BREAK) : List.of());
    }

    @ParameterizedTest
    @CsvSource({"100, true, true", "-100, false, true", "5000, false, false"})
    @Tag(BY_AMOUNT)
    void cashThatAStatementHadWithNoBreakMayHavePassedForADividend(long amount, boolean seemsPaid, boolean flagged) {
        desk.send(DIVIDEND);
        Accrual[] paid = {
            new Accrual(20 * HOUR, desk.rig.ledger.names().instruments().id("X"))
        };
        reconcile(30 * HOUR, 0, seemsPaid ? paid : new Accrual[0]);
        desk.restart();
        desk.send(cash(1, amount, "USD", 25 * HOUR));
        desk.send(new Dismissal("A", position(), "ann", "the statement has it"));

        assertThat(causes("A")).isEqualTo(flagged ? List.of(Reason.Cause.DIVIDEND_IN_BREAK) : List.of());
    }

    @ParameterizedTest
    @ValueSource(strings = {"-34 -33 -33", "5000 -5100", "-5100 5000", "-100"})
    @Tag(BY_AMOUNT)
    void soMayASweepInAnyPartsUntilItIsSentAsCash(String amounts) {
        desk.send(DIVIDEND);
        reconcile(30 * HOUR, 0);
        long sequence = 0;
        for (String amount : amounts.split(" ", -1)) {
            dismiss(cash(++sequence, Long.parseLong(amount), "USD", 25 * HOUR));
            desk.restart();
        }
        reconcile(60 * HOUR, 0);
        assertThat(causes("A")).containsExactly(Reason.Cause.DIVIDEND_IN_BREAK);

        desk.send(cash(9, -100, "USD", 70 * HOUR));
        OpenDoubts open = desk.rig.await(done -> desk.rig.ledger.doubts(new Query.Doubts(100, 10, null), 0, done));
        open.list(List.of()).items().stream()
                .filter(item -> item.reason().cause() == Reason.Cause.DIVIDEND_IN_BREAK)
                .forEach(item -> desk.send(new Dismissal("A", item.position(), "ann", "it was swept out")));
        assertThat(causes("A")).isEmpty();
        assertThat(desk.cash("A")).isEqualByComparingTo("1000");
    }

    @ParameterizedTest
    @CsvSource({"USD, 45", "EUR, 25"})
    void cashOfAnotherStatementOrCurrencyIsNoPartOfIt(String currency, long hour) {
        desk.send(DIVIDEND);
        reconcile(30 * HOUR, 0);
        reconcile(60 * HOUR, 0);
        dismiss(cash(1, 5000, "USD", 25 * HOUR));
        dismiss(cash(2, -5100, currency, hour * HOUR));
        dismiss(FILL);

        assertThat(causes("A")).isEmpty();
    }

    @Test
    void aStatementWithNoBreaksVoidsTheComparisonOfAnEarlierOne() {
        CutOff cutOff = new CutOff("A", 30 * HOUR, true);
        desk.send(cutOff);
        StatementAdjustment givenUp = tenShares(30 * HOUR);
        desk.send(cutOff);

        assertThat(desk.send(givenUp)).isEqualTo(CONFLICT);
        assertThat(desk.quantity("A", "Y")).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    @Tag(BY_AMOUNT)
    void soItIsIfTheHoldingComesLast(boolean isOpened) {
        desk.rig.apply(new Dividend("d", 1, "Y", ONE, 28 * HOUR), cash(1, 10, "USD", 30 * HOUR));
        desk.restart();
        desk.send(isOpened ? new OpeningPosition("A", "", "Y", 10) : FILL);

        assertThat(causes("A")).containsExactly(DIVIDEND_TWICE);
    }

    @ParameterizedTest
    @CsvSource({"DIVIDEND, 70", "DIVIDEND, 1100", ", 70", ", 1100"})
    @Tag(BY_AMOUNT)
    void otherCashDoesNotHideThePaymentFromALateTrade(Purpose purpose, int others) {
        desk.rig.apply(
                new Dividend("d", 1, "Y", ONE, 28 * HOUR),
                new CashMovement("bank", 1, "A", BigDecimal.TEN, "USD", 30 * HOUR, purpose));
        for (int other = 0; other < others; other++) {
            desk.send(cash(2 + other, -1, "USD", 31 * HOUR));
        }
        desk.restart();
        assertThat(causes("A")).isEmpty();
        desk.send(FILL);

        assertThat(causes("A")).containsExactly(DIVIDEND_TWICE);
    }

    @ParameterizedTest
    @CsvSource({
        "DIVIDEND, 3, 30, true",
        ", 10, 30, true",
        ", 6, 30, true",
        ", 20, 30, false",
        ", 10, 27, false",
        "DEPOSIT, 10, 30, false"
    })
    @Tag(BY_AMOUNT)
    void aPaymentIsFoundAfterTheShardHasForgottenItsPosting(Purpose purpose, long amount, long hour, boolean flagged) {
        List<Input> inputs = List.of(new Dividend("d", 1, "Y", ONE, 28 * HOUR), FILL);
        for (List<Input> order : List.of(inputs, inputs.reversed())) {
            desk = newDesk(Version.V5);
            desk.rig.apply(
                    account("B", 0),
                    order.getFirst(),
                    new CashMovement("bank", 1, "A", BigDecimal.valueOf(amount), "USD", hour * HOUR, purpose));
            for (long first = 2; first < 66_000; first += 200) {
                desk.rig.apply(LongStream.range(first, first + 200)
                        .mapToObj(number -> new CashMovement(
                                "bank", number, "B", BigDecimal.ONE, "USD", 31 * HOUR, Purpose.INTEREST))
                        .toArray(Input[]::new));
            }
            desk.restart();
            desk.send(order.getLast());

            assertThat(causes("A")).isEqualTo(flagged ? List.of(DIVIDEND_TWICE) : List.of());
        }
    }

    @Test
    @Tag(BY_AMOUNT)
    void soIsOneThatLayFarBackAtTheUpgrade() {
        desk = newDesk(Version.V4);
        desk.rig.apply(new Dividend("d", 1, "Y", ONE, 28 * HOUR), cash(1, 10, "USD", 30 * HOUR));
        LongStream.range(2, 1100).forEach(number -> desk.send(cash(number, -1, "USD", 31 * HOUR)));
        desk.rig.apply(new Activation(Version.V5));
        desk.restart();
        desk.send(FILL);

        assertThat(causes("A")).containsExactly(DIVIDEND_TWICE);
    }

    @Test
    @Tag(BY_AMOUNT)
    void aForeignOpeningBalanceIsNoPaymentOfALaterDividend() {
        desk.rig.apply(
                Inputs.instrument("E", Kind.STOCK, 50, Rates.DEFAULT, "EUR", "main"),
                new OpeningPosition("A", "", "E", 100),
                new Dividend("d", 1, "E", ONE, 20 * HOUR));
        desk.send(cash(1, 90, "EUR", 0));
        assertThat(causes("A")).isEmpty();

        desk.send(cash(2, 90, "EUR", 30 * HOUR));
        assertThat(causes("A")).containsExactly(DIVIDEND_TWICE);
    }

    @Test
    @Tag(BY_AMOUNT)
    void thatFlagIsListedAndOutlastsAStatementThatLacksJustTheDividend() {
        desk.rig.apply(DIVIDEND, cash(1, 100, "USD", 30 * HOUR));
        long raisedAt = position();
        reconcile(40 * HOUR, 0);

        assertThat(inventory(40 * HOUR).accounts().getFirst().dividends()).hasSize(1);
        OpenDoubts open = desk.rig.await(done -> desk.rig.ledger.doubts(new Query.Doubts(100, 10, null), 0, done));
        assertThat(open.list(List.of()).items())
                .filteredOn(item -> item.reason().cause() == DIVIDEND_TWICE)
                .singleElement()
                .satisfies(item -> assertThat(item.position()).isEqualTo(raisedAt));
        Dismissal dismissal = new Dismissal("A", raisedAt, "ann", "it is a wire");
        assertThat(desk.rig.apply(dismissal, dismissal).outcomes()).containsExactly(SAVED, DUPLICATE);
        assertThat(causes("A")).isEmpty();
    }

    @Test
    @Tag(BY_AMOUNT)
    void aStatementThatHasBothEndsIt() {
        desk.rig.apply(DIVIDEND, cash(1, 100, "USD", 30 * HOUR));
        assertThat(causes("A")).containsExactly(DIVIDEND_TWICE);

        reconcile(
                40 * HOUR,
                0,
                new Accrual(20 * HOUR, desk.rig.ledger.names().instruments().id("X")));
        assertThat(causes("A")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"0, 1100, false", "100, 1100, false", "1, 1101, true", "60, 1160, true"})
    @Tag(BY_AMOUNT)
    void aDividendIsPaidHoweverManyStatementsLackedIt(long cashBreak, String cash, boolean flagged) {
        desk.rig.apply(CutOff.ofOpening("B", HOUR), account("B", 0), new OpeningPosition("B", "", "Y", 1));
        reconcile(30 * HOUR, cashBreak);
        reconcile(50 * HOUR, 0);
        reconcile(490 * HOUR, 0);
        desk.restart();
        desk.send(DIVIDEND);

        assertThat(desk.cash("A")).isEqualByComparingTo(cash);
        assertThat(causes("A")).isEqualTo(flagged ? List.of(DIVIDEND_TWICE) : List.of());
        assertThat(causes("B")).isEmpty();
    }

    @Test
    void anUnpaidDividendFollowsALateTradeThroughASplitsFraction() {
        desk.rig.apply(new Split("s", 9, "X", 5, 4, 10 * HOUR, 500 * HOUR), DIVIDEND);
        desk.fill("A", "X", 50, "60", 5 * 3600);

        assertThat(inventory(30 * HOUR)
                        .accounts()
                        .getFirst()
                        .dividends()
                        .getFirst()
                        .amount())
                .isEqualByComparingTo("187");
    }

    @Test
    void anUnpaidDividendThatAStatementCoversIsFlaggedByAnEarlierSplit() {
        desk.send(DIVIDEND);
        reconcile(30 * HOUR, 0);
        desk.send(new Split("s", 9, "X", 2, 1, 10 * HOUR, 500 * HOUR));
        reconcile(40 * HOUR, 0);

        assertThat(causes("A")).contains(Reason.Cause.DIVIDEND_ON_OLD_SHARES);
    }

    @ParameterizedTest
    @CsvSource({"-300, true", "0, false"})
    void aLateMultiplierMayChargeWhatAStatementHasBooked(long cashBreak, boolean flagged) {
        desk.send(Instrument.option("C", Kind.CALL, 6 * ONE, "Y", 60 * ONE));
        desk.fill("A", "C", 2, "6", 25 * 3600);
        reconcile(30 * HOUR, cashBreak);
        desk.send(new OptionAdjustment("C", null, 48 * ONE, Multiplier.of(125), null, 10 * HOUR, 500 * HOUR));

        assertThat(causes("A").contains(UNCLEAR_ORDER)).isEqualTo(flagged);
    }

    @Test
    @Tag(BY_AMOUNT)
    void statementsFromBeforeTheUpgradeMayIncludeAnything() {
        desk = newDesk(Version.V2);
        desk.send(FILL);
        reconcile(30 * HOUR, 600);
        desk.rig.apply(new Activation(Version.V5));
        desk.restart();
        desk.rig.apply(new FillCorrection("s", 2, FILL, 10, 50 * ONE), DIVIDEND);

        assertThat(causes("A")).containsExactly(BUST_AFTER_STATEMENT, DIVIDEND_TWICE);
    }

    @Test
    void aDividendOfAStockThatWasSettledBeforeTheUpgradeMayStillBeUnpaid() {
        desk = newDesk(Version.V3);
        desk.rig.apply(DIVIDEND, new Expiry("X", 60 * ONE));
        desk.rig.apply(new Activation(Version.CURRENT));

        assertThat(inventory(501 * HOUR).accounts().getFirst().dividends())
                .singleElement()
                .satisfies(unpaid -> assertThat(unpaid.amount()).isEqualByComparingTo("100"));
    }

    @Test
    void aBustIsFlaggedByABreakOfAnyAgeUntilALaterStatement() {
        desk.send(FILL);
        reconcile(30 * HOUR, -1);
        reconcile(490 * HOUR, 0);
        desk.send(new FillBust("s", 2, FILL));
        desk.restart();
        reconcile(495 * HOUR, 0);
        assertThat(causes("A")).containsExactly(BUST_AFTER_STATEMENT);

        desk.clock(502 * 3600);
        reconcile(501 * HOUR, 0);
        assertThat(causes("A")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aTradeThatIsRebookedWithNoBreakIsFlaggedOnceItsNewFillIsDismissed(boolean isBustFirst) {
        desk.send(FILL);
        reconcile(30 * HOUR, 0);
        FillBust bust = new FillBust("s", 2, FILL, 499 * HOUR);
        if (isBustFirst) {
            desk.send(bust);
            assertThat(causes("A")).isEmpty();
        }
        desk.send(new Fill("s", 3, "A", "", "Y", 10, 60 * ONE, 25 * HOUR));
        desk.send(new Dismissal("A", position(), "ann", "the statement has it"));
        desk.send(bust);

        assertThat(causes("A")).containsExactly(BUST_AFTER_STATEMENT);
    }

    @Test
    void dismissingAHeldTradeDoesNotLoseItsCorrection() {
        reconcile(30 * HOUR, -600);
        desk.rig.apply(FILL, new FillCorrection("s", 2, FILL, 20, 60 * ONE));
        desk.send(new Dismissal("A", position(), "ann", "the statement has it"));

        assertThat(causes("A")).containsExactly(BUST_AFTER_STATEMENT);
    }

    @Test
    void aBreakMayBeATradeThatWasBustedWhileItWaited() {
        Fill waiting = new Fill("s", 1, "A", "", "Z", 10, 60 * ONE, 25 * HOUR);
        desk.rig.apply(waiting, new FillBust("s", 2, waiting), stock("Z", 60));
        assertThat(causes("A")).isEmpty();

        reconcile(30 * HOUR, -600);
        assertThat(causes("A")).containsExactly(UNDATED_OPENING);
    }

    @Test
    void anOpeningAddsNothingAfterAStatement() {
        desk.send(new OpeningPosition("A", "", "X/B", 100));
        reconcile(30 * HOUR, 0);
        desk.restart();

        assertThat(desk.rig
                        .apply(
                                new Alias("Y", "X/B"),
                                CutOff.ofOpening("A", HOUR),
                                new OpeningPosition("A", "", "X", 100),
                                new OpeningPosition("A", "", "Y", 5))
                        .outcomes())
                .containsExactly(SAVED, DUPLICATE, DUPLICATE, CONFLICT);
        assertThat(desk.quantity("A", "Y")).isZero();
        assertThat(causes("A")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {10, 30})
    void anOpeningHasOneCutOff(long hour) {
        desk.rig.apply(CutOff.ofOpening("B", 20 * HOUR), account("B", 5));

        assertThat(desk.send(CutOff.ofOpening("B", hour * HOUR))).isEqualTo(REFUSED);
    }

    @Test
    void aTrialSetsNoCutOff() {
        assertThat(desk.rig
                        .apply(
                                new CutOff("A", 30 * HOUR, true).asTrial(),
                                CutOff.ofOpening("A", 30 * HOUR).asTrial())
                        .outcomes())
                .containsExactly(SAVED, REFUSED);
        desk.send(FILL);
        assertThat(causes("A")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, false"})
    void positionsWithNoCutOffDoNotTakeTheAccounts(boolean isUndated, boolean isSplitFirst) {
        Split split = new Split("s", 9, "Y", 2, 1, 10 * HOUR, 500 * HOUR);
        if (isSplitFirst) {
            desk.send(split);
        }
        desk.send(isUndated ? UnknownTime.ofPositions("A") : CutOff.ofOpening("A", HOUR));
        desk.send(new OpeningPosition("A", "", "Y", 100));
        desk.restart();
        desk.send(split);

        assertThat(causes("A").contains(UNDATED_OPENING)).isEqualTo(isUndated);
    }

    /** The letters are the file of accounts, positions with no cut-off, the same with one, and a fill that they may include. */
    @ParameterizedTest
    @CsvSource({"apaf, true", "apfa, true", "paf, true", "apfd, false", "apdf, false"})
    void onlyThePositionsOwnFileGivesThemACutOff(String steps, boolean flagged) {
        OpeningPosition held = new OpeningPosition("B", "", "Y", 100);
        for (int step = 0; step < steps.length(); step++) {
            switch (steps.charAt(step)) {
                case 'a' -> desk.rig.apply(CutOff.ofOpening("B", HOUR, RowKind.ACCOUNTS), account("B", 5));
                case 'p' -> desk.rig.apply(UnknownTime.ofPositions("B"), held);
                case 'd' -> desk.rig.apply(CutOff.ofOpening("B", HOUR), held);
                default -> desk.fill("B", "Y", 100, "60", 30 * 3600);
            }
            desk.restart();
        }

        assertThat(causes("B")).isEqualTo(flagged ? List.of(UNDATED_OPENING) : List.of());
    }

    @Test
    void anAccountOfCashAloneIsNotFlagged() {
        desk.rig.apply(CutOff.ofOpening("B", HOUR), account("B", 7000));
        desk.restart();
        assertThat(causes("B")).isEmpty();
    }

    @Test
    void aForeignOpeningBalanceIsInEveryStatement() {
        desk.send(cash(1, -500, "EUR", 0));

        Inventory inventory = inventory(30 * HOUR);
        assertThat(inventory.open(inventory.accounts().getFirst()).cash().get("EUR"))
                .isEqualByComparingTo("-500");
        assertThat(causes("A")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"23, true", "14, false"})
    void aDateAloneMayLackAnActionOfItsEvening(long hour, boolean flagged) {
        long endOfDayNs = 48 * HOUR - 1;
        long timeNs = (24 + hour) * HOUR;
        for (Input action :
                List.of(new Split("s", 9, "Y", 2, 1, timeNs, 500 * HOUR), new Dividend("d", 1, "Y", ONE, timeNs))) {
            List<Input> inputs = List.of(action, new OpeningPosition("B", "", "Y", 100));
            for (List<Input> order : List.of(inputs, inputs.reversed())) {
                desk = newDesk(Version.CURRENT);
                desk.rig.apply(CutOff.ofOpening("B", endOfDayNs), account("B", 0));
                order.forEach(desk::send);

                assertThat(causes("B").contains(UNCLEAR_ORDER)).isEqualTo(flagged);
            }
        }
    }

    @Test
    void inVersion5ASplitWithNoTimeMayBeInARecentOpeningUntilTheNextStatement() {
        desk = new Desk(Version.V5, stock("X", 60));
        desk.clock(30 * 3600);
        desk.rig.apply(CutOff.ofOpening("A", HOUR), account("A", 0), new OpeningPosition("A", "", "X", 100));
        desk.send(new Split("s", 1, "X", 5, 4, 30 * HOUR, 30 * HOUR));
        reconcile(29 * HOUR, 0);
        assertThat(causes("A")).contains(UNCLEAR_ORDER);

        desk.clock(40 * 3600);
        reconcile(39 * HOUR, 0);
        assertThat(causes("A")).doesNotContain(UNCLEAR_ORDER);
    }

    @Test
    void anOpeningPriceMayHaveADividendOfAnySizeInIt() {
        desk.rig.apply(Rows.terms("X feed=manual"), DIVIDEND);

        assertThat(causes("A")).containsExactly(UNDATED_PRICE);
    }

    @ParameterizedTest
    @CsvSource({"9, true", "0, false"})
    void aTradeOrCashThatIsDatedAheadIsFlagged(long hours, boolean flagged) {
        long timeNs = (500 + hours) * HOUR + 60 * SECOND;
        for (Input input : List.of(new Fill("s", 1, "A", "", "Y", 10, 60 * ONE, timeNs), cash(1, 5, "USD", timeNs))) {
            desk = newDesk(Version.CURRENT);
            desk.rig.apply(new EntryTime(500 * HOUR));
            desk.send(input);
            reconcile(499 * HOUR, 0);

            assertThat(causes("A")).isEqualTo(flagged ? List.of(UNDATED_OPENING) : List.of());
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aCurrencyThatIsBoughtRepaysALoanInIt(boolean isUpgraded) {
        desk = newDesk(isUpgraded ? Version.V4 : Version.CURRENT);
        BigDecimal before = desk.rig.margin("A").requirement();
        desk.send(cash(1, -400, "EUR", 10 * HOUR));
        desk.fill("A", "EUR", 400, "2", 30 * 3600);
        desk.rig.apply(new Activation(Version.CURRENT));

        assertThat(desk.rig.margin("A").requirement()).isEqualTo(before);
        Inventory earlier = inventory(20 * HOUR);
        assertThat(earlier.open(earlier.accounts().getFirst()).positions()).hasSize(1);
        assertThat(earlier.open(earlier.accounts().getFirst()).cash().get("EUR"))
                .isEqualByComparingTo("-400");
    }

    private void reconcile(long cutOffNs, long cash, Accrual... paid) {
        desk.send(new CutOff("A", cutOffNs, true));
        List<OfCash> lines = Stream.of(new OfCash("USD", BigDecimal.valueOf(cash)))
                .filter(_ -> cash != 0)
                .toList();
        assertThat(desk.send(new StatementAdjustment(
                        "A", cutOffNs, position(), position(), 0, true, List.of(), lines, "ann", "why", List.of(paid))))
                .isEqualTo(SAVED);
    }

    private void dismiss(Input late) {
        desk.send(late);
        assertThat(desk.send(new Dismissal("A", position(), "ann", "the statement has it")))
                .isEqualTo(SAVED);
    }

    private void bookShares(long cutOffNs) {
        desk.send(new CutOff("A", cutOffNs, true));
        assertThat(desk.send(tenShares(cutOffNs))).isEqualTo(SAVED);
    }

    private StatementAdjustment tenShares(long cutOffNs) {
        List<OfPosition> lines = List.of(new OfPosition("", "Y", Quantity.of(10), 0));
        return new StatementAdjustment("A", cutOffNs, position(), position(), 0, true, lines, List.of(), "ann", "why");
    }

    private Inventory inventory(long cutOffNs) {
        FrozenHoldings frozen = desk.rig.await(done -> desk.rig.ledger.frozenHoldings(List.of("A"), cutOffNs, done));
        return frozen.inventory((empty, _) -> empty.get());
    }

    private static CashMovement cash(long sequence, long amount, String currency, long timeNs) {
        return new CashMovement("bank", sequence, "A", BigDecimal.valueOf(amount), currency, timeNs);
    }

    private long position() {
        return desk.rig.ledger.applied().position();
    }

    private List<Reason.Cause> causes(String account) {
        AccountCopy copy = desk.rig.await(done -> desk.rig.ledger.copy(account, done));
        List<Reason> reasons = desk.rig.margin(account).reasons();
        assertThat(Reference.value(copy.holdings(), copy.market()).margin().reasons())
                .isEqualTo(reasons);
        return reasons.stream().map(Reason::cause).toList();
    }
}
