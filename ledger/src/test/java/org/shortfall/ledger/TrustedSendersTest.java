package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.ContractDesk.doubts;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.ledger.Desk.price;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Inputs.stock;

import java.math.BigDecimal;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.shortfall.model.Account;
import org.shortfall.model.Fill;
import org.shortfall.model.LoadNotice;
import org.shortfall.model.Method;

/** A sender's mistakes that give the same inputs as an ordinary day. Each figure should be right or flagged. */
class TrustedSendersTest {
    @Test
    @ExpectedToFail(
            value = "A number that is used again with equal figures and time passes for a resend",
            withExceptions = AssertionError.class)
    void twoEqualFillsUnderOneNumberAreBothBooked() {
        Desk desk = new Desk(stock("X", 50), account("A", 0));
        desk.clock(100);
        Fill first = new Fill("venue", 1, "A", "", "X", 10, price("50"), 100 * SECOND);
        Fill second = new Fill("venue", 1, "A", "", "X", 10, price("50"), 100 * SECOND);

        desk.send(first);
        desk.send(second);

        if (doubts(desk, "A").isEmpty()) {
            assertThat(desk.quantity("A", "X")).isEqualTo(20);
        }
    }

    @Test
    @ExpectedToFail(
            value = "An opening that is ended too early passes for a whole one",
            withExceptions = AssertionError.class)
    void aSolventAccountIsNotShortBecauseItsOpeningWasCalledComplete() {
        Desk desk = new Desk(stock("X", 50));
        desk.clock(100);

        // The loan is against 1,000 shares of X, which the sender has left out.
        desk.send(new Account("A", Method.RULES, BigDecimal.valueOf(-1000)));
        desk.send(LoadNotice.endOfOpening("A"));

        if (doubts(desk, "A").isEmpty()) {
            assertThat(desk.rig.margin("A").inShortfall()).isFalse();
        }
    }

    @Test
    @ExpectedToFail(
            value = "Numbered fills of different sources are never compared",
            withExceptions = AssertionError.class)
    void aNumberedFillThatComesUnderTwoSourcesCountsOnce() {
        Desk desk = new Desk(stock("X", 50), account("A", 0));
        desk.clock(100);

        desk.send(new Fill("venue", 1, "A", "", "X", 10, price("50"), 100 * SECOND));
        desk.send(new Fill("copy", 1, "A", "", "X", 10, price("50"), 100 * SECOND));

        if (doubts(desk, "A").isEmpty()) {
            assertThat(desk.quantity("A", "X")).isEqualTo(10);
        }
    }

    @Test
    void aSolventAccountIsNotShortBecauseOfAMisprintedFill() {
        Desk desk = new Desk(stock("X", 50), account("A", 3000));
        desk.tick("X", "50", 100);

        // The trade was at 50.
        desk.fill("A", "X", 100, "90", 100);

        if (doubts(desk, "A").isEmpty()) {
            assertThat(desk.rig.margin("A").inShortfall()).isFalse();
        }
    }
}
