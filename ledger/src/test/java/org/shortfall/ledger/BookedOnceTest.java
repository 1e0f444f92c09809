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
import static org.shortfall.model.Reason.Cause.SUSPENSE;
import static org.shortfall.model.Reason.Cause.UNDATED_OPENING;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.shortfall.model.Alias;
import org.shortfall.model.Booking;
import org.shortfall.model.CashMovement;
import org.shortfall.model.CutOff;
import org.shortfall.model.Delivery;
import org.shortfall.model.Dismissal;
import org.shortfall.model.Dividend;
import org.shortfall.model.Fill;
import org.shortfall.model.FillBust;
import org.shortfall.model.FillCorrection;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Outcome;
import org.shortfall.model.Quantity;
import org.shortfall.model.Reason;
import org.shortfall.model.Split;
import org.shortfall.model.StatementAdjustment;
import org.shortfall.model.StatementAdjustment.OfCash;
import org.shortfall.model.StatementAdjustment.OfPosition;
import org.shortfall.model.Version;
import org.shortfall.protocol.Activation;
import org.shortfall.protocol.Carried;

/** Whatever reaches an account by two routes counts once. Account A opens at hour 1, and it is now hour 200. */
class BookedOnceTest {
    private static final long HOUR = 3600 * SECOND;
    private static final long STATEMENT_NS = 150 * HOUR;
    private static final long TRADE_NS = 140 * HOUR;

    private Desk desk = newDesk(Version.CURRENT);

    private static Desk newDesk(Version version) {
        Desk desk = new Desk(
                version,
                stock("X", 60),
                stock("Y", 60),
                currency("EUR", 2),
                currency("GBP", 2),
                Instrument.option("X-C", Kind.CALL, 6 * ONE, "X", 60 * ONE));
        desk.clock(200 * 3600);
        desk.send(CutOff.ofOpening("A", HOUR));
        desk.rig.apply(
                account("A", 1000), new OpeningPosition("A", "", "X", 100), new OpeningPosition("A", "", "X-C", 2));
        return desk;
    }

    @ParameterizedTest
    @CsvSource({
        "X, 1, 96, REFUSED", "ISIN, 1, 96, REFUSED", "X, 1, 119, REFUSED", "X, 1, 87, REFUSED",
        "X, 1, 120, REFUSED", "X, 1, 73, REFUSED", "X, 2, 96, SAVED", "Y, 1, 96, SAVED"
    })
    void aDividendOfTheSameDayAndAmountIsRefusedUnderAnyIdentity(String name, long amount, long hour, Outcome outcome) {
        desk.rig.apply(new Alias("X", "ISIN"), new Dividend("monday", 1, "X", ONE, 96 * HOUR));
        desk.restart();

        assertThat(desk.send(new Dividend("tuesday", 7, name, amount * ONE, hour * HOUR)))
                .isEqualTo(outcome);
        assertThat(desk.cash("A").longValue())
                .isEqualTo(outcome == SAVED && name.equals("X") ? 1100 + 100 * amount : 1100);
    }

    @Test
    void aDividendThatIsStillToComeIsRefusedASecondTimeToo() {
        desk.send(new Dividend("monday", 1, "X", ONE, 300 * HOUR));

        assertThat(desk.refusal(new Dividend("monday", 2, "X", ONE, 300 * HOUR)))
                .contains("number 1 of source monday");
        assertThat(desk.send(new Dividend("monday", 1, "X", ONE, 300 * HOUR))).isEqualTo(DUPLICATE);
    }

    @Test
    void aDividendIsTakenBackOnceAndMayThenBePaidAgain() {
        long[] amounts = {ONE, -ONE, -ONE, ONE, ONE};
        Input[] dividends = new Input[amounts.length];
        Arrays.setAll(dividends, i -> new Dividend("d", i, "X", amounts[i], 96 * HOUR));

        assertThat(desk.rig.apply(dividends).outcomes()).containsExactly(SAVED, SAVED, REFUSED, SAVED, REFUSED);
        assertThat(desk.cash("A")).isEqualByComparingTo("1100");
    }

    @Test
    void aDividendFromBeforeTheUpgradeMayStillBeLackedByAStatement() {
        desk = newDesk(Version.V3);
        desk.send(new Dividend("a", 1, "X", ONE, 96 * HOUR));
        desk.rig.apply(new Activation(Version.V4));
        desk.restart();

        FrozenHoldings frozen =
                desk.rig.await(done -> desk.rig.ledger.frozenHoldings(List.of("A"), STATEMENT_NS, done));
        assertThat(frozen.inventory((empty, _) -> empty.get())
                        .accounts()
                        .getFirst()
                        .dividends())
                .singleElement()
                .satisfies(unpaid -> assertThat(unpaid.amount()).isEqualByComparingTo("100"));
        assertThat(desk.cash("A")).isEqualByComparingTo("1100");
    }

    @Test
    void versionThreeKeepsItsFiguresAndFlags() {
        desk = newDesk(Version.V3);
        Fill fill = new Fill("s", 1, "A", "", "Y", 100, 60 * ONE, TRADE_NS);
        desk.rig.apply(fill, new Dividend("a", 1, "X", ONE, 96 * HOUR), new Dividend("b", 1, "X", ONE, 96 * HOUR));
        reconcile(STATEMENT_NS, "Y", 0, "USD", -1);
        desk.rig.apply(wire(2, "USD", 0), new FillBust("s", 3, fill));

        assertThat(desk.cash("A")).isEqualByComparingTo("1209");
        assertThat(causes()).containsExactly(BUST_AFTER_STATEMENT);
    }

    @ParameterizedTest
    @CsvSource({"USD, false, true", "USD, true, true", "EUR, true, true", "EUR, false, false"})
    void cashWithNoTimeIsFlaggedUnlessItOpensAForeignBalance(String currency, boolean reconciled, boolean flagged) {
        if (reconciled) {
            reconcile(STATEMENT_NS, "X", 0, currency, 10);
        }
        desk.restart();
        desk.send(wire(1, currency, 0));

        assertThat(causes()).isEqualTo(flagged ? List.of(UNDATED_OPENING) : List.of());
    }

    @Test
    void onlyTheFirstRowInACurrencyOpensItsBalance() {
        CashMovement opening = new CashMovement("bank", 1, "A", BigDecimal.TEN, "EUR", 0, CashMovement.Purpose.OPENING);
        desk.rig.apply(opening, wire(2, "GBP", 0), opening, wire(3, "EUR", 199 * HOUR));
        desk.restart();
        assertThat(causes()).isEmpty();

        desk.send(wire(4, "EUR", 0));
        assertThat(causes()).containsExactly(UNDATED_OPENING);
    }

    @Test
    void aDismissedFlagIsRaisedAgainByTheNextInputWithNoTime() {
        desk.send(wire(1, "USD", 0));
        desk.send(new Dismissal("A", position(), "ann", "it is today's"));
        assertThat(causes()).isEmpty();

        desk.clock(201 * 3600);
        desk.send(wire(2, "USD", 0));
        assertThat(causes()).containsExactly(UNDATED_OPENING);
    }

    @ParameterizedTest
    @CsvSource({"X, true", "Y, false"})
    void inVersion5ASplitWithNoTimeFlagsAnAccountWhoseStatementChangedThatHolding(String broken, boolean flagged) {
        desk = newDesk(Version.V5);
        reconcile(STATEMENT_NS, broken, 100, "USD", 0);
        desk.send(new Split("s", 1, "X", 2, 1, 200 * HOUR, 200 * HOUR));

        assertThat(causes().contains(UNDATED_OPENING)).isEqualTo(flagged);
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    void aCarriedSplitFlagsOnlyIfItsSenderGaveNoTime(boolean undated) {
        reconcile(STATEMENT_NS, "X", 100, "USD", 0);
        Split inEffect = new Split("s", 1, "X", 2, 1, 200 * HOUR, 200 * HOUR);
        desk.rig.apply(new Carried(2, 1, 0, Version.V4, List.of(undated ? inEffect.asUndated() : inEffect)));

        assertThat(desk.quantity("A", "X")).isEqualTo(400);
        assertThat(causes().contains(UNDATED_OPENING)).isEqualTo(undated);
    }

    @Test
    void aTradeThatACutOffHeldBackIsBookedOnceWithItsDividendAndSplit() {
        desk.send(new Dividend("d", 1, "Y", ONE, 145 * HOUR));
        desk.send(new Split("s", 9, "Y", 2, 1, 160 * HOUR, 200 * HOUR));
        reconcile(STATEMENT_NS, "X", 0, "USD", -1);
        assertThat(desk.send(new Dismissal("A", position(), "ann", "the break is a fee")))
                .isEqualTo(SAVED);
        Fill giveUp = new Fill("s", 1, "A", "", "Y", 10, 60 * ONE, TRADE_NS);
        desk.send(giveUp);
        Booking booking = booking();
        assertThat(desk.rig.margin("A").reasons().getFirst().message())
                .contains("shortfall book A --position " + booking.position());
        desk.restart();

        assertThat(desk.rig.apply(booking, booking, giveUp).outcomes()).containsExactly(SAVED, DUPLICATE, DUPLICATE);
        assertThat(desk.quantity("A", "Y")).isEqualTo(20);
        assertThat(desk.cash("A")).isEqualByComparingTo("409");
        assertThat(causes()).isEmpty();

        desk.send(new FillBust("s", 2, giveUp));
        assertThat(desk.cash("A")).isEqualByComparingTo("999");
        assertThat(causes()).containsExactly(BUST_AFTER_STATEMENT);
    }

    @Test
    void heldCashIsBookedAndVoidsBreaksThatWereFoundBefore() {
        desk.send(new CutOff("A", STATEMENT_NS, true));
        desk.send(wire(1, "USD", TRADE_NS));
        long comparedAt = position();

        assertThat(desk.send(booking())).isEqualTo(SAVED);
        assertThat(desk.send(adjustment(STATEMENT_NS, comparedAt, "X", 0, "USD", 10)))
                .isEqualTo(CONFLICT);
        assertThat(desk.cash("A")).isEqualByComparingTo("1010");
        assertThat(causes()).containsExactly(Reason.Cause.HALF_LOADED);
    }

    @ParameterizedTest
    @CsvSource({"2, 300", "3, 100"})
    void aHeldExerciseIsBookedOnlyIfItsContractsAreHeld(long contracts, long shares) {
        reconcile(STATEMENT_NS, "X", 0, "USD", 0);
        desk.send(Delivery.exercise("s", 1, "A", "", "X-C", Quantity.of(contracts), TRADE_NS));

        assertThat(desk.send(booking())).isEqualTo(SAVED);
        desk.restart();
        assertThat(desk.quantity("A", "X")).isEqualTo(shares);
        assertThat(causes()).isEqualTo(shares == 300 ? List.of() : List.of(SUSPENSE));
    }

    @ParameterizedTest
    @CsvSource({"140", "160"})
    void aTradeThatWaitsForADefinitionCannotBeBooked(long hour) {
        reconcile(STATEMENT_NS, "X", 0, "USD", 0);
        desk.send(new Fill("s", 1, "A", "", "Z", 10, 60 * ONE, hour * HOUR));

        assertThat(desk.refusal(booking())).contains("waits for instrument Z");
        assertThat(causes()).containsExactly(SUSPENSE);
    }

    /** The trade is 100 of X for 6,000. A new price of 61 changes cash by 100. */
    @ParameterizedTest
    @CsvSource({
        "bust, X, 0, USD, -1, false", "bust, X, 0, USD, 2000, false", "bust, X, 0, USD, 5999, true",
        "bust, X, 0, EUR, 2900, true", "bust, X, 1, USD, -60, false", "bust, X, -40, USD, 0, true",
        "bust, Y, 500, USD, 0, false", "price, X, 0, USD, -1, false", "price, X, 0, USD, -99, true",
        "price, X, 5, USD, 0, false", "bust, X, 0, USD, 0, false"
    })
    void anAmendmentIsFlaggedByAnyBreakAndInVersionFourOnlyByALargeOne(
            String kind, String broken, long shares, String currency, long cash, boolean isLarge) {
        amendAfter(kind, broken, shares, currency, cash, shares != 0 || cash != 0);
        desk = newDesk(Version.V4);
        amendAfter(kind, broken, shares, currency, cash, isLarge);
    }

    private void amendAfter(String kind, String broken, long shares, String currency, long cash, boolean flagged) {
        Fill fill = new Fill("s", 1, "A", "", "X", 100, 60 * ONE, TRADE_NS);
        desk.send(fill);
        reconcile(STATEMENT_NS, broken, shares, currency, cash);
        desk.restart();

        desk.send(
                kind.equals("bust")
                        ? new FillBust("s", 2, fill, STATEMENT_NS + 1)
                        : new FillCorrection("s", 2, fill, Quantity.of(100), 61 * ONE, STATEMENT_NS + 1));
        assertThat(causes()).isEqualTo(flagged ? List.of(BUST_AFTER_STATEMENT) : List.of());
    }

    private void reconcile(long cutOffNs, String instrument, long shares, String currency, long cash) {
        desk.send(new CutOff("A", cutOffNs, true));
        assertThat(desk.send(adjustment(cutOffNs, position(), instrument, shares, currency, cash)))
                .isEqualTo(SAVED);
    }

    private static StatementAdjustment adjustment(
            long cutOffNs, long comparedAt, String instrument, long shares, String currency, long cash) {
        return new StatementAdjustment(
                "A",
                cutOffNs,
                comparedAt,
                comparedAt,
                0,
                true,
                List.of(new OfPosition("", instrument, Quantity.of(shares), 0)),
                cash == 0 ? List.of() : List.of(new OfCash(currency, BigDecimal.valueOf(cash))),
                "ann",
                "Monday");
    }

    private static CashMovement wire(long sequence, String currency, long timeNs) {
        return new CashMovement("bank", sequence, "A", BigDecimal.TEN, currency, timeNs);
    }

    /** Of the input that was sent last. */
    private Booking booking() {
        return new Booking("A", position(), "ann", "the statement lacks it");
    }

    private long position() {
        return desk.rig.ledger.applied().position();
    }

    private List<Reason.Cause> causes() {
        return desk.rig.margin("A").reasons().stream().map(Reason::cause).toList();
    }
}
