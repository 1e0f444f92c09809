package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.ContractDesk.restart;
import static org.shortfall.ledger.ContractDesk.split;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.ledger.Desk.price;
import static org.shortfall.ledger.Inputs.account;

import java.math.BigDecimal;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.function.BiFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.model.CashMovement;
import org.shortfall.model.CashMovement.Purpose;
import org.shortfall.model.Expiry;
import org.shortfall.model.Fill;
import org.shortfall.model.Input;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Outcome;
import org.shortfall.model.PriceOverride;
import org.shortfall.model.Reason;
import org.shortfall.model.Reason.Cause;
import org.shortfall.model.Scenarios;
import org.shortfall.model.Stated;
import org.shortfall.model.SymbolChange;
import org.shortfall.model.Tick;
import org.shortfall.model.UnknownTime;
import org.shortfall.model.Version;
import org.shortfall.model.rows.RowKind;
import org.shortfall.protocol.Activation;
import org.shortfall.protocol.EntryTime;
import org.shortfall.protocol.Restoration;

/** A price, a term, a vector or an override is placed against other events by its own time. Times are in seconds. */
class ValuesInTimeTest {
    private static final Version VERSION = Version.CURRENT;
    private static final long DAY = 86_400;
    private static final String CALL = "C kind=call underlying=X strike=110 price=5 expiry=1970-06-19";

    private final Desk desk = new Desk(
            VERSION,
            row("X kind=stock price=100 feed=manual good_until=9000000 stated_at=10"),
            account("A", 0),
            new OpeningPosition("A", "", "X", 100));

    @Test
    void aRowFromAfterASplitPricesTheNewShares() {
        desk.clock(300);
        save(split(1, 2, 1, 200, 300));

        save(row("X price=42 good_until=9000001 stated_at=250"));
        restart(desk);
        assertRight("8400");

        save(row("X price=60 good_until=9000001 stated_at=260 max_move=1"));
        desk.clock(DAY);
        save(row("X price=100 good_until=9000001 stated_at=" + DAY));
        assertThat(desk.equity("A")).isEqualByComparingTo("20000");
    }

    @ParameterizedTest
    @CsvSource({"104, 150, may be in the old shares", "100, 250, a split replaced the price"})
    void aPriceOfTheOldSharesIsReportedAndVouchesForNothing(String price, long statedS, String reason) {
        desk.clock(300);
        save(split(1, 2, 1, 200, 300));

        assertThat(desk.refusal(row("X price=%s good_until=9900000 stated_at=%d".formatted(price, statedS))))
                .contains(reason);

        assertRight("10000");
        desk.clock(9_000_001);
        assertThat(flags()).containsExactly(Cause.OLD_PRICE);
    }

    @Test
    void aLaterRowThatMayHaveTheLastCloseBeforeASplitFlags() {
        desk.clock(300);
        save(split(1, 5, 4, 200, 300));
        save(row("X price=101 good_until=9000000 stated_at=250"));

        assertThat(flags()).containsExactly(Cause.UNDATED_PRICE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNewPriceDoesNotInheritGoodUntil(boolean reversed) {
        desk.clock(300);
        inOrder(reversed, row("X price=95 good_until=9000001 stated_at=100"), row("X price=90 stated_at=200"));

        assertThat(desk.equity("A")).isEqualByComparingTo("9000");
        assertThat(flags()).containsExactly(Cause.OLD_PRICE);
        save(row("X good_until=9000000 stated_at=300"));
        assertRight("9000");
    }

    @Test
    void aVectorsDayCountsFromItsOwnTime() {
        desk.clock(2 * DAY);
        holdCall();
        assertThat(desk.refusal(vector(DAY - 60))).contains("over 24 hours old");

        save(vector(DAY + 600));
        assertThat(desk.send(vector(DAY + 1_200))).isEqualTo(Outcome.DUPLICATE);
        restart(desk);
        desk.clock(2 * DAY + 1_199);
        assertThat(isSupplied()).isTrue();
        desk.clock(2 * DAY + 1_200);
        assertThat(isSupplied()).isFalse();
    }

    @Test
    void aVectorAgesWhileItWaitsForItsOption() {
        desk.clock(100);
        save(vector(0));
        desk.clock(2 * DAY);
        holdCall();

        assertThat(isSupplied()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({
        "strike=105, false",
        "strike=105, true",
        "expiry=1970-09-18, false",
        "underlying=Y, false",
        "deliverable=90, true"
    })
    void aVectorEndsWithItsOptionsTerms(String change, boolean reversed) {
        desk.clock(300);
        save(row("Y kind=stock price=100"));
        holdCall();
        inOrder(reversed, vector(100), row("C " + change + " stated_at=200"));
        restart(desk);
        assertThat(isSupplied()).isFalse();

        save(vector(250));
        save(row("C " + change + " option_rate=0.3 stated_at=260"));
        assertThat(isSupplied()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"deliverable=100", "expiry=1970-06-19"})
    void aVectorOutlastsARowThatStatesWhatWasLeftOut(String term) {
        desk.clock(300);
        save(row("C kind=call underlying=X strike=110 price=5 stated_at=10"), vector(100));

        save(row("C " + term + " stated_at=200"));

        assertThat(isSupplied()).isTrue();
    }

    @Test
    void aVectorEndsWhenAnAdjustmentLowersTheStrike() {
        desk.clock(300);
        holdCall();
        save(vector(100));
        save(ContractDesk.adjustment("C", null, "105", null, 200, 300));

        assertThat(isSupplied()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"' stated_at=150', false", "' stated_at=150', true", "'', true"})
    void anOptionFromBeforeASpecialDividendOwesTerms(String time, boolean reversed) {
        desk.clock(300);
        desk.fill("A", "C", -1, "5", 100);
        inOrder(reversed, row(CALL + time), dividend(1, "10", 200, "special"));
        assertThat(flags()).contains(Cause.UNADJUSTED_OPTION);

        save(ContractDesk.adjustment("C", null, "100", null, 200, 300));
        assertThat(flags()).doesNotContain(Cause.UNADJUSTED_OPTION);
    }

    @ParameterizedTest
    @CsvSource({"special, 250", "regular, 150"})
    void anOptionThatNoDividendHasChangedOwesNothing(String type, long statedS) {
        desk.clock(300);
        save(dividend(1, "1", 200, type), row(CALL + " stated_at=" + statedS));
        desk.fill("A", "C", -1, "5", 260);

        assertThat(flags()).doesNotContain(Cause.UNADJUSTED_OPTION);
    }

    @ParameterizedTest
    @ValueSource(strings = {" stated_at=150", " stated_at=250", ""})
    void aTargetsOptionNeverBecomesAStandardOneOnTheBuyer(String time) {
        desk.clock(300);
        desk.fill("A", "C", -1, "5", 100);
        save(
                row("B kind=stock price=200 stated_at=10"),
                split(1, 1, 2, 200, 300),
                new SymbolChange("X", "B", 200 * SECOND, SymbolChange.Type.MERGER));
        Outcome outcome = desk.send(row(CALL + time));

        if (outcome == Outcome.REFUSED) {
            assertThat(desk.quantity("A", "C")).isZero();
            assertThat(desk.rig.margin("A").incomplete()).isTrue();
        } else {
            assertThat(flags()).contains(Cause.UNADJUSTED_OPTION);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSplitsStrikeWaitsForItsTime(boolean reversed) {
        desk.clock(100);
        holdCall();
        inOrder(reversed, split(1, 2, 1, 500, 100), row("C strike=55 stated_at=90"));
        assertThat(desk.send(row("C strike=55 stated_at=95"))).isEqualTo(Outcome.SAVED);
        restart(desk);
        assertThat(ContractDesk.terms(desk, "C")).isEqualTo("C 110 x100");
        assertThat(desk.equity("A")).isEqualByComparingTo("9500");

        desk.clock(500);
        assertThat(ContractDesk.terms(desk, "C")).isEqualTo("C 55 x100");
        assertThat(desk.equity("A")).isEqualByComparingTo("9500");
        assertThat(desk.rig.margin("A").incomplete()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({
        "split, false",
        "split, true",
        "dividend, false",
        "dividend, true",
        "adjustment, false",
        "adjustment, true"
    })
    void termsThatMayBeThoseOfAnActionToComeFlagUntilItsAdjustment(String action, boolean reversed) {
        desk.clock(100);
        holdCall();
        Input adjustment = ContractDesk.adjustment("C", null, "100", null, 500, 100);
        inOrder(
                reversed,
                row("C strike=100 stated_at=90"),
                switch (action) {
                    case "split" -> split(1, 11, 10, 500, 100);
                    case "dividend" -> dividend(1, "10", 500, "special");
                    default -> adjustment;
                });
        restart(desk);
        assertThat(flags()).contains(Cause.UNADJUSTED_OPTION);

        desk.send(adjustment);
        desk.clock(500);
        assertThat(flags()).doesNotContain(Cause.UNADJUSTED_OPTION);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOverrideGoesEx(boolean reversed) {
        desk.clock(300);
        desk.tick("X", "100", 50);
        inOrder(reversed, override("100", 100), dividend(1, "20", 200, "special"));
        restart(desk);
        assertRight("10000");

        assertThat(desk.send(
                        new PriceOverride("X", price("100"), "kim", "halted", 300 * SECOND, true, 9_000_000 * SECOND)))
                .isEqualTo(Outcome.DUPLICATE);
        assertRight("10000");
        save(override("100", 250));
        assertRight("12000");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOverrideAtTheLoweredMarkKeepsItsOwnTime(boolean reversed) {
        desk.clock(300);
        desk.tick("X", "100", 50);
        save(override("100", 100), dividend(1, "2", 200, "regular"));

        inOrder(reversed, override("98", 250), dividend(2, "-2", 200, "regular"));
        restart(desk);

        assertRight("9800");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOverrideAtTheConvertedMarkKeepsItsOwnTime(boolean reversed) {
        desk.clock(300);
        desk.tick("X", "100", 50);
        save(override("100", 100), split(1, 2, 1, 150, 300));

        Input later = override("50", 250);
        Input dividend = dividend(1, "2", 200, "regular");
        desk.rig.apply(reversed ? dividend : later, reversed ? later : dividend);

        assertRight("10400");
    }

    @Test
    void anOverrideFromBeforeTheUpgradeGoesEx() {
        Desk old = new Desk(
                Version.V6, row("X kind=stock price=100"), account("A", 0), new OpeningPosition("A", "", "X", 100));
        old.clock(300);
        old.rig.apply(override("100", 100), dividend(1, "20", 200, "special"));
        restart(old);
        assertThat(old.equity("A")).isEqualByComparingTo("12000");

        old.rig.apply(new Activation(VERSION));
        restart(old);
        assertThat(old.equity("A")).isEqualByComparingTo("10000");
    }

    @ParameterizedTest
    @CsvSource({"100, 12000, true", "100, 12000, false", "80, 10000, true"})
    void anOverrideThatVersion6MayHaveRepeatedAfterADividendIsStaleUntilItIsStatedAgain(
            String price, String equity, boolean isDividendFirst) {
        Desk old = new Desk(
                Version.V6, row("X kind=stock price=100"), account("A", 0), new OpeningPosition("A", "", "X", 100));
        old.clock(300);
        old.send(override("100", 100));
        List<Runnable> steps = List.of(() -> old.send(dividend(1, "20", 200, "special")), () -> {
            old.send(override("100", 250));
            old.rig.apply(new Activation(VERSION));
        });

        (isDividendFirst ? steps : steps.reversed()).forEach(Runnable::run);
        restart(old);
        assertThat(old.rig.read("A").staleReasons()).extracting(Reason::cause).contains(Cause.OLD_PRICE);

        old.send(override(price, 260));
        assertThat(old.rig.read("A").staleReasons()).extracting(Reason::cause).doesNotContain(Cause.OLD_PRICE);
        assertThat(old.equity("A")).isEqualByComparingTo(equity);
    }

    @Test
    void aStrikeThatCameEarlyBeforeTheUpgradeWaitsForItsSplit() {
        Desk old = new Desk(
                Version.V6,
                row("X kind=stock price=100"),
                row(CALL),
                account("A", 0),
                new OpeningPosition("A", "", "C", -1));
        old.clock(100);
        old.rig.apply(split(1, 2, 1, 500, 100), row("C strike=55 stated_at=90"));
        assertThat(ContractDesk.terms(old, "C")).isEqualTo("C 55 x100");

        old.rig.apply(new Activation(VERSION));
        restart(old);
        assertThat(old.equity("A")).isEqualByComparingTo("-500");

        old.clock(500);
        assertThat(ContractDesk.terms(old, "C")).isEqualTo("C 55 x100");
        assertThat(old.equity("A")).isEqualByComparingTo("-500");
    }

    @Test
    void aDeliverableThatComesAheadOfAReverseSplitFlagsItsHolders() {
        assertEarlyDeliverableIsFlagged(VERSION);
    }

    @Test
    void soDoesOneThatCameBeforeTheUpgrade() {
        assertEarlyDeliverableIsFlagged(Version.V6);
    }

    private static void assertEarlyDeliverableIsFlagged(Version version) {
        Desk old = new Desk(
                version,
                row("X kind=stock price=100"),
                row(CALL),
                account("A", 0),
                new OpeningPosition("A", "", "C", -1));
        old.clock(100);
        old.rig.apply(split(1, 1, 10, 500, 100), row("C deliverable=10 stated_at=90"));
        if (version != VERSION) {
            old.rig.apply(new Activation(VERSION));
        }

        assertThat(ContractDesk.doubts(old, "A")).contains(Cause.UNADJUSTED_OPTION);
    }

    @Test
    void termsFromABackupAreDatedByItsLastInput() {
        Desk old = new Desk(Version.V5, row("X kind=stock price=100"));
        old.rig.apply(new EntryTime(100 * SECOND));
        old.clock(100);
        old.rig.apply(new EntryTime(900 * SECOND));
        old.rig.apply(new Activation(VERSION));
        old.clock(900);

        assertThat(old.refusal(row("X long_rate=0.4 stated_at=90"))).startsWith(Outcome.SUPERSEDED);
        assertThat(old.send(row("X long_rate=0.5 stated_at=500"))).isEqualTo(Outcome.SAVED);
    }

    @Test
    void anUndatedRowIsAsNewAsItsFirstArrival() {
        desk.clock(DAY + 500);
        save(row("Y kind=stock price=10 long_rate=0.5"));
        assertThat(desk.refusal(row("Y long_rate=0.25 stated_at=" + (DAY + 400))))
                .startsWith(Outcome.SUPERSEDED);

        desk.clock(3 * DAY);
        assertThat(desk.send(row("Y kind=stock price=10 long_rate=0.5"))).isEqualTo(Outcome.DUPLICATE);
        save(row("Y long_rate=0.25 stated_at=" + (DAY + 600)));
    }

    @Test
    void anUndatedRowThatARecoveryLostGivesWayToTheChangesAfterIt() {
        desk.clock(3 * DAY);
        desk.rig.apply(new Restoration(3 * DAY));

        save(row("Y kind=stock price=10 long_rate=0.25"), row("Y long_rate=0.5 stated_at=" + DAY));
    }

    @Test
    void anEditBackToTheLiquidQuantityThatASplitReplacedIsReported() {
        desk.clock(300);
        save(row("X liquid_quantity=1000 stated_at=20"), split(1, 2, 1, 400, 300));
        desk.clock(500);

        assertThat(desk.refusal(Rows.terms("X liquid_quantity=1000")))
                .contains("a split replaced the liquid_quantity 1000");
    }

    @ParameterizedTest
    @CsvSource({"250, deposit, true", "0, deposit, true", "0, , true", "0, opening, false"})
    void onlyAnOpeningBalanceRepeatsAnOpeningBalance(long timeS, @Nullable String purpose, boolean flags) {
        desk.clock(300);
        save(row("EUR kind=fx price=1.1"), new CashMovement("bank", 1, "A", BigDecimal.TEN, "EUR"));
        Purpose stated = purpose == null ? null : Purpose.valueOf(purpose.toUpperCase(Locale.ROOT));

        assertThat(desk.send(new CashMovement("bank", 1, "A", BigDecimal.TEN, "EUR", timeS * SECOND, stated)))
                .isEqualTo(flags ? Outcome.CONFLICT : Outcome.DUPLICATE);
        assertThat(flags().contains(Cause.UNCHECKED_REPEAT)).isEqualTo(flags);
    }

    @Test
    void aDatedFillIsNoCopyOfAnUndatedOne() {
        desk.clock(300);
        Fill live = new Fill("oms", 1, "A", "", "X", 10, price("100"), 300 * SECOND);
        save(new UnknownTime("A", 0, 300 * SECOND), live);
        desk.send(live);
        assertThat(flags()).isEmpty();

        desk.send(new Fill("oms", 1, "A", "", "X", 10, price("100"), 100 * SECOND));
        assertThat(flags()).containsExactly(Cause.UNCHECKED_REPEAT);
    }

    @ParameterizedTest
    @CsvSource({"split, false", "split, true", "dividend, false", "dividend, true"})
    void aFillWithTheTimeZeroIsNotPlacedAgainstAnAction(String action, boolean reversed) {
        desk.clock(300);
        inOrder(
                reversed,
                new Fill("oms", 1, "A", "", "X", 10, price("100"), 0),
                action.equals("split") ? split(1, 5, 4, 200, 300) : dividend(1, "1", 200, "regular"));

        assertThat(flags()).contains(Cause.UNCLEAR_ORDER);
    }

    @Test
    void aForgottenContractsFillIsNoTradeAtTimeZero() {
        desk.clock(20 * DAY);
        for (int day = 1; day <= 11; day++) {
            save(row("F%d kind=future price=1 multiplier=1 contract_margin=1 expiry=1970-01-%02d".formatted(day, day)));
            desk.fill("A", "F" + day, 1, "1", 100);
            save(new Expiry("F" + day, price("1")));
        }
        // The call gets a forgotten future's id only after many epochs.
        LongStream.range(1, 100).forEach(second -> desk.clock(20 * DAY + second));
        save(row(CALL + " stated_at=10"));
        desk.clock(21 * DAY);

        save(split(1, 2, 1, 21 * DAY - 60, 21 * DAY));

        assertRight("10000");
    }

    @Test
    void aWholeRowThatComesAloneIsNoEdit() {
        desk.clock(300);
        save(row("X long_rate=0.5 stated_at=200"));
        Input replayed = Rows.terms("X kind=stock price=100 long_rate=0.25");

        assertThat(outcomeOfLone(replayed)).isEqualTo(Outcome.REFUSED);
        assertThat(outcomeOfLone(Stated.asEdit(replayed))).isEqualTo(Outcome.SAVED);
    }

    /** The rig would take any undated input that is not marked as a row for an edit. */
    private Outcome outcomeOfLone(Input input) {
        return desk.send(Stated.asRows(List.of(input)).getFirst());
    }

    @ParameterizedTest
    @CsvSource({"INSTRUMENTS, ''", "INSTRUMENTS, ' stated_at=100'", "OVERRIDES, ''", "OVERRIDES, ' stated_at=100'"})
    void aRowThatIsLoadedAgainMayVouchForLongerUnlessALaterOneSaysOtherwise(RowKind kind, String time) {
        desk.clock(300);
        String cells = kind == RowKind.OVERRIDES
                ? "instrument=X price=90 operator=kim reason=halted"
                : "instrument=Y kind=stock feed=manual price=90";
        BiFunction<Integer, String, Outcome> load = (untilS, stated) -> desk.send(Stated.asRows(List.of(Rows.of(
                        kind, cells + " now=%d good_until=".formatted(stated.isEmpty() ? 300 : 500) + untilS + stated)))
                .getFirst());
        assertThat(List.of(load.apply(400, time), load.apply(900, time))).containsOnly(Outcome.SAVED);
        desk.fill("A", kind == RowKind.OVERRIDES ? "X" : "Y", 1, "90", 300);
        desk.clock(500);
        assertThat(flags()).isEmpty();

        assertThat(load.apply(450, " stated_at=500")).isEqualTo(Outcome.SAVED);
        assertThat(load.apply(950, time)).isEqualTo(Outcome.REFUSED);
        assertThat(flags()).containsExactly(Cause.OLD_PRICE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anActionThatFastClocksBroughtForwardFlagsUntilItsTime(boolean isSplit) {
        desk.clock(100);
        save(new Tick("X", price("100"), 100 * SECOND).goodUntil(Long.MAX_VALUE));
        save(isSplit ? split(1, 2, 1, 1_800, 100) : dividend(1, "5", 1_800, "regular"));
        desk.clock(3_700);
        desk.clock(120);
        restart(desk);
        assertThat(flags()).containsExactly(Cause.EARLY_ACTION);

        desk.clock(1_800);
        assertRight("10000");
    }

    @Test
    void aPartialChangeThatIsReplayedWithNoTimeUndoesNothing() {
        desk.clock(300);
        Stream.of("0.3", "0.5").forEach(rate -> outcomeOfLone(Stated.asEdit(Rows.terms("X long_rate=" + rate))));

        assertThat(outcomeOfLone(Rows.terms("X long_rate=0.3"))).isEqualTo(Outcome.REFUSED);
        assertThat(desk.rig.margin("A").requirement()).isEqualByComparingTo("5000");
    }

    @ParameterizedTest
    @CsvSource({"150, false", "150, true", "250, false", "250, true"})
    void aSplitPaysFractionsAtTheOverrideAsOfItsOwnTime(long exS, boolean reversed) {
        desk.clock(300);
        desk.tick("X", "100", 50);
        save(override("100", 100));
        inOrder(reversed, split(1, 1, 8, 200, 300), dividend(1, "4", exS, "regular"));

        assertRight("10000");
    }

    private void holdCall() {
        save(row(CALL + " stated_at=10"), new OpeningPosition("A", "", "C", -1));
    }

    private boolean isSupplied() {
        return desk.vector("C").gains().equals(vector(0).gains());
    }

    private static Scenarios vector(long statedS) {
        return new Scenarios("C", Collections.nCopies(Scenarios.POINTS, price("0.5")), price("100"), statedS * SECOND);
    }

    static PriceOverride override(String price, long timeS) {
        return new PriceOverride("X", price(price), "kim", "halted", timeS * SECOND).goodUntil(9_000_000 * SECOND);
    }

    static Input dividend(long sequence, String amount, long exS, String type) {
        return Rows.of(
                RowKind.DIVIDENDS,
                "source=dividends sequence=%d instrument=X amount=%s ex_time=%d type=%s"
                        .formatted(sequence, amount, exS, type));
    }

    private void inOrder(boolean reversed, Input first, Input second) {
        save(reversed ? second : first);
        desk.send(reversed ? first : second);
    }

    private void save(Input... inputs) {
        assertThat(desk.rig.apply(inputs).outcomes()).containsOnly(Outcome.SAVED);
    }

    private void assertRight(String equity) {
        assertThat(desk.equity("A")).isEqualByComparingTo(equity);
        assertThat(flags()).isEmpty();
    }

    private List<Cause> flags() {
        return Stream.concat(desk.rig.margin("A").reasons().stream(), desk.rig.read("A").staleReasons().stream())
                .map(Reason::cause)
                .filter(cause -> cause != Cause.HAND_PRICE)
                .toList();
    }

    static Input row(String cells) {
        return Stated.asRows(List.of(Rows.terms(cells))).getFirst();
    }
}
