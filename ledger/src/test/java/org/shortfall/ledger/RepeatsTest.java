package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Inputs.cash;
import static org.shortfall.ledger.Inputs.fill;
import static org.shortfall.ledger.Inputs.fills;
import static org.shortfall.ledger.Inputs.instrument;
import static org.shortfall.ledger.Inputs.longRate;
import static org.shortfall.ledger.Inputs.openings;
import static org.shortfall.ledger.Inputs.stock;
import static org.shortfall.model.Decimals.ONE;
import static org.shortfall.model.Outcome.CONFLICT;
import static org.shortfall.model.Outcome.DUPLICATE;
import static org.shortfall.model.Outcome.REFUSED;
import static org.shortfall.model.Outcome.SAVED;

import java.math.BigDecimal;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.shortfall.model.Account;
import org.shortfall.model.CloseSource;
import org.shortfall.model.Fill;
import org.shortfall.model.Kind;
import org.shortfall.model.Method;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.SettledRange;
import org.shortfall.model.Tag;
import org.shortfall.model.Tick;
import org.shortfall.protocol.Postings;
import org.shortfall.protocol.Records;

class RepeatsTest {
    private final Rig rig = new Rig(2, 1);

    @BeforeEach
    void define() {
        rig.apply(stock("ACME", 10), account("A", 1000));
    }

    @Test
    void aRepeatChangesNothingAndItsTimeIsNoPartOfIt() {
        Fill later = new Fill("venue", 7, "A", "", "ACME", 10, 9 * ONE, 12345);

        Applied receipt = rig.apply(fills(List.of(fill(7, "A", "ACME", 10, 9), later, fill(7, "A", "ACME", 11, 9))));

        assertThat(receipt.outcomes()).containsExactly(SAVED, DUPLICATE, CONFLICT);
        assertThat(receipt.tag()).isEqualTo(new Tag(1, 5, 0));
        assertThat(rig.margin("A").equity()).isEqualByComparingTo("1010");
    }

    @Test
    void aLateFillIsSavedAndCashSharesItsNumbering() {
        Applied receipt = rig.apply(fill(900, "A", "ACME", 1, 9), fill(3, "A", "ACME", 1, 9), cash(3, "A", 50, "USD"));

        assertThat(receipt.outcomes()).containsExactly(SAVED, SAVED, CONFLICT);
        assertThat(rig.margin("A").equity()).isEqualByComparingTo("1002");
    }

    @Test
    void theWidestRangeCanBeSettled() {
        SettledRange nearlyAll = new SettledRange("venue", 1, Long.MAX_VALUE - 1);

        Applied receipt =
                rig.apply(nearlyAll, nearlyAll, fill(1L << 62, "A", "ACME", 1, 9), fill(0, "A", "ACME", 1, 9));

        assertThat(receipt.outcomes()).containsExactly(SAVED, DUPLICATE, CONFLICT, SAVED);
        assertThat(rig.<Counts>await(rig.ledger::counts).identityBytes()).isLessThan(1000);
    }

    @Test
    void aClosedSourceIsRefusedByNameAndForgotten() {
        Applied receipt = rig.apply(fill(1, "A", "ACME", 1, 9), new CloseSource("venue"), fill(2, "A", "ACME", 1, 9));

        assertThat(receipt.outcomes()).containsExactly(SAVED, SAVED, REFUSED);
        assertThat(receipt.reasons().get(2)).isEqualTo("source venue is closed");
        assertThat(rig.<Counts>await(rig.ledger::counts).openSources()).isZero();
    }

    @Test
    void aRefusedFillLeavesItsIdentityFree() {
        Applied receipt = rig.apply(fill(1, "A", "ACME", 1, -9), fill(1, "A", "ACME", 1, 9));

        assertThat(receipt.outcomes()).containsExactly(REFUSED, SAVED);
        assertThat(receipt.reasons().get(0)).contains("negative", "ACME");
    }

    @Test
    void anOpeningPositionCountsOnceEvenAfterItIsSold() {
        Postings opening = openings(List.of(new OpeningPosition("A", "", "ACME", 5)));
        rig.apply(opening);
        rig.apply(fill(1, "A", "ACME", -5, 10));

        Applied receipt = rig.await(done -> rig.ledger.apply(Rig.bytes(opening), false, done));

        assertThat(receipt.outcomes()).containsExactly(DUPLICATE);
        assertThat(rig.margin("A").equity()).isEqualByComparingTo("1050");
    }

    @Test
    void definingAnAccountAgainChangesItsMethodButNotItsCash() {
        rig.apply(fill(1, "A", "ACME", 100, 10), Account.complete("A", Method.PORTFOLIO, BigDecimal.ONE));

        assertThat(rig.margin("A").equity()).isEqualByComparingTo("1000");
        assertThat(rig.margin("A").requirement()).isEqualByComparingTo("150");
    }

    @Test
    void aDelayedCopyOfABatchDoesNotUndoLaterTerms() {
        Records first = new Records(1, List.of(instrument("ACME", Kind.STOCK, 10, longRate(40), "USD", "main")));
        rig.apply(first);
        rig.apply(fill(1, "A", "ACME", 100, 10), instrument("ACME", Kind.STOCK, 10, longRate(50), "USD", "main"));

        assertThat(rig.apply(first).outcomes()).containsExactly(DUPLICATE);
        assertThat(rig.margin("A").requirement()).isEqualByComparingTo("500");
    }

    @Test
    void whatWasRefusedInABatchIsTriedAgainWithItsCopy() {
        Records batch = new Records(1, List.of(account("B", 1), new Tick("NEW", ONE, 1)));
        assertThat(rig.apply(batch).outcomes()).containsExactly(SAVED, REFUSED);
        assertThat(rig.apply(batch).outcomes()).containsExactly(DUPLICATE, REFUSED);
    }
}
