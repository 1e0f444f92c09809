package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.ledger.Desk.price;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Inputs.stock;
import static org.shortfall.ledger.Rows.terms;
import static org.shortfall.model.Reason.Cause.DISPUTED_ACTION;
import static org.shortfall.model.Reason.Cause.UNADJUSTED_OPTION;
import static org.shortfall.model.Reason.Cause.UNCLEAR_ORDER;

import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.model.CutOff;
import org.shortfall.model.Dividend;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.OptionAdjustment;
import org.shortfall.model.Outcome;
import org.shortfall.model.Split;
import org.shortfall.model.StatementAdjustment;
import org.shortfall.model.Times;
import org.shortfall.model.Version;
import org.shortfall.model.VersionedInputs;
import org.shortfall.model.rows.RowKind;

/** A holds 100 shares of X, and B has written a call on it. Each dividend goes ex on day 10, which has passed. */
class UnusualDividendsTest {
    private static final long DAY = Times.NS_PER_DAY;
    private static final long EX = 10 * DAY;

    private Desk desk = desk(Version.CURRENT, "USD");

    private static Desk desk(Version version, String currency) {
        Desk desk = new Desk(
                version,
                Inputs.currency("EUR", 1),
                terms("X kind=stock price=40 currency=" + currency),
                terms("C kind=call underlying=X strike=45 price=1 expiry=1970-03-20"));
        desk.clock(11 * DAY / SECOND);
        desk.rig.apply(
                CutOff.ofOpening("A", DAY),
                account("A", 0),
                account("B", 0),
                new OpeningPosition("A", "", "X", 100),
                new OpeningPosition("B", "", "C", -1));
        return desk;
    }

    private static Dividend dividend(String source, long number, String amount, String type, long payDay) {
        return new Dividend(
                source, number, "X", price(amount), EX, type.equals("special"), type.equals("regular"), payDay * DAY);
    }

    @ParameterizedTest
    @CsvSource({
        "vendor, 1.25, special, 20, 250, false",
        "vendor, 1.251, special, 25, 250.1, false",
        "vendor, 1.25, regular, 20, 125, false",
        "vendor, 1.25, none, 0, 125, false",
        "other, 1.25, regular, 20, 125, false",
        "other, 1.25, special, 20, 125, true",
        "vendor, 1.25, regular, 25, 125, true"
    })
    void aSecondRowIsPaidOrFlaggedUnlessNothingTellsItFromTheFirst(
            String source, String amount, String type, long payDay, String cash, boolean isDisputed) {
        desk.send(dividend("vendor", 1, "1.25", "regular", 20));
        desk.send(dividend(source, 2, amount, type, payDay));

        assertThat(desk.cash("A")).isEqualByComparingTo(cash);
        assertThat(desk.causesAfterRestart("A").contains(DISPUTED_ACTION)).isEqualTo(isDisputed);
    }

    @Test
    void copiesOfAnEqualPairPayNothingAndEitherOfThePairCanBeReplaced() {
        desk.send(dividend("vendor", 1, "1.25", "regular", 20));
        desk.send(dividend("vendor", 2, "1.25", "special", 20));
        for (String source : List.of("vendor", "other")) {
            assertThat(desk.send(dividend(source, 3, "1.25", "special", 20))).isEqualTo(Outcome.REFUSED);
            assertThat(desk.send(dividend(source, 4, "1.25", "regular", 20))).isEqualTo(Outcome.REFUSED);
        }
        assertThat(desk.causesAfterRestart("A")).doesNotContain(DISPUTED_ACTION);

        assertThat(desk.send(dividend("vendor", 5, "-1.25", "regular", 20))).isEqualTo(Outcome.SAVED);
        assertThat(desk.send(dividend("vendor", 6, "1.25", "regular", 21))).isEqualTo(Outcome.SAVED);
        assertThat(desk.cash("A")).isEqualByComparingTo("250");
    }

    @Test
    void version7RefusesTheSecondOfAnEqualPair() {
        desk = desk(Version.V7, "USD");
        desk.send(dividend("vendor", 1, "1.25", "regular", 20));

        assertThat(desk.send(dividend("vendor", 2, "1.25", "special", 20))).isEqualTo(Outcome.REFUSED);
    }

    @ParameterizedTest
    @CsvSource({
        "USD, 4, regular, false",
        "USD, 0.124, special, false",
        "USD, 0.125, special, true",
        "EUR, 0.05, special, true"
    })
    void theStatedTypeDecidesWhetherOptionsAreAdjusted(String currency, String amount, String type, boolean owesTerms) {
        for (boolean comesLater : List.of(false, true)) {
            desk = desk(Version.CURRENT, currency);
            if (comesLater) {
                desk.send(dividend("vendor", 1, amount, "none", 20));
                assertThat(desk.causesAfterRestart("B")).contains(UNADJUSTED_OPTION);
            }
            desk.send(dividend("vendor", 1, amount, type, 20));

            assertThat(desk.causesAfterRestart("B").contains(UNADJUSTED_OPTION)).isEqualTo(owesTerms);
        }
    }

    @Test
    void anAdjustmentThatOvertakesTheSplitWhichGivesItsSymbolFlagsTheHoldersUntilItIsSaved() {
        String call = "X     700320C00040000";
        desk.rig.apply(
                RowKind.INSTRUMENTS.read(new Rows(
                        Map.of("instrument", call, "kind", "call", "underlying", "X", "strike", "40", "price", "2"))),
                CutOff.ofOpening("D", DAY),
                account("D", 0),
                new OpeningPosition("D", "", call, 1));
        desk.send(dividend("vendor", 1, "2", "regular", 20));
        OptionAdjustment row =
                new OptionAdjustment("X     700320C00020000", null, price("18"), null, null, EX, 11 * DAY);
        assertThat(desk.refusal(row)).contains("is not defined");

        assertThat(desk.send(new Split("vendor", 2, "X", 2, 1, 9 * DAY, 11 * DAY)))
                .isEqualTo(Outcome.SAVED);
        assertThat(desk.causesAfterRestart("D")).contains(DISPUTED_ACTION);

        assertThat(desk.send(row)).isEqualTo(Outcome.SAVED);
        assertThat(desk.causesAfterRestart("D")).doesNotContain(DISPUTED_ACTION);
    }

    @Test
    void takingBackALargeRegularDividendAdjustsNoOption() {
        desk.send(dividend("vendor", 1, "4", "regular", 20));
        assertThat(desk.send(dividend("vendor", 2, "-4", "none", 0))).isEqualTo(Outcome.SAVED);

        assertThat(desk.causesAfterRestart("B")).doesNotContain(UNADJUSTED_OPTION);
    }

    @Test
    void aDividendMayBePaidUpToAWeekBeforeItGoesExOnceEveryNodeCanReadIt() {
        Dividend early = dividend("vendor", 1, "11", "special", 3);
        assertThat(VersionedInputs.neededBy(early)).isEqualTo(Version.V8);
        assertThat(desk.send(early)).isEqualTo(Outcome.SAVED);

        assertThat(desk.cash("A")).isEqualByComparingTo("1100");
        assertThat(desk.causesAfterRestart("A")).doesNotContain(UNCLEAR_ORDER);
        assertThatThrownBy(() -> early.payableAt(DAY)).hasMessageContaining("at most a week before");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCashBreakBetweenAnEarlyPaymentAndTheExTimeIsFlaggedUntilALaterStatement(boolean isBookedFirst) {
        if (isBookedFirst) {
            bookStatement(8 * DAY, 1100);
        }
        desk.send(dividend("vendor", 1, "11", "special", 7));
        if (!isBookedFirst) {
            bookStatement(8 * DAY, 1100);
        }
        assertThat(desk.causesAfterRestart("A")).contains(UNCLEAR_ORDER);

        bookStatement(11 * DAY, -1100);
        assertThat(desk.causesAfterRestart("A")).doesNotContain(UNCLEAR_ORDER);
        assertThat(desk.cash("A")).isEqualByComparingTo("1100");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOpeningBetweenAnEarlyPaymentAndTheExTimeIsFlagged(boolean opensFirst) {
        Dividend early = dividend("vendor", 1, "11", "special", 7);
        desk = new Desk(stock("X", 40));
        desk.clock(11 * DAY / SECOND);
        if (!opensFirst) {
            desk.send(early);
        }
        desk.rig.apply(CutOff.ofOpening("A", 8 * DAY), account("A", 1100), new OpeningPosition("A", "", "X", 100));
        desk.send(early);

        assertThat(desk.causesAfterRestart("A")).contains(UNCLEAR_ORDER);
    }

    private void bookStatement(long cutOffNs, long cashBreak) {
        desk.send(new CutOff("A", cutOffNs, true));
        long position = desk.rig.read("A").tag().position();
        List<StatementAdjustment.OfCash> cash =
                List.of(new StatementAdjustment.OfCash("USD", BigDecimal.valueOf(cashBreak)));
        assertThat(desk.send(new StatementAdjustment(
                        "A", cutOffNs, position, cutOffNs, 0, true, List.of(), cash, "ann", "custodian", null)))
                .isEqualTo(Outcome.SAVED);
    }
}
