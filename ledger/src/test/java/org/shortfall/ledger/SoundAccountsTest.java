package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.ContractDesk.doubts;
import static org.shortfall.ledger.ContractDesk.split;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Rows.terms;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.shortfall.model.Delivery;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Quantity;
import org.shortfall.model.Reason;
import org.shortfall.protocol.Records;

/** Accounts whose figures are right, and which should have no flag. */
class SoundAccountsTest {
    private final Desk desk = new Desk(
            terms("X kind=stock price=100"),
            terms("C40 kind=call price=60 underlying=X strike=40 expiry=2027-03-19"),
            account("A", 10_000));

    @Test
    @ExpectedToFail(
            value = "An exercise flags its account for the one commit in which its contracts are checked",
            withExceptions = AssertionError.class)
    void anExerciseOfContractsThatAreHeldRaisesNoFlag() {
        desk.send(new OpeningPosition("A", "", "C40", 3));
        Records exercise = new Records(7, List.of(Delivery.exercise("occ", 1, "A", "", "C40", Quantity.of(2), 0)));

        desk.rig.<Applied>await(done -> desk.rig.ledger.apply(Rig.bytes(exercise), true, done));

        assertThat(doubts(desk, "A")).isEmpty();
    }

    @Test
    void aLateSplitEndsTheDoubtOnAFillThatItExplains() {
        desk.tick("X", "100", 1);
        desk.clock(100);
        desk.fill("A", "X", 10, "10", 90);

        desk.send(split(1, 10, 1, 50, 100));
        desk.tick("X", "10", 99);

        assertThat(doubts(desk, "A")).doesNotContain(Reason.Cause.SUSPECT_FILL);
    }

    @Test
    void alsoIfTheAccountOnceTradedAtThatPrice() {
        desk.tick("X", "100", 1);
        desk.clock(100);
        desk.fill("A", "X", 10, "61", 10);
        desk.tick("X", "130", 20);
        desk.fill("A", "X", 10, "61", 90);
        assertThat(desk.causesAfterRestart("A")).contains(Reason.Cause.SUSPECT_FILL);

        desk.send(split(1, 2, 1, 50, 100));

        assertThat(doubts(desk, "A")).doesNotContain(Reason.Cause.SUSPECT_FILL);
    }

    @ParameterizedTest
    @CsvSource({"10, 40", "1000, 90"})
    void butNotOnOneFromBeforeItOrAtAnotherPrice(String price, long timeS) {
        desk.tick("X", "100", 1);
        desk.clock(100);
        desk.fill("A", "X", 10, price, timeS);
        desk.fill("A", "X", 10, "10", 91);

        desk.send(split(1, 10, 1, 50, 100));

        assertThat(desk.rig.margin("A").reasons())
                .filteredOn(reason -> reason.cause() == Reason.Cause.SUSPECT_FILL)
                .map(Reason::input)
                .contains("number 1 of source venue");
    }
}
