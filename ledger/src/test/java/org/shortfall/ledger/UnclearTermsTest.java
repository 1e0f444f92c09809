package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.ContractDesk.doubts;
import static org.shortfall.ledger.ContractDesk.restart;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Rows.terms;
import static org.shortfall.model.Outcome.DUPLICATE;
import static org.shortfall.model.Outcome.REFUSED;
import static org.shortfall.model.Outcome.SAVED;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.shortfall.model.Account;
import org.shortfall.model.AccountChange;
import org.shortfall.model.Decimals;
import org.shortfall.model.Input;
import org.shortfall.model.Method;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Outcome;
import org.shortfall.model.Reason;
import org.shortfall.model.Split;

/** Terms that are sound by themselves, and doubtful beside those that the shard has. */
class UnclearTermsTest {
    private static final Input YESTERDAY = terms("X kind=stock price=50 long_rate=0.25");

    private final Desk desk = new Desk(YESTERDAY, account("A", 0), new OpeningPosition("A", "", "X", 1_000));

    @ParameterizedTest
    @ValueSource(
            strings = {"X long_rate=0.5", "X kind=stock price=51 long_rate=0.5", "X kind=stock price=50 long_rate=0.5"})
    void anOldFileDoesNotBringBackItsRates(String today) {
        desk.send(terms(today));
        restart(desk);

        assertThat(desk.refusal(YESTERDAY)).contains("were replaced at", "with no kind");

        assertThat(desk.send(terms("X long_rate=0.25 price=50"))).isEqualTo(SAVED);
        assertThat(desk.send(YESTERDAY)).isEqualTo(DUPLICATE);
    }

    @ParameterizedTest
    @CsvSource({
        "max_move=0.3, max_move=0.2",
        "leverage=2, leverage=3",
        "group=G offset=0.9, offset=0.1",
        "liquid_quantity=900, liquid_quantity=9"
    })
    void norAnyOtherTermWhateverElseHasChangedSince(String old, String changed) {
        Input file = terms("X kind=stock price=50 " + old);
        desk.send(file);
        desk.send(terms("X " + changed));
        desk.send(terms("X short_rate=0.6"));

        assertThat(desk.refusal(file)).contains("were replaced at", changed.substring(0, changed.indexOf("=")));
    }

    @Test
    void anOldFileOfAccountsBringsBackNoMethodOrMultiplier() {
        Input file = new AccountChange("B", Method.PORTFOLIO, BigDecimal.TEN, Decimals.ONE);
        desk.send(file);
        desk.send(new AccountChange("B", Method.RULES, null, 2 * Decimals.ONE));
        restart(desk);

        assertThat(desk.refusal(file)).contains("method", "with no cash");
        assertThat(desk.refusal(new Account("B", Method.PORTFOLIO, BigDecimal.TEN)))
                .contains("method");
        assertThat(desk.send(new AccountChange("B", Method.PORTFOLIO, null))).isEqualTo(SAVED);
        assertThat(desk.refusal(file)).contains("house_multiplier");
    }

    @Test
    @ExpectedToFail(
            value = "an old row that only changes terms is taken for a change back to them",
            withExceptions = AssertionError.class)
    void anOldChangeIsRefusedToo() {
        desk.send(terms("X long_rate=0.3"));
        desk.send(terms("X long_rate=0.5"));

        assertThat(desk.send(terms("X long_rate=0.3"))).isEqualTo(REFUSED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"Y group=B", "Y class=Y", "I group=A"})
    void aClassIsFlaggedWhileItsMembersNameTwoGroups(String cure) {
        desk.send(terms("I kind=index price=1 group=B offset=0.1"));
        desk.send(terms("X class=I group=C"));
        assertThat(doubts(desk, "A")).isEmpty();

        desk.send(terms("Y kind=stock price=10 class=I group=A offset=0.9"));
        restart(desk);
        assertThat(doubts(desk, "A")).containsExactly(Reason.Cause.TWO_GROUPS);

        desk.send(terms(cure));
        assertThat(doubts(desk, "A")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "'', '', REFUSED",
        "'', settles=pm, REFUSED",
        "settles=pm, '', REFUSED",
        "settles=pm, settles=pm, SAVED",
        "'', settles=am, SAVED"
    })
    void twoRootsOfOneDayOnAnIndexSayWhenTheySettle(String first, String second, Outcome outcome) {
        desk.send(terms("DJX kind=index price=400"));
        desk.send(terms("DJX270319C00410000 kind=call price=5 underlying=DJX strike=410 %s"
                .formatted(first)
                .strip()));

        assertThat(desk.send(terms("DJXW270319C00400000 kind=call price=5 underlying=DJX strike=400 %s"
                        .formatted(second)
                        .strip())))
                .isEqualTo(outcome);
    }

    @Test
    @ExpectedToFail(
            value = "index options with no OSI symbols that say nothing are all taken to settle in the afternoon",
            withExceptions = AssertionError.class)
    void soDoOptionsWhoseNamesHaveNoRoots() {
        desk.send(terms("DJX kind=index price=400"));
        desk.send(terms("MONTHLY kind=call price=5 underlying=DJX strike=410 expiry=2027-03-19"));

        assertThat(desk.send(terms("WEEKLY kind=call price=5 underlying=DJX strike=400 expiry=2027-03-19")))
                .isEqualTo(REFUSED);
    }

    @Test
    @ExpectedToFail(
            value = "an opening in an option that is margined like a future counts its premium twice",
            withExceptions = AssertionError.class)
    void anOpeningInAnOptionOnAFutureIsDoubted() {
        desk.send(terms("OIL kind=future price=70 multiplier=1000 contract_margin=5000"));
        desk.send(terms("OILC kind=call price=2 underlying=OIL strike=70 expiry=2040-01-20"));
        desk.send(new OpeningPosition("A", "", "OILC", 10));

        assertThat(doubts(desk, "A")).isNotEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "an option with no expiry and no OSI symbol never expires",
            withExceptions = AssertionError.class)
    void anOptionNeedsAnExpiry() {
        Outcome outcome = desk.send(terms("XC kind=call price=2 underlying=X strike=50"));
        desk.send(new OpeningPosition("A", "", "XC", 10));

        assertThat(outcome == REFUSED || !doubts(desk, "A").isEmpty()).isTrue();
    }

    @Test
    @ExpectedToFail(value = "a misprint of less than max_move is trusted", withExceptions = AssertionError.class)
    void aSmallMisprintIsDoubted() {
        desk.tick("X", "69", 1);

        assertThat(doubts(desk, "A")).containsExactly(Reason.Cause.SUSPECT_MARK);
    }

    @Test
    void aRowWithAKindAndNoPriceMayGoBackToAnEarlierMargin() {
        desk.send(terms("ES kind=future price=5000 multiplier=50 contract_margin=12000"));
        desk.send(terms("ES kind=future contract_margin=11000"));

        assertThat(desk.send(terms("ES kind=future contract_margin=12000"))).isEqualTo(SAVED);
    }

    @Test
    void anAccountsRowWithCashOfZeroMayGoBackToAnEarlierMultiplier() {
        Input raised = new AccountChange("B", Method.RULES, BigDecimal.ZERO, 2 * Decimals.ONE);
        desk.send(raised);
        desk.send(new AccountChange("B", Method.RULES, BigDecimal.ZERO, Decimals.ONE));

        assertThat(desk.send(raised)).isEqualTo(SAVED);
    }

    @ParameterizedTest
    @CsvSource({"0, 1", "0, 2", "1, 1", "1, 2", "2, 2"})
    void anOldFileDoesNotBringBackItsRatesAcrossSplits(int splitsBeforeTheChange, int splits) {
        IntStream.range(0, splitsBeforeTheChange).forEach(this::split);
        desk.send(terms("X long_rate=0.5"));
        IntStream.range(splitsBeforeTheChange, splits).forEach(this::split);
        restart(desk);

        assertThat(desk.send(YESTERDAY)).isEqualTo(REFUSED);
        assertThat(desk.send(terms("X long_rate=0.25"))).isEqualTo(SAVED);
    }

    private void split(int earlier) {
        long timeNs = Duration.ofDays(30L * (earlier + 1)).toNanos();
        assertThat(desk.send(new Split("actions", earlier + 1, "X", earlier + 2, 1, timeNs, timeNs + 1)))
                .isEqualTo(SAVED);
    }

    @Test
    void aLaterFileMayGoBackToTheOldRates() {
        desk.send(terms("X long_rate=0.5"));

        assertThat(desk.send(terms("X kind=stock price=52 long_rate=0.25"))).isEqualTo(SAVED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"Equity kind=index price=1", "Y class=Y", "X class=X"})
    void stocksAreFlaggedWhileTheyShareAClassThatNamesNoInstrument(String cure) {
        desk.send(terms("X class=Equity"));
        assertThat(doubts(desk, "A")).isEmpty();

        desk.send(terms("Y kind=stock price=10 class=Equity"));
        restart(desk);
        assertThat(doubts(desk, "A")).map(Reason.Cause::label).containsExactly("undefined_class");

        desk.send(terms(cure));
        assertThat(doubts(desk, "A")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "LONG, expiry=2027-03-19, REFUSED",
        "DJX270319C00400000, expiry=2027-03-19, REFUSED",
        "LONG, expiry=2027-03-19 settles=pm, SAVED",
        "LONG, expiry=2027-03-26, SAVED",
        "DJXW270319C00400000, expiry=2027-03-19, SAVED"
    })
    void besideAMorningsIndexOptionAnotherOfItsDaySaysWhenItSettles(String name, String more, Outcome outcome) {
        desk.send(terms("DJX kind=index price=400"));
        assertThat(desk.send(terms("DJX270319C00410000 kind=call price=5 underlying=DJX strike=410 settles=am")))
                .isNotEqualTo(REFUSED);

        assertThat(desk.send(terms(name + " kind=call price=5 underlying=DJX strike=400 " + more)))
                .isEqualTo(outcome);
    }
}
