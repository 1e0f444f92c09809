package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Inputs.currency;
import static org.shortfall.ledger.Inputs.stock;
import static org.shortfall.model.Decimals.ONE;
import static org.shortfall.model.Outcome.CONFLICT;
import static org.shortfall.model.Outcome.DUPLICATE;
import static org.shortfall.model.Outcome.REFUSED;
import static org.shortfall.model.Outcome.SAVED;
import static org.shortfall.model.Reason.Cause.DIVIDEND_ON_STATED_SHARES;
import static org.shortfall.model.Reason.Cause.NO_PAY_DATE;
import static org.shortfall.model.Reason.Cause.NO_PURPOSE;
import static org.shortfall.model.Reason.Cause.REJECTED_REPORT;
import static org.shortfall.model.Reason.Cause.UNADJUSTED_OPTION;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.model.CashMovement;
import org.shortfall.model.CashMovement.Purpose;
import org.shortfall.model.CutOff;
import org.shortfall.model.Dismissal;
import org.shortfall.model.Dividend;
import org.shortfall.model.Fill;
import org.shortfall.model.FillBust;
import org.shortfall.model.FillCorrection;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Quantity;
import org.shortfall.model.Reason;
import org.shortfall.model.Split;
import org.shortfall.model.StatementAdjustment;
import org.shortfall.model.StatementAdjustment.OfCash;
import org.shortfall.model.Times;
import org.shortfall.model.Version;
import org.shortfall.protocol.Activation;
import org.shortfall.protocol.service.Inventory;

/**
 * Cash is known by its purpose, and a dividend by its pay date and type. A opens at hour 1 with 1,000 and 100 X, which go ex a
 * dividend of 1 at hour 20 that is paid at hour 100. It is now hour 500.
 */
class MoneyByFieldsTest {
    private static final long HOUR = 3600 * Times.NS_PER_S;
    private static final Dividend BARE = new Dividend("d", 1, "X", ONE, 20 * HOUR);
    private static final Dividend DIVIDEND = BARE.asRegular().payableAt(100 * HOUR);
    private static final Dividend OF_Y = new Dividend("d", 2, "Y", ONE, 28 * HOUR).payableAt(100 * HOUR);
    private static final Fill FILL = new Fill("s", 1, "A", "", "Y", 10, 60 * ONE, 25 * HOUR);

    private Desk desk = newDesk(Version.CURRENT);

    private static Desk newDesk(Version version) {
        Desk desk = new Desk(version, stock("X", 60), stock("Y", 60), currency("EUR", 2));
        desk.clock(500 * 3600);
        desk.rig.apply(CutOff.ofOpening("A", HOUR), account("A", 1000), new OpeningPosition("A", "", "X", 100));
        return desk;
    }

    @ParameterizedTest
    @CsvSource({
        "5100, USD, 100, , true",
        "1, USD, 30, , true",
        "-7000, USD, 400, , true",
        "100, EUR, 100, , false",
        "100, USD, 10, , false",
        "100, USD, 100, DEPOSIT, false",
        "100, USD, 100, INTEREST, false"
    })
    void cashWithNoPurposeFlagsWhateverItsAmountAndWhicheverComesFirst(
            long amount, String currency, long hour, Purpose purpose, boolean flagged) {
        List<Input> inputs = List.of(
                DIVIDEND, new CashMovement("bank", 1, "A", BigDecimal.valueOf(amount), currency, hour * HOUR, purpose));
        for (List<Input> order : List.of(inputs, inputs.reversed())) {
            sendAll(order);

            assertThat(causes()).isEqualTo(flagged ? List.of(NO_PURPOSE) : List.of());
        }
    }

    @Test
    void itIsBookedAndFlagsUntilEachMovementHasItsPurpose() {
        sendAll(List.of(DIVIDEND, cash(1, 5100, null), cash(2, 7, null)));
        assertThat(desk.cash("A")).isEqualByComparingTo("6207");

        assertThat(desk.send(cash(1, 5100, Purpose.DEPOSIT))).isEqualTo(DUPLICATE);
        desk.send(cash(2, 7, Purpose.DIVIDEND));
        assertThat(desk.rig.margin("A").reasons()).extracting(Reason::input).containsExactly("number 2 of source bank");

        desk.send(cash(2, 7, Purpose.INTEREST));
        desk.send(new Fill("s", 1, "A", "", "X", 10, 60 * ONE, 5 * HOUR));
        assertThat(causes()).isEmpty();
    }

    @Test
    void onlyAStatementFromAfterThePayDateEndsThatFlag() {
        sendAll(List.of(DIVIDEND, cash(1, 5100, null)));
        reconcile(99, 0);
        assertThat(causes()).containsExactly(NO_PURPOSE);

        reconcile(100, -100);
        desk.send(new CashMovement("bank", 2, "A", BigDecimal.TEN, "USD", 101 * HOUR));
        assertThat(causes()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"50, false", "200, false", "50, true", "200, true"})
    void anAmendmentAfterAStatementChangesADividendWhicheverComesFirst(long statedHour, boolean isBust) {
        Fill bought = new Fill("s", 1, "A", "", "X", 10, 60 * ONE, 5 * HOUR);
        Input amendment = isBust
                ? new FillBust("s", 2, bought, 300 * HOUR)
                : new FillCorrection("s", 2, bought, Quantity.of(30), 60 * ONE, 300 * HOUR);
        for (List<Input> order : List.of(List.of(DIVIDEND, amendment), List.of(amendment, DIVIDEND))) {
            sendAll(List.of(bought));
            reconcile(statedHour, statedHour > 100 ? 110 : 0);

            order.forEach(desk::send);

            // Each share that was bought cost 60 and earned 1.
            assertThat(desk.cash("A")).isEqualByComparingTo(BigDecimal.valueOf(1100 - (isBust ? 0 : 30 * 59L)));
        }
    }

    @Test
    void aDismissalEndsItForGood() {
        sendAll(List.of(DIVIDEND, cash(1, 5100, null)));
        assertThat(desk.send(new Dismissal("A", position(), "ann", "it is a wire")))
                .isEqualTo(SAVED);
        desk.send(new Fill("s", 1, "A", "", "X", 10, 60 * ONE, 5 * HOUR));

        assertThat(causes()).isEmpty();
    }

    @Test
    void anAccountThatIsOwedNoDividendNeedsNoPurpose() {
        sendAll(List.of(OF_Y, cash(1, 10, null)));

        assertThat(causes()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aBustedTradesDividendMayHaveBeenPaidWhicheverComesLast(int last) {
        List<Input> inputs = new ArrayList<>(List.of(OF_Y, cash(1, 10, null), new FillBust("s", 2, FILL)));
        inputs.add(inputs.remove(last));
        inputs.addFirst(FILL);
        sendAll(inputs);

        assertThat(causes()).containsExactly(NO_PURPOSE);
    }

    @ParameterizedTest
    @CsvSource({"V7, false", "V8, true"})
    void aBustIsFoundBehindAnyNumberOfOtherPostings(Version version, boolean isFlagged) {
        desk = newDesk(version);
        desk.rig.apply(OF_Y, FILL, new FillBust("s", 2, FILL));
        LongStream.range(2, 1100).forEach(number -> desk.send(cash(number, 1, Purpose.DEPOSIT)));
        desk.restart();
        desk.send(cash(1, 10, null));

        assertThat(causes().contains(NO_PURPOSE)).isEqualTo(isFlagged);
    }

    @Test
    void aLateTradeFindsCashThatManyLaterMovementsHaveDisplaced() {
        desk.rig.apply(OF_Y, cash(1, 10, null));
        LongStream.range(2, 100).forEach(number -> desk.send(cash(number, 1, null)));
        LongStream.range(2, 100).forEach(number -> desk.send(cash(number, 1, Purpose.DEPOSIT)));
        desk.restart();
        desk.send(FILL);

        assertThat(causes()).containsExactly(NO_PURPOSE);
    }

    @Test
    void aLateDividendFindsCashFromBeforeTheUpgrade() {
        desk = newDesk(Version.V5);
        desk.send(cash(1, 5100, null));
        desk.rig.apply(new Activation(Version.V7));
        desk.restart();
        assertThat(causes()).isEmpty();

        desk.send(DIVIDEND);
        assertThat(causes()).containsExactly(NO_PURPOSE);
    }

    @Test
    void aDividendsPaymentIsRefusedAndFlagsUntilItsOtherPartComes() {
        desk.send(DIVIDEND);
        assertThat(desk.send(cash(1, 5100, Purpose.DIVIDEND))).isEqualTo(REFUSED);
        assertThat(causes()).containsExactly(REJECTED_REPORT);

        assertThat(desk.send(cash(1, 5000, Purpose.DEPOSIT))).isEqualTo(SAVED);
        assertThat(desk.cash("A")).isEqualByComparingTo("6100");
        assertThat(causes()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"19, 1000", "20, 1000", "99, 1000", "100, 1100", "149, 1100", "150, 1400"})
    void aStatementHasEachDividendFromItsOwnPayDate(long hour, String cash) {
        sendAll(List.of(DIVIDEND, new Dividend("d", 2, "X", 3 * ONE, 20 * HOUR, true).payableAt(150 * HOUR)));

        assertThat(statedCash(hour)).isEqualByComparingTo(cash);
    }

    @Test
    void aDividendThatWasTakenBackHasNoPayDateToWaitFor() {
        sendAll(List.of(
                BARE,
                new Dividend("d", 2, "X", -ONE, 20 * HOUR),
                new Dividend("d", 3, "X", 2 * ONE, 20 * HOUR).payableAt(100 * HOUR)));

        assertThat(inventory(50).accounts().getFirst().dividends()).isEmpty();
        assertThat(statedCash(50)).isEqualByComparingTo("1000");
        assertThat(statedCash(100)).isEqualByComparingTo("1200");
    }

    @Test
    void aPayDateMayBeMonthsAwayAndBehindLaterDividends() {
        desk.clock(4000 * 3600);
        desk.send(BARE.payableAt(3900 * HOUR));
        desk.send(new Dividend("d", 2, "X", 2 * ONE, 3000 * HOUR).payableAt(3001 * HOUR));

        assertThat(statedCash(3800)).isEqualByComparingTo("1200");
    }

    @ParameterizedTest
    @CsvSource({"50, 0, 1100", "50, 100, 1200", "50, 7, 1107", "100, 100, 1100", "100, 93, 1093"})
    void aLateDividendIsPaidExactlyIfTheStatementWasBeforeItsPayDate(long hour, long cashBreak, String cash) {
        reconcile(hour, cashBreak);
        desk.restart();
        desk.send(DIVIDEND);

        assertThat(desk.cash("A")).isEqualByComparingTo(cash);
        assertThat(causes())
                .isEqualTo(hour < 100 && cashBreak != 0 ? List.of(Reason.Cause.DIVIDEND_ON_STATED_SHARES) : List.of());
    }

    @Test
    void aLateOneWithNoPayDateFlagsUntilThatComesAndTheStatementIsBookedAgain() {
        reconcile(150, 100);
        desk.send(BARE);
        assertThat(causes()).containsExactly(NO_PAY_DATE, Reason.Cause.DIVIDEND_ON_STATED_SHARES);
        assertThat(inventory(150).accounts().getFirst().dividends()).hasSize(1);

        assertThat(desk.send(DIVIDEND)).isEqualTo(SAVED);
        desk.restart();
        assertThat(inventory(150).accounts().getFirst().dividends()).isEmpty();
        reconcile(150, -100);
        assertThat(causes()).isEmpty();
    }

    @Test
    void anotherPayDateIsAConflictAndNoneIsADuplicate() {
        desk.send(DIVIDEND);

        assertThat(desk.rig
                        .apply(BARE, DIVIDEND.payableAt(104 * HOUR), DIVIDEND.payableAt(200 * HOUR))
                        .outcomes())
                .containsExactly(DUPLICATE, DUPLICATE, CONFLICT);
    }

    @Test
    void dismissedCopiesFlagNoDividend() {
        desk.send(DIVIDEND);
        reconcile(50, 0);
        List.of(
                        cash(1, 100, Purpose.DEPOSIT),
                        cash(2, -100, null),
                        FILL,
                        new Fill("s", 2, "A", "", "Y", -10, 61 * ONE, 26 * HOUR),
                        new Fill("s", 3, "A", "", "X", 10, 60 * ONE, 5 * HOUR))
                .forEach(this::dismiss);

        assertThat(causes()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"true, 50, true", "false, 50, true", "true, 100, false", "false, 100, false"})
    void dismissedTradesAroundAnExTimeAreOwedItsDividendUntilThePayDate(
            boolean isDividendFirst, long hour, boolean flagged) {
        if (isDividendFirst) {
            desk.send(OF_Y);
        }
        reconcile(hour, 0);
        dismiss(FILL);
        dismiss(new Fill("s", 2, "A", "", "Y", -10, 60 * ONE, 30 * HOUR));
        desk.restart();
        desk.send(OF_Y);
        assertThat(causes()).isEqualTo(flagged ? List.of(DIVIDEND_ON_STATED_SHARES) : List.of());

        reconcile(101, 0);
        assertThat(causes()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"regular, false", "copy, false", "reversal, false", "special, true"})
    void aDividendWithNoTypeFlagsTheOptionsUntilItIsKnownToBeRegular(String news, boolean flagged) {
        desk.rig.apply(
                Instrument.option("C", Kind.CALL, ONE, "X", 70 * ONE), new OpeningPosition("A", "", "C", 1), BARE);
        desk.restart();
        assertThat(causes()).containsExactly(UNADJUSTED_OPTION);

        desk.send(
                switch (news) {
                    case "regular" -> BARE.asRegular();
                    case "copy" -> new Dividend("vendor", 9, "X", ONE, 20 * HOUR).asRegular();
                    case "reversal" -> new Dividend("d", 2, "X", -ONE, 20 * HOUR);
                    default -> BARE.asSpecial();
                });
        assertThat(causes()).isEqualTo(flagged ? List.of(UNADJUSTED_OPTION) : List.of());
    }

    @Test
    void aRegularDividendLeavesTheTermsThatASplitOfItsTimeCallsFor() {
        desk.rig.apply(Instrument.option("C", Kind.CALL, ONE, "X", 70 * ONE), new OpeningPosition("A", "", "C", 1));
        desk.rig.apply(new Split("s", 9, "X", 3, 2, 20 * HOUR, 500 * HOUR), BARE, BARE.asRegular());

        assertThat(causes()).contains(UNADJUSTED_OPTION);
    }

    private void sendAll(List<Input> inputs) {
        desk = newDesk(Version.CURRENT);
        for (Input input : inputs) {
            assertThat(desk.send(input)).isEqualTo(SAVED);
            desk.restart();
        }
    }

    private void reconcile(long hour, long cashBreak) {
        desk.send(new CutOff("A", hour * HOUR, true));
        List<OfCash> lines = cashBreak == 0 ? List.of() : List.of(new OfCash("USD", BigDecimal.valueOf(cashBreak)));
        assertThat(desk.send(new StatementAdjustment(
                        "A", hour * HOUR, position(), position(), 0, true, List.of(), lines, "ann", "why")))
                .isEqualTo(SAVED);
    }

    private void dismiss(Input late) {
        desk.send(late);
        assertThat(desk.send(new Dismissal("A", position(), "ann", "the statement has it")))
                .isEqualTo(SAVED);
    }

    private Inventory inventory(long hour) {
        FrozenHoldings frozen = desk.rig.await(done -> desk.rig.ledger.frozenHoldings(List.of("A"), hour * HOUR, done));
        return frozen.inventory((empty, _) -> empty.get());
    }

    /** What a statement of this hour should say. */
    private BigDecimal statedCash(long hour) {
        Inventory inventory = inventory(hour);
        return inventory.open(inventory.accounts().getFirst()).cash().get("USD");
    }

    private static CashMovement cash(long sequence, long amount, Purpose purpose) {
        return new CashMovement("bank", sequence, "A", BigDecimal.valueOf(amount), "USD", 30 * HOUR, purpose);
    }

    private long position() {
        return desk.rig.ledger.applied().position();
    }

    private List<Reason.Cause> causes() {
        return desk.rig.margin("A").reasons().stream().map(Reason::cause).toList();
    }
}
