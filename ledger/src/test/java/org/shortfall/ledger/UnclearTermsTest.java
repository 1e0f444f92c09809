package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.ContractDesk.doubts;
import static org.shortfall.ledger.ContractDesk.restart;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Rows.terms;
import static org.shortfall.model.Outcome.DUPLICATE;
import static org.shortfall.model.Outcome.REFUSED;
import static org.shortfall.model.Outcome.SAVED;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.model.Input;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Outcome;
import org.shortfall.model.Reason;

/** Terms that are sound by themselves, and doubtful beside those that the shard has. */
class UnclearTermsTest {
    private static final Input YESTERDAY = terms("X kind=stock price=50 long_rate=0.25");

    private final Desk desk = new Desk(YESTERDAY, account("A", 0), new OpeningPosition("A", "", "X", 1_000));

    @ParameterizedTest
    @ValueSource(strings = {"X long_rate=0.5", "X kind=stock price=51 long_rate=0.5"})
    void anOldFileDoesNotBringBackItsRates(String today) {
        desk.send(terms(today));
        restart(desk);

        assertThat(desk.refusal(YESTERDAY)).contains("were replaced at", "with no kind");

        assertThat(desk.send(terms("X long_rate=0.25 price=50"))).isEqualTo(SAVED);
        assertThat(desk.send(YESTERDAY)).isEqualTo(DUPLICATE);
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
